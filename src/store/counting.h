#pragma once

// The rows of a range whose query `counts`. Neighbouring keys of one group fold into one row. That row has the first of
// their keys, their number in `bundled`, the bytes of their keys in `size`, and their earliest deadline.
//
// Folded rows stay in order and share no key, so they merge as others do. Folding them again adds them up, so each
// stage of a scan folds what it gets, and it is no matter if an older release has sent plain rows.

#include <string_view>
#include <vector>

#include "store/query.h"

namespace tercet {

inline constexpr size_t kMostGroups = 1024;
// In order, a group's keys lie in two runs at most: the key that ends with its name, and those that go on after it.
inline constexpr size_t kMostFoldedRows = 2 * kMostGroups;

std::string_view GroupOf(const Grouping& grouping, std::string_view key);

// Appends live `rows` to `folded`, which they follow in order.
void Fold(const Grouping& grouping, std::vector<Row> rows, std::vector<Row>& folded);

// These take a plain row too.
inline uint32_t KeysIn(const Row& row) { return row.bundled > 0 ? row.bundled : 1; }
inline uint64_t KeyBytesIn(const Row& row) { return row.bundled > 0 ? row.size : row.key.size(); }

}  // namespace tercet
