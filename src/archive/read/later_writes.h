#pragma once

#include <boost/icl/interval_set.hpp>
#include <map>

#include "archive/read/shard_image.h"

namespace tercet::archive {

// Which keys of one shard the log names after a period: by a write, or by a no-op of the key or a range.
// Ranges are merged, and compared with the period's keys only when they fill their room. So a client that deletes one
// range again and again costs no more than one that deletes keys.
class LaterWrites {
 public:
  // The ranges may take `bytes` of memory, and so may the deadlines.
  LaterWrites(const ShardImage& empty, uint64_t bytes) : keys_(empty), deadlines_(empty), most_bytes_(bytes) {}

  // `period` has all keys that will be asked about.
  Result<> Note(std::string_view batch, ShardImage& period);
  // For each of the query's keys.
  Result<std::vector<bool>> Name(const Query& query);
  // For each of the query's keys: the earliest deadline that it was given while it was absent.
  Result<std::vector<std::optional<UnixMs>>> Deadlines(const Query& query);
  // Whether a deletion has been announced with a pattern that fits the key.
  bool Covers(std::string_view key) const;

 private:
  Result<> NoteKey(std::string_view key);
  void NoteDeadline(std::string_view key, UnixMs deadline);
  Result<> StoreDeadlines();
  Result<> ReplaceRangesByKeys(ShardImage& period);

  ShardImage keys_;  // As tombstones.
  boost::icl::interval_set<std::string> ranges_;
  uint64_t range_bytes_ = 0;  // At most.
  ShardImage deadlines_;      // As versions.
  std::map<std::string, UnixMs> new_deadlines_;
  uint64_t new_deadline_bytes_ = 0;
  uint64_t most_bytes_;
  std::map<std::string, boost::icl::interval_set<uint32_t>> slots_by_pattern_;
};

}  // namespace tercet::archive
