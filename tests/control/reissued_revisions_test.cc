// An etcd that was emptied or restored issues its revisions again.

#include <gtest/gtest.h>

#include "control/fake_registry.h"
#include "control/state/election.h"
#include "control/state/metadata_store.h"
#include "control/state/records.h"

namespace tercet::control::reissued_revisions_test {
namespace {

// As much of a controller as speaks to etcd. It keeps its store when it is deposed, as if that had requests under way.
struct Candidate {
  Candidate(sim::World& world, sim::FakeEtcd& etcd, const std::string& name)
      : runtime(world.AddHost(name).Boot()),
        registry(etcd.Connect(runtime, name)),
        election(runtime, *registry, {name, 1},
                 {.elected =
                      [this](const Registry::Expect& key) {
                        store = std::make_unique<MetadataStore>(runtime, *registry, key, std::vector<Registry::Item>(),
                                                                [] {});
                      },
                  .deposed = [] {},
                  .audience = [] { return size_t{0}; },
                  .deserted = [](uint64_t) { return false; },
                  .eligible = [] { return Result<>(); }}) {}

  Runtime& runtime;
  std::unique_ptr<Registry> registry;
  std::unique_ptr<MetadataStore> store;
  Election election;
};

class ReissuedRevisions : public testing::Test {
 protected:
  void SetUp() override {
    world.RunFor(1s);
    ASSERT_TRUE(first.store);
  }

  sim::World world{1};
  sim::FakeEtcd etcd{world};
  Candidate first{world, etcd, "first"};
};

TEST_F(ReissuedRevisions, LetNoFormerLeaderWrite) {
  etcd.Isolate("first", true);
  etcd.Wipe();
  const Candidate second(world, etcd, "second");
  world.RunFor(1s);
  ASSERT_TRUE(second.store);
  etcd.Isolate("first", false);
  first.store->Put(ShardKey(0), "stale");
  world.RunFor(1s);
  EXPECT_FALSE(etcd.Snapshot().keys.contains(ShardKey(0)));
}

TEST_F(ReissuedRevisions, DoNotHideThatAWriteWasLost) {
  const sim::FakeEtcd::Image before = etcd.Snapshot();
  first.store->Put(ShardKey(0), "lost");
  world.RunFor(100ms);
  etcd.RollBack(before);
  first.store->Put(ShardKey(1), "later");
  world.RunFor(5s);
  EXPECT_TRUE(etcd.Snapshot().keys.contains(ShardKey(0)));
}

}  // namespace
}  // namespace tercet::control::reissued_revisions_test
