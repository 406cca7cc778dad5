#pragma once

#include "archive/catalog.h"
#include "archive/read/later_writes.h"
#include "archive/read/log_walk.h"
#include "archive/read/shard_image.h"

namespace tercet::archive {

// A key that was written in a period. The rows are as they were stored, whatever has expired since, but
// `before` has no version that the cluster would have forgotten by now.
struct Change {
  ShardId shard = 0;
  std::string key;
  Row before;
  Row after;
};

// What the log shows of such a key after the period.
struct Since {
  std::optional<LogIndex> unwritten_up_to;  // The last record of writes, unless a write or a no-op names the key.
  bool covered = false;                     // By the pattern of a deletion, which is no write of it by itself.
  std::optional<UnixMs> deadline;           // The earliest that it was given while it was absent. Nor is that one.
};

// What happened to the selected keys between the starts of two seconds, and which of them have been written since.
// Calls block.
//
// The log names the keys, so its cost follows the writes, and not the size of the data: it reads the log from the bases
// before `from` on, and of those bases only the blocks and values of these keys. What it selects from the log lies in
// scratch files.
class Changes {
 public:
  // Fails unless the log has no hole from `from` to its end. Reading it fails if the cluster has been a standby since:
  // that logs no no-ops, and its source's writes at the seconds when they arrived.
  // Requires: the catalog has both points, in one era.
  static Result<std::unique_ptr<Changes>> Open(const Repository& place, const Catalog& catalog, RestorePoint from,
                                               RestorePoint until, const Selection& selection,
                                               const std::shared_ptr<FileStore>& scratch);

  // Reads the log through the period. `on_write` hears of each selected write in it, and `on_second` of each second.
  Result<> ReadPeriod(const std::function<void(std::string_view key)>& on_write,
                      std::function<void(UnixMs second)> on_second);
  // Then this gives all changes, in batches of a bounded size and in the order of their shards.
  Result<> ForEachBatch(const std::function<Result<>(std::span<const Change>)>& take);

  // The rest are for `take`, with its batch.
  // Reads the log to its present end, and returns the last second that all shards of the batch have begun.
  Result<UnixMs> CatchUp(std::span<const Change> batch);
  // For each key, by the log that has been read.
  Result<std::vector<Since>> SincePeriod(std::span<const Change> batch);
  // The keys of this batch and of those that follow, as many as one owner can surely track.
  Result<Strings> KeysAhead(std::span<const Change> batch);

 private:
  enum class Stage : uint8_t { kBefore, kDuring, kAfter };
  struct Shard {
    BaseInfo base;
    LogIndex until_timed_after = 0;
    // What the log writes in each stage.
    ShardImage before;
    ShardImage during;
    LaterWrites after;
    ShardTime time;  // As far as the log has been read.
    Stage stage = Stage::kBefore;
    bool takes_source = false;  // By its last manifest, its writes are those of another site.
    bool changed = false;
    LogIndex last_writes = 0;
  };
  // Where the value of a Change::before is. With neither, the key was absent.
  struct Origin {
    bool in_log = false;
    std::optional<BaseState> in_base;
  };

  Changes(const Repository& place, UnixMs from, UnixMs until, LogWalk walk)
      : place_(place), from_(from), until_(until), walk_(std::move(walk)) {}

  Result<> ReadManifests();
  Result<> Advance(UnixMs goal = UINT64_MAX);
  Result<> Apply(const Record& record, std::string_view batch);
  void Forget(const std::function<bool(const Shard&)>& is_done);
  Result<std::vector<Origin>> FindBefore(std::span<Change> changes);
  Result<> FetchBefore(std::span<Change> changes, std::span<const Origin> origins);
  Result<> Deliver(std::span<Change> changes, const std::function<Result<>(std::span<const Change>)>& take);

  const Repository& place_;
  const UnixMs from_;
  const UnixMs until_;
  LogWalk walk_;
  std::map<ShardId, Shard> shards_;
  std::function<void(std::string_view)> on_write_;
  std::function<void(UnixMs)> on_second_;
};

}  // namespace tercet::archive
