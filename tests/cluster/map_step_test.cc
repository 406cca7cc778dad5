#include "cluster/map_step.h"

#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"

namespace tercet::map_step_test {
namespace {

Process ProcessOf(unsigned node, uint64_t incarnation = 0) {
  const std::string name = "node-" + std::to_string(node);
  return {NodeIdOf(name), Incarnation{Hash(name, incarnation + 1)}, MachineIdOf("machine-" + std::to_string(node / 4))};
}

ClusterMap MapOf(unsigned nodes, unsigned shards) {
  ClusterMap map{.cluster_id = 7};
  for (unsigned i = 0; i < nodes; ++i) {
    map.nodes[ProcessOf(i).node] = {.process = ProcessOf(i),
                                    .name = "node-" + std::to_string(i),
                                    .machine = "machine-" + std::to_string(i / 4),
                                    .address = {"10.0.200." + std::to_string(i % 256), 6380},
                                    .up = true};
  }
  for (unsigned i = 0; i < shards; ++i) {
    const auto at = [&](unsigned step) { return ProcessOf((i + step) % nodes); };
    map.shards.push_back({.active = Placement{{1, Hash("", i)}, {at(0), at(1), at(2)}, {at(2), at(3)}, {at(4)}},
                          .readers = {at(3).node}});
  }
  return map;
}

std::vector<ShardId> Send(const MapStep& step, ClusterMap& to) {
  std::vector<ShardId> changed;
  ApplyStep(DecodeStep(Bytes(Encode(step))).value(), to, changed);
  return changed;
}

TEST(MapStep, DeltaAndWholeMapAgree) {
  ClusterMap map = MapOf(8, 16);
  ClusterMap by_delta = map;
  ClusterMap by_whole = map;
  map.nodes.erase(ProcessOf(0).node);
  map.nodes[ProcessOf(1).node].process = ProcessOf(1, 1);
  map.shards[5].proposal = Proposal{{{2, 9}, {ProcessOf(1, 1), ProcessOf(6)}}, true, Waiver::kLoss};

  EXPECT_EQ(Send(MakeStep(map, {1, 1}, {1, 2}, {ProcessOf(0).node, ProcessOf(1).node}, {5}), by_delta),
            std::vector<ShardId>{5});
  EXPECT_EQ(Send(MakeWholeStep(map, {1, 2}), by_whole), std::vector<ShardId>{5});
  for (const ClusterMap& copy : {by_delta, by_whole}) {
    EXPECT_EQ(copy.nodes, map.nodes);
    EXPECT_EQ(copy.shards, map.shards);
  }
}

TEST(MapStep, ReadersKeepTheirOrder) {
  ClusterMap map = MapOf(8, 16);
  map.shards[0].readers = {ProcessOf(3).node, ProcessOf(2).node};
  ClusterMap copy;
  Send(MakeWholeStep(map, {1, 1}), copy);
  EXPECT_EQ(copy.shards[0].readers, map.shards[0].readers);
}

TEST(MapStep, LargestMapIsCompact) {
  const ClusterMap map = MapOf(4000, 4096);
  EXPECT_LT(Encode(MakeWholeStep(map, {1, 1})).size(), 450'000);
  EXPECT_LT(Encode(MakeStep(map, {1, 1}, {1, 2}, {}, {77})).size(), 250);
}

TEST(MapStep, DamagedBytesAreRefusedOrGiveAUsableMap) {
  const std::string sound = Encode(MakeWholeStep(MapOf(8, 16), {1, 1}));
  std::mt19937 random(1);
  int refused = 0;
  for (int round = 0; round < 5000; ++round) {
    std::string bytes = sound;
    bytes[random() % bytes.size()] = static_cast<char>(random());
    const auto step = DecodeStep(Bytes(bytes));
    refused += step ? 0 : 1;
    if (!step) continue;
    ClusterMap map;
    Send(*step, map);
    for (const ShardEntry& entry : map.shards) ASSERT_TRUE(!entry.active || !entry.active->members.empty());
  }
  EXPECT_GT(refused, 0);
}

}  // namespace
}  // namespace tercet::map_step_test
