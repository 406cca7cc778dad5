// Open bugs in the controller's decisions. test_control.py runs each.

#include "known/promised.h"
#include "whole/harness/script.h"

namespace tercet::whole {
namespace {

class KnownZoneLoss : public Script {
 protected:
  KnownZoneLoss() : Script({.shards = 16, .writes = 4, .merges = 2, .backups = 4, .zones = 2}) {}
};

TEST_F(KnownZoneLoss, ItsNodesAreFoundDownOneAfterAnother) {
  std::string key;
  std::vector<std::string> distant;
  for (ShardId shard = 0; distant.size() != 1; ++shard) {
    ASSERT_LT(shard, cluster.shape().shards);
    key = cluster.TagIn(shard);
    distant = Names(cluster.PlacementOf(key).members);
    std::erase_if(distant,
                  [&](const auto& name) { return cluster.ZoneOf(name) == cluster.ZoneOf(cluster.OwnerOf(key)); });
  }
  Put(key, "v");
  world.RunFor(100ms);
  if (!Triggered()) cluster.host("control-1").Pause(true);
  for (const std::string& name : cluster.Nodes()) {
    if (name != distant[0] && cluster.ZoneOf(name) == cluster.ZoneOf(distant[0])) cluster.host(name).CutPower();
  }
  cluster.host(distant[0]).Kill();
  world.RunFor(10s);
  Promised(client.Run(Get(key), cluster.OwnerOf(key)).found == Values{"v"}, "the read is refused");
}

}  // namespace
}  // namespace tercet::whole
