// What the fixes of other bugs have left open. test_rests.py runs each, with and without its trigger.

#include <fmt/core.h>

#include "known/promised.h"
#include "whole/harness/disks.h"
#include "whole/harness/expiry_script.h"
#include "whole/harness/plain_client.h"
#include "whole/harness/salvage_script.h"
#include "whole/harness/two_sites.h"

namespace tercet::whole::rests_test {
namespace {

// The error of a scan, or nothing. A Client would hang up before a scan's time is over.
std::string RefusalOf(Cluster& cluster, const std::string& node, const Command& scan) {
  Runtime& runtime = cluster.world().AddHost(fmt::format("scanner-{}", cluster.NextNumber())).Boot();
  const std::string reply = PlainClient(cluster, runtime, cluster.AddressOf(node)).Call(scan);
  return reply.starts_with('[') ? "" : reply;
}

class KnownRest : public SalvageScript {
 protected:
  explicit KnownRest(const Settings& settings = TinySettings(), uint32_t writes = 2)
      : SalvageScript({.shards = 1, .writes = writes, .merges = 1, .backups = 1, .settings = settings}) {}

  const std::vector<std::string> holders{"merge-1", "backup-1"};
};

// The write nodes can commit without the backup, so it may lag.
struct KnownImages : KnownRest {
  KnownImages() : KnownRest(TinySettings(), 3) {}
};

TEST_F(KnownImages, HoldersAreImagedBeforeAHandOffAndMembersAfterItsTrim) {
  Put("k", "old");
  HandOver();
  const std::vector<std::string> writers = cluster.Nodes(Role::kWrite);
  std::map<std::string, sim::DiskImage> images;
  cluster.host("backup-1").Pause(true);
  Put("k", "the later value");
  for (const std::string& name : Triggered() ? holders : writers) images[name] = cluster.host(name).drive().Save();
  cluster.host("backup-1").Pause(false);
  WriteUntilNoLogHas("the later value");
  world.RunFor(30s);
  for (const std::string& name : Triggered() ? writers : holders) images[name] = cluster.host(name).drive().Save();
  CutPowerOf(cluster.Nodes());
  for (const auto& [name, image] : images) cluster.host(name).drive().Restore(image);
  StartAll(cluster.Nodes());
  world.RunFor(30s);
  ASSERT_TRUE(Succeeded(cluster.Salvage()));
  ASSERT_NE(Read("k"), Values{"old"});
  for (int tries = 0; tries < 3 && !cluster.AwaitHealthy(30s); ++tries) SalvageOnceStuck();
  const check::Operation read = client.Insist(Get("k"));
  ASSERT_EQ(read.error, "");
  Promised(read.found == Values{"the later value"}, "a write that was acknowledged before the first image is lost");
}

struct KnownRestore : testing::Test, TwoSites {
  KnownRestore() : TwoSites(1, {}, {}) {}
};

TEST_F(KnownRestore, ARestoreIsStoppedForLongerThanTheArchiveKeepsItsSecond) {
  const Diary diary(source);
  ASSERT_TRUE(Succeeded(archive.Start(Triggered() ? 5s : 5min, 2s)));
  const UnixMs second = archive.AwaitPresent().value();
  const auto rows = archive.Export(second);
  const restore::Restorer::Order order{{"", true, second}};
  CopyPlace();
  {
    Tool first(target);
    first.host().StallPool(Pool::kMerge, true);
    ASSERT_TRUE(Succeeded(first.Restore(order).AwaitOutput("Loaded 0")));
  }
  target.world().RunFor(30s);
  const Result<std::string> outcome = Tool(target).Restore(order).Await();
  if (!outcome) return Promised(false, "the second command fails: " + outcome.error().message);
  EXPECT_TRUE(Succeeded(TargetHolds(rows)));
}

struct KnownLogOfTwo : KnownRest {
  KnownLogOfTwo() : KnownRest(TinySettings(), 1) {}
};

TEST_F(KnownLogOfTwo, AScanRunsBesideAWriteInDoubtOnAFullDisk) {
  Put("{t}k", "v");
  sim::Drive& drive = cluster.host("backup-1").drive();
  drive.faults().capacity_bytes = drive.used_bytes();
  if (Triggered()) {
    ASSERT_EQ(client.Run(Set("large", Noise(2 * kMiB))).error, "UNCERTAIN");
  }
  world.RunFor(10s);
  ASSERT_EQ(Client(cluster).Run(Get("{t}k")).found, Values{"v"});
  const check::Operation scan = Client(cluster).Insist(Prefix("{t"));
  Promised(scan.found == Values{"v"}, "a scan across slots gets " + scan.error);
}

struct KnownExpiry : Expiry {
  KnownExpiry() : Expiry({.shards = 16, .writes = 3}) {}
};

TEST_F(KnownExpiry, KeysExpireInTheRangeOfAScanOverSlowLinks) {
  const Instant first = world.Now() + 1min;
  for (int i = 0; i < 4000; ++i) {
    const Duration ttl = std::chrono::floor<std::chrono::milliseconds>(first + i * 10ms - world.Now());
    const Request set = Set(fmt::format("{}{}", cluster.TagIn(i % cluster.shape().shards), i), "v");
    ASSERT_EQ(client.Insist(Expiring(set, Triggered() ? ttl : kDay)).error, "");
  }
  for (const std::string& a : cluster.Nodes()) {
    for (const std::string& b : cluster.Nodes()) {
      if (a < b) world.SlowLink(cluster.host(a), cluster.host(b), {.delay = 100ms});
    }
  }
  world.RunFor(first + 1s - world.Now());
  for (int scans = 0; scans < 10; ++scans) {
    const std::string refusal = RefusalOf(cluster, "write-1", {"PREFIX", "{", "LIMIT", "1000"});
    if (!refusal.empty()) return Promised(false, "nobody writes, and a scan gets " + refusal);
  }
}

}  // namespace
}  // namespace tercet::whole::rests_test
