// The marks that a candidate takes over from an earlier one on its node.

#include "log/rig.h"

namespace tercet::inherited_marks_test {
namespace {

class InheritedMarks : public LogTest {
 protected:
  // d hears marks of b and c from a, and can't reach those two.
  void SetUp() override {
    first = Change("abc", {});
    ASSERT_TRUE(Write('a', "old"));
    world.RunFor(3s);
    for (const char name : {'b', 'c'}) world.Partition(host('d'), host(name));
    for (const char name : {'b', 'c'}) node('d').map.nodes.at(NodeIdOf(std::string(1, name))).up = false;
    Propose("dbc", first);
    ASSERT_EQ(PhaseAt('d'), ShardPhase::kSealing);
  }

  // Only d keeps running, and only b and c return, with no marks.
  void LoseEveryOtherMark() {
    for (const char name : {'a', 'w', 'b', 'c'}) host(name).CutPower();
    for (const char name : {'b', 'c'}) {
      sim::DiskImage image = host(name).drive().Save();
      std::erase_if(image.files, [](const auto& file) { return file.first.starts_with("node/marks"); });
      host(name).drive().Restore(image);
      Boot(name);
    }
    world.HealAll();
    for (auto& [id, info] : node('d').map.nodes) info.up = info.name != "a" && info.name != "w";
  }

  Placement first;
};

TEST_F(InheritedMarks, ConfirmDisksIfTheShardHasNotServedSince) {
  LoseEveryOtherMark();
  Propose("dbc", first, Waiver::kUnaided);
  world.RunFor(5s);
  EXPECT_EQ(PhaseAt('d'), ShardPhase::kOpened);
}

TEST_F(InheritedMarks, ConfirmNoImageOfALaterEpoch) {
  const Placement second = Propose("abc", first);
  Activate(second);
  node('d').map.shards[0] = {second};
  node('d').logs.OnMapChanged({0});
  const sim::DiskImage image = host('b').drive().Save();
  host('c').CutPower();
  ASSERT_TRUE(Write('a', "new"));
  host('b').CutPower();
  host('b').drive().Restore(image);
  LoseEveryOtherMark();

  Propose("dbc", second, Waiver::kUnaided);
  world.RunFor(5s);
  EXPECT_EQ(PhaseAt('d'), ShardPhase::kSealing);
}

}  // namespace
}  // namespace tercet::inherited_marks_test
