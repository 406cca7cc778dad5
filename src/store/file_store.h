#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "runtime/runtime.h"
#include "store/run_info.h"

namespace tercet {

// Verified blocks of all of a node's files, within a budget. Thread-safe.
class BlockCache;
std::shared_ptr<BlockCache> MakeBlockCache(uint64_t budget_bytes);

// A finished, immutable file. Thread-safe. Descriptors are opened on demand, and a node keeps a bounded number.
class StoredFile {
 public:
  virtual ~StoredFile() = default;

  virtual FileId id() const = 0;
  virtual uint64_t bytes() const = 0;
  // Blocks. The bytes are not verified. Fails with kInvalid if they pass the end of the file.
  virtual Result<Bytes> ReadRaw(uint64_t offset, uint64_t size) const = 0;
  // Whether a read of this file has failed, or met a bad checksum. Such a file must not count as a copy.
  virtual bool damaged() const = 0;
  // Whether it is damaged() only because the disk gave an error, which may pass.
  virtual bool doubted() const = 0;
  // Whether it is doubted(), and has yet to fail so many verifications that the error must be taken to last.
  virtual bool may_recover() const = 0;
  // Reads the whole file against `expected`, a piece at a time: by its path, and past every cache. Each call blocks for
  // about `step_bytes` and returns whether the end was reached. A mismatch marks the file damaged and fails with
  // kCorrupt. A match ends a doubt.
  virtual Function<Result<bool>(uint64_t step_bytes)> Verifier(const FileInfo& expected) = 0;
};

// A file that is arriving from another node. Calls block, and come from one thread at a time. What has arrived
// is found again by FileStore::Receive, and survives a restart unless it is written over a spare.
class IncomingFile {
 public:
  virtual ~IncomingFile() = default;

  virtual uint64_t received_bytes() const = 0;
  virtual Result<> Append(std::string_view bytes) = 0;
  // Checks the hash, syncs the file and its name, and adds it to the store, in place of a damaged one if there is one.
  // On a mismatch it fails with kCorrupt and removes the partial file.
  virtual Result<std::shared_ptr<StoredFile>> Finish() = 0;
};

// A folder of tables and value files, by shard. Thread-safe; the methods that say so block.
//
// In a durable store files are synced before they are listed, and stay until Discard. In a scratch store nothing is
// synced, and a file goes with its last handle.
class FileStore {
 public:
  enum class Kind : uint8_t { kDurable, kScratch };

  // Blocks. Call it on the loop, at start-up, once for each folder.
  static Result<std::shared_ptr<FileStore>> Open(Runtime& runtime, std::string folder, Kind kind,
                                                 std::shared_ptr<BlockCache> cache);
  virtual ~FileStore() = default;

  // Blocks. Call it before any other use of a durable store. The last process may have failed to sync the name of any
  // file but those that it is known to have `counted`, and no file is a copy until this has succeeded.
  virtual Result<> SecureNames(const std::set<FileId>& counted) = 0;
  // From now on, the tables that are written here have labels. See run_label.h.
  virtual void LabelRuns() = 0;
  // And if the store is durable, lists of their stems. See stem_list.h.
  virtual void ListStems() = 0;

  virtual std::shared_ptr<StoredFile> Find(ShardId shard, FileId id) const = 0;  // Null if absent.
  // The only handles of the files that a scratch store found when it was opened. They may be unfinished.
  virtual std::vector<std::shared_ptr<StoredFile>> TakeLeftovers() = 0;
  virtual std::vector<ShardId> Shards() const = 0;
  // Finished and partial files alike, in order.
  virtual std::vector<FileId> List(ShardId shard) const = 0;
  // Unlists a finished or partial file at once. It is removed from the disk, off the loop, when its last handle goes.
  // The same id may be received again at any time.
  virtual void Discard(ShardId shard, FileId id) = 0;
  // As Discard, but a finished file stays on the disk, for the caller to move. Gives its path.
  virtual std::optional<std::string> Withdraw(ShardId shard, FileId id) = 0;
  // Blocks, and reads what has arrived so far. It takes over from an earlier IncomingFile for the same file, whose
  // calls then fail with kStale, as they do after Discard.
  virtual Result<std::unique_ptr<IncomingFile>> Receive(ShardId shard, const FileInfo& info) = 0;
  // Drops what has arrived of a file, and keeps the finished one.
  virtual void StopReceiving(ShardId shard, FileId id) = 0;
  // It may keep this many more files open than its own share. Those beyond that are closed at once.
  virtual void BorrowDescriptors(size_t files) = 0;
  // The shards that have a doubted file, in order. It looks at every file.
  virtual std::vector<ShardId> DoubtedShards() const = 0;
  // Of every file that is listed, held, being written or spare.
  virtual uint64_t total_bytes() const = 0;
  // Rises whenever a file is marked damaged.
  virtual uint64_t damages() const = 0;
  // The FileId::maker of the files that WriteRun and RunMerge make here. Those are listed on a worker, before the loop
  // hears of them, so whoever discards unknown files must spare this maker's while such work is under way.
  virtual uint64_t maker() const = 0;
};

}  // namespace tercet
