#include "tools/probe/connection.h"

#include <utility>

namespace tercet::probe {
namespace {

constexpr Duration kPatienceWithGateway = 15s;  // Longer than its deadline.
constexpr int kMostAsks = 4;

std::vector<Command> Greeting(Stage& stage, check::Source reads) {
  std::vector<Command> commands;
  if (!stage.Password().empty()) commands.push_back({"AUTH", stage.User(), stage.Password()});
  if (reads == check::Source::kOwner) commands.push_back({"PING"});
  if (reads == check::Source::kBackup) commands.push_back({"READONLY"});
  if (reads == check::Source::kLocal) commands.push_back({"READONLY", "LOCAL"});
  return commands;
}

}  // namespace

Connection::Connection(Stage& stage, Runtime& runtime, std::string node, check::Source reads)
    : stage_(stage),
      runtime_(runtime),
      node_(std::move(node)),
      greeting_(Greeting(stage, reads)),
      watchdog_(runtime, 1s, [this] { CheckSilence(); }) {}

void Connection::Send(const Command& command, Callback<Reply> done) {
  if (!stream_) {
    stream_ = runtime_.network().Connect(stage_.AddressOf(node_));
    stream_->SetHandler(this);
    for (const Command& each : greeting_) stream_->Write(EncodeCommand(each));
    greetings_due_ = greeting_.size();
  }
  if (waiting_.empty()) last_progress_ = runtime_.Now();
  waiting_.push_back(std::move(done));
  if (greetings_due_ == 0) {
    stream_->Write(EncodeCommand(command));
  } else {
    held_ += EncodeCommand(command);
  }
}

void Connection::SendFollowingAsk(const Command& command, Callback<Reply> done, int asks) {
  Send(command, [this, command, asks, done = std::move(done)](Reply reply) mutable {
    if (reply.error_code() != "ASK") return done(std::move(reply));
    SendAsking(asks + 1);
    SendFollowingAsk(command, std::move(done), asks + 1);
  });
}

void Connection::SendAsking(int asks) {
  if (asks > kMostAsks) stage_.Misfit(node_ + " keeps answering one request with ASK");
  Send({"ASKING"}, [](const Reply&) {});
}

size_t Connection::OnInput(const Bytes& input) {
  last_progress_ = runtime_.Now();
  heard_at_ = stage_.Now();
  std::string_view rest = input.view();
  while (true) {
    Result<Reply> reply = ParseReply(rest);
    if (!reply && reply.error().code == Code::kWouldBlock) break;
    if (!reply) {
      stage_.Misfit(node_ + " does not speak RESP2");
    }
    if (greetings_due_ > 0) {
      if (--greetings_due_ == 0) stream_->Write(std::exchange(held_, {}));
      continue;
    }
    if (waiting_.empty()) {
      stage_.Misfit(node_ + " sent a reply that nobody asked for: " + reply->ToString());
    }
    Callback<Reply> done = std::move(waiting_.front());
    waiting_.pop_front();
    done(std::move(*reply));
  }
  return input.size() - rest.size();
}

void Connection::OnClosed(const Error& why) {
  const Reply reply{Reply::Type::kError, (greetings_due_ == 0 ? "UNCERTAIN " : "NOTSENT ") + why.message};
  heard_at_ = stage_.Now();
  stream_.reset();
  held_.clear();
  for (Callback<Reply>& done : std::exchange(waiting_, {})) done(reply);
}

void Connection::CheckSilence() {
  const Duration patience = stage_.ThroughGateway() ? kPatienceWithGateway : kPatience;
  if (!waiting_.empty() && runtime_.Now() - last_progress_ > patience) OnClosed({Code::kTimeout, "no reply came"});
}

}  // namespace tercet::probe
