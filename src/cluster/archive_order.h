#pragma once

// What nodes and the leading controller tell each other about the archive.

#include <string>
#include <vector>

#include "base/era.h"
#include "base/ids.h"
#include "base/units.h"
#include "cluster/source_lease.h"
#include "peer/process.h"

namespace tercet {

inline constexpr UnixMs kSecondMs = 1000;

struct TakenSnapshot {
  uint64_t request = 0;
  std::string id;
};

struct RefusedSnapshot {
  uint64_t request = 0;
  std::string why;
};

// How far the backups have read what a snapshot needs.
struct SnapshotProgress {
  uint64_t request = 0;
  uint64_t checked_bytes = 0;  // Of the files. The log is read before them.
  uint64_t file_bytes = 0;
  std::string last_restart;  // Why it had to choose other bases, if it had to.
};

struct ArchiveOrder {
  enum class Stage : uint8_t {
    kOff,
    kChecking,  // Each backup finds out whether it can use the place.
    kOn,
  };

  static constexpr uint64_t kForEver = UINT64_MAX;

  uint64_t revision = 0;  // The order with the highest counts.
  Stage stage = Stage::kOff;
  uint64_t run = 0;  // Differs after each start.
  std::string place;
  uint64_t label_id = 0;  // Of the label that the operator's command saw there.
  uint64_t keep_for_ms = 0;
  uint64_t base_every_ms = 0;        // Zero for a run that ends with its snapshot.
  UnixMs since = 0;                  // When the run was turned on.
  uint64_t request = 0;              // The id of the last command that started it, or changed its times.
  uint64_t snapshot = 0;             // The id of the command that waits for one, if any.
  bool snapshot_due = false;         // Every shard has a base, so it can be cut.
  std::vector<TakenSnapshot> taken;  // Those that the last few commands were given.
  // Some shard is closed by its Restoration, so one that loses its manifests must not open. Requires
  // format version 4.
  bool site_closed = false;
  LeaseOrder lease;

  bool only_for_snapshot() const { return base_every_ms == 0; }
  bool on() const { return stage == Stage::kOn; }
};

// The first and the last of a run of seconds.
struct TimeSpan {
  UnixMs first = 0;
  UnixMs last = 0;

  friend auto operator<=>(const TimeSpan&, const TimeSpan&) = default;
};

struct ArchivedShard {
  ShardId shard = 0;
  UnixMs until = 0;        // The last second that can be read. Zero if there is none.
  UnixMs since = 0;        // Unless zero, so can all from this one on,
  UnixMs before_hole = 0;  // and this is the last before those.
  uint64_t round = 0;      // Of the shard's Restoration at `until`, or less.
  UnixMs flawed_from = 0;  // Unless zero, the hole took in the seconds from here on when an object was lost.
  uint64_t run = 0;        // That of the chain which began at `since`. Release 0.4.0 leaves it out.
  ClockEra era = 0;        // Of `until` and `since`.
  ClockEra era_before_hole = 0;

  RestorePoint last() const { return {era, until}; }
};

// The leader sends it to the nodes, and they send it back, for a leader that lacks it.
struct ArchiveNews {
  ArchiveOrder order;
  UnixMs archived_until = 0;    // No shard's log is needed from before this.
  std::vector<NodeId> cut_off;  // Backups that are up, but for which the place does not work.
  RestorePoint slowest;         // How far the shard that is furthest behind has come. Release 0.5.0 leaves it out.
  // Chains that follow a hole which `slowest` has yet to pass, and that reports no longer name.
  std::vector<ArchivedShard> earlier_chains;
};

struct ArchiveReport {
  UnixMs now = 0;  // By the cluster's clock. The rest is from backups only.
  uint64_t run = 0;
  bool checked = false;           // The place works, but for short faults.
  std::string error;              // Why it does not work at present.
  uint64_t bytes_per_second = 0;  // On average, since the process joined the run.
  std::vector<ArchivedShard> shards;
  TakenSnapshot snapshot;            // The last.
  bool foreign = false;              // The place has another history of this cluster, so nothing more is written there.
  RefusedSnapshot refused_snapshot;  // The last.
  std::string sweep_error;           // Of an object that the operator must see to.
  uint64_t awaits_bases = 0;         // Unused.
  bool keeps_old_versions = false;   // As in ObjectStore.
  ClockEra era = 0;                  // Of `now`, and so from every node.
  SnapshotProgress snapshot_progress;
};

// The same seconds, in the fewest spans, in order.
std::vector<TimeSpan> Joined(std::vector<TimeSpan> spans);

}  // namespace tercet
