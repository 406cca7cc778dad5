#pragma once

#include <functional>

#include "base/slot.h"
#include "store/batch.h"
#include "store/query.h"

namespace tercet::archive {

// The keys that a reader wants: those that pass all three tests.
struct Selection {
  KeyRange keys;
  Slots slots;
  std::function<bool(std::string_view key)> matches;  // May be null. Several threads call it at once.

  bool Has(std::string_view key) const { return keys.Contains(key) && (!matches || matches(key)) && slots.Has(key); }
  // Whether it may leave out much of a shard.
  bool narrow() const { return matches || !keys.start.empty() || !keys.end.empty(); }
};

// Appends the selected entries of `batch` to `out`. Returns false if it met bytes that are no item.
template <class OnStamp>
[[nodiscard]] bool AppendSelected(std::string& out, std::string_view batch, const Selection& selection,
                                  const OnStamp& on_stamp) {
  while (!batch.empty()) {
    const char* start = batch.data();
    const auto on_entry = [&](const Entry& entry) {
      if (selection.Has(entry.key)) out.append(start, entry.end());
    };
    if (!VisitFirst(batch, on_stamp, on_entry)) return false;
  }
  return true;
}

}  // namespace tercet::archive
