// Room that must be kept, for debt, for merges and for the log.

#include <fmt/core.h>

#include "whole/harness/script.h"

namespace tercet::whole::room_test {
namespace {

using testing::HasSubstr;

constexpr size_t kValueBytes = 8 * kKiB;

Shape OneOfEach(uint32_t shards, Duration hand_off_after = 1s) {
  Shape shape{.shards = shards, .writes = 1, .merges = 1, .backups = 1};
  shape.settings.debt_limit_bytes = shape.settings.top_bytes = shape.settings.memtable_bytes = 256 * kMiB;
  shape.settings.hand_off_after = hand_off_after;
  return shape;
}

class KeptRoom : public Script {
 protected:
  explicit KeptRoom(const Shape& shape = OneOfEach(1)) : Script(shape) {}

  sim::Drive& drive(const std::string& name) { return cluster.host(name).drive(); }
  void Limit(const std::string& name, uint64_t bytes) { drive(name).faults().capacity_bytes = bytes; }
  bool Full(const std::string& name) { return cluster.node(name)->Report().load.disk_full; }
  // Stops at the first refusal, and returns how many keys were taken.
  size_t Store(const std::string& stem, size_t most_bytes, const Command& options = {}) {
    size_t keys = 0;
    for (; keys < most_bytes / kValueBytes; ++keys) {
      const std::string key = stem + std::to_string(keys);
      Command set{"SET", key, Noise(kValueBytes)};
      set.insert(set.end(), options.begin(), options.end());
      const std::string reply = client.Call(cluster.OwnerOf(key), set).text;
      if (reply == "OK") continue;
      EXPECT_THAT(reply, HasSubstr("full; delete keys"));
      break;
    }
    return keys;
  }
  void DeleteSevenInEight(const std::string& stem, size_t keys) {
    for (size_t i = 0; i < keys; ++i) {
      if (i % 8 == 0) continue;
      ASSERT_EQ(client.Insist(Del({stem + std::to_string(i)})).error, "");
    }
  }
  void ExpectFreed(const std::string& name) {
    world.RunFor(30s);
    EXPECT_FALSE(Full(name)) << drive(name).used_bytes();
    EXPECT_EQ(cluster.Status().value().at("debt_bytes"), 0);
    EXPECT_EQ(Store("more", kMiB), kMiB / kValueBytes);
  }
  void CutPowerAndStartWithNoByteFree() {
    for (const std::string& name : cluster.Nodes()) cluster.host(name).CutPower();
    for (const std::string& name : cluster.Nodes()) {
      Limit(name, drive(name).used_bytes());
      Start(name);
    }
    // Another program takes whatever comes free.
    for (int i = 0; i < 1000; ++i, world.RunFor(10ms)) {
      for (const std::string& name : cluster.Nodes()) Limit(name, drive(name).used_bytes());
    }
  }
};

TEST_F(KeptRoom, NoBacklogIsTakenThatWouldKeepDeletionsFromAHolderThatIsDown) {
  Limit("merge-1", 56 * kMiB);
  const size_t old = Store("old", 32 * kMiB);
  ASSERT_EQ(old, 32 * kMiB / kValueBytes);
  HandOver();
  cluster.host("merge-1").Kill();
  EXPECT_GT(Store("new", 26 * kMiB), 4 * kMiB / kValueBytes);
  DeleteSevenInEight("old", old);
  Start("merge-1");
  ExpectFreed("merge-1");
}

TEST_F(KeptRoom, DeletingFreesADiskWhoseLastByteAnotherProgramTook) {
  const size_t keys = Store("old", 32 * kMiB);
  HandOver();
  for (int i = 0; i < 100; ++i, world.RunFor(100ms)) Limit("merge-1", drive("merge-1").used_bytes());
  Start("merge-1");
  ASSERT_TRUE(world.RunUntil([this] { return Full("merge-1"); }, 20s));
  DeleteSevenInEight("old", keys);
  ExpectFreed("merge-1");
}

// Which holder is short of room.
struct Tight {
  std::string holder;
  uint32_t shards = 1;
  bool values_in_tables = false;

  std::string Name() const { return fmt::format("{}{}{}", holder[0], shards, values_in_tables ? "InTables" : ""); }
  Shape shape() const {
    Shape shape = OneOfEach(shards);
    if (values_in_tables) shape.settings.large_value_bytes = 2 * kValueBytes;
    return shape;
  }
};
void PrintTo(const Tight& tight, std::ostream* out) { *out << tight.Name(); }

// A holder of 56 MiB has 32, and a backlog of 26 waits for it.
class BacklogThatDoesNotFit : public KeptRoom, public testing::WithParamInterface<Tight> {
 protected:
  BacklogThatDoesNotFit() : KeptRoom(GetParam().shape()) {}

  void PileUp() {
    HandOver();
    cluster.host("merge-1").Kill();
    ASSERT_EQ(Store("new", 26 * kMiB), 26 * kMiB / kValueBytes);
    // A backup has the backlog in its log too.
    Limit(holder, (holder == "merge-1" ? 56 : 82) * kMiB);
  }

  const std::string holder = GetParam().holder;
};

TEST_P(BacklogThatDoesNotFit, IsPassedByTheDeletionsBehindIt) {
  const size_t old = Store("old", 32 * kMiB);
  PileUp();
  DeleteSevenInEight("old", old);
  Start("merge-1");
  ExpectFreed(holder);
  for (size_t i = 0; i < old; ++i) ASSERT_EQ(Read("old" + std::to_string(i)).at(0).has_value(), i % 8 == 0);
}

TEST_P(BacklogThatDoesNotFit, IsPassedByExpiry) {
  Store("old", 32 * kMiB, {"EX", "60"});
  PileUp();
  Start("merge-1");
  world.RunFor(1min);
  ExpectFreed(holder);
}

INSTANTIATE_TEST_SUITE_P(, BacklogThatDoesNotFit,
                         testing::Values(Tight{"merge-1"}, Tight{"backup-1"}, Tight{"merge-1", 4, true}),
                         testing::PrintToStringParamName());

class FilledHolder : public KeptRoom, public testing::WithParamInterface<Tight> {
 protected:
  FilledHolder() : KeptRoom(GetParam().shape()) {}
};

TEST_P(FilledHolder, IsFreedByDeletingAfterAnotherProgramTookTheRest) {
  const std::string& holder = GetParam().holder;
  Limit(holder, 32 * kMiB);
  world.RunFor(2s);
  std::vector<size_t> rounds;
  for (; rounds.empty() || rounds.back() > 0; world.RunFor(5s))
    rounds.push_back(Store(std::to_string(rounds.size()) + "k", 32 * kMiB));
  world.RunFor(30s);
  // Another program takes the rest.
  const auto file = drive(holder).Open("other", OpenMode::kWrite).value();
  ASSERT_TRUE(file->Allocate(32 * kMiB - drive(holder).used_bytes()));
  world.RunFor(10s);
  for (size_t i = 0; i < rounds.size(); ++i) DeleteSevenInEight(std::to_string(i) + "k", rounds[i]);
  ExpectFreed(holder);
}

INSTANTIATE_TEST_SUITE_P(, FilledHolder,
                         testing::Values(Tight{"backup-1", 16}, Tight{"merge-1", 1, true}, Tight{"backup-1", 1, true}),
                         testing::PrintToStringParamName());

TEST_F(KeptRoom, AWriteInDoubtHoldsUpNoScanOfAnotherSlotAndNoReadBesideOneThatWaits) {
  Put("{t}k", "v");
  Limit("backup-1", drive("backup-1").used_bytes());
  Command many{"MSET"};
  for (int i = 0; i < 300; ++i) many.insert(many.end(), {"{large}" + std::to_string(i), Noise(kValueBytes)});
  ASSERT_THAT(client.Call("write-1", many).text, HasSubstr("UNCERTAIN"));
  world.RunFor(10s);
  EXPECT_EQ(Client(cluster).Run(Prefix("{t}")).found, Values{"v"});
  EXPECT_NE(Client(cluster).Run(Prefix("{large}")).error, "");

  Client other(cluster);
  ASSERT_EQ(other.Run(Get("{t}k")).found, Values{"v"});
  cluster.host("write-1").Pause(true);
  const auto waiting = Begin(client, Get("{large}0"), "write-1");
  const auto beside = Begin(other, Get("{t}k"), "write-1");
  world.RunFor(5ms);
  cluster.host("write-1").Pause(false);
  world.RunFor(100ms);
  EXPECT_FALSE(waiting->has_value());
  EXPECT_EQ(beside->value_or(check::Operation()).found, Values{"v"});
}

TEST_F(KeptRoom, KeysGoOnExpiringWithNoByteFree) {
  constexpr int kKeys = 5000;
  for (int i = 0; i < kKeys; ++i)
    ASSERT_EQ(client.Insist(Expiring(Set(std::to_string(i), "v"), 10s + i * 100ms)).error, "");
  world.RunFor(11s);
  for (int i = 0; i < kKeys; ++i) {
    // Another program takes each block that comes free.
    for (int step = 0; step < 10; ++step, world.RunFor(10ms)) {
      drive("write-1").faults().capacity_bytes -=
          drive("write-1").Space().value().free_bytes / kDiskBlockBytes * kDiskBlockBytes;
    }
    ASSERT_EQ(client.Run(Get(std::to_string(i))).found, Values{std::nullopt}) << i;
  }
}

TEST_F(KeptRoom, AWriteThatTheOnlySecondMemberHasNoRoomForHoldsUpOnlyReadsOfItsOwnSlot) {
  Put("k", "old");
  Limit("backup-1", drive("backup-1").used_bytes());
  const std::string large = Noise(2 * kMiB);
  ASSERT_EQ(client.Run(Set("large", large)).error, "UNCERTAIN");
  for (int i = 0; i < 10; ++i, world.RunFor(10s)) {
    EXPECT_EQ(Client(cluster).Run(Get("k")).found, Values{"old"}) << i;
    EXPECT_NE(Client(cluster).Run(Get(i % 2 == 0 ? "large" : "{large}too")).error, "") << i;
  }
  drive("backup-1").faults() = {};
  EXPECT_TRUE(Read("large") == Values{large});
}

TEST_F(KeptRoom, NodesWithNoByteFreeServeAfterTwentyPowerCuts) {
  Put("k", "v");
  HandOver();
  for (int cuts = 0; cuts < 20; ++cuts) {
    ASSERT_NO_FATAL_FAILURE(CutPowerAndStartWithNoByteFree());
    ASSERT_EQ(Read("k"), Values{"v"}) << cuts;
  }
}

TEST_F(KeptRoom, ANodeStartsThoughAnotherProgramKeptThePiecesThatEarlierStartsBorrowed) {
  world.RunFor(2s);
  cluster.host("merge-1").Kill();
  for (const char* piece : {"reserve/o", "reserve/p"})
    ASSERT_TRUE(drive("merge-1").Open(piece, OpenMode::kWrite).value()->Truncate(0));
  Limit("merge-1", drive("merge-1").used_bytes());
  Start("merge-1");
}

TEST_F(KeptRoom, NoPartOfAFileStaysBesideItsFinishedCopy) {
  const auto count = [this](const std::string& name, std::string_view suffix) {
    return std::ranges::count_if(drive(name).Files(), [suffix](const std::string& path) {
      return path.starts_with("deep/") && path.ends_with(suffix);
    });
  };
  Store("k", 4 * kMiB);
  HandOver();
  cluster.shape().settings.copy_bytes_per_second = kMiB;
  const std::string backup = cluster.Add(Role::kBackup);
  ASSERT_TRUE(world.RunUntil([&] { return count(backup, ".part") > 0; }, 30s));
  world.RunFor(1s);
  cluster.shape().settings.copy_bytes_per_second = kGiB;
  Start(backup);
  ASSERT_TRUE(world.RunUntil([&] { return count(backup, ".data") == count("merge-1", ".data"); }, 30s));
  Start(backup);
  world.RunFor(10s);
  EXPECT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_EQ(count(backup, ".part"), 0);
}

class KeptRoomOfSomeShards : public KeptRoom {
 protected:
  KeptRoomOfSomeShards() : KeptRoom(OneOfEach(16)) {}
};

TEST_F(KeptRoomOfSomeShards, OverwritesAreTakenByDisksOfThreeTimesTheData) {
  const size_t keys = Store("", 12 * kMiB);
  HandOver();
  for (const char* name : {"merge-1", "backup-1"}) Limit(name, 36 * kMiB);
  world.RunFor(30s);
  for (size_t i = 0; i < 4 * keys; ++i) {
    ASSERT_EQ(client.Run(Set(std::to_string(world.random().Below(keys)), Noise(kValueBytes))).error, "") << i;
  }
}

TEST_F(KeptRoomOfSomeShards, PipelinedOverwritesAreTakenByDisksOfThreeTimesTheData) {
  const size_t keys = Store("", 12 * kMiB);
  HandOver();
  for (const char* name : {"merge-1", "backup-1"}) Limit(name, 36 * kMiB);
  world.RunFor(30s);
  for (int round = 0; round < 60; ++round) {
    std::vector<std::string> errors;
    for (int i = 0; i < 100; ++i) {
      client.Submit(Set(std::to_string(world.random().Below(keys)), Noise(kValueBytes)),
                    [&errors](const check::Operation& done) { errors.push_back(done.error); });
    }
    ASSERT_TRUE(world.RunUntil([&errors] { return errors.size() == 100; }, 10s));
    ASSERT_THAT(errors, testing::Each("")) << round;
  }
}

TEST_F(KeptRoomOfSomeShards, ADiskCountsAsFullOnceAWriteIsRefusedThoughRoomKeepsComingBack) {
  uint64_t capacity = 64 * kMiB;
  size_t keys = 0;
  std::optional<Instant> refused_at;
  Lifetime writing;
  while (!Full("merge-1")) {
    ASSERT_LT(world.Now() - refused_at.value_or(world.Now()), 2s);
    Limit("merge-1", capacity += 32 * kKiB);
    for (int i = 0; i < 24; ++i) {
      client.Submit(Set(std::to_string(++keys), Noise(kValueBytes)), writing.Bind([&](const check::Operation& done) {
        if (!done.error.empty() && !refused_at) refused_at = world.Now();
      }));
    }
    world.RunFor(50ms);
  }
  EXPECT_TRUE(refused_at) << "The room that came back must keep the disk at its line until a write has timed out.";
}

class KeptRoomOfManyShards : public KeptRoom {
 protected:
  KeptRoomOfManyShards() : KeptRoom(OneOfEach(1024, Settings().hand_off_after)) {}

  void SetUp() override {
    KeptRoom::SetUp();
    for (int i = 0; i < 2000; ++i) Put(std::to_string(i), "v");
  }
};

TEST_F(KeptRoomOfManyShards, AllServeReadsAfterAPowerCutWithNoByteFree) {
  CutPowerAndStartWithNoByteFree();
  for (int i = 0; i < 2000; ++i) ASSERT_EQ(Read(std::to_string(i)), Values{"v"}) << i;
}

TEST_F(KeptRoomOfManyShards, AllHandOverWithinTheirTime) {
  world.RunFor(Settings().hand_off_after);
  EXPECT_EQ(cluster.node("write-1")->Report().load.debt_bytes, 0U);
}

class KeptRoomOfTwoOwners : public KeptRoom {
 protected:
  KeptRoomOfTwoOwners() : KeptRoom({.shards = 1}) {}
};

TEST_F(KeptRoomOfTwoOwners, OneThatHadLostAllItsShardsTakesWritesAtOnce) {
  for (int turn = 0; turn < 4; ++turn) {
    Put("k", "v");
    const std::string owner = cluster.OwnerOf("k");
    cluster.host(owner).Pause(true);
    const std::string next = owner == "write-1" ? "write-2" : "write-1";
    for (int i = 0; i < 100; ++i, world.RunFor(20ms))
      ASSERT_THAT(Client(cluster).Call(next, {"SET", "k", "v"}).text, testing::Not(HasSubstr("full")));
    cluster.host(owner).Pause(false);
    world.RunFor(8s);
  }
}

class KeptRoomOfAZone : public KeptRoom {
 protected:
  KeptRoomOfAZone()
      : KeptRoom({.shards = 1, .writes = 4, .merges = 1, .backups = 2, .zones = 2, .settings = OneOfEach(1).settings}) {
  }
};

TEST_F(KeptRoomOfAZone, WritesStopWithItsOnlyHolderWhichDeletingThenFrees) {
  Limit("backup-2", 32 * kMiB);
  world.RunFor(2s);
  // A backup takes more once its log has gone.
  std::vector<size_t> rounds;
  for (; rounds.empty() || rounds.back() > 0; world.RunFor(5s))
    rounds.push_back(Store(std::to_string(rounds.size()) + "k", 104 * kMiB));
  ASSERT_TRUE(Full("backup-2"));
  EXPECT_GT(drive("backup-2").used_bytes(), 20 * kMiB);
  for (size_t i = 0; i < rounds.size(); ++i) DeleteSevenInEight(std::to_string(i) + "k", rounds[i]);
  ExpectFreed("backup-2");
}

}  // namespace
}  // namespace tercet::whole::room_test
