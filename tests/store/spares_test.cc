// New files that are written over old ones.

#include <gmock/gmock.h>

#include "store/fixture.h"

namespace tercet::store_test::spares_test {
namespace {

using testing::SizeIs;

constexpr size_t kOldBytes = 400 * kKiB;
constexpr FileId kBallast{1, 1};
constexpr FileId kOld{1, 2};
constexpr FileId kNew{1, 3};

void Put(Machine& machine, FileId id, const std::string& content) {
  Must(Deliver(*machine.store, InfoFor(id, content), content));
}

// Leaves one large file, and one that was discarded a moment ago.
void MakeSpare(Machine& machine) {
  Put(machine, kBallast, std::string(20 * kOldBytes, 'b'));
  Put(machine, kOld, std::string(kOldBytes, 'o'));
  machine.store->Discard(kShard, kOld);
  machine.Settle();
}

TEST(Spares, AShorterOrLongerFileTakesOverTheSpace) {
  for (const size_t bytes : {kOldBytes * 3 / 4, kOldBytes * 3 / 2}) {
    Machine machine;
    MakeSpare(machine);
    EXPECT_EQ(machine.store->total_bytes(), machine.drive().used_bytes());
    const std::string content(bytes, 'n');
    Put(machine, kNew, content);
    EXPECT_THAT(machine.drive().Files(), SizeIs(2));
    EXPECT_EQ(machine.store->total_bytes(), machine.drive().used_bytes());
    machine.host.CutPower();
    machine.Restart();
    EXPECT_EQ(ContentOf(*machine.store, kNew), content);
  }
}

TEST(Spares, AScratchRunIsWrittenOverAnOldOneAndHasItsOwnName) {
  Machine machine(1, FileStore::Kind::kScratch);
  machine.world.ForceChaos("store.reuse_scratch", true);
  machine.Restart();
  const WriteOptions plain{kShard, UINT64_MAX, false};
  const RunPtr ballast = Must(TryWrite(*machine.store, Meters(0, 2000), plain));
  Must(TryWrite(*machine.store, Meters(0, 100), plain));
  machine.Settle();
  const Model model = Meters(500, 90);
  const RunPtr run = Must(TryWrite(*machine.store, model, plain));
  EXPECT_THAT(machine.drive().Files(), SizeIs(2));
  EXPECT_EQ(machine.store->total_bytes(), machine.drive().used_bytes());
  machine.Restart();
  EXPECT_TRUE(Must(ReadAll({Must(tercet::Run::Open(*machine.store, kShard, run->info()))})) == model);
}

TEST(Spares, AFileWithASecondLinkIsNotWrittenOver) {
  Machine machine;
  Put(machine, kBallast, std::string(20 * kOldBytes, 'b'));
  Put(machine, kOld, std::string(kOldBytes, 'o'));
  const auto linked = machine.drive().Link(machine.PathOf(kOld));
  machine.store->Discard(kShard, kOld);
  machine.Settle();
  const std::string content(kOldBytes * 3 / 4, 'n');
  Put(machine, kNew, content);
  EXPECT_TRUE(linked->bytes() == std::string(kOldBytes, 'o'));
  EXPECT_THAT(machine.drive().Files(), SizeIs(2));
  machine.host.CutPower();
  machine.Restart();
  EXPECT_TRUE(ContentOf(*machine.store, kNew) == content);
}

TEST(Spares, OneThatNothingFitsIsRemoved) {
  Machine machine;
  MakeSpare(machine);
  Put(machine, kNew, std::string(kOldBytes / 4, 'n'));
  EXPECT_THAT(machine.drive().Files(), SizeIs(3));
  machine.world.RunFor(5s);
  EXPECT_THAT(machine.drive().Files(), SizeIs(2));
  EXPECT_EQ(machine.store->total_bytes(), machine.drive().used_bytes());
}

TEST(Spares, APowerCutNeverGivesTheOldNameTheNewContent) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Machine machine(seed);
    MakeSpare(machine);
    const std::string content(kOldBytes, 'n');
    Must(Must(machine.store->Receive(kShard, InfoFor(kNew, content)))->Append(content));
    ASSERT_THAT(machine.drive().Files(), SizeIs(2));
    machine.host.CutPower();
    machine.Restart();
    EXPECT_THAT(machine.store->List(kShard), testing::ElementsAre(kBallast));
  }
}

TEST(Spares, AFileWhoseNewNameMayNotLastIsNotReused) {
  Machine machine;
  Put(machine, kBallast, std::string(20 * kOldBytes, 'b'));
  Put(machine, kOld, std::string(kOldBytes, 'o'));
  machine.drive().faults().sync_fails_one_in = 1;
  machine.store->Discard(kShard, kOld);
  machine.Settle();
  EXPECT_THAT(machine.drive().Files(), SizeIs(1));
}

}  // namespace
}  // namespace tercet::store_test::spares_test
