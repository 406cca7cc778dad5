#pragma once

// A fixture for tests that fill a second cluster from the archive of one that takes writes.

#include "whole/harness/script.h"
#include "whole/harness/two_sites.h"

namespace tercet::whole {

using Goal = Restoration::Stage;
using Order = restore::Restorer::Order;

inline Order At(std::optional<UnixMs> time, Goal goal = Goal::kOpen, Slots slots = {}) {
  return {{"", true, time}, goal, slots};
}
inline Order Following(Slots slots = {}) { return At(std::nullopt, Goal::kFollowing, slots); }

inline Shape Shards(uint32_t count) {
  Shape shape{.shards = count, .writes = 3, .controllers = 2};
  shape.settings.keep_versions_for = 2min;
  return shape;
}

class Restore : public testing::Test, protected TwoSites {
 protected:
  explicit Restore(uint32_t shards = 4) : TwoSites(1, Shards(4), Shards(shards)) {}

  // Starts the archive once some of the data lies in files.
  void Archive(Duration base_every = 1h) {
    source.world().RunFor(8s);
    ASSERT_TRUE(Succeeded(archive.Start(24h, base_every)));
    CopyPlace();
  }
  UnixMs Present() {
    const UnixMs time = archive.AwaitPresent().value();
    CopyPlace();
    return time;
  }
  std::string Snapshot() {
    std::string id = archive.TakeSnapshot().value();
    CopyPlace();
    return id;
  }
  Result<std::string> Run(Order order = {}) { return Tool(target).Restore(std::move(order)).Await(); }
  void DelayOwners(Tool& tool, Duration by) {
    for (const std::string& name : target.Nodes(Role::kWrite))
      world.SlowLink(tool.host(), target.host(name), {.delay = by});
  }
  void ExpectLoading() {
    Client reader(target, check::Source::kBackup);
    for (ShardId shard = 0; shard < target.shape().shards; ++shard) {
      const std::string key = target.TagIn(shard);
      for (const Request& request : {Get(key), Set(key, "v"), Del({key}), Prefix(key), Prefix("diary")})
        EXPECT_EQ(client.Run(request).error, "LOADING") << request.commands[0][0] << " in shard " << shard;
      for (const Request& request : {Get(key), Prefix("diary")}) EXPECT_EQ(reader.Run(request).error, "LOADING");
    }
  }
  // Runs the planned switch, and compares the two clusters.
  void ExpectSwitch() {
    const UnixMs time = Archived(Tool(source).Demote()).value();
    ASSERT_TRUE(Succeeded(Tool(target).Promote().Await(30s)));
    EXPECT_EQ(ContentsOf(target).value(), ContentsOf(source).value());
    EXPECT_TRUE(Succeeded(TargetHolds(archive.Export(time))));
  }

  sim::World& world = target.world();
  Client writer{source};
  Client client{target};
  Diary diary{source, 6000};
};

// From four shards. restore_test.cc lists the numbers.
class RestoreInto : public Restore, public testing::WithParamInterface<uint32_t> {
 protected:
  RestoreInto() : Restore(GetParam()) {}
};

}  // namespace tercet::whole
