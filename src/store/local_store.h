#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <span>

#include "store/file_writer.h"

namespace tercet {

// A file that is arriving. The fields are guarded by `mutex`, which is held through disk calls.
struct Arrival {
  explicit Arrival(std::shared_ptr<LocalFile> partial) : file(std::move(partial)) {}

  const std::shared_ptr<LocalFile> file;
  bool inherited = false;  // From an earlier process.
  std::mutex mutex;
  uint64_t receivers = 0;  // How many there have been. Only the latest may write.
};

// The one FileStore: the list of a folder's files. Its lock is never held through a disk call.
class LocalStore final : public FileStore, public std::enable_shared_from_this<LocalStore> {
 public:
  LocalStore(std::shared_ptr<Folder> folder, uint64_t maker, bool tiny_blocks);
  static LocalStore& Of(FileStore& store) { return static_cast<LocalStore&>(store); }

  // Blocks. Lists what the folder holds, and removes what is left over.
  Result<> Recover();

  Result<> SecureNames(const std::set<FileId>& counted) override;
  void LabelRuns() override { labels_runs_ = true; }
  void ListStems() override { lists_stems_ = true; }
  std::shared_ptr<StoredFile> Find(ShardId shard, FileId id) const override { return FindLocal(shard, id); }
  std::vector<std::shared_ptr<StoredFile>> TakeLeftovers() override { return std::exchange(leftovers_, {}); }
  std::vector<ShardId> Shards() const override;
  std::vector<FileId> List(ShardId shard) const override;
  void Discard(ShardId shard, FileId id) override;
  std::optional<std::string> Withdraw(ShardId shard, FileId id) override;
  Result<std::unique_ptr<IncomingFile>> Receive(ShardId shard, const FileInfo& info) override;
  void StopReceiving(ShardId shard, FileId id) override;
  void BorrowDescriptors(size_t files) override { folder_->descriptors().Borrow(files); }
  std::vector<ShardId> DoubtedShards() const override;
  uint64_t damages() const override { return folder_->damages(); }
  uint64_t total_bytes() const override { return folder_->total_bytes() + folder_->spares().bytes(); }
  uint64_t maker() const override { return maker_; }

  std::shared_ptr<LocalFile> FindLocal(ShardId shard, FileId id) const;
  // Set at times in the simulator, whose tables would otherwise seldom have more than one block.
  bool tiny_blocks() const { return tiny_blocks_; }
  bool labels_runs() const { return labels_runs_; }
  bool lists_stems() const { return lists_stems_; }

  // Does no I/O.
  std::shared_ptr<LocalFile> NewDraft(ShardId shard, uint64_t expected_bytes);
  // Blocks. Makes written files and their names durable, if the store is. After a failure they must be removed.
  Result<> Seal(std::span<FileWriter* const> writers);
  void AddSealed(const std::shared_ptr<LocalFile>& file);

  // Whether `arrival` has been neither ended nor discarded.
  bool Expects(const Arrival& arrival) const;
  // Unlists `arrival`, and lists its file as finished if it is `sealed`. Fails if it is not expected.
  bool EndArrival(const Arrival& arrival, bool sealed);

 private:
  using Key = std::pair<ShardId, FileId>;
  struct Listing {
    std::weak_ptr<LocalFile> finished;
    std::shared_ptr<LocalFile> kept;  // The same, in a durable store.
    std::shared_ptr<Arrival> arrival;

    bool empty() const { return finished.expired() && !arrival; }
  };

  void Adopt(const FileName& name);
  std::shared_ptr<Arrival> ArrivalOf(ShardId shard, const FileInfo& info);
  // These require the lock.
  void SetFinished(Listing& listing, const std::shared_ptr<LocalFile>& file);
  void SetArrival(Listing& listing, const std::shared_ptr<LocalFile>& file);

  const std::shared_ptr<Folder> folder_;
  std::vector<std::shared_ptr<StoredFile>> leftovers_;
  std::vector<FileName> inherited_;  // The finished files that a start found, in the order of their copies.
  const uint64_t maker_;
  const bool tiny_blocks_;
  std::atomic<uint64_t> next_copy_ = 1;
  std::atomic<bool> labels_runs_ = false;
  std::atomic<bool> lists_stems_ = false;

  mutable std::mutex mutex_;
  std::map<Key, Listing> listings_;
  size_t prune_at_ = 0;  // Empty listings are dropped whenever the map has doubled.
};

}  // namespace tercet
