#pragma once

#include <list>
#include <memory>

#include "gateway/quarantine/open_transaction.h"
#include "gateway/quarantine/sender_quarantine.h"
#include "resp/protocol/parser.h"
#include "runtime/schedule.h"

namespace tercet::cli {

// Closes the connections of a gateway that stops, each once its client has all the replies.
class ConnectionDrain {
 public:
  ConnectionDrain(Runtime& runtime, std::shared_ptr<gateway::SenderQuarantine> fences);

  // A library sends a whole pipeline again if any of it goes unanswered, and drops unread replies if a send fails. An
  // empty socket does not show that a client has finished. So its commands are refused for a second. If it may still be
  // in a call after that, or is in a transaction, its sender is fenced.
  void Add(std::unique_ptr<Stream> stream, gateway::Remains remains);
  size_t size() const { return guests_.size(); }

 private:
  struct Guest final : StreamHandler {
    size_t OnInput(const Bytes& input) override;
    bool OnInputEnd() override;
    void OnClosed(const Error& /*why*/) override { End(); }
    bool MayGo(Instant now);
    bool StayIsOver(Instant now) const;
    bool HasFinished() const;
    void End();

    ConnectionDrain* drain = nullptr;
    std::unique_ptr<Stream> stream;
    resp::Parser parser;
    gateway::Remains remains;
    std::optional<gateway::OpenTransaction> open;  // Until its fence is raised.
    bool hung_up = false;
    size_t refusal_bytes = 0;
    int quiet_sweeps = 0;  // Since its last input.
    Instant stay_until;
  };

  Runtime& runtime_;
  std::shared_ptr<gateway::SenderQuarantine> fences_;
  std::list<Guest> guests_;
  std::optional<Ticker> sweeper_;
};

}  // namespace tercet::cli
