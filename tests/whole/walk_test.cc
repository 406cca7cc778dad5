// A client's walk over the nodes with SCAN, while shards move.

#include <map>
#include <set>
#include <utility>

#include "whole/harness/script.h"

namespace tercet::whole {
namespace {

using Keys = std::multiset<std::string>;

class Walks : public Script {
 protected:
  static constexpr Duration kLongestWalk = 2min;

  Walks() : Script(ShapeOfCluster()) {}

  static Shape ShapeOfCluster() {
    Shape shape{.shards = 16, .writes = 3, .merges = 1, .backups = 2};
    shape.settings.longest_walk = kLongestWalk;
    return shape;
  }

  void SetUp() override {
    Script::SetUp();
    for (int i = 0; i < 200; ++i) Put(*stored.insert("key" + std::to_string(i)), "v");
  }

  // Returns the next cursor.
  std::string Step(const std::string& node, const std::string& cursor) {
    const Reply page = walker->Call(node, {"SCAN", cursor, "COUNT", "5"});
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
  Client* walker = &client;
};

TEST_F(Walks, WithNoMovesEachKeyComesFromOneNode) {
  Walk(cluster.Nodes(Role::kWrite));
  EXPECT_EQ(seen, stored);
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

TEST_F(Walks, BackupsListTheShardsThatTheyGaveUp) {
  Join(Role::kBackup);
  Join(Role::kBackup);
  Walk({"backup-1"});
  EXPECT_EQ(seen, stored);
}

TEST_F(Walks, AWalkOutlastsLongestWalk) {
  std::map<std::string, std::string> cursors;
  for (const std::string& node : cluster.Nodes(Role::kWrite)) cursors[node] = Step(node, "0");
  Join(Role::kWrite);
  world.RunFor(kLongestWalk);
  for (const auto& [node, cursor] : cursors) Walk({node}, cursor);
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

TEST_F(Walks, ABrokenLinkBetweenTwoOwnersDoesNotFailAWalkOfShardsThatHaveStayed) {
  Cut("write-1", "write-3");
  world.RunFor(2 * kLongestWalk);
  Client later(cluster);
  walker = &later;
  Walk(cluster.Nodes(Role::kWrite));
  EXPECT_EQ(seen, stored);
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

TEST_F(Walks, BackupsListTheShardsOfThoseThatTheClientWasNotToldOf) {
  Join(Role::kBackup);
  Join(Role::kBackup);
  world.RunFor(2 * kLongestWalk);
  Walk({"backup-1"});
  ASSERT_GT(Missed(), 0);
  for (const char* name : {"backup-2", "backup-3", "backup-4"}) Start(name);
  world.RunFor(10s);
  AwaitHealthy();
  Walk({"backup-1"});
  EXPECT_EQ(Missed(), 0);
}

TEST_F(Walks, KeysStopRepeatingOnceNoWalkCanNeedIt) {
  std::map<std::string, std::string> first_owners;
  for (const std::string& key : stored) first_owners[key] = cluster.OwnerOf(key);
  Join(Role::kWrite);
  Walk(cluster.Nodes(Role::kWrite));
  EXPECT_GT(seen.size(), stored.size());
  seen.clear();
  world.RunFor(kLongestWalk);

  // A connection from before the move may serve a list without the new node. It gets the keys that left, and no others.
  for (const std::string& node : cluster.Nodes(Role::kWrite)) {
    Keys expected = stored;
    std::erase_if(expected, [&](const auto& key) { return first_owners[key] != node && cluster.OwnerOf(key) != node; });
    Walk({node});
    EXPECT_EQ(std::exchange(seen, {}), expected) << node;
  }

  Client later(cluster);
  walker = &later;
  Walk(cluster.Nodes(Role::kWrite));
  EXPECT_EQ(seen, stored);
}

// Nothing redirects a client that only walks, so it never fetches its list of nodes again.
TEST_F(Walks, AClientThatStaysConnectedKeepsItsListForLongerThanLongestWalk) {
  const std::vector<std::string> nodes = cluster.Nodes(Role::kWrite);
  Walk(nodes);
  seen.clear();
  Join(Role::kWrite);
  world.RunFor(3 * kLongestWalk);
  Walk(nodes);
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
}  // namespace tercet::whole
