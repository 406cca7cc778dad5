#include "shard/common/shard_clock.h"

#include <algorithm>

#include "base/check.h"

namespace tercet {
namespace {

// A longer silence between two readings is a pause of the process, or a leap of its boot clock.
constexpr Duration kLongestStep = 1s;
constexpr Duration kShortestUnlogged = 1s;
// A boot clock may run fast by this part. Its crystal is good to a tenth of that, and ntpd steers it by half.
constexpr int kFastByOneIn = 1000;
// An expired key keeps its version longer than a deleted one, by up to the time between two marks.
constexpr int kMarksInALife = 16;

constexpr UnixMs InMs(Duration span) { return static_cast<UnixMs>(span / 1ms); }

}  // namespace

// The deadline is set before the deletion commits, so it allows for the slowest commit that is still acknowledged.
Duration VersionLife(const Settings& settings) {
  const Duration keep = settings.keep_versions_for;
  return keep == 0s ? 0s : keep + keep / kFastByOneIn + 2 * settings.request_timeout + kLongestStep;
}

TimeOfDay TimeOfDayAt(const NodeContext& node) {
  if (node.map().shards.empty()) return TimeOfDay();
  const std::optional<UnixMs> latest = node.clock.Latest();
  if (!latest || !node.clock.agreed()) return TimeOfDay();
  return TimeOfDay{std::min(node.clock.Earliest(), *latest), *latest,
                   InMs(std::chrono::abs(node.clock.Doubt()) + node.clock.Dispute() + node.clock.Unconfirmed())};
}

void ShardClock::Start(const ShardTime& logged) {
  if (started()) return;
  started_at_ = base_ = logged.measured;
  NoteWall(std::max(logged.wall, logged.forgotten));
  gained_ = 0s;
  read_at_ = node_.runtime.Now();
  running_ = true;
}

void ShardClock::Reset() {
  started_at_.reset();
  marks_.clear();
  logged_wall_ = forgotten_ = 0;
}

void ShardClock::Tick(bool log_commits) {
  if (started()) AdvanceMarks();
  running_ = log_commits;
}

// A key that expired before a mark has been gone for at least the time that has been measured since. One time stands
// for all that is forgotten, so marks fall due only in order.
void ShardClock::AdvanceMarks() {
  const UnixMs now = Now();
  const UnixMs life = InMs(VersionLife(node_.settings));
  const UnixMs wall = Wall();
  owed_ms_ = std::max(owed_ms_, life);
  if (wall == 0 || (!wall_held_ && node_.clock.UnsureUpTo() != 0)) return;
  // If the clocks were set back, keys have yet to expire at the times that they had shown.
  forgotten_ = std::min(forgotten_, wall);
  for (ClockSample& mark : marks_) mark.wall = std::min(mark.wall, wall);
  const UnixMs last_due = marks_.empty() ? 0 : marks_.back().due;
  if (owed_ms_ > life || now + life >= last_due + life / kMarksInALife)
    marks_.push_back({wall, now, std::max(last_due, now + std::exchange(owed_ms_, life))});
  for (; !marks_.empty() && marks_.front().due <= now; marks_.erase(marks_.begin()))
    forgotten_ = std::max(forgotten_, marks_.front().wall);
}

uint64_t ShardClock::KeepsMs() {
  const uint64_t unmarked = std::max(owed_ms_, InMs(VersionLife(node_.settings)));
  if (marks_.empty()) return unmarked;
  const ClockSample& last = marks_.back();
  return std::max(unmarked, last.due - std::clamp(Now(), last.measured, last.due));
}

void ShardClock::Inherit(const Manifest& manifest) {
  owed_ms_ = std::max({owed_ms_, manifest.keeps_ms, InMs(VersionLife(node_.settings))});
  marks_ = manifest.marks;
  for (ClockSample& mark : marks_) {
    if (mark.due == 0) mark.due = mark.measured + owed_ms_;
  }
}

void ShardClock::DropLongerPromises() {
  owed_ms_ = InMs(VersionLife(node_.settings));
  std::erase_if(marks_, [this](const ClockSample& mark) { return mark.due > mark.measured + owed_ms_; });
}

std::vector<ClockSample> ShardClock::MarksUpTo(UnixMs measured) const {
  return {marks_.begin(), std::ranges::upper_bound(marks_, measured, {}, &ClockSample::measured)};
}

// A millisecond counts once it is over, since a deadline may have been set at the very end of another.
UnixMs ShardClock::Wall() const {
  if (wall_held_) return LoggedWall();
  return std::max(LoggedWall() + 1, node_.clock.Earliest()) - 1;
}

UnixMs ShardClock::Now() {
  if (!started()) return 0;
  const Instant now = node_.runtime.Now();
  if (running_) gained_ += std::min<Duration>(now - read_at_, kLongestStep);
  read_at_ = now;
  return base_ + InMs(gained_);
}

UnixMs ShardClock::NewDeadline() {
  TERCET_CHECK(started());
  const Duration life = VersionLife(node_.settings);
  if (life == 0s) return Now();
  const UnixMs deadline = Now() + InMs(life);
  NoteDeadline(deadline);
  return deadline;
}

// Stamps come sooner in a young epoch, so that time passes however often the owner changes, and as the last deadline
// nears, so that a short life is not lengthened by minutes.
UnixMs ShardClock::NextStamp(UnixMs stamped) const {
  if (!started()) return kNever;
  const UnixMs logged = std::max(stamped, *started_at_);
  if (last_deadline_ <= logged) return kNever;
  const UnixMs gap = std::min(logged - *started_at_, (last_deadline_ - logged) / 8);
  return logged + std::clamp(gap, InMs(kShortestUnlogged), InMs(kLongestUnlogged));
}

}  // namespace tercet
