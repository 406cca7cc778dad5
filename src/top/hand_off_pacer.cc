#include "top/hand_off_pacer.h"

#include <algorithm>
#include <ranges>

namespace tercet {
namespace {

// So much in each `hand_off_after` troubles no disk, so a small node's turns are short.
constexpr uint64_t kLeastRoundBytes = 512 * kMiB;
// A search for the largest looks at every top, so among many it picks several.
constexpr size_t kTopsPerPick = 64;
// However small, a hand-off costs each holder a file and several syncs. So no more than these may fall due together.
constexpr size_t kMostAtOnce = 64;

}  // namespace

void HandOffPacer::Account::Add(uint64_t bytes) {
  if (bytes_ == 0) {
    since_ = pacer_.runtime_.Now();
    place_ = pacer_.waiting_.insert(pacer_.waiting_.end(), this);
    place_in_line_ = pacer_.waiting_.size();
    pacer_.AwaitTurn();
  }
  bytes_ += bytes;
  pacer_.bytes_ += bytes;
  if (!busy_) pacer_.ChangeReady(0, bytes);
}

void HandOffPacer::Account::Clear() {
  if (bytes_ == 0) return;
  pacer_.waiting_.erase(place_);
  std::erase(pacer_.largest_, this);
  pacer_.ready_bytes_ -= ready_bytes();
  pacer_.bytes_ -= std::exchange(bytes_, 0);
}

void HandOffPacer::Account::SetBusy(bool busy) {
  const uint64_t before = ready_bytes();
  busy_ = busy;
  pacer_.ChangeReady(before, ready_bytes());
}

void HandOffPacer::ChangeReady(uint64_t from, uint64_t to) {
  ready_bytes_ += to - from;
  if (ready_bytes_ > settings_.top_bytes) shed_.Request();
}

void HandOffPacer::Shed() {
  while (ready_bytes_ > settings_.top_bytes) {
    if (largest_.empty()) FindLargest();
    Account* const account = largest_.back();
    largest_.pop_back();
    if (account->ready_bytes() > 0) account->hand_over_();
  }
}

void HandOffPacer::FindLargest() {
  largest_.resize(1 + waiting_.size() / kTopsPerPick);
  std::ranges::partial_sort_copy(waiting_, std::views::reverse(largest_), std::greater(), &Account::ready_bytes,
                                 &Account::ready_bytes);
}

// A long line starts early, and moves so that its last top is in time too.
Instant HandOffPacer::NextTurn() const {
  const Duration longest = settings_.hand_off_after / 10 * 9;
  Instant due = waiting_.front()->since_ + longest;
  if (waiting_.size() > kMostAtOnce) {
    const Instant last = std::max(turn_due_, waiting_.front()->since_);
    due = std::min(due, last + longest / static_cast<int64_t>(waiting_.back()->place_in_line_));
  }
  return std::max(turn_ends_, due);
}

void HandOffPacer::AwaitTurn() {
  if (waiting_.empty() || NextTurn() >= wakes_at_) return;
  wakes_at_ = NextTurn();
  life_.Reset();
  runtime_.After(std::max(wakes_at_ - runtime_.Now(), Duration()), life_.Bind([this] {
    while (!waiting_.empty() && NextTurn() <= runtime_.Now()) TakeTurn(*waiting_.front());
    wakes_at_ = Instant::max();
    AwaitTurn();
  }));
}

// Tops that take even turns are half full on average, so one round of turns carries twice what the node now holds.
void HandOffPacer::TakeTurn(Account& account) {
  const Instant now = runtime_.Now();
  const Duration round = settings_.hand_off_after;
  const double share =
      static_cast<double>(account.bytes_) / static_cast<double>(std::max(2 * bytes_, kLeastRoundBytes));
  // A late timer costs the line no time.
  turn_due_ = std::max(NextTurn(), now - round / int64_t{kMostAtOnce});
  turn_ends_ = turn_due_ + std::chrono::duration_cast<Duration>(round * share);
  account.hand_over_();
}

}  // namespace tercet
