#include "whole/harness/script.h"

namespace tercet::whole::skipped_time_test {
namespace {

TEST_F(Script, ABackupThatSkipsLogWhileAReadWaitsDoesNotAnswerByItsOldTime) {
  const Placement placement = cluster.PlacementOf("{t}");
  const std::string backup = cluster.NameOf(placement.backups.at(placement.HasMember(placement.backups.at(0)) ? 1 : 0));
  ASSERT_EQ(client.Insist(Expiring(Set("{t}k", "v"), 8s)).error, "");
  HandOver();

  // It misses the record in which the key expires, and its files stay behind once it is back.
  CutFromCluster(backup);
  cluster.host(backup).StallPool(Pool::kCopy, true);
  world.RunFor(5s);
  ASSERT_EQ(Read("{t}k"), Values{std::nullopt});
  Put("{t}other", "v");
  HandOver();

  Client reader(cluster, check::Source::kBackup);
  const auto read = Begin(reader, Prefix("{t}k"), backup);
  world.RunFor(20ms);
  world.ResetConnections(cluster.host(backup), cluster.host(cluster.OwnerOf("{t}")));
  world.HealAll();
  world.RunFor(2s);
  EXPECT_EQ(read->value().error, "MOVED");
}

}  // namespace
}  // namespace tercet::whole::skipped_time_test
