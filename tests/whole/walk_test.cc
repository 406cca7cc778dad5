// A client's walk over the nodes with SCAN, while shards move.

#include <set>
#include <utility>

#include "whole/harness/script.h"

namespace tercet::whole::walk_test {
namespace {

using Keys = std::multiset<std::string>;

class Walks : public Script {
 protected:
  Walks() : Script({.shards = 16, .writes = 3, .merges = 1, .backups = 2}) {}

  void SetUp() override {
    Script::SetUp();
    for (int i = 0; i < 200; ++i) Put(*stored.insert("key" + std::to_string(i)), "v");
  }

  // Returns the next cursor.
  std::string Step(const std::string& node, const std::string& cursor) {
    const Reply page = client.Call(node, {"SCAN", cursor, "COUNT", "5"});
    if (page.items.size() != 2) {
      ADD_FAILURE() << node << " said " << page.ToString();
      return "0";
    }
    for (const Reply& key : page.items[1].items) seen.insert(key.text);
    return page.items[0].text;
  }

  void Walk(const std::vector<std::string>& nodes, const std::string& from = "0") {
    for (const std::string& node : nodes) {
      for (std::string cursor = Step(node, from); cursor != "0";) cursor = Step(node, cursor);
    }
  }

  size_t Missed() const {
    return std::ranges::count_if(stored, [this](const std::string& key) { return !seen.contains(key); });
  }

  void AwaitHealthy() { ASSERT_TRUE(Succeeded(cluster.AwaitHealthy())); }

  // Its shards go to the others, and it then gets an equal share, which need not be the same.
  void FailOverAndBack(const std::string& node, bool wipe) {
    wipe ? Wipe(node) : cluster.host(node).Kill();
    world.RunFor(5s);
    Start(node);
    world.RunFor(20s);
    AwaitHealthy();
    client.Call(node, {"PING"});  // Finds that the old connection is dead.
  }

  void Join(Role role) {
    cluster.Add(role);
    world.RunFor(20s);
    AwaitHealthy();
  }

  Keys stored;
  Keys seen;
};

// So it does not matter how old the client's list of nodes is, or which of them it passes over.
TEST_F(Walks, EveryNodeListsEachKeyOnce) {
  Join(Role::kWrite);
  Join(Role::kBackup);
  for (const Role role : {Role::kWrite, Role::kBackup}) {
    for (const std::string& node : cluster.Nodes(role)) {
      Walk({node});
      EXPECT_EQ(std::exchange(seen, {}), stored) << node;
    }
  }
}

TEST_F(Walks, ANodeThatTheClientDoesNotKnowTakesShardsInMidWalk) {
  const std::string cursor = Step("write-1", "0");
  Join(Role::kWrite);
  Walk({"write-1"}, cursor);
  Walk({"write-2", "write-3"});
  EXPECT_EQ(Missed(), 0);
}

TEST_F(Walks, ShardsMoveToANodeThatHasBeenWalked) {
  Walk({"write-1", "write-2"});
  FailOverAndBack("write-3", false);
  Walk({"write-3"});
  EXPECT_EQ(Missed(), 0);
}

TEST_F(Walks, ANodeLosesItsDiskInMidWalk) {
  Walk({"write-1", "write-2"});
  const std::string cursor = Step("write-3", "0");
  FailOverAndBack("write-3", true);
  Walk({"write-3"}, cursor);
  EXPECT_EQ(Missed(), 0);
}

TEST_F(Walks, EveryProcessRestartsBetweenTwoNodes) {
  Walk({"write-1"});
  Join(Role::kWrite);
  for (const std::string& name : cluster.Nodes()) Start(name);
  Start("control-1");
  world.RunFor(10s);
  AwaitHealthy();
  Walk({"write-2", "write-3"});
  EXPECT_EQ(Missed(), 0);
}

TEST_F(Walks, EtcdIsLostBetweenTwoNodes) {
  Walk({"write-1"});
  Join(Role::kWrite);
  cluster.etcd().Wipe();
  world.RunFor(20s);
  AwaitHealthy();
  Walk({"write-2", "write-3"});
  EXPECT_EQ(Missed(), 0);
}

TEST_F(Walks, AWalkWaitsOutTheFailoverOfAShardThatHasLeft) {
  Join(Role::kWrite);
  cluster.host("write-4").Kill();
  Walk({"write-1", "write-2", "write-3"});
  EXPECT_EQ(Missed(), 0);
}

// As node-redis does, which takes each next node from its newest map.
TEST_F(Walks, TheClientPassesOverANodeThatHasLeft) {
  Walk({"write-1"});
  std::string cursor = "0";
  for (int page = 0; page < 8; ++page) cursor = Step("write-2", cursor);
  ASSERT_NE(cursor, "0");
  ASSERT_TRUE(Succeeded(cluster.Remove("write-3")));
  Walk({"write-2"}, cursor);
  EXPECT_EQ(Missed(), 0);
}

// The last page comes from a node that has yet to hear of the failover, or to find that it hears no controller.
TEST_F(Walks, TheClientsMapIsNewerThanThatOfTheLastNode) {
  Walk({"write-1"});
  std::string last = "0";
  for (std::string next = Step("write-2", last); next != "0"; next = Step("write-2", last)) last = next;
  Cut("write-2", "control-1");
  cluster.host("write-3").Kill();
  const auto owns = [](const ShardEntry& entry) { return entry.active->owner().node == NodeIdOf("write-3"); };
  ASSERT_TRUE(world.RunUntil([&] { return std::ranges::none_of(cluster.node("write-1")->map().shards, owns); }, 3s));
  world.After(1500ms, [this] { world.HealAll(); });
  Walk({"write-2"}, last);
  EXPECT_EQ(Missed(), 0);
}

TEST_F(Walks, ABrokenLinkBetweenTwoOwnersDoesNotFailAWalk) {
  Cut("write-1", "write-3");
  world.RunFor(4min);
  for (const std::string& node : cluster.Nodes(Role::kWrite)) {
    Walk({node});
    EXPECT_EQ(std::exchange(seen, {}), stored) << node;
  }
}

TEST_F(Walks, EveryProcessRestartsOnAnEmptyEtcd) {
  Walk({"write-1"});
  Join(Role::kWrite);
  for (const std::string& name : cluster.Nodes()) cluster.host(name).Kill();
  cluster.etcd().Wipe();
  Start("control-1");
  for (const std::string& name : cluster.Nodes()) Start(name);
  world.RunFor(20s);
  AwaitHealthy();
  Walk({"write-2", "write-3"});
  EXPECT_EQ(Missed(), 0);
}

TEST_F(Walks, AnotherNodeTakesTheAddressOfOneThatWasStillToBeWalked) {
  Walk({"write-1", "write-2"});
  const Address address = cluster.AddressOf("write-3");
  ASSERT_TRUE(Succeeded(cluster.Remove("write-3")));
  cluster.host("write-3").drive().Wipe();
  cluster.edit_flags = [](NodeOptions& options) { options.name = "successor"; };
  Start("write-3");
  world.RunFor(20s);
  ASSERT_EQ(cluster.node("write-3")->map().nodes.at(NodeIdOf("successor")).address, address);
  client.Call("write-3", {"PING"});  // Finds that the old connection is dead.
  Walk({"write-3"});
  EXPECT_EQ(Missed(), 0);
}

}  // namespace
}  // namespace tercet::whole::walk_test
