#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "runtime/runtime.h"
#include "runtime/schedule.h"
#include "tools/probe/reply.h"
#include "tools/probe/stage.h"

namespace tercet::probe {

// A pipelining client's link to one node, which connects again when it is used after a failure.
//
// Every command gets a reply. If the link breaks or is silent for 5 s, that is -UNCERTAIN for a command that had left,
// and -NOTSENT for one that was still waiting for the answer to the greeting.
class Connection : private StreamHandler {
 public:
  static constexpr Duration kPatience = 5s;

  Connection(Stage& stage, Runtime& runtime, std::string node, check::Source reads);

  void Send(const Command& command, Callback<Reply> done);
  // The same for a command that stands alone. It is repeated behind ASKING if the node asks for that.
  void SendFollowingAsk(const Command& command, Callback<Reply> done, int asks = 0);
  // Sends the ASKING for a request that has now had this many ASKs. Too many are a misfit.
  void SendAsking(int asks);
  // Requires: idle(). The next command opens another connection.
  void Close() { stream_.reset(); }
  bool idle() const { return waiting_.empty(); }
  bool open() const { return stream_ != nullptr; }
  // When the reply that is being handled was read, or the connection failed.
  Duration heard_at() const { return heard_at_; }

 private:
  size_t OnInput(const Bytes& input) override;
  void OnClosed(const Error& why) override;
  void CheckSilence();

  Stage& stage_;
  Runtime& runtime_;
  const std::string node_;
  const std::vector<Command> greeting_;
  std::unique_ptr<Stream> stream_;
  size_t greetings_due_ = 0;
  std::string held_;
  std::deque<Callback<Reply>> waiting_;
  Instant last_progress_;
  Duration heard_at_{};
  Ticker watchdog_;
};

}  // namespace tercet::probe
