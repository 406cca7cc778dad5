#pragma once

// The messages of the deep levels; docs/storage.md describes the protocol. Each may be lost, late or repeated.

#include <optional>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "cluster/placement.h"
#include "deep/common/manifest.h"
#include "store/query.h"
#include "store/value_rebuild.h"

namespace tercet::deep {

// ManifestOwner to holder.
struct Publish {
  struct LeftOut {
    uint32_t place = 0;  // Among the runs of the whole manifest. Rising.
    FileId table;
  };

  static constexpr std::string_view kName = "deep.publish";
  ShardId shard = 0;
  Placement placement;
  Manifest manifest;              // Committed.
  uint32_t whole_holders = 0;     // The shards with the fewest are copied first.
  std::vector<LeftOut> left_out;  // Of `manifest`. See abridge.h.
  uint64_t verify_from = 0;       // A version of the manifest. Each time that it rises, the holder verifies its copy.
  Epoch follows;                  // The epoch before this one in the shard's log. Releases before 0.7.0 leave it out.
};

struct TreeVersion {
  uint64_t version = 0;
  LogIndex covered = 0;

  friend bool operator==(const TreeVersion&, const TreeVersion&) = default;
};

// Holder to manifest owner, after each Publish and whenever `whole` or a flag changes.
struct HolderState {
  static constexpr std::string_view kName = "deep.holder_state";
  using Reply = bool;
  ShardId shard = 0;
  Epoch epoch;
  uint64_t sequence = 0;  // Rises with each report, so that a late one is ignored.
  uint64_t seen_version = 0;
  std::optional<TreeVersion> whole;  // Its newest tree, unless that is damaged.
  uint64_t missing_bytes = 0;
  bool stuck = false;        // Every source has failed to give one of the manifest's files.
  bool unverified = false;   // It has yet to make sure of its copy, so no other may go. See audit.h.
  bool lacks_room = false;   // For the hand-off that is on offer.
  uint64_t verify_from = 0;  // The highest that it has been sent in this epoch. Release 0.3.0 leaves it out.
};

// ManifestOwner to first merger.
struct Offer {
  static constexpr std::string_view kName = "deep.offer";
  ShardId shard = 0;
  Epoch epoch;
  RunInfo run;
  std::optional<NodeId> lender;      // A restore, which has the files in the owner's stead.
  std::optional<RunInfo> deletions;  // The tombstones of this or an earlier offer that has found no room.
};

// What the merge that follows a hand-off will ask of a disk.
struct MergeNeed {
  uint64_t table_bytes = 0;  // Of all the shard's runs, and the hand-off.
  double deleted = 0;        // The share of their keys that it may drop. Zero unless the hand-off has deletions.
};

// First merger to the other holders: keep exactly these files besides the manifest's.
struct Stage {
  static constexpr std::string_view kName = "deep.stage";
  ShardId shard = 0;
  Epoch epoch;
  uint64_t sequence = 0;
  uint64_t version = 0;  // A file that is no longer listed may go once this committed manifest has been seen.
  std::vector<FileInfo> files;
  std::vector<FileId> hand_off_files;  // Those of `files` that are not the output of merges.
  MergeNeed hand_off_need;
  std::vector<ValueGuide> guides;  // For those of `files` that a holder may be able to rebuild.
};

struct FreeRoom {
  uint64_t free_bytes = 0;
  uint64_t spare_bytes = 0;  // As in DiskRoom.
};

// Holder to first merger, after each Stage and whenever `synced` grows.
struct Staged {
  static constexpr std::string_view kName = "deep.staged";
  ShardId shard = 0;
  Epoch epoch;
  uint64_t sequence = 0;
  std::vector<FileId> synced;
  bool stale = false;           // The holder knows of a later epoch, and stages nothing for this one.
  bool refuses_merges = false;  // It has no room for their output.
  std::optional<FreeRoom> room;
};

// A change to the list of runs.
struct Edit {
  std::vector<FileId> inputs;       // The tables of the runs that go, newest first. A hand-off has none.
  std::optional<RunInfo> output;    // A merge may leave nothing.
  std::vector<FileInfo> new_files;  // The output's files, but for the value files that it takes over from the inputs.
  bool drops_tombstones = false;
  LogIndex deleted_upto = 0;  // As in Manifest.

  bool IsHandOff() const { return inputs.empty(); }
};

enum class Verdict : uint8_t {
  kAccepted,
  kDuplicate,  // Accepted before.
  kStaleEpoch,
  kNotMerger,
  kInputsGone,
  kInputsApart,
  kNotAtCovered,
  kTooFewCopies,
  kFileUnlisted,
  kTombstonesNeeded,
  kMalformed,  // The output makes no sense, or is not of the inputs' stretch of the log.
};

// First merger to manifest owner.
struct Install {
  static constexpr std::string_view kName = "deep.install";
  using Reply = Verdict;
  ShardId shard = 0;
  Epoch epoch;
  Edit edit;
  std::vector<Process> synced_by;  // Each has synced all the new files.
};

struct Release {
  Epoch epoch;  // The manifest owner's.
  // Its manifest's Descent.
  uint64_t salvaged = 0;
  uint64_t kept_from = 0;
  uint64_t kept_upto = 0;
  LogIndex kept_log = 0;  // As in its manifest.
};

// To a manifest owner, from a node that wants to delete its last tree. An error means that the files are still needed.
struct AskRelease {
  static constexpr std::string_view kName = "deep.ask_release";
  using Reply = Release;
  ShardId shard = 0;
  bool restarted = false;  // The files are an earlier process's, which may have seen epochs that this one has not.
  bool outgrown = false;   // It stays a holder, and has no room for the present tree beside its last one.
  std::optional<Process> asker;  // The sender may be a controller that relays it.
};

// To a holder, for a salvage. The reply lists those of `files` that it can give, or with none, all that it has.
struct ListFiles {
  static constexpr std::string_view kName = "deep.list_files";
  using Reply = std::vector<FileId>;
  ShardId shard = 0;
  std::vector<FileInfo> files;
};

struct FetchChunk {
  static constexpr std::string_view kName = "deep.fetch_chunk";
  using Reply = Bytes;
  static constexpr uint64_t kMaxBytes = 512 * kKiB;
  ShardId shard = 0;
  FileInfo file;
  uint64_t offset = 0;
  uint64_t size = 0;
  bool live = false;  // Not history, and so not throttled.
};

// Puller to source: what arrived did not match the file's hash.
struct DoubtFile {
  static constexpr std::string_view kName = "deep.doubt_file";
  ShardId shard = 0;
  FileInfo file;
};

struct DeepQuery {
  ShardId shard = 0;
  Query query;
  LogIndex oldest = 0;
  LogIndex newest = 0;
  std::optional<Descent> descent;  // After a salvage: a tree of any other history must not answer.
  uint64_t id = 0;                 // The same each time that a process asks for one read.
};

inline uint64_t KeyBytes(const Query& query) {
  return query.range ? query.range->start.size() + query.range->end.size() : query.keys.bytes();
}

struct DeepAnswer {
  Answer answer;
  std::optional<Error> error;
  bool ask_alone = false;  // It did not fit in this reply.
  bool under_way = false;  // The reply to an earlier message will answer the query with this `id`.
};

// Reader to holder: the queries of one turn of the loop.
struct DeepQueries {
  static constexpr std::string_view kName = "deep.queries";
  using Reply = std::vector<DeepAnswer>;
  static constexpr size_t kMaxQueries = 256;
  std::vector<DeepQuery> queries;
};

// The same for small reads of keys, in the form of deep/read/key_batch.h. It too has at most kMaxQueries.
struct DeepKeys {
  static constexpr std::string_view kName = "deep.keys";
  struct Reply {
    Bytes states;
    std::vector<DeepAnswer> others;  // For the asks that have no states, in their order.
  };
  Bytes asks;
  uint64_t first_id = 0;  // The others' follow it.
};

}  // namespace tercet::deep
