#pragma once

// A cluster of two shards that can be restored, and then loses every copy of one.

#include <set>

#include "whole/harness/script.h"
#include "whole/harness/two_sites.h"

namespace tercet::whole {

class SalvageThatEmptiesARestoredShard : public testing::Test, protected TwoSites {
 protected:
  SalvageThatEmptiesARestoredShard()
      : TwoSites(1, {.shards = 2}, {.shards = 2, .writes = 4, .merges = 2, .backups = 4}) {}

  void SetUp() override {
    for (ShardId shard = 0; shard < 2; ++shard)
      ASSERT_EQ(Client(source).Insist(Set(source.TagIn(shard), "old")).error, "");
    ASSERT_TRUE(Succeeded(archive.Start()));
    order.wish = {"", true, archive.AwaitPresent().value()};
    CopyPlace();
    LoseSource();
  }
  std::set<std::string> HoldersOfTheLastShard() {
    const Placement placement = target.PlacementOf(target.TagIn(1));
    std::set<std::string> names;
    for (const auto& processes : {placement.members, placement.backups, placement.mergers}) {
      for (const Process& process : processes) names.insert(target.NameOf(process));
    }
    return names;
  }
  void LoseTheLastShard() {
    target.world().RunFor(10s);
    LoseAndSalvage(HoldersOfTheLastShard());
  }
  void LoseAndSalvage(const std::set<std::string>& lost) {
    for (const std::string& name : lost) target.host(name).CutPower();
    for (const std::string& name : lost) {
      target.host(name).drive().Wipe();
      ASSERT_TRUE(Succeeded(target.Start(name)));
    }
    target.world().RunFor(20s);
    ASSERT_THAT(target.Salvage({.accept_loss = true}).value(), testing::HasSubstr("shard 1 "));
    ASSERT_TRUE(Succeeded(target.AwaitHealthy()));
  }

  void ExpectRefusal(const restore::Restorer::Order& given) {
    const Result<std::string> outcome = Tool(target).Restore(given).Await();
    EXPECT_THAT(outcome ? *outcome : outcome.error().message, testing::HasSubstr("a salvage has emptied shard 1"));
  }
  restore::Restorer::Order Only(Slots slots) const { return {order.wish, order.goal, slots}; }

  static constexpr Slots kFirstHalf{0, kSlotCount / 2 - 1};
  static constexpr Slots kSecondHalf{kSlotCount / 2, kSlotCount - 1};
  restore::Restorer::Order order;
};

}  // namespace tercet::whole
