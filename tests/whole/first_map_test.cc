// A node that has started takes clients before it has a map, and so before it knows which shard a slot is in.

#include <list>

#include "whole/harness/script.h"

namespace tercet::whole::first_map_test {
namespace {

class FirstMap : public Script {
 protected:
  FirstMap() : Script({.writes = 1}) {}
};

TEST_F(FirstMap, AWriteBehindAClockCheckEntersNoOtherShard) {
  const std::string tag = cluster.TagIn(3);
  cluster.host("control-1").Pause(true);
  Start("write-1");
  world.RunFor(5s);
  std::list<Client> writers;
  std::vector<std::string> keys;
  for (; cluster.node("write-1")->map().shards.empty() && keys.size() < 2000; world.RunFor(2ms)) {
    if (keys.size() == 15) cluster.host("control-1").Pause(false);
    const std::string number = std::to_string(keys.size());
    Begin(writers.emplace_back(cluster), Expiring(Set(cluster.TagIn(0) + number, "t"), 1h), "write-1");
    Begin(writers.emplace_back(cluster), Set(keys.emplace_back(tag + number), "v"), "write-1");
  }
  ASSERT_FALSE(keys.empty() || cluster.node("write-1")->map().shards.empty());
  world.RunFor(3s);
  const Values values = client.Insist(MGet(keys)).found;
  EXPECT_EQ(std::ranges::count(client.Insist(Range("", "")).found, "v"), std::ranges::count(values, "v"));
  EXPECT_TRUE(EveryAnswerRight(cluster));
}

}  // namespace
}  // namespace tercet::whole::first_map_test
