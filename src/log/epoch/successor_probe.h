#pragma once

#include <string_view>
#include <vector>

#include "cluster/shard_epoch.h"
#include "log/replication/context.h"

namespace tercet {

struct AskSuccessors {
  static constexpr std::string_view kName = "log.successors";
  using Reply = std::vector<ShardEpoch>;  // The active epochs that the receiver knows, where they are later.
  std::vector<ShardEpoch> served;
};

// A salvage goes on without sealing the members that it can't reach, and they may still serve together. So an owner
// that hears no controller asks the holders of its files, from time to time, whether its epochs have been succeeded.
class SuccessorProbe {
 public:
  // `on_successor` gets the node that told of one.
  SuccessorProbe(LogContext& context, Callback<NodeId, const ShardEpoch&> on_successor);

 private:
  AskSuccessors::Reply Answer(const AskSuccessors& ask) const;
  void Ask();

  LogContext& context_;
  Callback<NodeId, const ShardEpoch&> on_successor_;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tercet
