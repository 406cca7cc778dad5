#include "shard/write/write_deadlines.h"

#include <algorithm>

namespace tercet {

WriteObstacle WriteDeadlines::AwaitTime(const PendingWrite& write) const {
  return write.overdue(context_.node.runtime) ? WriteObstacle(TimeUnknown()) : WriteWait::kTime;
}

WriteObstacle WriteDeadlines::JudgeClocks(const PendingWrite& write) {
  if (write.clock_round != 0) {
    const auto verdict = context_.clock_check.Of(write.clock_round);
    if (verdict == ClockCheck::Verdict::kAwaited)
      return write.overdue(context_.node.runtime) ? WriteObstacle(Down()) : WriteWait::kClockCheck;
    if (verdict != ClockCheck::Verdict::kRight) return TimeUnknown();
  }
  if (const NamedDeadlines deadlines = write.deadlines(); deadlines.any()) {
    const auto verdict = context_.step_back_check.Judge(deadlines, write.arrived_before);
    if (verdict == StepBackCheck::Verdict::kAwaited) return AwaitTime(write);
    if (verdict == StepBackCheck::Verdict::kInDoubt) return TimeUnknown();
  }
  return std::nullopt;
}

WriteObstacle WriteDeadlines::JudgeRows(const PendingWrite& write, std::span<Row> rows, Start& start) {
  auto& cluster = context_.node.clock;
  const auto has_deadline = [](const Row& row) { return row.live && row.ages(); };
  const auto in_doubt = [&](const Row& row) { return has_deadline(row) && row.expires_at <= cluster.UnsureUpTo(); };
  const bool undecidable = NamesDeadlineInDoubt(write);
  // A busy machine may stall at any moment, and knows the time again a round trip later.
  if ((write.counts_from_now() || undecidable || std::ranges::any_of(rows, has_deadline)) && cluster.awaits_witnesses())
    return AwaitTime(write);
  // That doubt may last for hours, and what has expired by the earliest time lies outside it.
  if (std::ranges::any_of(rows, in_doubt) && cluster.MayHaveSlewed() > 0s) Age(rows);
  const TimeOfDay now = write.counts_from_now() ? TimeOfDayAt(context_.node) : TimeOfDay();
  start = {now, now.StartIn(clock_.LoggedWall())};
  if (undecidable || (write.counts_from_now() && !now.known()) || std::ranges::any_of(rows, in_doubt))
    return TimeUnknown();
  if (!write.reads_range() && !write.only_deletes() && HasKeyThatTheArchiveLacks(rows)) return AwaitTime(write);
  return std::nullopt;
}

// A decision deletes the key if a deadline is no later than the earliest time, which is zero while the time is unknown.
// It stores any other. That is wrong for one that has surely passed, and so is showing a value that may have expired.
bool WriteDeadlines::NamesDeadlineInDoubt(const PendingWrite& write) const {
  const NamedDeadlines deadlines = write.deadlines();
  if (!write.change || !deadlines.any()) return false;
  const ClusterClock& cluster = context_.node.clock;
  const TimeOfDay now = TimeOfDayAt(context_.node);
  if (!now.known() && (cluster.Earliest() == 0 || deadlines.first <= cluster.Earliest())) return true;
  return deadlines.followed && deadlines.first <= cluster.UnsureUpTo() && deadlines.last > now.earliest;
}

// The time has fallen back, or the last owner's was ahead. A renewal would now undo what that second shows.
bool WriteDeadlines::HasKeyThatTheArchiveLacks(std::span<const Row> rows) const {
  return context_.logs.seconds().on() && std::ranges::any_of(rows, [this](const Row& row) {
           return row.live && HasPassed(row.expires_at, context_.logs.SecondBegunIn(shard_)) &&
                  !HasPassed(row.expires_at, clock_.Wall());
         });
}

void WriteDeadlines::Age(std::span<Row> rows) {
  if (std::ranges::none_of(rows, &Row::ages)) return;
  // The clock is read once, so that all of the rows are of one moment.
  const ShardTime now = clock_.Read();
  for (Row& row : rows) {
    const ShardTime used = row.expires_at != 0 ? ShardTime{0, now.wall, now.forgotten} : ShardTime{now.measured};
    if (row.AgeTo(used)) batches_.Stamp(used);
  }
}

std::optional<Error> WriteDeadlines::RefusalOfMoment(UnixMs expires_at) const {
  const ClusterClock& cluster = context_.node.clock;
  if (expires_at == 0) return std::nullopt;
  // Right clocks may have put the other time a little ahead.
  const UnixMs time = cluster.Earliest();
  const UnixMs other = std::max(cluster.SetBackFrom(), clock_.LoggedWall());
  if (expires_at <= time || other <= time + ClusterClock::kError / 1ms) return std::nullopt;
  if (expires_at <= cluster.SetBackFrom()) return TimeUnknown();
  if (expires_at > clock_.LoggedWall()) return std::nullopt;
  return cluster.Certain() != 0 ? DeadlineBehindLog() : TimeUnknown();
}

std::optional<Error> WriteDeadlines::RefusalOfSpan(UnixMs expires_at, const Start& start) const {
  if (expires_at <= start.at) return std::nullopt;
  if (!start.now.Measures(expires_at - start.at)) return TimeUnknown();
  return expires_at <= clock_.LoggedWall() ? std::optional(DeadlineBehindLog()) : std::nullopt;
}

std::optional<Error> WriteDeadlines::RefusalOf(const PendingWrite& write, UnixMs expires_at, const Start& start) const {
  if (NamesDeadlineInDoubt(write)) return TimeUnknown();  // A stall has come since it was judged.
  if (auto refusal = RefusalOfMoment(expires_at)) return refusal;
  return write.counts_from_now() ? RefusalOfSpan(expires_at, start) : std::nullopt;
}

Result<> WriteDeadlines::Date(PendingWrite& write, const Start& start) const {
  if (!write.from_now) {
    const auto refusal = RefusalOfMoment(write.expires_at);
    return refusal ? Result<>(Fail(*refusal)) : Result<>();
  }
  const UnixMs expires_at = write.DeadlineFrom(start.at);
  if (const auto refusal = RefusalOfSpan(expires_at, start)) return Fail(*refusal);
  Buffer dated;
  AppendExpiring(dated, FirstEntry(write.batch.view()), expires_at);
  write.batch = std::move(dated);
  return {};
}

void WriteDeadlines::NoteRead(std::span<const Row> rows) {
  SecondMarker& seconds = context_.logs.seconds();
  if (!seconds.on()) return;
  for (const Row& row : rows) {
    if (row.live && row.expires_at != 0) seconds.NoteLive(shard_, row.expires_at);
  }
}

}  // namespace tercet
