#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "posix/posix_runtime.h"
#include "runtime/schedule.h"
#include "tools/wire/resp2.h"

namespace tercet::transfer {

// One pipelining connection to a gateway or a Redis server. Its loop runs only inside Await.
class Client : private StreamHandler {
 public:
  // A failure ends the connection.
  using OnReply = std::function<Result<>(wire::Reply)>;

  // `stream` is one of `runtime`, and `name` says in messages where it leads.
  Client(std::unique_ptr<PosixRuntime> runtime, std::unique_ptr<Stream> stream, std::string name);

  void Send(std::string_view encoded, OnReply on_reply);
  // Blocks until at most `pending` replies are still to come.
  Result<> Await(size_t pending = 0);
  // Sends a command and waits for its reply. It sits out an outage, and fails on any other error.
  Result<> Call(std::initializer_list<std::string_view> words, const OnReply& on_reply = {});
  // Pauses if the command that got `error` may be sent again, and fails if not, or if there was no Succeeded() for
  // long.
  Result<> SitOut(std::string_view error);
  Error Answered(std::string_view error) const;
  // For a reply that is no error, and not of the form that `command` has.
  Error Unexpected(std::string_view command) const;
  Address remote() const { return stream_->remote(); }
  void Succeeded() { failing_since_.reset(); }

 private:
  size_t OnInput(const Bytes& input) override;
  void OnClosed(const Error& why) override;
  void End(Error why);

  std::unique_ptr<PosixRuntime> runtime_;
  std::unique_ptr<Stream> stream_;
  std::string name_;
  std::deque<OnReply> waiting_;
  std::vector<wire::Token> tokens_;
  Result<> state_;
  uint32_t silent_seconds_ = 0;
  std::optional<Instant> failing_since_;
  Ticker watchdog_;
};

// Whether it is an error of an outage or an overload.
bool MayPass(std::string_view error);

std::string Encoded(std::initializer_list<std::string_view> words);

}  // namespace tercet::transfer
