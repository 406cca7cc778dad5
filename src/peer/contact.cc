#include "peer/contact.h"

#include <fmt/core.h>

namespace tercet::peer {
namespace {

constexpr Duration kLongestWaitWatched = 250ms;
// Callers avoid a suspected node, so only a dial of our own can clear one that is not watched.
constexpr Duration kLongestWaitUnwatched = 1s;
constexpr Duration kForgetAfter = 60s;

}  // namespace

Contact::Contact(Switchboard& board, NodeId node, Callback<bool> on_suspicion)
    : local_(board.local),
      on_suspicion_(std::move(on_suspicion)),
      live_(board, *this, node, Lane::kLive),
      bulk_(board, *this, node, Lane::kBulk) {}

void Contact::Send(Lane lane, const FrameHeader& header, std::span<const Bytes> body) {
  unused_ticks_ = 0;
  route(lane).Send(header, body);
}

void Contact::Admit(const std::shared_ptr<Link>& link) {
  if (!TurnsAway(link->remote())) {
    route(link->lane()).Adopt(link);
    return;
  }
  local_.runtime.Count("peer.deposed_process_refused");
  link->RefuseTwin();
}

void Contact::SetWatched(bool watched) {
  if (std::exchange(watched_, watched) == watched) return;
  silent_ticks_ = 0;
  Review();
}

void Contact::Tick(bool late) {
  const Stream::Holdup holdup = live_.holdup();
  if (holdup != Stream::Holdup::kHere) ++silent_ticks_;
  if (holdup == Stream::Holdup::kThere) ++handshake_ticks_;
  unused_ticks_ = watched_ || live_.linked() || bulk_.linked() ? 0 : unused_ticks_ + 1;
  live_.Tick(watched_, late);
  bulk_.Tick(false, late);
  // An older link may have come back to life, and then no new one is made.
  if (live_.linked()) broken_ = false;
  // Not as soon as a link is made, or one that is refused each time would fill the log.
  if (live_.linked()) logged_cause_.clear();
  Review();
}

bool Contact::obsolete() const { return unused_ticks_ > local_.Ticks(kForgetAfter) && live_.empty() && bulk_.empty(); }

bool Contact::AwaitsFirstLink() const {
  return !remote_ && live_.holdup() != Stream::Holdup::kUnknown &&
         handshake_ticks_ < local_.Ticks(DialClock::kLongestWait);
}

Duration Contact::SuspectedFor() const {
  return suspected_ ? local_.runtime.Now() - suspicion_changed_at_ : Duration();
}

bool Contact::InTouchSince(Instant since) const {
  return !suspected_ && suspicion_changed_at_ < since && live_.HeardSince(since + (local_.runtime.Now() - since) / 2);
}

void Contact::OnLinked(const Link& link) {
  const Process remote = link.remote();
  const auto last = std::exchange(remote_, remote);
  if (link.dialled() && last != remote) deposed_ = last;
  const bool contested = live_.CloseLinksToOtherThan(remote);
  bulk_.CloseLinksToOtherThan(remote);
  if (contested && !link.dialled()) live_.DialAnyway();
  broken_ = false;
  // OnHeard follows at once, and reviews the suspicion together with the silence.
}

void Contact::OnHeard(Lane lane) {
  if (lane == Lane::kLive) silent_ticks_ = 0;
  if (suspected_) Review();
}

void Contact::OnBroken(Lane lane, const Address& address, const Error& why) {
  local_.runtime.Count("peer.link_broken");
  if (std::exchange(logged_cause_, why.message) != why.message) {
    const bool refusal = why.code == Code::kInvalid || why.code == Code::kCorrupt;
    const Severity otherwise = watched_ ? Severity::kInfo : Severity::kDebug;
    local_.runtime.Log(refusal ? Severity::kWarning : otherwise,
                       fmt::format("no link to {}: {}", ToString(address), why.message));
  }
  if (lane == Lane::kBulk && live_.linked()) return;
  broken_ = true;
  Review();
}

void Contact::Review() {
  if (watched_) {
    live_.KeepLinked(kLongestWaitWatched);
  } else if (broken_ && unused_ticks_ < local_.Ticks(kForgetAfter)) {
    live_.KeepLinked(kLongestWaitUnwatched);
  } else {
    live_.KeepLinked(std::nullopt);
  }
  const bool suspected = broken_ || (watched_ && silent_ticks_ > kTicksToSuspect);
  if (std::exchange(suspected_, suspected) == suspected) return;
  suspicion_changed_at_ = local_.runtime.Now();
  on_suspicion_(suspected);
}

}  // namespace tercet::peer
