#include "peer/calls.h"

#include <algorithm>

#include "peer/link.h"

namespace tercet::peer {
namespace {

constexpr size_t kMaxCalls = size_t{1} << 20;
// A timeout may be this late, which bounds how often the table is swept.
constexpr Duration kSlack = 2ms;
// Keeps a deadline, and its slack, from overflowing.
constexpr Duration kLongestTimeout = 24h * 365;

}  // namespace

CallId Calls::Start(Duration timeout, Done done) {
  if (free_.empty()) {
    if (calls_.size() == kMaxCalls || runtime_.Chaos("peer.refuse_call")) {
      runtime_.Count("peer.too_many_calls");
      Report(std::move(done), {Code::kOverloaded, "too many requests are waiting for other nodes"});
      return {};
    }
    free_.push_back(static_cast<uint32_t>(calls_.size()));
    calls_.emplace_back();
  }
  const uint32_t place = free_.back();
  free_.pop_back();
  Call& call = calls_[place];
  const Instant now = runtime_.Now();
  call.done = std::move(done);
  call.timeout = std::clamp(timeout, Duration{}, kLongestTimeout);
  call.deadline = now + call.timeout / 2;
  call.stage = Stage::kSent;
  call.link = nullptr;
  call.generation = std::max(call.generation + 1, 1U);
  SweepBy(call.deadline, now);
  return IdOf(call);
}

CallId Calls::IdOf(const Call& call) const {
  return CallId{uint64_t{call.generation} << 32 | static_cast<uint64_t>(&call - calls_.data())};
}

bool Calls::Assign(CallId id, Link* link) {
  Call* call = Find(id);
  if (call == nullptr) return false;
  call->link = link;
  call->stage = Stage::kSent;
  return true;
}

void Calls::Finish(CallId id, const Link* link, const Result<Bytes>& reply) {
  Call* call = Find(id);
  if (call == nullptr || call->link != link) {
    runtime_.Count("peer.late_reply");
    return;
  }
  Done done = Take(*call);
  done(reply);
}

void Calls::OnEcho(CallId id, const Link* link) {
  Call* call = Find(id);
  if (call == nullptr || call->link != link) return;
  if (call->stage == Stage::kSecondMark) return TimeOut(*call);
  const Instant now = runtime_.Now();
  call->stage = Stage::kArrived;
  call->deadline = now + call->timeout / 2;
  SweepBy(call->deadline, now);
}

void Calls::Fail(CallId id, const Error& why) {
  if (Call* call = Find(id)) Report(Take(*call), why);
}

void Calls::FailAllOn(const Link* link, const Error& why) {
  for (Call& call : calls_) {
    if (call.done && call.link == link) Report(Take(call), why);
  }
}

Calls::Call* Calls::Find(CallId id) {
  const auto number = static_cast<uint64_t>(id);
  const auto place = static_cast<uint32_t>(number);
  if (place >= calls_.size()) return nullptr;
  Call& call = calls_[place];
  return call.done && call.generation == number >> 32 ? &call : nullptr;
}

Calls::Done Calls::Take(Call& call) {
  free_.push_back(static_cast<uint32_t>(&call - calls_.data()));
  return std::exchange(call.done, nullptr);
}

void Calls::Report(Done done, Error why) {
  runtime_.Post(life_.Bind([done = std::move(done), why = std::move(why)]() mutable { done(tercet::Fail(why)); }));
}

void Calls::SweepBy(Instant deadline, Instant now) {
  if (deadline + kSlack >= sweep_at_) return;
  sweep_at_ = deadline + kSlack / 2;
  sweep_life_.Reset();
  runtime_.After(sweep_at_ - now, sweep_life_.Bind([this] { Sweep(); }));
}

bool Calls::Prolong(Call& call, Instant now) {
  if (call.stage == Stage::kFirstMark || call.stage == Stage::kSecondMark) {
    call.deadline = call.link->heard_at() + call.timeout;
    if (call.deadline > now) runtime_.Count("peer.call_prolonged");
    return call.deadline > now;
  }
  const bool first = call.stage == Stage::kSent;
  // It is to this process, or still waits for a link.
  if (call.link == nullptr && !first) return false;
  call.deadline = now + call.timeout / 2;
  call.stage = call.link == nullptr ? Stage::kArrived : first ? Stage::kFirstMark : Stage::kSecondMark;
  if (call.link != nullptr) call.link->Send({.kind = Kind::kMark, .call = IdOf(call)}, {});
  return true;
}

void Calls::TimeOut(Call& call) {
  runtime_.Count("peer.call_timeout");
  Report(Take(call), {Code::kTimeout, "no answer came in time"});
}

void Calls::Sweep() {
  const Instant now = runtime_.Now();
  Instant next = Instant::max();
  for (Call& call : calls_) {
    if (!call.done) continue;
    if (call.deadline > now || Prolong(call, now)) {
      next = std::min(next, call.deadline);
    } else {
      TimeOut(call);
    }
  }
  sweep_at_ = Instant::max();
  if (next != Instant::max()) SweepBy(next, now);
}

}  // namespace tercet::peer
