// Open bugs of the archive and the second site. test_archive.py runs each.

#include <iostream>

#include "whole/harness/confirm_time.h"
#include "whole/harness/script.h"
#include "whole/harness/two_sites.h"

namespace tercet::whole {
namespace {

class KnownArchive : public testing::Test, protected TwoSites {
 protected:
  KnownArchive() : TwoSites(1, {}, {}) {}

  void SetUp() override {
    ASSERT_EQ(writer.Insist(Set("k", "old")).error, "");
    world.RunFor(5s);
    ASSERT_TRUE(Succeeded(archive.Start()));
    CopyPlace();
    ASSERT_TRUE(Succeeded(follower.Restore({{"", true}, restore::Stage::kFollowing}).AwaitOutput("Following")));
  }

  sim::World& world = target.world();
  Client writer{source};
  Tool follower{target};
};

TEST_F(KnownArchive, ASourceThatReachesNoPlaceIsTakenOver) {
  for (const std::string& name : source.Nodes()) source.host(name).CutOffPlaces(true);
  ASSERT_TRUE(Succeeded(Tool(target).TakeOver().Await()));
  if (writer.Run(Set("k", "new")).error.empty()) std::cout << "BROKEN: both sites take writes\n";
}

}  // namespace
}  // namespace tercet::whole
