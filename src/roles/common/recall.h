#pragma once

#include "deep/holder.h"
#include "log/record.h"

// A salvage may find no log, or only an old part. It then starts from the last manifest that the holders of deep files
// remember.

namespace tercet {

struct RecallManifest {
  static constexpr std::string_view kName = "salvage.recall";
  using Reply = std::optional<Manifest>;
  ShardId shard = 0;
};

void ServeRecalls(Peers& peers, const Holder& holder);

// Asks every merge node and backup that is up. Gives `logged`, or a later manifest if one remembers it, marked as
// salvaged.
void RecallCheckpoint(Peers& peers, const ClusterMap& map, ShardId shard, const Checkpoint& logged,
                      Callback<Checkpoint> done);

}  // namespace tercet
