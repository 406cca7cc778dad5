#pragma once

#include <optional>

#include "cluster/purge.h"
#include "shard/write/shard_receipts.h"

namespace tercet {

// An owner's part in one purge, for one epoch: it fixes the record up to which the shard is purged, hands all before
// that over, and then has the manifest ask for the merges.
class PurgeCut {
 public:
  // Of a shard that serves.
  struct Shard {
    Runtime& runtime;
    Leader& leader;
    Top& top;
    ShardReceipts& receipts;
    ManifestOwner& manifests;
  };

  // `last` is the log's last record. Every write before the purge, and the time of day, is logged up to there.
  PurgeCut(uint64_t purge, LogIndex last) : purge_(purge), last_(last) {}

  uint64_t purge() const { return purge_; }
  // To be repeated until the latest manifest names the purge.
  void Advance(const Shard& shard);

 private:
  uint64_t purge_;
  LogIndex last_;
  std::optional<LogIndex> cut_;
};

}  // namespace tercet
