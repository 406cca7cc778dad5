// Whose word lets a new leader publish an address that it has only read from etcd, which may be a copy.

#include <gtest/gtest.h>

#include "control/rig.h"

namespace tercet::test::addresses_test {
namespace {

class StoredAddress : public testing::Test {
 protected:
  // The whole cluster stops, and only the controller and backup-1 return.
  void SetUp() override {
    ASSERT_TRUE(rig.AwaitHealthy());
    rig.world.RunFor(6s);
    rig.controller(0).Kill();
    for (const auto& [name, seat] : rig.seats()) rig.Kill(name);
    rig.StartController(0);
    rig.Start("backup-1");
    ASSERT_TRUE(rig.Await([this] { return rig["backup-1"].linked->link().map().nodes.contains(merger); }, 20s));
  }

  // write-1 says that it hears merge-1.
  void Report(CheckIn check_in) {
    Rig::Seat& seat = rig["write-1"];
    Runtime& runtime = seat.host->Boot();
    const auto peers = std::make_shared<Peers>(runtime, Peers::Options{.self = seat.info.process, .secret = kSecret});
    seat.host->Own(peers);
    check_in.node = seat.info;
    check_in.cluster_id = seat.disk.cluster_id;
    check_in.shard_count = seat.disk.shard_count;
    for (check_in.sequence = 1; check_in.sequence <= 10; ++check_in.sequence) {
      check_in.hears = {merger};
      peers->Call(peers->Alias(rig.addresses()[0]), check_in, 1s, [](const Result<CheckInReply>&) {});
      rig.world.RunFor(200ms);
    }
    ASSERT_EQ(AddressOf(seat.info.process.node), seat.info.address);
  }

  Address AddressOf(NodeId node) { return rig["backup-1"].linked->link().map().nodes.at(node).address; }

  Rig rig{{}};
  const NodeId merger = NodeIdOf("merge-1");
};

TEST_F(StoredAddress, IsPublishedOnTheWordOfANodeThatHasReachedIt) {
  Report({});
  EXPECT_EQ(AddressOf(merger), rig["merge-1"].info.address);
}

}  // namespace
}  // namespace tercet::test::addresses_test
