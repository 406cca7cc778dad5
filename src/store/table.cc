#include "store/table.h"

#include "store/filter.h"

namespace tercet {
namespace {

constexpr size_t kMaxKeptRootBytes = 4 * kKiB;  // Enough for about 500,000 short keys.
constexpr size_t kCursorReadAhead = 8 * kKiB;   // So that the blocks of a few dozen keys take one read.

// The key of a guide's last restart point whose child lies before `offset`. Empty if there is none.
std::string_view LastRestartBefore(std::string_view guide, uint64_t offset) {
  BlockView block;
  std::string_view key;
  for (size_t low = 0, high = block.Open(guide) ? block.restart_count() : 0; low < high;) {
    const size_t middle = (low + high) / 2;
    std::string_view rest = block.entries().substr(std::min(block.RestartOffset(middle), block.entries().size()));
    BlockView::Stored entry;
    FramePlace child;
    if (BlockView::Take(rest, entry) && TakeExtent(entry.value, child) && child.offset < offset) {
      key = entry.suffix;
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return key;
}

}  // namespace

Result<FramePlace> Table::RootExtent(Allowance& allowance) const {
  if (file_->bytes() < sizeof(Footer)) return file_->Damage("it is too short for a table");
  const uint64_t end = file_->bytes() - sizeof(Footer);
  uint64_t offset = root_offset_.load(std::memory_order_relaxed);
  if (offset == kUnread) {
    std::array<char, sizeof(Footer)> footer{};
    const auto found = allowance.Read(*file_, end, footer).and_then([&] {
      return RootOffsetIn(*file_, LoadRaw<Footer>(footer.data()));
    });
    if (!found) return Fail(found.error());
    offset = *found;
    root_offset_.store(offset, std::memory_order_relaxed);
  }
  return FramePlace{offset, end - offset};
}

Result<Bytes> Table::Root(Allowance& allowance) const {
  if (root_kept_.load(std::memory_order_acquire)) return Bytes(nullptr, root_);
  auto root =
      RootExtent(allowance).and_then([&](FramePlace extent) { return Block(extent, BlockKind::kRoot, allowance); });
  if (root && root->size() <= kMaxKeptRootBytes) {
    std::call_once(keep_root_, [&] { root_ = root->view(); });
    root_kept_.store(true, std::memory_order_release);
  }
  return root;
}

Result<Bytes> Table::Block(FramePlace extent, BlockKind kind, Allowance& allowance, size_t ahead) const {
  if (auto spent = allowance.Spend(Allowance::kStepWork); !spent) return Fail(spent.error());
  const BlockCache::Key key = KeyOf(extent);
  if (auto cached = cache().Find(key)) return std::move(*cached);
  auto block = ReadBlock(extent, kind, allowance, ahead);
  if (block)
    kind == BlockKind::kData ? cache().Offer(key, *block) : cache().Insert(key, BlockCache::Class::kGuide, *block);
  return block;
}

Result<bool> Table::MayHold(FramePlace extent, uint64_t hash, Allowance& allowance) const {
  if (auto spent = allowance.Spend(Allowance::kStepWork); !spent) return Fail(spent.error());
  std::optional<bool> may_hold;
  const auto test = [&](std::string_view filter) {
    if (IsFilter(filter)) may_hold = FilterMayHold(filter, hash);
  };
  if (!cache().Peek(KeyOf(extent), test)) {
    const auto filter = Block(extent, BlockKind::kFilter, allowance);
    if (!filter) return Fail(filter.error());
    test(filter->view());
  }
  if (!may_hold) return Malformed();
  return *may_hold;
}

Result<std::string> Table::KeyNear(uint64_t offset, Allowance& allowance) const {
  std::string key;
  // Finds the first child of a guide that ends past `offset`, or else its last.
  const auto child_of = [&](const Bytes& guide) -> Result<FramePlace> {
    BlockCursor cursor;
    FramePlace child;
    bool sound = cursor.Open(guide.view()) && cursor.Seek(LastRestartBefore(guide.view(), offset));
    while (sound && cursor.valid()) {
      std::string_view value = cursor.value();
      key = cursor.key();
      sound = TakeExtent(value, child);
      if (child.offset + child.bytes > offset) break;
      sound = sound && cursor.Next();
    }
    if (!sound) return Malformed();
    return child;
  };
  auto child = Root(allowance).and_then(child_of);
  if (child && child->bytes > 0) child = Block(*child, BlockKind::kIndex, allowance).and_then(child_of);
  return child.map([&](FramePlace /*data*/) { return std::move(key); });
}

Result<Bytes> Table::Label(Allowance& allowance) const {
  auto root = Root(allowance);
  if (!root) return root;
  BlockCursor cursor;
  if (!cursor.Open(root->view()) || !cursor.Last()) return Malformed();
  FramePlace index;
  FramePlace filter;
  if (cursor.valid()) {
    std::string_view value = cursor.value();
    if (!TakeExtent(value, index) || !TakeExtent(value, filter)) return Malformed();
  }
  return RootExtent(allowance).and_then([&, start = filter.offset + filter.bytes](FramePlace end) -> Result<Bytes> {
    if (start >= end.offset) return Bytes();
    return ReadBlock({start, end.offset - start}, BlockKind::kFilter, allowance, 0);
  });
}

Result<Bytes> Table::ReadBlock(FramePlace extent, BlockKind kind, Allowance& allowance, size_t ahead) const {
  if (!file_->Holds(extent.offset, extent.bytes)) return file_->Damage("an index points outside the file");
  if (auto spent = allowance.Spend(extent.bytes); !spent) return Fail(spent.error());
  // Placed so that the block starts on a cache line, as a filter's lines must.
  const FreshBytes fresh(extent.bytes + kFilterLineBytes);
  const size_t padding = -(reinterpret_cast<uintptr_t>(fresh.span.data()) + sizeof(FrameHeader)) % kFilterLineBytes;
  const Bytes frame = fresh.bytes.Slice(padding, extent.bytes);
  const auto header =
      allowance.Read(*file_, extent.offset, fresh.span.subspan(padding, extent.bytes), ahead).and_then([&] {
        return CheckFrame(*file_, extent.offset, frame.view());
      });
  if (!header) return Fail(header.error());
  if (header->kind != kind) return file_->Damage("an index points at the wrong kind of block");
  if (!header->compressed()) return frame.Slice(sizeof(FrameHeader));
  if (auto spent = allowance.Spend(header->raw_bytes); !spent) return Fail(spent.error());
  FreshBytes block(header->raw_bytes);
  return ExpandFrame(*file_, frame.view(), block.span).map([&] { return std::move(block.bytes); });
}

Result<> TableCursor::OpenRoot() {
  valid_ = false;
  if (!levels_[0].block.empty()) return {};
  return OpenLevel(0, table_.Root(allowance_));
}

Result<> TableCursor::OpenLevel(size_t level, Result<Bytes> block) {
  if (!block) return Fail(block.error());
  levels_[level].block = std::move(*block);
  if (!levels_[level].cursor.Open(levels_[level].block.view())) return Malformed();
  return {};
}

template <class Place>
Result<> TableCursor::Descend(size_t level, Place place) {
  valid_ = levels_[level].cursor.valid();
  for (; valid_ && level < kLeaf; ++level) {
    std::string_view value = levels_[level].cursor.value();
    FramePlace child;
    if (!TakeExtent(value, child)) return Malformed();
    const auto kind = static_cast<BlockKind>(level + 1);
    const size_t ahead = kind == BlockKind::kData ? kCursorReadAhead : 0;
    if (auto opened = OpenLevel(level + 1, table_.Block(child, kind, allowance_, ahead)); !opened) return opened;
    // A cursor goes on to read much of the block, and each line would be a wait of its own.
    if (const Bytes& block = levels_[level + 1].block; kind == BlockKind::kData)
      PrefetchBytes(block.data(), std::min(block.size(), kCursorReadAhead));
    // A parent holds its child's last key, so the child must have the place.
    BlockCursor& cursor = levels_[level + 1].cursor;
    if (!place(cursor) || !cursor.valid()) return Malformed();
  }
  return {};
}

Result<std::optional<FramePlace>> TableCursor::FilterFrom(std::string_view start) {
  if (auto opened = OpenRoot(); !opened) return Fail(opened.error());
  BlockCursor& root = levels_[0].cursor;
  if (!root.Seek(start)) return Malformed();
  if (!root.valid()) return std::nullopt;
  std::string_view value = root.value();
  FramePlace index;
  FramePlace extent;
  if (!TakeExtent(value, index) || !TakeExtent(value, extent)) return Malformed();
  return extent;
}

Result<> TableCursor::Seek(std::string_view start) {
  if (auto opened = OpenRoot(); !opened) return opened;
  const auto seek = [start](BlockCursor& cursor) { return cursor.Seek(start); };
  if (!seek(levels_[0].cursor)) return Malformed();
  return Descend(0, seek);
}

Result<> TableCursor::SeekBefore(std::string_view end) {
  if (auto placed = end.empty() ? OpenRoot() : Seek(end); !placed) return placed;
  if (valid_) return Step(true);
  if (!levels_[0].cursor.Last()) return Malformed();
  return Descend(0, [](BlockCursor& cursor) { return cursor.Last(); });
}

Result<> TableCursor::Step(bool backward) {
  size_t level = kLeaf;
  for (;; --level) {
    BlockCursor& cursor = levels_[level].cursor;
    if (!(backward ? cursor.Prev() : cursor.Next())) return Malformed();
    if (cursor.valid() || level == 0) break;
  }
  return Descend(level, [backward](BlockCursor& cursor) { return backward ? cursor.Last() : cursor.First(); });
}

}  // namespace tercet
