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

TEST_F(KnownDisk, AKeyExpiresWhileTheOnlyWriteNodeHasNoByteFree) {
  ASSERT_EQ(client.Insist(Expiring(Set("k", "v"), 20s)).error, "");
  if (Triggered()) Limit("write-1", 0);
  world.RunFor(30s);
  const std::string error = client.Insist(Get("k"), 10s).error;
  Promised(error.empty(), "a read gets " + error);
}

}  // namespace
}  // namespace tercet::whole
