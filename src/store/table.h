#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "store/allowance.h"
#include "store/block.h"
#include "store/frame.h"

namespace tercet {

// Consumes a child's place from the value of a root's or an index's entry.
inline bool TakeExtent(std::string_view& in, FramePlace& extent) {
  return GetVarint(in, extent.offset) && GetVarint(in, extent.bytes);
}

// A finished table, read through the block cache. Thread-safe.
class Table {
 public:
  explicit Table(std::shared_ptr<LocalFile> file) : file_(std::move(file)) {}

  const LocalFile& file() const { return *file_; }
  Result<FramePlace> RootExtent(Allowance& allowance) const;
  // The bytes may not outlive the table.
  Result<Bytes> Root(Allowance& allowance) const;
  // `ahead` is as for Allowance::Read.
  Result<Bytes> Block(FramePlace extent, BlockKind kind, Allowance& allowance, size_t ahead = 0) const;
  // False if the filter at `extent` surely lacks `hash`.
  Result<bool> MayHold(FramePlace extent, uint64_t hash, Allowance& allowance) const;
  // For a search that has no older table to try. Such a key is nearly always here. So while that holds, filters are not
  // read for it, and leave the cache to the indexes. `NoteFound` takes the outcomes of those whose filter was not
  // cached.
  bool ExpectsToFind() const { return last_found_.load(std::memory_order_relaxed); }
  void NoteFound(bool found) const { last_found_.store(found, std::memory_order_relaxed); }
  // As BlockCache's.
  void Prefetch(FramePlace extent) const { cache().Prefetch(KeyOf(extent)); }
  std::string_view Locate(FramePlace extent) const { return cache().Locate(KeyOf(extent)); }
  tl::unexpected<Error> Malformed() const { return file_->Damage("a block is malformed"); }
  // The last key of the data block at `offset` in the file, or of one next to it. Empty if there are no keys.
  Result<std::string> KeyNear(uint64_t offset, Allowance& allowance) const;
  // The block between the last filter and the root. Empty if there is none.
  Result<Bytes> Label(Allowance& allowance) const;

 private:
  static constexpr uint64_t kUnread = UINT64_MAX;

  BlockCache& cache() const { return file_->folder().cache(); }
  BlockCache::Key KeyOf(FramePlace extent) const { return {file_->cache_id(), extent.offset}; }
  Result<Bytes> ReadBlock(FramePlace extent, BlockKind kind, Allowance& allowance, size_t ahead) const;

  const std::shared_ptr<LocalFile> file_;
  mutable std::atomic<uint64_t> root_offset_ = kUnread;
  mutable std::atomic<bool> last_found_ = true;
  // Every read starts at the root, so a small one is kept here, where it takes no lock to get.
  mutable std::once_flag keep_root_;
  mutable std::atomic<bool> root_kept_ = false;
  mutable std::string root_;
};

// A place in a table: one in its root, one in an index partition and one in a data block. Useless after a failure.
class TableCursor {
 public:
  TableCursor(const Table& table, Allowance& allowance) : table_(table), allowance_(allowance) {}

  bool valid() const { return valid_; }
  std::string_view key() const { return levels_[kLeaf].cursor.key(); }
  std::string_view state() const { return levels_[kLeaf].cursor.value(); }

  // The filter that has the first key from `start` on, and its tag prefix. Empty if there is no such key.
  Result<std::optional<FramePlace>> FilterFrom(std::string_view start);
  // To the first key from `start` on.
  Result<> Seek(std::string_view start);
  // To the last key before `end`, or of all if `end` is empty.
  Result<> SeekBefore(std::string_view end);
  // Requires: valid().
  Result<> Step(bool backward);

 private:
  static constexpr size_t kLeaf = 2;
  struct Level {
    Bytes block;
    BlockCursor cursor;
  };

  Result<> OpenRoot();
  Result<> OpenLevel(size_t level, Result<Bytes> block);
  // Opens each level below `level`, and puts its cursor where `place` says.
  template <class Place>
  Result<> Descend(size_t level, Place place);
  tl::unexpected<Error> Malformed() const { return table_.Malformed(); }

  const Table& table_;
  Allowance& allowance_;
  bool valid_ = false;
  std::array<Level, kLeaf + 1> levels_;  // Indexed by BlockKind.
};

}  // namespace tercet
