// Open bugs of full disks. test_outages.py runs each.

#include "known/promised.h"
#include "whole/harness/script.h"

namespace tercet::whole {
namespace {

class KnownDisk : public Script {
 protected:
  static Shape OneOfEach() {
    Shape shape{.shards = 1, .writes = 1, .merges = 1, .backups = 1};
    shape.settings.debt_limit_bytes = shape.settings.top_bytes = shape.settings.memtable_bytes = 256 * kMiB;
    return shape;
  }
  KnownDisk() : Script(OneOfEach()) {}

  void Limit(const std::string& name, uint64_t bytes) { cluster.host(name).drive().faults().capacity_bytes = bytes; }
};

TEST_F(KnownDisk, OldKeysAreDeletedBehindABacklogWhoseHolderLostRoomWhileDown) {
  const auto write = [this](const std::string& stem, int keys) {
    for (int i = 0; i < keys && client.Insist(Set(stem + std::to_string(i), Noise(8 * kKiB))).error.empty();) ++i;
  };
  if (!Triggered()) Limit("merge-1", 56 * kMiB);
  write("old", 4096);
  HandOver();
  cluster.host("merge-1").Kill();
  Limit("merge-1", 56 * kMiB);
  write("new", 3328);
  for (int i = 0; i < 4096; ++i) {
    if (i % 8 == 0) continue;
    ASSERT_EQ(client.Insist(Del({"old" + std::to_string(i)})).error, "");
  }
  Start("merge-1");
  world.RunFor(2min);
  Promised(!cluster.node("merge-1")->Report().load.disk_full, "merge-1 is still full");
}

TEST_F(KnownDisk, AKeyExpiresWhileTheOnlyWriteNodeHasNoByteFree) {
  ASSERT_EQ(client.Insist(Expiring(Set("k", "v"), 20s)).error, "");
  if (Triggered()) Limit("write-1", 0);
  world.RunFor(30s);
  const std::string error = client.Insist(Get("k"), 10s).error;
  Promised(error.empty(), "a read gets " + error);
}

}  // namespace
}  // namespace tercet::whole
