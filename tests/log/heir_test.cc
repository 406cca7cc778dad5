#include "log/rig.h"

// Where a node that was no member gets a shard's log from, and how often.

namespace tercet::heir_test {
namespace {

constexpr size_t kRecords = 1000;
constexpr size_t kRecordBytes = 8 * kKiB;

// The first epoch has the owner a, the standby b and the backup c.
class Heir : public LogTest {
 protected:
  Heir() {
    ForEachMap([](ClusterMap& map) { map.nodes.at(NodeIdOf("c")).role = Role::kBackup; });
    first = Change("abc", {});
    for (size_t i = 0; i < kRecords; ++i) node('a').log().serving()->AppendWrites(std::string(kRecordBytes, 'x'));
    world.RunFor(2s);
  }

  void ForEachMap(const std::function<void(ClusterMap&)>& change) {
    for (const char name : {'a', 'b', 'c', 'd', 'e'}) {
      if (host(name).running()) change(node(name).map);
    }
  }
  void Kill(char name) {
    host(name).Kill();
    ForEachMap([name](ClusterMap& map) { map.nodes.at(NodeIdOf(std::string(1, name))).up = false; });
  }
  uint64_t AskedOf(char name) {
    const Counters& counters = node(name).runtime.counters();
    const auto found = counters.find("log.fetches_served");
    return found == counters.end() ? 0 : found->second;
  }
  void ExpectWholeLogAt(char owner) {
    world.RunFor(3s);
    EXPECT_EQ(node(owner).shown.size(), kRecords);
    ASSERT_NE(node(owner).log().serving(), nullptr);
    EXPECT_TRUE(node(owner).log().serving()->copied());
  }

  Placement first;
};

TEST_F(Heir, LeavesTheStandbyAloneAndFetchesTheLogOnce) {
  Kill('a');
  host('c').drive().faults().delay = 5ms;  // So the heir's disk keeps up.
  Change("dbc", first);
  ExpectWholeLogAt('d');
  EXPECT_EQ(AskedOf('b'), 0U);
  EXPECT_LT(world.counter("log.records_served"), kRecords * 11 / 10);
}

TEST_F(Heir, WithASlowDiskStillGetsItsCopy) {
  Kill('a');
  host('d').drive().faults().delay = 20ms;
  Change("dbc", first);
  ExpectWholeLogAt('d');
}

TEST_F(Heir, AndItsNewStandbyDoNotAskEachOther) {
  Kill('a');
  // With no backup among them, the newest members come first unless the older are known to have the log.
  ForEachMap([](ClusterMap& map) { map.nodes.at(NodeIdOf("c")).role = Role::kWrite; });
  Change("dec", first);
  ExpectWholeLogAt('d');
  EXPECT_EQ(AskedOf('d') + AskedOf('e'), 0U);
}

TEST_F(Heir, OutlastsTheLossOfItsSourceWhileItFetches) {
  Kill('a');
  host('c').StallPool(Pool::kRead, true);
  const Placement second = Change("dec", first);
  ASSERT_LT(node('d').shown.size(), kRecords);
  Kill('c');
  Change("de", second);
  ExpectWholeLogAt('d');
}

TEST_F(Heir, ANewStandbyLeavesTheOwnerAlone) {
  Kill('b');
  Change("adc", first);
  ExpectWholeLogAt('a');
  EXPECT_EQ(AskedOf('a'), 0U);
}

TEST_F(Heir, ASourceSharesItsLinkAmongThoseWhoAsk) {
  const auto ask = [this](char name) {
    std::optional<size_t> records;
    node(name).peers.Call(NodeIdOf("c"), FetchRecords{0, {first.epoch, 3, kRecords}}, 1s,
                          [&](const Result<std::vector<Bytes>>& reply) { records = reply.value().size(); });
    EXPECT_TRUE(world.RunUntil([&] { return records.has_value(); }, 2s));
    return records.value_or(0);
  };
  const size_t alone = ask('d');
  for (const char name : {'a', 'b', 'e'}) ask(name);
  EXPECT_EQ(ask('d'), alone / 2);
  world.RunFor(1s);
  EXPECT_EQ(ask('d'), alone);
}

}  // namespace
}  // namespace tercet::heir_test
