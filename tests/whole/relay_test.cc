// The probe's relay, under the faults that make a scan's snapshot and the age of a local read hard to keep.

#include "tools/probe/relay.h"

#include "whole/harness/script.h"

namespace tercet::whole::relay_test {
namespace {

class Relays : private Seat, probe::Relay {
 public:
  explicit Relays(Cluster& cluster) : Seat(cluster), Relay(static_cast<Stage&>(*this), host().Boot(), {}) {}
  ~Relays() override { host().Kill(); }
};

class Relayed : public Script {
 protected:
  Relayed() : Script({.shards = 16, .writes = 3}) {}

  void RunAndCheck(Duration length) {
    world.RunFor(length);
    relays.reset();
    const check::Verdict verdict = cluster.Check();
    EXPECT_TRUE(verdict.ok()) << Describe(verdict);
  }

  std::optional<Relays> relays;
};

TEST_F(Relayed, AScanIsASnapshotThoughItsHoldsEndBeforeAllOwnersAreCut) {
  relays.emplace(cluster);
  const std::vector<std::string> nodes = cluster.Nodes(Role::kWrite);
  for (size_t round = 0; round < 60; ++round) {
    const sim::Host& one = cluster.host(nodes[round % 3]);
    const sim::Host& other = cluster.host(nodes[(round + 1) % 3]);
    world.SlowLink(one, other, {.delay = 20ms});
    world.RunFor(world.random().Between(100ms, 200ms));
    world.Partition(one, other);
    world.RunFor(350ms);
    world.HealAll();
  }
  RunAndCheck(1s);
  EXPECT_GT(world.counter("scan.conflict"), 0);
}

TEST_F(Relayed, ABackupThatIsLeftAloneStopsAnsweringLocalReadsInTime) {
  relays.emplace(cluster);
  world.RunFor(1s);
  CutFromCluster("backup-1");
  RunAndCheck(4s);
}

}  // namespace
}  // namespace tercet::whole::relay_test
