#pragma once

#include <algorithm>
#include <map>
#include <span>
#include <vector>

#include "log/wal/segment.h"

namespace tercet {

// Consecutive records of one epoch.
struct Extent {
  Epoch epoch;
  LogIndex first = 0;
  LogIndex last = 0;
};

// Makes the last extent one longer, or adds another.
inline void AddToExtents(std::vector<Extent>& extents, Epoch epoch, LogIndex index) {
  if (extents.empty() || extents.back().epoch != epoch || extents.back().last + 1 != index)
    extents.push_back({epoch, index, index});
  extents.back().last = index;
}

// Where one node keeps the records that one epoch of one shard made. There may be gaps, and a long one takes no memory.
class Series {
 public:
  // Null if the record is not here.
  const Location* Find(LogIndex index) const {
    const auto next = pieces_.upper_bound(index);
    if (next == pieces_.begin()) return nullptr;
    const auto& [first, locations] = *std::prev(next);
    if (index - first >= locations.size()) return nullptr;
    const Location& location = locations[index - first];
    return location.segment == 0 ? nullptr : &location;
  }

  // Returns the location that this one replaces, if any.
  Location Put(LogIndex index, Location location) {
    constexpr size_t kLongestGap = 256;
    auto piece = pieces_.upper_bound(index);
    const bool near = piece != pieces_.begin() && index <= EndOf(*std::prev(piece)) + kLongestGap;
    auto& [first, locations] = *(near ? std::prev(piece) : pieces_.try_emplace(piece, index));
    if (index - first >= locations.size()) locations.resize(index - first + 1);
    return std::exchange(locations[index - first], location);
  }

  // The empty places that follow `index`, for the caller to fill in order. They last until the next Put or KeepOnly.
  // Requires: that record is here.
  std::span<Location> RoomAfter(LogIndex index) {
    constexpr size_t kRoom = 64;
    const auto next = pieces_.upper_bound(index);
    auto& [first, locations] = *std::prev(next);
    const size_t from = index + 1 - first;
    const size_t room = next == pieces_.end() ? kRoom : std::min<size_t>(kRoom, next->first - index - 1);
    if (from == locations.size()) locations.resize(from + room);
    size_t end = from;
    while (end < std::min(from + room, locations.size()) && locations[end].segment == 0) ++end;
    return std::span(locations).subspan(from, end - from);
  }

  // Drops the records outside [first, last], and passes on their locations.
  template <class Release>
  void KeepOnly(LogIndex first, LogIndex last, const Release& release) {
    for (Pieces old = std::exchange(pieces_, {}); !old.empty();) {
      auto piece = old.extract(old.begin());
      LogIndex& start = piece.key();
      std::vector<Location>& locations = piece.mapped();
      auto kept = locations.begin();
      for (; kept != locations.end() && start < first; ++start) release(*kept++);
      locations.erase(locations.begin(), kept);
      for (; !locations.empty() && (start + locations.size() - 1 > last || locations.back().segment == 0);
           locations.pop_back())
        release(locations.back());
      if (locations.size() < locations.capacity() / 4) locations.shrink_to_fit();
      if (!locations.empty()) pieces_.insert(pieces_.end(), std::move(piece));
    }
    std::erase_if(landmarks, [&](const auto& entry) { return entry.first < first || entry.first > last; });
  }

  // Passes on the index and the location of each record, in order.
  template <class Visit>
  void ForEach(const Visit& visit) const {
    for (const auto& [first, locations] : pieces_) {
      for (size_t i = 0; i < locations.size(); ++i) {
        if (locations[i].segment != 0) visit(first + i, locations[i]);
      }
    }
  }

  bool empty() const { return pieces_.empty(); }
  // Requires, as does last(): it is not empty.
  LogIndex first() const { return pieces_.begin()->first; }
  // No record is later.
  LogIndex last() const { return EndOf(*pieces_.rbegin()) - 1; }

  // Its open and install records, which a seal must report at once.
  std::map<LogIndex, Record> landmarks;

 private:
  using Pieces = std::map<LogIndex, std::vector<Location>>;  // By their first indexes. None is empty, and none overlap.

  static LogIndex EndOf(const Pieces::value_type& piece) { return piece.first + piece.second.size(); }

  Pieces pieces_;
};

}  // namespace tercet
