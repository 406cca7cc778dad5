#include "tools/transfer/client.h"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "base/text.h"
#include "base/transfer_patience.h"
#include "posix/event_loop.h"

namespace tercet::transfer {
namespace {

constexpr uint32_t kMostSilentSeconds = (kTransferPatience + 15s) / 1s;
constexpr Duration kPause = 300ms;  // A gateway goes on refusing a slot's writes for a moment.
constexpr std::string_view kPassingErrors[] = {"CLUSTERDOWN", "OVERLOADED", "UNCERTAIN", "LOADING"};

}  // namespace

bool MayPass(std::string_view error) {
  return std::ranges::any_of(kPassingErrors, [error](auto code) { return error.starts_with(code); });
}

std::string Encoded(std::initializer_list<std::string_view> words) {
  std::string encoded;
  wire::AppendCommand(encoded, words);
  return encoded;
}

Client::Client(std::unique_ptr<PosixRuntime> runtime, std::unique_ptr<Stream> stream, std::string name)
    : runtime_(std::move(runtime)),
      stream_(std::move(stream)),
      name_(std::move(name)),
      watchdog_(*runtime_, 1s, [this] {
        if (++silent_seconds_ > kMostSilentSeconds) OnClosed({Code::kTimeout, "no reply came for over a minute"});
      }) {
  stream_->Trust();
  stream_->SetHandler(this);
}

void Client::Send(std::string_view encoded, OnReply on_reply) {
  if (!state_) return;
  stream_->Write(encoded);
  waiting_.push_back(std::move(on_reply));
}

Result<> Client::Await(size_t pending) {
  while (state_ && waiting_.size() > pending) {
    if (auto ran = runtime_->Run(); !ran) return ran;
  }
  return state_;
}

Result<> Client::Call(std::initializer_list<std::string_view> words, const OnReply& on_reply) {
  while (true) {
    std::optional<std::string> error;
    Send(Encoded(words), [&](wire::Reply reply) {
      if (reply[0].type == wire::Token::Type::kError) error = reply[0].text;
      return error || !on_reply ? Result<>() : on_reply(reply);
    });
    if (auto answered = Await(); !answered || !error) return answered.map([this] { Succeeded(); });
    if (auto again = SitOut(*error); !again) return again;
  }
}

Result<> Client::SitOut(std::string_view error) {
  const Instant now = posix::BootClock();
  if (!failing_since_) failing_since_ = now;
  if (MayPass(error) && now - *failing_since_ < kTransferPatience) {
    std::this_thread::sleep_for(kPause);
    return {};
  }
  return Fail(Answered(error));
}

Error Client::Answered(std::string_view error) const {
  std::string text(error);
  std::ranges::replace(text, '\t', ' ');  // One follows a gateway's CLUSTERDOWN.
  return {Code::kUnavailable, fmt::format("{} answered: {}", name_, Printable(text))};
}

Error Client::Unexpected(std::string_view command) const {
  return {Code::kCorrupt, fmt::format("the reply of {} to {} is not as expected", name_, command)};
}

size_t Client::OnInput(const Bytes& input) {
  silent_seconds_ = 0;
  const size_t size = input.size();
  std::string_view rest = input.view();
  while (state_ && !rest.empty()) {
    const Result<wire::Parsed> parsed = wire::ParseReply(rest, tokens_);
    if (!parsed || waiting_.empty()) {
      OnClosed({Code::kCorrupt, "it does not speak Redis's protocol"});
    } else if (parsed->complete) {
      rest.remove_prefix(parsed->bytes);
      if (auto taken = waiting_.front()(tokens_); !taken) End(std::move(taken.error()));
      waiting_.pop_front();
    } else {
      stream_->Expect(parsed->bytes);
      break;
    }
  }
  runtime_->Stop();
  return size - rest.size();
}

void Client::OnClosed(const Error& why) { End({why.code, fmt::format("can't use {}: {}", name_, why.message)}); }

void Client::End(Error why) {
  if (state_) state_ = Fail(std::move(why));
  stream_.reset();
  runtime_->Stop();
}

}  // namespace tercet::transfer
