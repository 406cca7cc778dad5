#pragma once

#include <string_view>
#include <vector>

#include "log/wal/record.h"

namespace tercet {

class Logs;

// Asks for committed records, also for those that have been dropped and are still held. The reply has consecutive ones
// from `first` on, or none.
//
// The asker names the epoch of the records up to `last` if it can, since their holder may not know that they have
// committed. If the epoch began after `first`, the reply may be its open record alone, which names the epochs before.
// Such an asker gets kNotFound if the node held `first`, and has let it go for its age or for lack of room.
struct FetchCommitted {
  static constexpr std::string_view kName = "log.fetch_committed";
  using Reply = std::vector<Bytes>;

  ShardId shard = 0;
  Epoch salvaged;  // As in Checkpoint. Only a salvage changes what has committed.
  LogIndex first = 0;
  Epoch epoch;  // Release 0.6.0 ignores these two, and leaves them out.
  LogIndex last = 0;
};

class Peers;
void ServeCommitted(Peers& peers, Logs& logs);

}  // namespace tercet
