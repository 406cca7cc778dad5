#pragma once

// The objects of an archive, and their names. docs/formats.md describes them.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "cluster/archive_order.h"
#include "cluster/placement.h"
#include "deep/common/manifest.h"

namespace tercet::archive {

// Says whose archive a place holds.
struct Label {
  uint64_t cluster_id = 0;
  uint32_t shard_count = 0;
  uint64_t id =
      0;  // Drawn at random, so that a place that was emptied, or that is not shared, is told from the real one.

  friend bool operator==(const Label&, const Label&) = default;
};

// Where an epoch's records begin in a shard's log. A zero epoch stands for those that a salvage gave up.
struct EpochStart {
  Epoch epoch;
  LogIndex first = 0;
};

// A stretch of one shard's log that is archived with no gap. After a break the shard begins another.
struct Chain {
  uint64_t id = 0;
  uint64_t run = 0;  // As in ArchiveOrder.
  Epoch salvaged;    // As in Checkpoint.
  LogIndex after = 0;
  // Seconds that were logged up to here don't count. They may be of an earlier run, or precede a loss.
  LogIndex timed_after = 0;
  UnixMs first = 0;  // The first second that can be read. Zero until it has a base.
  // The shard's last chain before it that had a base, and the last second of that.
  uint64_t previous = 0;
  UnixMs previous_last = 0;
  LogIndex previous_end = 0;     // Its last record. Another backup may have taken it further.
  UnixMs flawed_from = 0;        // Unless zero, it lacked an object that its seconds from here on need,
  UnixMs before_flaw = 0;        // and this is the last second before those that can be read.
  UnixMs fell_from = 0;          // Unless zero, the clocks had shown this when they were last set back,
  UnixMs highest_fall = 0;       // and this is the most that they had shown before any such step.
  ClockEra era = 0;              // Of all its seconds.
  ClockEra era_before_hole = 0;  // Of the last second before them that can be read.
  // Of the log up to `timed_after`, as far back as its backup knew. Releases before 0.7.0 leave it out.
  std::vector<EpochStart> lineage;
};

// A point in a chain.
struct Position {
  LogIndex index = 0;
  UnixMs second = 0;          // The latest that has begun by then.
  bool time_unknown = false;  // Since then, an owner has written without knowing the time.
  // Release 0.4.0 leaves the rest out.
  Epoch epoch;  // Of the record `index`. Zero up to the chain's `timed_after`.
  bool demoted = false;
  uint64_t round = 0;            // As in Restoration,
  uint64_t round_at_second = 0;  // and the same when `second` began.
  uint64_t term = 0;             // As in Restoration.
  uint64_t overruled = 0;        // The DigestOf Restoration::overruled.
  uint64_t lease_ms = 0;         // SourceLease::stated_ms.
  bool standby = false;          // As in Restoration. Releases before 0.7.0 leave it out.
};

// Of a log object. Along a chain the times rise.
struct LogName {
  UnixMs time = 0;
  uint64_t nonce = 0;

  static std::optional<LogName> Parse(std::string_view leaf);
  std::string Path() const;

  friend auto operator<=>(const LogName&, const LogName&) = default;
};

// One shard's records in a log object, as the log has them.
struct Section {
  ShardId shard = 0;
  uint64_t chain = 0;
  LogIndex after = 0;
  Position end;
  LogName previous;  // It has the record `after`, so a reader can name what it misses.
  uint64_t bytes = 0;
};

// The head of a log object. The sections' bytes follow it in this order.
struct Contents {
  std::vector<Section> sections;
};

// A backup's word that it has written this log object. It is the only object that is ever replaced.
struct Receipt {
  LogName object;
  Section section;            // One of that object's.
  bool heeds_fences = false;  // False before format version 4.
};

struct ArchivedFile {
  FileInfo info;
  uint64_t copied_for = 0;  // The version of the manifest for which it was copied.

  std::string Path(ShardId shard) const;
};

// Says that a shard's files which were copied for these versions may be deleted at any time, so that no new base may
// name one. It lies among them for good, and only its name counts.
struct Ban {
  uint64_t first = 0;
  uint64_t last = 0;

  static std::vector<Ban> AllIn(const std::vector<std::string>& leaves);
  std::string Path(ShardId shard) const;
  bool Covers(uint64_t version) const { return first <= version && version <= last; }
};

// What it takes to choose among bases.
struct BaseInfo {
  ShardId shard = 0;
  Chain chain;
  uint64_t version = 0;  // These two are the manifest's.
  LogIndex covered = 0;
  UnixMs from = 0;        // No second from this on had begun by `covered`.
  UnixMs log_from = 0;    // The log objects from this time on have all of the chain after `covered`.
  uint64_t every_ms = 0;  // When the next was due. Zero if it was taken only for a snapshot.
  LogIndex archived = 0;  // How far the place had the log. It orders the bases of one version without a clock.
  Epoch epoch;            // As in Position, for `archived`.
  // Its name ends in its chain's id, and not in `from`, which a copy of the cluster may arrive at too.
  bool named_by_chain = false;

  std::string Path() const;
};

// One shard's deep levels. It is written after its files, and after the chain has been archived up to `covered`.
struct Base {
  BaseInfo info;
  Manifest manifest;
  std::vector<ArchivedFile> files;
  bool awaits_mark = false;  // Unless it gets one, it may have come too late to keep its files from a sweep.
};

// The cluster at one instant. It has copies of its bases, and keeps their files and log after those have expired.
struct Snapshot {
  struct Shard {
    Base base;
    LogIndex position = 0;
  };

  UnixMs time = 0;
  TimeSpan log;  // The times of the first and the last log object that it may need.
  std::vector<Shard> shards;
  // Release 0.4.0 leaves the rest out.
  uint64_t request = 0;  // The id of its command.
  std::vector<LogName>
      unkept;  // Objects within `log` that it does not need, and that have log from before a purge. Sorted.
};

// A standby's word that it replaces the archive's cluster. Only the name counts, so that damage can't lift one.
struct PromotionFence {
  uint64_t standby = 0;  // Its cluster's id.
  // That of a planned switch rests on a demotion in this Restoration::term, and is void in later ones.
  std::optional<uint64_t> term;
  // Sets a take-over's apart from those that the source may have overruled. Zero once the standby is open.
  uint64_t attempt = 0;

  // A name that makes no sense is the take-over of an unknown standby.
  static PromotionFence Parse(std::string_view path);
  std::string Path() const;
  bool Binds(uint64_t present_term) const { return term.value_or(present_term) >= present_term; }
};

// Stands for those of the fences that are of take-overs. It is a sum, to which each of one standby adds the same.
uint64_t DigestOf(const std::vector<std::string>& fences);
// Whether one of the fences is of a planned switch, and binds a source in this term.
bool HasSwitched(const std::vector<std::string>& fences, uint64_t term);

inline constexpr const char* kSnapshotsFolder = "snapshots";
inline constexpr const char* kLabelPath = "tercet-archive";
inline constexpr const char* kLogFolder = "log";
inline constexpr const char* kReceiptsFolder = "ends";
inline constexpr const char* kFencePrefix = "taken-over-by-";
// Has a mark under the path of each base and snapshot, so that one that is missing is told from one that was deleted.
inline constexpr const char* kMarksFolder = "marks";
// Says that the last bases went with their snapshot, so a shard with none has lost nothing.
inline constexpr const char* kBasesErasedPath = "bases/erased";

// The folder of log objects for a time, inside kLogFolder. Like all names here, they sort as their numbers do.
std::string MinuteOf(UnixMs time);
std::string BasesFolder(ShardId shard);
std::string FilesFolder(ShardId shard);
// How the names of a version's bases and files begin.
std::string VersionPrefix(uint64_t version);
// As 20270108T150405.250Z-1a2b.
std::string SnapshotId(UnixMs time, uint16_t nonce);
bool IsSnapshotId(std::string_view text);
Result<> CheckSnapshotId(std::string_view text);
std::string SnapshotPath(const std::string& id);
// A command's word that it was given this snapshot, so that any other of that command is a spare. It lies among the
// snapshots' marks, and only its name counts.
std::string GivenPath(const TakenSnapshot& given);
std::optional<TakenSnapshot> ParseGivenName(std::string_view leaf);
bool IsBaseName(std::string_view leaf);
// BaseInfo::archived. Requires: it is the path of a base.
LogIndex ArchivedByBase(std::string_view path);
std::string MarkOf(const std::string& path);
// Gives all but the file's size and hash.
std::optional<ArchivedFile> ParseFileName(std::string_view leaf);

}  // namespace tercet::archive
