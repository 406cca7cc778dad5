#include "archive/read/base_search.h"

#include <numeric>

#include "base/compression.h"
#include "base/format_version.h"
#include "base/hash.h"
#include "store/filter.h"
#include "store/table.h"

namespace tercet::archive {
namespace {

// One read has the footer and the root of nearly every table, and all of a small one.
constexpr uint64_t kTableTailBytes = 64 * kKiB;

// A key on its way down one table.
struct Descent {
  std::string_view key;
  FramePlace next;  // Of no bytes, once the table is known to lack the key.
  FramePlace index;
  FramePlace filter;
  std::string state;
};

// A table in the archive. A request takes long, so all keys go down each of its three levels together.
class ArchivedTable {
 public:
  ArchivedTable(const Repository& place, ShardId shard, const ArchivedFile& file, size_t most_at_once)
      : place_(place), shard_(shard), file_(file), most_at_once_(most_at_once) {}

  // Sets the `state` of those that it has.
  Result<> Search(std::span<Descent> keys) {
    return ReadRootPlace().and_then([&](FramePlace root) {
      for (Descent& key : keys) key.next = root;
      return Step(keys, &ArchivedTable::InRoot)
          .and_then([&] { return Step(keys, &ArchivedTable::InPartition); })
          .and_then([&] { return Step(keys, &ArchivedTable::InData); });
    });
  }

 private:
  using Keys = std::span<Descent* const>;
  // Takes keys that have the same `next`, and its bytes.
  using Level = bool (ArchivedTable::*)(Keys, std::string_view) const;

  tl::unexpected<Error> Damaged() const { return Fail(place_.Damaged(file_.Path(shard_))); }

  bool IsStamped(uint64_t offset, std::string_view record) const {
    return LoadRaw<uint32_t>(record.data()) == ChecksumAt(file_.info.id, offset, record.substr(sizeof(uint32_t)));
  }

  Result<FramePlace> ReadRootPlace() {
    const uint64_t bytes = file_.info.bytes;
    if (bytes < sizeof(Footer)) return Damaged();
    tail_offset_ = bytes - std::min(bytes, kTableTailBytes);
    Result<Bytes> tail = place_.ReadPart(shard_, file_, tail_offset_, bytes - tail_offset_);
    if (!tail) return Fail(tail.error());
    tail_ = std::move(*tail);
    const uint64_t end = bytes - sizeof(Footer);
    const std::string_view record = tail_.view().substr(end - tail_offset_);
    const auto footer = LoadRaw<Footer>(record.data());
    if (!IsStamped(end, record) || footer.root_offset >= end) return Damaged();
    if (footer.version > kTableVersion)
      return UnknownFormat(place_.Describe(file_.Path(shard_)), footer.version, kTableVersion);
    return FramePlace{footer.root_offset, end - footer.root_offset};
  }

  Result<> Step(std::span<Descent> keys, Level level) const {
    std::vector<std::vector<Descent*>> groups;
    for (Descent& key : keys) {
      if (key.next.bytes == 0) continue;
      if (groups.empty() || groups.back().front()->next.offset != key.next.offset) groups.emplace_back();
      groups.back().push_back(&key);
    }
    std::vector<FileRange> ranges;
    std::vector<Keys> waiting;
    for (const std::vector<Descent*>& group : groups) {
      const FramePlace next = group.front()->next;
      if (next.offset < tail_offset_ || next.offset + next.bytes > file_.info.bytes) {
        ranges.push_back({shard_, file_, next.offset, next.bytes});
        waiting.emplace_back(group);
      } else if (!(this->*level)(group, tail_.view().substr(next.offset - tail_offset_, next.bytes))) {
        return Damaged();
      }
    }
    const auto take = [&](size_t i, std::string_view bytes) -> Result<> {
      return (this->*level)(waiting[i], bytes) ? Result<>() : Damaged();
    };
    return ReadRanges(place_, ranges, take, most_at_once_);
  }

  // Empty if the frame is damaged.
  std::string BlockOf(uint64_t offset, std::string_view frame, BlockKind kind) const {
    if (frame.size() < sizeof(FrameHeader) || !IsStamped(offset, frame)) return {};
    const auto header = LoadRaw<FrameHeader>(frame.data());
    frame.remove_prefix(sizeof(FrameHeader));
    if (header.kind != kind || header.stored_bytes != frame.size()) return {};
    if (!header.compressed()) return std::string(frame);
    if (!CanExpandTo(header.stored_bytes, header.raw_bytes)) return {};
    std::string block(header.raw_bytes, '\0');
    return Expand(frame, block) ? block : std::string();
  }

  // Gives `take` each key that the block has a place for, and a cursor at that place.
  template <class Take>
  static bool SeekEach(Keys keys, const std::string& block, const Take& take) {
    BlockCursor cursor;
    return !block.empty() && cursor.Open(block) && std::ranges::all_of(keys, [&](Descent* key) {
      key->next = {};
      return cursor.Seek(key->key) && (!cursor.valid() || take(*key, cursor));
    });
  }

  bool InRoot(Keys keys, std::string_view frame) const {
    const std::string root = BlockOf(keys.front()->next.offset, frame, BlockKind::kRoot);
    return SeekEach(keys, root, [](Descent& key, const BlockCursor& cursor) {
      std::string_view value = cursor.value();
      if (!TakeExtent(value, key.index) || !TakeExtent(value, key.filter)) return false;
      key.next = {key.index.offset, key.index.bytes + key.filter.bytes};
      return key.filter.offset == key.index.offset + key.index.bytes;
    });
  }

  // An index partition, and then its filter.
  bool InPartition(Keys keys, std::string_view frames) const {
    const Descent& first = *keys.front();
    const std::string index = BlockOf(first.index.offset, frames.substr(0, first.index.bytes), BlockKind::kIndex);
    const std::string filter = BlockOf(first.filter.offset, frames.substr(first.index.bytes), BlockKind::kFilter);
    return IsFilter(filter) && SeekEach(keys, index, [&filter](Descent& key, const BlockCursor& cursor) {
             std::string_view value = cursor.value();
             return !FilterMayHold(filter, Hash(key.key)) || TakeExtent(value, key.next);
           });
  }

  bool InData(Keys keys, std::string_view frame) const {
    const std::string block = BlockOf(keys.front()->next.offset, frame, BlockKind::kData);
    return SeekEach(keys, block, [](Descent& key, const BlockCursor& cursor) {
      if (cursor.key() == key.key) key.state = cursor.value();
      return true;
    });
  }

  const Repository& place_;
  const ShardId shard_;
  const ArchivedFile file_;
  const size_t most_at_once_;
  uint64_t tail_offset_ = 0;
  Bytes tail_;
};

// A salvage has given up the value's file, so the key counts as deleted.
bool PointsAtLostFile(const RunInfo& run, std::string_view encoded) {
  const Result<State> state = ParseState(encoded);
  return state && state->form == Form::kPointer && std::ranges::any_of(run.values, [&](const ValueFileUse& use) {
           return use.lost() && use.file.id == state->pointer.file;
         });
}

}  // namespace

Result<std::vector<std::optional<BaseState>>> SearchBase(const Repository& place, const Base& base,
                                                         std::span<const std::string_view> keys, size_t most_at_once) {
  const ShardId shard = base.info.shard;
  const FilesById files = IndexFiles(base);
  std::vector<std::optional<BaseState>> states(keys.size());
  std::vector<size_t> sought(keys.size());
  std::iota(sought.begin(), sought.end(), 0);
  for (const RunInfo& run : base.manifest.runs) {
    if (sought.empty()) break;
    const auto table = files.find(run.table.id);
    if (table == files.end()) return Fail(place.Damaged(base.info.Path()));
    std::vector<Descent> descents;
    descents.reserve(sought.size());
    for (const size_t i : sought) descents.push_back({keys[i]});
    if (Result<> searched = ArchivedTable(place, shard, table->second, most_at_once).Search(descents); !searched)
      return Fail(searched.error());
    std::vector<size_t> rest;
    for (size_t i = 0; i < sought.size(); ++i) {
      const std::string& encoded = descents[i].state;
      if (encoded.empty()) {
        rest.push_back(sought[i]);
      } else if (!PointsAtLostFile(run, encoded)) {
        Result<BaseState> state = BaseState::Of(shard, files, encoded);
        if (!state) return Fail(state.error());
        states[sought[i]] = std::move(*state);
      }
    }
    sought = std::move(rest);
  }
  return states;
}

}  // namespace tercet::archive
