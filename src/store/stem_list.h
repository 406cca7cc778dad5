#pragma once

// A key's stem is its start through the end of its {tag}, or its first few bytes if it has none. A table may hold a
// list of its stems, so that they can be learnt without reading its keys.
//
// Take the table's keys in order, in groups of neighbours with one stem. Each group that has a value gets one entry,
// which has that stem, comes after every earlier group's keys, and is at most the group's first key with a value.
// The list is cut into blocks. Each entry of the root names a third extent, which is a block or empty. No entry of the
// list lies in an earlier partition than its keys.

#include <optional>

#include "store/block.h"
#include "store/run.h"

namespace tercet {

inline constexpr size_t kUntaggedStemBytes = 4;

inline std::string_view StemOf(std::string_view key) {
  const std::string_view tagged = TagPrefix(key);
  return tagged.empty() ? key.substr(0, kUntaggedStemBytes) : tagged;
}

class StemListBuilder {
 public:
  // Takes each of the table's keys. `shared` is its CommonPrefix with the one before.
  void Add(std::string_view key, size_t shared, std::string_view state) {
    if (!tagged_ || shared < stem_bytes_) FindGroup(key, shared);
    if (!listed_ && !IsTombstone(state)) List(key, shared);
  }
  BlockBuilder& block() { return block_; }

 private:
  void FindGroup(std::string_view key, size_t shared);
  void List(std::string_view key, size_t shared);

  // Of the last key's group.
  size_t stem_bytes_ = SIZE_MAX;
  bool tagged_ = false;
  bool listed_ = false;

  BlockBuilder block_{64};
  KeyBuffer last_entry_;
};

// Search, for a forward step of a query that is `one_per_tag`. Nothing if none of the runs has a list.
std::optional<Result<Found>> SearchStems(const Runs& runs, const Query& query, Io io);

}  // namespace tercet
