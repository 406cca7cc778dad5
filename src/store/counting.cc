#include "store/counting.h"

#include <algorithm>

namespace tercet {

std::string_view GroupOf(const Grouping& grouping, std::string_view key) {
  if (grouping.delimiter.empty()) return {};
  key.remove_prefix(std::min<size_t>(grouping.prefix_bytes, key.size()));
  return key.substr(0, key.find(grouping.delimiter));
}

void Fold(const Grouping& grouping, std::vector<Row> rows, std::vector<Row>& folded) {
  std::string_view group = folded.empty() ? std::string_view() : GroupOf(grouping, folded.back().key);
  for (Row& row : rows) {
    const uint64_t key_bytes = KeyBytesIn(row);
    if (folded.empty() || GroupOf(grouping, row.key) != group) {
      folded.push_back({.key = std::move(row.key), .live = true});
      group = GroupOf(grouping, folded.back().key);
    }
    Row& run = folded.back();
    run.bundled += KeysIn(row);
    run.size += key_bytes;
    KeepEarlier(run.expires_at, row.expires_at);
  }
}

}  // namespace tercet
