#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <span>

#include "archive/format.h"
#include "log/wal/record.h"
#include "runtime/object_store.h"

namespace tercet::archive {

// A section, and where its bytes lie.
struct Piece {
  LogName object;
  uint64_t offset = 0;
  Section section;
};

// One cluster's archive in a store of objects. Calls block, and are thread-safe. Whatever is read is verified: an
// object that is missing fails with kNotFound, and one that is damaged or foreign with kCorrupt. The error names it.
class Repository {
 public:
  static constexpr uint64_t kFilePieceBytes = 8 * kMiB;

  // Reads the label. `name` is the place as the operator wrote it.
  static Result<std::shared_ptr<Repository>> Open(std::shared_ptr<ObjectStore> store, const std::string& name);
  // The same, but it writes `label` if there is none, and refuses that of another cluster.
  static Result<std::shared_ptr<Repository>> Claim(std::shared_ptr<ObjectStore> store, const std::string& name,
                                                   const Label& label);

  Repository(std::shared_ptr<ObjectStore> store, std::string name, const Label& label)
      : store_(std::move(store)), name_(std::move(name)), label_(label) {}

  const Label& label() const { return label_; }
  std::string Describe(const std::string& path) const { return name_ + "/" + path; }
  bool keeps_old_versions() const { return store_->keeps_old_versions(); }
  // How many calls are worth making at once, and how many bytes cost less to read than to skip with another request.
  size_t width() const { return store_->width(); }
  uint64_t cheap_gap_bytes() const { return width() > 1 ? 512 * kKiB : 16 * kKiB; }
  // Whether this archive's label is there. It is not if a folder is not shared, is no longer mounted, or was replaced.
  Result<> CheckLabel() const;
  // Makes later listings and reads fail, so that work whose result is no longer wanted ends soon.
  void Abandon() { abandoned_ = true; }
  bool abandoned() const { return abandoned_; }
  // After a listing or a read has failed with an error that may pass, `wait` says whether to try again. It gets the
  // number of tries so far. Requires: no other thread has the place yet.
  void Insist(std::function<bool(const Error&, int)> wait) { wait_ = std::move(wait); }

  // Calls `work` with each number below `count`, side by side if the store gains by that, until a call fails.
  Result<> ForEach(size_t count, const std::function<Result<>(size_t)>& work, size_t most_at_once = SIZE_MAX) const;
  // Gives `take` each of `items` in order, with what `read` made of it, for as long as `take` returns true. It reads
  // some ahead, side by side.
  template <class Item, class Read, class Take>
  bool ReadAhead(const std::vector<Item>& items, const Read& read, const Take& take,
                 size_t most_at_once = SIZE_MAX) const {
    const size_t width = std::clamp<size_t>(most_at_once, 1, store_->width());
    for (size_t first = 0; first < items.size(); first += width) {
      std::vector<std::invoke_result_t<Read, const Item&>> results(std::min(width, items.size() - first));
      std::ignore = ForEach(results.size(), [&](size_t i) {
        results[i] = read(items[first + i]);
        return Result<>();
      });
      for (size_t i = 0; i < results.size(); ++i) {
        if (!take(items[first + i], std::move(results[i]))) return false;
      }
    }
    return true;
  }

  Result<std::unique_ptr<ObjectWriter>> Create(const std::string& path) const { return store_->Create(path); }
  Result<std::vector<std::string>> List(const std::string& folder) const;
  Result<> Remove(const std::string& path) const { return store_->Remove(path); }
  // Whether the object is known not to be there.
  bool Lacks(const std::string& path) const;

  // For an object of which only the name counts.
  Result<> WriteName(const std::string& path) const { return Write(path, ""); }

  // A mark is written after its object, and removed before it. There are none before format version 4.
  Result<> WriteMark(const std::string& path) const { return WriteName(MarkOf(path)); }
  // A snapshot's has a copy of it, which tells a sweep what to spare while the snapshot itself can't be read.
  Result<> WriteMark(const std::string& id, const Snapshot& snapshot) const;
  Result<Snapshot> ReadMark(const std::string& id) const { return ReadSnapshotAt(MarkOf(SnapshotPath(id))); }
  // The snapshot, or else that copy.
  Result<Snapshot> ReadSnapshotOrMark(const std::string& id) const;
  Result<> RemoveWithMark(const std::string& path) const;
  // The paths in `folder` that have a mark, and no object.
  Result<std::vector<std::string>> ListMissing(const std::string& folder) const;
  // For an object whose content no rows depend on.
  Result<> CheckHead(const std::string& path) const {
    return ReadHead(path).map([](const Bytes&) {});
  }

  Result<> WriteSnapshot(const std::string& id, const Snapshot& snapshot) const;
  // Ids, oldest first. Those of missing snapshots are among them.
  struct SnapshotIds {
    std::vector<std::string> wanted;
    std::vector<std::string> spare;  // Their commands were given others.
  };
  // It goes by `given`, and by what commands have noted in the place.
  Result<SnapshotIds> SortSnapshots(std::vector<TakenSnapshot> given = {}) const;
  Result<std::vector<std::string>> ListSnapshots() const {
    return SortSnapshots().map([](SnapshotIds ids) { return std::move(ids.wanted); });
  }
  Result<Snapshot> ReadSnapshot(const std::string& id) const { return ReadSnapshotAt(SnapshotPath(id)); }

  Result<> WriteBase(const Base& base) const;
  // Their paths, oldest first.
  Result<std::vector<std::string>> ListBases(ShardId shard) const;
  Result<Base> ReadBase(const std::string& path) const;
  // Oldest first, but for those that a sweep takes meanwhile.
  Result<std::vector<Base>> ReadBases(ShardId shard) const;
  // The newest that is sound, and that `suits`.
  Result<std::optional<Base>> LatestBase(ShardId shard,
                                         const std::function<bool(const BaseInfo&)>& suits = nullptr) const;
  // Fails unless all are there, and under no Ban. It reads none of them.
  Result<> CheckFilesOf(const Base& base) const;

  // Gives the file's bytes in pieces of kFilePieceBytes. Damage shows only at the end.
  Result<> ReadFile(ShardId shard, const ArchivedFile& file,
                    const std::function<Result<>(std::string_view)>& take) const;
  // These bytes are not verified.
  Result<Bytes> ReadPart(ShardId shard, const ArchivedFile& file, uint64_t offset, uint64_t size) const {
    return ReadExactly(file.Path(shard), offset, size);
  }

  // It succeeds only if the place is still this archive afterwards.
  Result<> WriteLog(const LogName& name, const Contents& contents, std::span<const std::string> bodies,
                    SentBytes* sent = nullptr) const;
  Result<std::vector<Piece>> ReadContents(const LogName& name) const;
  Result<std::vector<Record>> ReadRecords(const Piece& piece) const;
  // The same for several pieces of one object, in their order, with a single read.
  Result<std::vector<std::vector<Record>>> ReadRecords(std::span<const Piece> pieces) const;

  Result<> WriteReceipt(NodeId backup, const Receipt& receipt) const;
  Result<std::vector<std::string>> ListReceipts() const;
  // The last of each backup. No rows depend on them, so one that is damaged is passed over.
  Result<std::vector<Receipt>> ReadReceipts() const;

  // These two fail unless the place is this archive before and after. The first returns false if it was there already.
  Result<bool> WriteFence(const PromotionFence& fence) const;
  // Their paths.
  Result<std::vector<std::string>> ListFences() const;

  // The folders of the log, and the objects in one. Both are oldest first.
  Result<std::vector<std::string>> ListMinutes() const;
  Result<std::vector<LogName>> ListLog(const std::string& minute) const;

  enum class Order : uint8_t { kOldestFirst, kNewestFirst };
  using LogVisitor = std::function<bool(const LogName&, const Result<std::vector<Piece>>&)>;
  // Visits the log objects from the time `from` on, for as long as `visit` returns true. It gets the error of one that
  // is damaged or has gone. Other errors end the walk. Those that are `known` are not read.
  Result<> WalkLog(UnixMs from, Order order, const LogVisitor& visit,
                   const std::function<bool(const LogName&)>& known = nullptr) const;
  // The same for these objects. Returns whether it has visited them all.
  Result<bool> VisitLog(const std::vector<LogName>& names, const LogVisitor& visit) const;

  Error Missing(const std::string& path) const { return {Code::kNotFound, Describe(path) + " is missing"}; }
  Error Damaged(const std::string& path) const { return {Code::kCorrupt, Describe(path) + " is damaged"}; }
  Error Forked(ShardId shard) const;

 private:
  template <class Call>
  auto Insisting(const Call& call) const -> decltype(call());
  Result<std::string> Read(const std::string& path, uint64_t offset, uint64_t size) const;
  Result<Bytes> ReadExactly(const std::string& path, uint64_t offset, uint64_t size) const;
  // The same, in ranges that go side by side if the store gains by that.
  Result<Bytes> ReadWide(const std::string& path, uint64_t offset, uint64_t size) const;
  // The encoded struct that the object begins with.
  Result<Bytes> ReadHead(const std::string& path) const;
  Result<Label> ReadLabel() const;
  // Fails if a place with no label has what is left of another cluster's archive.
  Result<> CheckUnlabelled() const;
  // Unless another has been written meanwhile.
  Result<> WriteLabel() const;
  Result<Snapshot> ReadSnapshotAt(const std::string& path) const;
  Result<> Write(const std::string& path, std::string_view content, std::span<const std::string> rest = {},
                 SentBytes* sent = nullptr) const;

  const std::shared_ptr<ObjectStore> store_;
  const std::string name_;
  const Label label_;
  std::function<bool(const Error&, int)> wait_;
  std::atomic<bool> abandoned_ = false;
};

inline Error UnknownWrites() {
  return {Code::kInvalid, "the archive has writes of a kind that this program does not know; run a newer release"};
}

// Whether the error is of one object, so that others may well be sound.
inline bool IsOfObject(const Error& error) { return error.code == Code::kNotFound || error.code == Code::kCorrupt; }

// Whether a place that gave this error may do better soon.
inline bool MayPass(const Error& error) {
  return !IsOfObject(error) && error.code != Code::kInvalid && error.code != Code::kNoSpace;
}

}  // namespace tercet::archive
