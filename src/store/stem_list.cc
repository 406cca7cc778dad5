#include "store/stem_list.h"

#include <algorithm>
#include <deque>

#include "store/local_run.h"
#include "store/steps.h"

namespace tercet {
namespace {

constexpr size_t kMostEntriesPassed = 32768;  // In one step.

// Walks the stems of one table: by its list if it has one, and else by its keys.
class StemCursor {
 public:
  StemCursor(const Table& table, Allowance& allowance)
      : table_(table), allowance_(allowance), keys_(table, allowance) {}

  // Returns whether the table has a list.
  Result<bool> Open() {
    return table_.Root(allowance_).and_then([this](Bytes root) -> Result<bool> {
      root_block_ = std::move(root);
      if (!root_.Open(root_block_.view()) || !root_.First()) return table_.Malformed();
      return has_list_ = root_.valid() && ListBlockOf(root_.value()).has_value();
    });
  }

  // `start` may lie among the keys of a group whose entry comes before it. So the walk begins at a key, which stands
  // for its group even if it is a tombstone.
  Result<> Seek(std::string_view start) { return keys_.Seek(start); }

  bool valid() const { return in_list_ ? list_.valid() : keys_.valid(); }
  std::string_view key() const { return in_list_ ? list_.key() : keys_.key(); }
  bool shown() const { return has_list_ || !IsTombstone(keys_.state()); }

  Result<> Next() {
    if (!has_list_) return keys_.Step(false);
    if (!(std::exchange(in_list_, true) ? list_.Next() : root_.Seek(keys_.key()))) return table_.Malformed();
    while (!list_.valid() && root_.valid()) {
      const std::optional<FramePlace> place = ListBlockOf(root_.value());
      if (!place || !root_.Next()) return table_.Malformed();
      if (place->bytes == 0) continue;
      Result<Bytes> block = table_.Block(*place, BlockKind::kFilter, allowance_);
      if (!block) return Fail(block.error());
      list_block_ = std::move(*block);
      if (!list_.Open(list_block_.view()) || !list_.Seek(keys_.key())) return table_.Malformed();
      if (list_.valid() && list_.key() == keys_.key() && !list_.Next()) return table_.Malformed();
    }
    return {};
  }

 private:
  static std::optional<FramePlace> ListBlockOf(std::string_view root_value) {
    FramePlace place;
    for (int extent = 0; extent < 3; ++extent) {
      if (!TakeExtent(root_value, place)) return std::nullopt;
    }
    return place;
  }

  const Table& table_;
  Allowance& allowance_;
  TableCursor keys_;
  bool has_list_ = false;
  bool in_list_ = false;
  Bytes root_block_;
  BlockCursor root_;  // At the next partition whose block is to be read.
  Bytes list_block_;
  BlockCursor list_;
};

// No run hides another's keys here: a tombstone for the key that an entry happens to equal says nothing of its group.
Result<Found> MergeStems(std::deque<StemCursor>& cursors, const Query& query, Allowance& allowance) {
  for (StemCursor& cursor : cursors) {
    if (auto placed = cursor.Seek(query.range->start); !placed) return Fail(placed.error());
  }
  Found found;
  uint64_t bytes = 0;
  for (size_t passed = 0; found.rows.size() < query.limit; ++passed) {
    StemCursor* first = nullptr;
    for (StemCursor& cursor : cursors) {
      if (cursor.valid() && (first == nullptr || CompareKeys(cursor.key(), first->key()) < 0)) first = &cursor;
    }
    if (first == nullptr || !query.range->Contains(first->key())) break;
    const std::string_view key = first->key();
    if (passed >= kMostEntriesPassed || (!found.rows.empty() && bytes + StepBytes(key, 0) > query.step->bytes)) {
      // Rows come before the bound of what is unread.
      if (found.rows.empty() || found.rows.back().key != key) {
        found.rows.push_back(StopAt({key, true}, false));
        break;
      }
    }
    if (first->shown() && (found.rows.empty() || StemOf(found.rows.back().key) != StemOf(key))) {
      bytes += StepBytes(key, 0);
      found.rows.push_back({.key = std::string(key), .live = true});
    }
    if (auto next = allowance.Spend(Allowance::kStepWork).and_then([first] { return first->Next(); }); !next)
      return Fail(next.error());
  }
  return found;
}

}  // namespace

void StemListBuilder::FindGroup(std::string_view key, size_t shared) {
  const size_t tag_bytes = TagPrefix(key).size();
  const size_t stem_bytes = tag_bytes > 0 ? tag_bytes : std::min(key.size(), kUntaggedStemBytes);
  listed_ &= stem_bytes == stem_bytes_ && shared >= stem_bytes;
  stem_bytes_ = stem_bytes;
  tagged_ = tag_bytes > 0;
}

void StemListBuilder::List(std::string_view key, size_t shared) {
  const std::string_view entry = key.substr(0, tagged_ ? stem_bytes_ : std::max(stem_bytes_, shared + 1));
  block_.Add(entry, CommonPrefix(entry, last_entry_.view()), "+");  // A block's values are never empty.
  last_entry_.Assign(0, entry);
  listed_ = true;
}

std::optional<Result<Found>> SearchStems(const Runs& runs, const Query& query, Io io) {
  Allowance allowance(io);
  std::deque<StemCursor> cursors;
  bool any_list = false;
  for (const auto& run : runs) {
    const Result<bool> has_list = cursors.emplace_back(LocalRun::Of(*run).table(), allowance).Open();
    if (!has_list) return Result<Found>(Fail(has_list.error()));
    any_list |= *has_list;
  }
  return any_list ? std::optional(MergeStems(cursors, query, allowance)) : std::nullopt;
}

}  // namespace tercet
