// The order to archive, when controllers or etcd fail.

#include "control/admin/archivist.h"
#include "whole/harness/archive_fixture.h"

namespace tercet::whole::archive_order_test {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

TEST_F(Archive, TheOrderOutlastsAnEmptiedEtcdWithEveryProcessRestarted) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  cluster.etcd().Wipe();
  RestartEverything(0s);
  Put("key", "v");
  EXPECT_TRUE(archive.Export(archive.AwaitPresent().value()).value().contains("key"));
}

TEST_F(Archive, AnOrderThatWasEditedInEtcdIsNotObeyed) {
  ASSERT_TRUE(Succeeded(archive.Start()));
  ArchiveOperator other(cluster, "/other");
  CutPowerOf(cluster.controllers());
  sim::FakeEtcd::Image image = cluster.etcd().Snapshot();
  std::string& bytes = image.keys.at("/tercet/state/operations/archive").bytes;
  auto record = control::DecodeRecord<control::ArchiveRecord>({"", bytes}).value();
  record.order.place = "/other";
  record.order.label_id = other.Claim().value();
  ++record.order.revision;
  ++record.order.run;
  bytes = control::EncodeRecord(record);
  cluster.etcd().RollBack(image);
  StartAll(cluster.controllers());
  world.RunFor(20s);
  EXPECT_THAT(other.drive().Files(), SizeIs(1));
  EXPECT_EQ(Status().at("place"), "/archive");
}

TEST_F(Archive, ANewLeaderFinishesAStartWithoutTheOperator) {
  const control::StartArchive request{1, "/archive", archive.Claim().value(), 3'600'000, 3'600'000};
  archive.drive().faults().hung = true;
  {
    AdminClient admin(world.AddHost("impatient").Boot(), {cluster.AddressOf("control-1")}, kSecret);
    std::string progress;
    admin.Follow(
        request, [&](const std::string& text) { progress = text; }, [](const auto&) {});
    ASSERT_TRUE(world.RunUntil([&] { return progress == "the backups are checking the place"; }, 5s));
  }
  for (const std::string& name : cluster.controllers()) cluster.host(name).Kill();
  archive.drive().faults() = {};
  world.RunFor(5s);
  EXPECT_THAT(archive.Times(), IsEmpty());
  StartAll(cluster.controllers());
  EXPECT_TRUE(Succeeded(archive.AwaitPresent()));
}

}  // namespace
}  // namespace tercet::whole::archive_order_test
