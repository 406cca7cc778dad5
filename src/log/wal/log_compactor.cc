#include "log/wal/log_compactor.h"

#include <algorithm>
#include <ranges>

namespace tercet {
namespace {

constexpr uint64_t kMoveBytes = 256 * kKiB;
constexpr uint64_t kSearchedAtOnce = 32'768;  // Records.
constexpr Duration kSearchPause = 1ms;

}  // namespace

LogCompactor::LogCompactor(Runtime& runtime, LogStore& store, uint64_t ample_bytes)
    : runtime_(runtime), store_(store), wal_(store.wal()), ample_bytes_(ample_bytes), ticker_(runtime, 1s, [this] {
        EmptySparseSegments();
      }) {}

void LogCompactor::EmptySparseSegments() {
  if (moving_ || wal_.full()) return;
  std::set<SegmentId> sparse = wal_.SparseSegments(ample_bytes_);
  if (!sparse.empty()) FindRecordsIn(std::move(sparse), 0, {});
}

// It looks at every record of the node, and millions would hold up the loop.
void LogCompactor::FindRecordsIn(std::set<SegmentId> segments, ShardId from, std::deque<Place> places) {
  moving_ = true;
  uint64_t seen = 0;
  const std::vector<ShardId> ids = store_.Shards();
  for (const ShardId id : std::ranges::subrange(std::ranges::lower_bound(ids, from), ids.end())) {
    if (seen >= kSearchedAtOnce) {
      runtime_.Count("log.search_paused");
      auto go_on = [this, id, segments = std::move(segments), places = std::move(places)]() mutable {
        FindRecordsIn(std::move(segments), id, std::move(places));
      };
      return runtime_.After(kSearchPause, life_.Bind(std::move(go_on)));
    }
    seen += store_.Vacate(id, segments, places);
  }
  auto sort = [places = std::move(places)]() mutable {
    std::ranges::sort(places, {}, &Place::location);
    return std::move(places);
  };
  runtime_.Compute(Pool::kRead, std::move(sort),
                   life_.Bind([this](std::deque<Place> sorted) { Move(std::move(sorted)); }));
}

// A piece for each sync, since live records wait for the copying and then for the disk.
void LogCompactor::Move(std::deque<Place> rest) {
  moving_ = !rest.empty();
  if (!moving_) return;
  std::vector<Place> places;
  for (uint64_t bytes = 0; !rest.empty() && bytes < kMoveBytes; rest.pop_front()) {
    if (store_.StillAt(rest.front())) bytes += places.emplace_back(rest.front()).location.bytes;
  }
  store_.ReadPlaces(places, [this, places, rest = std::move(rest)](const Wal::Reading& reading) mutable {
    std::vector<std::pair<Place, Location>> copies;
    for (size_t i = 0; i < reading.size(); ++i) {
      if (const std::optional<Record>& record = reading[i])
        copies.emplace_back(places[i], wal_.Append(record->bytes().view()));
    }
    if (copies.empty()) return Move(std::move(rest));
    wal_.AfterSync([this, rest = std::move(rest), copies = std::move(copies)]() mutable {
      runtime_.Count("log.records_moved", copies.size());
      for (const auto& [place, copy] : copies) store_.Relocate(place, copy);
      Move(std::move(rest));
    });
  });
}

}  // namespace tercet
