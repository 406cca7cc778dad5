#pragma once

#include "whole/harness/plain_client.h"
#include "whole/harness/script.h"

namespace tercet::whole {

// After a refusal, the gateway must see that it has been read before it runs another write of that slot.
inline constexpr Duration kRest = 100ms;

// A healthy cluster, a gateway, and one plain client of it.
class GatewayScript : public Script {
 protected:
  explicit GatewayScript(const Shape& shape = {}, const gateway::Options& options = {})
      : Script(shape), gateway(cluster, options) {}

  // A key that some other write node owns than `key`.
  std::string KeyElsewhere(const std::string& key) {
    ShardId shard = 0;
    while (cluster.OwnerOf(cluster.TagIn(shard)) == cluster.OwnerOf(key)) ++shard;
    return cluster.TagIn(shard);
  }
  // Restarts the nodes with other flags.
  void RestartWith(const std::function<void(NodeOptions&)>& edit) {
    cluster.edit_flags = edit;
    for (const std::string& node : cluster.Nodes()) Start(node);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }

  GatewayHost gateway;
  PlainClient app{cluster, gateway};
};

}  // namespace tercet::whole
