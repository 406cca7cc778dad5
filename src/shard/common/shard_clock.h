#pragma once

#include <optional>

#include "deep/common/manifest.h"
#include "shard/common/role.h"

namespace tercet {

// How far ahead a deletion sets its version's deadline.
Duration VersionLife(const Settings& settings);

// Answers Backend::Time.
TimeOfDay TimeOfDayAt(const NodeContext& node);

// Whether new writes wait a moment, since the archive needs to know their second.
inline bool AwaitsSecond(const NodeContext& node) {
  return node.control.archive().order().on() &&
         (!node.clock.ready() || node.clock.awaits_witnesses() || node.clock.awaits_restarts());
}

// The times that a shard's owner would log now. The time of day is the cluster's.
//
// Keys that are gone forget their versions by the measured time. In each epoch it starts
// from the last stamp in the log, and gains only what the owner measures while the log commits. So it never runs ahead
// of the clock that set a deadline, whatever any wall clock shows.
class ShardClock {
 public:
  static constexpr UnixMs kNever = UINT64_MAX;
  // While a deadline is pending, about this much at most is measured and not logged.
  static constexpr Duration kLongestUnlogged = 5min;

  // `stamped` is the highest stamps of this epoch, committed or not.
  ShardClock(NodeContext& node, const ShardTime& stamped) : node_(node), stamped_(stamped) {}

  // Whether writes need not wait for the time of day.
  bool ready() const { return !AwaitsSecond(node_); }
  // Does nothing if it has started. Requires: `logged` is the shard's time after all that has committed.
  void Start(const ShardTime& logged);
  bool started() const { return started_at_.has_value(); }
  // The epoch has ended. Another owner may count less than this one would, so nothing carries over.
  void Reset();
  // To be called a few times a second.
  void Tick(bool log_commits);

  // The measured time. Zero until it has started.
  UnixMs Now();
  // The time of day. It falls with the cluster's clock, but never below LoggedWall.
  UnixMs Wall() const;
  // The time of day at the end of the log, once it has started. A new deadline up to this would have passed already.
  UnixMs LoggedWall() const { return std::max({logged_wall_, stamped_.wall, stamped_.forgotten}); }
  void NoteWall(UnixMs logged) { logged_wall_ = std::max(logged_wall_, logged); }
  // On a standby, only what is logged moves the time of day.
  void HoldWall(bool held) { wall_held_ = held; }
  ShardTime Read() { return {Now(), Wall(), forgotten_}; }
  // Those of its marks that hold for any owner whose clock starts at `measured` or later.
  std::vector<ClockSample> MarksUpTo(UnixMs measured) const;
  // For Manifest::keeps_ms.
  uint64_t KeepsMs();
  // Takes over what earlier epochs have promised to expired keys.
  void Inherit(const Manifest& manifest);
  // No key of the shard has a deadline or has expired, so none is owed the life of an earlier setting.
  void DropLongerPromises();
  // The deadline of a version that is deleted now. Requires: started().
  UnixMs NewDeadline();
  void NoteDeadline(UnixMs deadline) { last_deadline_ = std::max(last_deadline_, deadline); }
  // When to log the time though no answer depends on it, so that the next owner loses little. kNever if no deadline is
  // pending. `stamped` is the last stamp of this epoch, or zero.
  UnixMs NextStamp(UnixMs stamped) const;

 private:
  void AdvanceMarks();

  NodeContext& node_;
  const ShardTime& stamped_;
  std::optional<UnixMs> started_at_;
  UnixMs base_ = 0;
  Duration gained_{};  // Since `base_`.
  Instant read_at_;
  bool running_ = false;
  bool wall_held_ = false;
  UnixMs last_deadline_ = 0;
  UnixMs logged_wall_ = 0;
  UnixMs forgotten_ = 0;
  std::vector<ClockSample> marks_;  // Those that are not yet due, oldest first.
  uint64_t owed_ms_ = 0;            // The longest life that was in force since the last mark.
};

}  // namespace tercet
