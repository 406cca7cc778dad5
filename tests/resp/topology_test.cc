#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "resp/harness.h"

namespace tercet::resp::topology_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class Topologies : public testing::Test, public Harness {
 protected:
  // Each range as "first last host host...".
  Lines Slots() {
    Lines ranges;
    for (const Received& range : client.Ask("CLUSTER SLOTS").items) {
      std::string& text = ranges.emplace_back(range.items[0].text + " " + range.items[1].text);
      for (size_t i = 2; i < range.items.size(); ++i) text += " " + range.items[i].items[0].text;
    }
    return ranges;
  }

  void SetAllReaders(const Lines& names) {
    for (ShardId shard = 0; shard < 4; ++shard) SetReaders(shard, names);
  }

  TestClient& client = Connect();
};

TEST_F(Topologies, AdjacentRangesMergeAndFollowTheMap) {
  SetAllReaders({"backup-1"});
  EXPECT_THAT(Slots(), ElementsAre(":0 :16383 write-1 backup-1"));
  SetOwner(1, "write-2");
  EXPECT_THAT(Slots(), ElementsAre(":0 :4095 write-1 backup-1", ":4096 :8191 write-2 backup-1",
                                   ":8192 :16383 write-1 backup-1"));
}

TEST_F(Topologies, NoSlotIsListedUntilEveryShardOfANewClusterIsOpen) {
  map.shards[1] = {.proposal = Proposal{map.shards[0].active.value_or(Placement{})}};
  EXPECT_THAT(Slots(), ElementsAre());
}

TEST_F(Topologies, AllRangesOfAPrimaryListEquallyManyReplicas) {
  SetReaders(3, {"backup-2"});
  EXPECT_EQ(Slots().back(), ":12288 :16383 write-1 backup-2 backup-2");
  SetReaders(3, {});
  EXPECT_THAT(Slots(), ElementsAre(":0 :16383 write-1"));
}

TEST_F(Topologies, ADeadOwnerStaysListedAndADeadBackupDoesNot) {
  SetOwner(3, "write-2");
  map.nodes[NodeIdOf("write-2")].up = false;
  map.nodes[NodeIdOf("backup-1")].up = false;
  EXPECT_THAT(Slots(), ElementsAre(":0 :12287 write-1 backup-2", ":12288 :16383 write-2 backup-2"));
  EXPECT_THAT(client.Call("CLUSTER INFO"),
              StartsWith("cluster_state:ok\r\ncluster_slots_assigned:16384\r\ncluster_slots_ok:12288\r\n"));
}

TEST_F(Topologies, AllViewsNameNodesAlike) {
  SetOwner(1, "write-2");
  const std::string id = client.Call("CLUSTER MYID");
  EXPECT_THAT(id, testing::MatchesRegex("[0-9a-f]{40}"));
  const std::string nodes = client.Call("CLUSTER NODES");
  EXPECT_THAT(nodes, HasSubstr(id + " write-1:6380@6380 myself,master - 0 0 1 connected 0-4095 8192-16383\n"));
  EXPECT_THAT(nodes, HasSubstr("backup-2:6380@6380 slave " + id));
  EXPECT_THAT(nodes, testing::Not(HasSubstr("merge")));
  EXPECT_THAT(client.Call("CLUSTER SLOTS"), HasSubstr("[write-1 :6380 " + id));
  EXPECT_THAT(client.Call("CLUSTER SHARDS"), HasSubstr("[slots [:0 :4095 :8192 :16383] nodes [[id " + id));
  EXPECT_EQ(client.Call("CLUSTER KEYSLOT {foo}bar"), ":12182");
}

TEST_F(Topologies, ClientsAreToldToSumDbsizeOverThePrimaries) {
  client.Call("HELLO 3");
  EXPECT_THAT(
      client.Ask("COMMAND INFO dbsize").raw,
      testing::EndsWith("~2\r\n$25\r\nrequest_policy:all_shards\r\n$23\r\nresponse_policy:agg_sum\r\n~0\r\n~0\r\n"));
}

TEST_F(Topologies, AnEmptyMapSaysThatTheClusterIsDown) {
  map = {};
  EXPECT_THAT(Slots(), testing::IsEmpty());
  EXPECT_THAT(client.Call("CLUSTER INFO"), StartsWith("cluster_state:fail"));
}

}  // namespace
}  // namespace tercet::resp::topology_test
