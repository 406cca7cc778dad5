#include "peer/route.h"

#include <fmt/core.h>

#include <algorithm>

namespace tercet::peer {
namespace {

// Also paces callers that retry as soon as they fail.
constexpr Duration kShortestWait = 20ms;
// One dialled by each end, and a few that the other end has given up without this end knowing yet.
constexpr size_t kMaxLinks = 6;

Error NoLink(const Address& address, const Error& why) {
  return {Code::kTimeout, fmt::format("no link to {}: {}", ToString(address), why.message)};
}

void Dismiss(Link& link, std::string why) {
  link.Retire();
  link.Close({Code::kStale, std::move(why)});
}

}  // namespace

Route::~Route() {
  for (const auto& link : links_) link->Abandon();
}

void Route::Send(const FrameHeader& header, std::span<const Bytes> body) {
  if (linked() && current_->retired()) ChooseLink();
  if (linked()) {
    if (header.kind != Kind::kRequest || board_.calls.Assign(header.call, current_)) current_->Send(header, body);
    return;
  }
  if (waiting_bytes_ > kMaxBacklogBytes || board_.local.runtime.Chaos("peer.overflow")) {
    board_.local.runtime.Count("peer.backlog_overflow");
    FailWaiting({Code::kTimeout, "too much was waiting for a link"});
  }
  waiting_.push_back({header, {body.begin(), body.end()}});
  waiting_bytes_ += sizeof(Waiting) + header.body_bytes;
  DialSoon();
}

size_t Route::backlog() const {
  size_t bytes = waiting_bytes_;
  for (const auto& link : links_) bytes += link->backlog();
  return bytes;
}

void Route::Adopt(const std::shared_ptr<Link>& link) {
  if (links_.size() >= kMaxLinks) Dismiss(*links_[links_[0].get() == current_ ? 1 : 0], "newer links replaced it");
  link->SetOwner(*this);
  links_.push_back(link);
  // A node dials only when it has no link, so it has given up ours, unless the two dials crossed.
  if (linked() && !(current_->dialled() && current_->fresh())) current_ = link.get();
  OnReady(*link);
}

void Route::KeepLinked(std::optional<Duration> longest_wait) {
  longest_wait_ = longest_wait;
  DialSoon();
}

void Route::DialAnyway() {
  if (!dialling() && board_.locate(node_)) Dial();
}

void Route::FollowAddress() {
  const auto destination = board_.locate(node_);
  if (!destination || destination->address == address_) return;
  if (!std::exchange(address_, destination->address)) return;
  board_.local.runtime.Count("peer.address_changed");
  for (const auto& link : links()) {
    if (link->dialled() && link->address() != address_) Dismiss(*link, "the node moved to another address");
  }
  DialAnyway();
}

void Route::Tick(bool watched, bool late) {
  if (!links_.empty()) FollowAddress();
  for (const auto& link : links()) link->Tick(watched && link.get() == current_, late);
  if (linked() && current_->retired()) ChooseLink();
}

void Route::CheckCluster() {
  for (const auto& link : links()) link->CheckCluster();
}

void Route::CheckSecret() {
  for (const auto& link : links()) link->CheckSecret();
}

void Route::HangUp() {
  for (const auto& link : links()) Dismiss(*link, "it is no longer needed");
}

bool Route::CloseLinksToOtherThan(const Process& remote) {
  bool any = false;
  for (const auto& link : links()) {
    if (!link->ready() || link->remote() == remote) continue;
    board_.local.runtime.Count("peer.incarnation_replaced");
    Dismiss(*link, "the node restarted");
    any = true;
  }
  return any;
}

void Route::OnReady(Link& link) {
  backoff_ = {};
  observer_.OnLinked(link);
  if (!linked()) ChooseLink();
}

void Route::OnLate(Link& link, const Error& why) {
  if (linked()) return;
  FailWaiting(NoLink(link.address(), why));
  observer_.OnBroken(lane_, link.address(), why);
}

void Route::OnHeard(Link& /*link*/) {
  if (!linked()) ChooseLink();
  observer_.OnHeard(lane_);
}

void Route::OnFrame(Link& link, const FrameHeader& header, const Bytes& body) {
  Process from = link.remote();
  if (link.dialled()) from.node = node_;
  board_.inbox.Receive(&link, from, header, body);
}

void Route::OnLost(Link& link, const Error& why) {
  const Address address = link.dialled() ? link.address() : address_.value_or(link.address());
  const Error failure = NoLink(address, why);
  board_.calls.FailAllOn(&link, failure);
  std::erase_if(links_, [&link](const auto& other) { return other.get() == &link; });
  const bool was_current = current_ == &link;
  if (was_current) current_ = nullptr;
  if (linked()) return;
  const bool failed = !link.retired() && (was_current || (link.dialled() && !dialling()));
  if (failed) NoteFailure(failure);
  ChooseLink();
  if (failed && !linked()) observer_.OnBroken(lane_, address, why);
}

void Route::ChooseLink() {
  current_ = nullptr;
  for (const auto& link : links_) {
    if (link->ready() && link->fresh() && !link->retired()) current_ = link.get();
  }
  if (!linked()) {
    DialSoon();
    return;
  }
  waiting_bytes_ = 0;
  for (const Waiting& frame : std::exchange(waiting_, {})) Send(frame.header, frame.body);
}

bool Route::dialling() const {
  return std::ranges::any_of(links_, [](const auto& link) { return !link->ready(); });
}

void Route::DialSoon() {
  if (linked() || dialling() || (waiting_.empty() && !longest_wait_)) return;
  Runtime& runtime = board_.local.runtime;
  const Instant now = runtime.Now();
  const Duration wait = std::min(backoff_, waiting_.empty() && longest_wait_ ? *longest_wait_ : kShortestWait);
  const Instant at = wait == Duration{} ? now : std::max(now, failed_at_ + wait);
  if (at >= dial_at_) return;
  dial_at_ = at;
  dial_life_.Reset();
  runtime.After(at - now, dial_life_.Bind([this] {
    dial_at_ = Instant::max();
    if (!linked() && !dialling()) Dial();
  }));
}

void Route::Dial() {
  Runtime& runtime = board_.local.runtime;
  const auto destination = board_.locate(node_);
  if (!destination) {
    runtime.Count("peer.no_address");
    NoteFailure({Code::kTimeout, "no address is known for the node"});
    DialSoon();
    return;
  }
  runtime.Count("peer.dial");
  if (links_.empty() || !address_) address_ = destination->address;
  links_.push_back(std::make_shared<Link>(board_.local, *this, runtime.network().Connect(destination->address),
                                          destination->address, Handshake::Dial{destination->wanted, lane_}));
}

void Route::NoteFailure(const Error& why) {
  failed_at_ = board_.local.runtime.Now();
  backoff_ = std::clamp(2 * backoff_, kShortestWait, Duration(1min));
  FailWaiting(why);
}

void Route::FailWaiting(const Error& why) {
  waiting_bytes_ = 0;
  for (const Waiting& frame : std::exchange(waiting_, {})) board_.calls.Fail(frame.header.call, why);
}

}  // namespace tercet::peer
