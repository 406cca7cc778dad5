#include "store/local_store.h"

#include <algorithm>

#include "runtime/descriptor_shares.h"
#include "runtime/reserve.h"

namespace tercet {
namespace {

// To reuse a smaller file would save less than its two renames cost.
constexpr uint64_t kLeastSpareBytes = 256 * kKiB;

}  // namespace

Result<std::shared_ptr<FileStore>> FileStore::Open(Runtime& runtime, std::string folder, Kind kind,
                                                   std::shared_ptr<BlockCache> cache) {
  const Folder::Limits limits{runtime.Chaos("store.few_descriptors") ? 2 : DescriptorShares(runtime).cached_files,
                              runtime.Chaos("store.small_spares") ? 1 : kLeastSpareBytes,
                              runtime.Chaos("store.reuse_scratch")};
  const bool tiny_blocks = runtime.Chaos("store.tiny_blocks");
  auto shared =
      std::make_shared<Folder>(runtime.disk(), std::move(folder), kind == Kind::kDurable, std::move(cache), limits);
  auto store = std::make_shared<LocalStore>(shared, runtime.Random(), tiny_blocks);
  if (auto recovered = store->Recover(); !recovered) return Fail(recovered.error());
  Folder::Watch(runtime, shared);
  Folder::Sweep(runtime, std::move(shared));
  return store;
}

LocalStore::LocalStore(std::shared_ptr<Folder> folder, uint64_t maker, bool tiny_blocks)
    : folder_(std::move(folder)), maker_(maker), tiny_blocks_(tiny_blocks) {}

Result<> LocalStore::Recover() {
  Disk& disk = folder_->disk();
  const auto texts = disk.MakeFolder(folder_->path()).and_then([&] { return disk.List(folder_->path()); });
  if (!texts) return Fail(texts.error());
  std::vector<FileName> names;
  for (const std::string& text : *texts) {
    if (const auto name = FileName::Parse(text)) names.push_back(*name);
  }
  // A later copy replaces an earlier one, as it did before the restart.
  std::ranges::stable_sort(names, {}, &FileName::copy);
  for (const FileName& name : names) {
    next_copy_ = name.copy + 1;
    if (folder_->durable() && name.stage == Stage::kFinished) inherited_.push_back(name);
    if (!folder_->durable() || name.stage != Stage::kDraft) {
      Adopt(name);
    } else {
      folder_->RemoveNow(folder_->PathOf(name));
    }
  }
  // The last process may have died between a rename and the sync of the folder.
  return folder_->durable() ? disk.SyncFolder(folder_->path()) : Result<>();
}

// After a failed sync of the folder, the next writes only the entries that have changed since. So each name in doubt is
// changed, and changed back.
Result<> LocalStore::SecureNames(const std::set<FileId>& counted) {
  Disk& disk = folder_->disk();
  const auto rename = [&](const FileName& from, const FileName& to) {
    return BorrowingRoom(disk, [&] { return disk.Rename(folder_->PathOf(from), folder_->PathOf(to)); });
  };
  std::set<FileId> seen;
  bool changed = false;
  for (const FileName& name : std::exchange(inherited_, {})) {
    // Of two copies, it may be the earlier that was counted.
    if (counted.contains(name.id) && seen.insert(name.id).second) continue;
    if (FindLocal(name.shard, name.id)->path() != folder_->PathOf(name)) continue;
    FileName other = name;
    other.copy = next_copy_++;
    if (auto done = rename(name, other).and_then([&] { return rename(other, name); }); !done) return done;
    changed = true;
  }
  return changed ? disk.SyncFolder(folder_->path()) : Result<>();
}

void LocalStore::Adopt(const FileName& name) {
  const auto file = std::make_shared<LocalFile>(folder_, name);
  const auto size =
      folder_->disk().Open(file->path(), OpenMode::kRead).and_then([](auto open) { return open->Size(); });
  if (size) {
    file->SetBytes(*size);
  } else if (size.error().code == Code::kOverloaded) {
    file->Failed({Code::kIo, size.error().message});  // With no size it is of no use until it is verified.
  } else {
    file->Failed(size.error());
  }
  const std::lock_guard lock(mutex_);
  Listing& listing = listings_[{name.shard, name.id}];
  // A scratch file keeps the name of a draft.
  if (name.stage == Stage::kFinished || !folder_->durable()) {
    SetFinished(listing, file);
    if (!folder_->durable()) leftovers_.push_back(file);
  } else {
    SetArrival(listing, file);
    listing.arrival->inherited = true;
  }
  // Nothing would ever finish or remove a part of a file that is here.
  if (listing.kept) SetArrival(listing, nullptr);
}

void LocalStore::SetFinished(Listing& listing, const std::shared_ptr<LocalFile>& file) {
  listing.finished = file;
  if (!folder_->durable()) return;
  if (listing.kept) listing.kept->Keep(false);
  if (file) file->Keep(true);
  listing.kept = file;
}

void LocalStore::SetArrival(Listing& listing, const std::shared_ptr<LocalFile>& file) {
  if (listing.arrival && listing.arrival->file != listing.kept) listing.arrival->file->Keep(false);
  if (file) file->Keep(folder_->durable());
  listing.arrival = file ? std::make_shared<Arrival>(file) : nullptr;
}

std::shared_ptr<LocalFile> LocalStore::FindLocal(ShardId shard, FileId id) const {
  const std::lock_guard lock(mutex_);
  const auto found = listings_.find({shard, id});
  return found == listings_.end() ? nullptr : found->second.finished.lock();
}

std::vector<ShardId> LocalStore::Shards() const {
  std::vector<ShardId> shards;
  const std::lock_guard lock(mutex_);
  for (auto at = listings_.begin(); at != listings_.end();) {
    if (at->second.empty()) {
      ++at;
    } else {
      shards.push_back(at->first.first);
      at = listings_.upper_bound({shards.back(), {UINT64_MAX, UINT64_MAX}});
    }
  }
  return shards;
}

std::vector<ShardId> LocalStore::DoubtedShards() const {
  std::vector<ShardId> shards;
  // The loop needs the lock too, so it is never held for long.
  for (const ShardId shard : Shards()) {
    const auto doubted = [&](FileId id) {
      const auto file = FindLocal(shard, id);
      return file && file->doubted();
    };
    if (std::ranges::any_of(List(shard), doubted)) shards.push_back(shard);
  }
  return shards;
}

std::vector<FileId> LocalStore::List(ShardId shard) const {
  std::vector<FileId> ids;
  const std::lock_guard lock(mutex_);
  for (auto at = listings_.lower_bound({shard, {}}); at != listings_.end() && at->first.first == shard; ++at) {
    if (!at->second.empty()) ids.push_back(at->first.second);
  }
  return ids;
}

void LocalStore::Discard(ShardId shard, FileId id) {
  const std::lock_guard lock(mutex_);
  const auto found = listings_.find({shard, id});
  if (found == listings_.end()) return;
  SetFinished(found->second, nullptr);
  SetArrival(found->second, nullptr);
  listings_.erase(found);
}

void LocalStore::StopReceiving(ShardId shard, FileId id) {
  const std::lock_guard lock(mutex_);
  if (const auto found = listings_.find({shard, id}); found != listings_.end()) SetArrival(found->second, nullptr);
}

std::optional<std::string> LocalStore::Withdraw(ShardId shard, FileId id) {
  const std::shared_ptr<LocalFile> file = FindLocal(shard, id);
  Discard(shard, id);
  if (!file) return std::nullopt;
  file->Keep(true);
  return file->path();
}

std::shared_ptr<LocalFile> LocalStore::NewDraft(ShardId shard, uint64_t expected_bytes) {
  const uint64_t number = next_copy_++;
  return std::make_shared<LocalFile>(folder_, FileName{shard, {maker_, number}, number, Stage::kDraft}, expected_bytes);
}

Result<> LocalStore::Seal(std::span<FileWriter* const> writers) {
  for (FileWriter* writer : writers) {
    if (auto sealed = writer->Seal(); !sealed) return sealed;
  }
  return folder_->durable() ? folder_->Noted(folder_->disk().SyncFolder(folder_->path())) : Result<>();
}

void LocalStore::AddSealed(const std::shared_ptr<LocalFile>& file) {
  const std::lock_guard lock(mutex_);
  // Only a scratch file goes without a Discard.
  if (!folder_->durable() && listings_.size() >= prune_at_) {
    std::erase_if(listings_, [](const auto& item) { return item.second.empty(); });
    prune_at_ = 2 * listings_.size();
  }
  SetFinished(listings_[{file->shard(), file->id()}], file);
}

std::shared_ptr<Arrival> LocalStore::ArrivalOf(ShardId shard, const FileInfo& info) {
  const std::lock_guard lock(mutex_);
  Listing& listing = listings_[{shard, info.id}];
  if (!listing.arrival) {
    SetArrival(listing, std::make_shared<LocalFile>(folder_, FileName{shard, info.id, next_copy_++, Stage::kPartial},
                                                    info.bytes));
  }
  return listing.arrival;
}

bool LocalStore::Expects(const Arrival& arrival) const {
  const std::lock_guard lock(mutex_);
  const auto found = listings_.find({arrival.file->shard(), arrival.file->id()});
  return found != listings_.end() && found->second.arrival.get() == &arrival;
}

bool LocalStore::EndArrival(const Arrival& arrival, bool sealed) {
  const std::lock_guard lock(mutex_);
  const auto found = listings_.find({arrival.file->shard(), arrival.file->id()});
  if (found == listings_.end() || found->second.arrival.get() != &arrival) return false;
  if (sealed) SetFinished(found->second, arrival.file);
  SetArrival(found->second, nullptr);
  if (found->second.empty()) listings_.erase(found);
  return true;
}

}  // namespace tercet
