#pragma once

#include <deque>
#include <memory>

#include "runtime/runtime.h"
#include "tools/bench/load/request.h"

namespace tercet::bench {

// One pipelined connection. It takes requests only once the server has answered its greeting, so a dead server makes
// no write uncertain.
class Connection final : StreamHandler {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // The attempt is over, and succeeded unless `request.error` says otherwise.
    virtual void OnAttemptEnd(Request& request, Instant now) = 0;
    // It has room again, after Send said that it had none, or for the first time.
    virtual void OnRoom(Connection& connection) = 0;
    // Its last call. Every request has been ended. With kInvalid, connecting again would not help.
    virtual void OnBroken(Connection& connection, const Error& why) = 0;
  };

  Connection(Runtime& runtime, const Options& options, Speaker& speaker, Owner& owner, const Address& address,
             bool to_backup);

  // Sends from the front of `queue` as one pipeline. Returns whether it has room for more.
  bool Send(std::deque<Request*>& queue, std::string& scratch);
  // How long it has been owed a reply and heard nothing.
  Duration Silence(Instant now) const;
  // Gives up on it. The owner may destroy it in OnBroken.
  void Break(const Error& why);

 private:
  size_t OnInput(const Bytes& input) override;
  void OnDrained() override { OfferRoom(); }
  void OnClosed(const Error& why) override { Break(why); }

  Result<> Take(wire::Reply reply, Instant now);
  // After an ASK that names this same server.
  void Repeat(Request& request, Instant now);
  void PassBarrier(wire::Reply reply, Instant now);
  bool HasRoom() const;
  void OfferRoom();
  void Rest();

  Runtime& runtime_;
  const Options& options_;
  Speaker& speaker_;
  Owner& owner_;
  const Address address_;
  const bool to_backup_;
  std::unique_ptr<Stream> stream_;
  size_t greetings_due_ = 0;
  std::deque<Request*> sent_;
  bool barrier_due_ = false;    // Behind all of `sent_`.
  std::vector<Request*> held_;  // Writes that were answered, and wait for the barrier.
  bool offered_ = false;
  Instant heard_;
  std::vector<wire::Token> tokens_;
  bool backs_off_ = false;
  Lifetime life_;
};

// Appends AUTH if there is a password, and returns how many commands that was.
size_t AppendAuth(const Options& options, std::string& out);
// For an error reply to a greeting: kInvalid if it blames the password or the command.
Error GreetingError(std::string_view reply);

}  // namespace tercet::bench
