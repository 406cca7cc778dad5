// Open bugs of the archive. test_archive.py runs each.

#include "cluster/features.h"
#include "feed/id.h"
#include "known/promised.h"
#include "whole/harness/lagging_source_fixture.h"
#include "whole/harness/script.h"

namespace tercet::whole::archive_test {
namespace {

class KnownArchiveBeforeEras : public LaggingSource {
 protected:
  KnownArchiveBeforeEras() : LaggingSource(kShards, features::kEras.since - 1) {}
};

// Most nodes start with clocks that are ahead, and then yield to the one that has kept running.
TEST_F(KnownArchiveBeforeEras, TheTimeFallsWithNoConfirmationWhileSomeShardsAreDown) {
  const std::vector<std::string> late = {"write-1", "write-2", "backup-1"};
  source.world().Isolate(source.host("merge-1"));
  for (const std::string& name : source.Nodes()) {
    if (name == "merge-1") continue;
    source.host(name).CutPower();
    if (Contains(late, name)) continue;
    source.host(name).SetWallClockError(Triggered() ? 60s : 0s);
    ASSERT_TRUE(Succeeded(source.Start(name)));
  }
  world.RunFor(80s);
  for (const std::string& name : source.Nodes()) source.host(name).SetWallClockError(0s);
  source.world().Isolate(source.host("merge-1"), false);
  world.RunFor(10s);
  for (const std::string& name : late) ASSERT_TRUE(Succeeded(source.Start(name)));
  world.RunFor(20s);
  ASSERT_EQ(Write("new").size(), kShards);
  world.RunFor(20s);
  const auto rows = archive.Export(std::nullopt).value();
  ASSERT_EQ(rows.size(), kShards);
  for (const auto& [key, row] : rows) Promised(row.value.view() == "new", "the archive's seconds end at the fall");
}

// A reader was given a second from one chain, and after a step back with no era the archive has it from another.
TEST(KnownFeed, TwoChainsHaveOneDigest) {
  constexpr uint64_t kChain = 0x1234'5678'9abc'def1;
  feed::Id given;
  feed::Id archived;
  given.ChangeChain(0, kChain);
  archived.ChangeChain(0, kChain + (uint64_t{Triggered() ? 2U : 1U} << feed::Id::kChainsBits));
  Promised(given.number() != archived.number(), "the id does not tell the chains apart, so its reader gets no gap");
}

}  // namespace
}  // namespace tercet::whole::archive_test
