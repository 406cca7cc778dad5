// A take-over's proof that the source has stopped, and the archived writes that it keeps.

#include <array>
#include <list>

#include "control/admin/archive_messages.h"
#include "whole/harness/gateway_host.h"
#include "whole/harness/lagging_source_fixture.h"

namespace tercet::whole::take_over_test {
namespace {

using testing::HasSubstr;

constexpr Duration kLease = 20s;

class TakeOver : public testing::Test, protected TwoSites {
 protected:
  explicit TakeOver(uint64_t seed = 1) : TwoSites(seed, {.shards = 4}, {.shards = 2}) {}

  void SetUp() override {
    ASSERT_TRUE(Succeeded(archive.Start()));
    CopyPlace();
    ASSERT_TRUE(Succeeded(follower.Restore({{"", true}, restore::Stage::kFollowing}).AwaitOutput("Following")));
  }
  static size_t ShardsThatTakeWrites(Cluster& cluster) {
    size_t count = 0;
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard)
      count += Client(cluster).Insist(Set(cluster.TagIn(shard), "v"), 2s).error.empty() ? 1 : 0;
    return count;
  }
  void CutOffThePlace(bool cut = true) {
    for (const std::string& name : source.Nodes()) source.host(name).CutOffPlaces(cut);
  }
  void ExpectATakeOverByTheLease() {
    ASSERT_THAT(Tool(target).TakeOver().Await().value(), HasSubstr("its lease has ended"));
    EXPECT_EQ(ShardsThatTakeWrites(source), 0);
    EXPECT_EQ(ShardsThatTakeWrites(target), 2);
  }
  void ExpectARefusalForLackOfALease() {
    ASSERT_THAT(ErrorOf(Tool(target).TakeOver().Await()), HasSubstr("holds no lease"));
    EXPECT_EQ(ShardsThatTakeWrites(target), 0);
    EXPECT_EQ(ShardsThatTakeWrites(source), 4);
  }

  sim::World& world = target.world();
  Tool follower{target};
};

TEST_F(TakeOver, FromASilentSourceWithNoLeaseNeedsTheOperatorsWord) {
  CutOffThePlace();
  ASSERT_NO_FATAL_FAILURE(ExpectARefusalForLackOfALease());
  EXPECT_THAT(ErrorOf(Tool(target).Promote({restore::Switch::Aim::kTakeOver, true}).Await()),
              HasSubstr("--switched-off"));
  LoseSource();
  EXPECT_THAT(Tool(target).TakeOverSwitchedOff().Await().value(), HasSubstr("keep it switched off"));
  EXPECT_EQ(ShardsThatTakeWrites(target), 2);
}

TEST_F(TakeOver, DoesNotTakeThatWordWhileTheArchiveGrows) {
  carries_fences = false;
  Tool tool(target);
  ASSERT_FALSE(tool.TakeOverSwitchedOff().Await(40s));
  carries_fences = true;
  EXPECT_THAT(tool.Await().value(), HasSubstr("has confirmed"));
}

TEST_F(TakeOver, OfASourceThatIsCutOffWaitsUntilItsLeaseHasEnded) {
  ASSERT_TRUE(Succeeded(archive.Lease(kLease)));
  ASSERT_EQ(ShardsThatTakeWrites(source), 4);
  world.RunFor(3s);
  CutOffThePlace();
  ASSERT_NO_FATAL_FAILURE(ExpectATakeOverByTheLease());
  EXPECT_EQ(Client(source).Insist(Get(source.TagIn(0))).found, Values{"v"});
  EXPECT_THAT(source.Status().value().at("troubles").dump(), HasSubstr("lease has run out"));
  // The look that renews the lease finds the fence.
  const Diary diary(source);
  CutOffThePlace(false);
  world.RunFor(10s);
  EXPECT_EQ(ContentsOf(source).value().size(), 4);
}

TEST_F(TakeOver, OfALiveSourceDoesNotWaitForItsLease) {
  ASSERT_TRUE(Succeeded(archive.Lease(1h)));
  const Diary diary(source);
  ASSERT_THAT(Tool(target).TakeOver().Await(8s).value(), HasSubstr("has confirmed"));
  EXPECT_TRUE(ContentsOf(target).value() == ContentsOf(source).value());
}

TEST_F(TakeOver, IsSafeFromASourceThatStartsAgainWithNoPlace) {
  ASSERT_TRUE(Succeeded(archive.Lease(kLease)));
  for (const std::string& name : source.Nodes()) source.host(name).CutPower();
  ASSERT_TRUE(Succeeded(Tool(target).TakeOver().Await()));
  const Diary diary(source);
  for (const std::string& name : source.Nodes()) ASSERT_TRUE(Succeeded(source.Start(name)));
  CutOffThePlace();
  world.RunFor(30s);
  EXPECT_EQ(ContentsOf(source).value().size(), 0);
}

TEST_F(TakeOver, IsSafeFromASiteThatWasPausedWhileItsBootClocksStoodStill) {
  ASSERT_TRUE(Succeeded(archive.Lease(kLease)));
  std::list<Client> connected;
  for (ShardId shard = 0; shard < 4; ++shard)
    ASSERT_EQ(connected.emplace_back(source).Insist(Set(source.TagIn(shard), "old")).error, "");
  std::vector<std::string> all = source.Nodes();
  std::ranges::copy(source.controllers(), std::back_inserter(all));
  for (const std::string& name : all) source.host(name).Pause(true);
  const Duration paused_at = source.world().TrueTime();
  CutOffThePlace();
  ASSERT_TRUE(Succeeded(Tool(target).TakeOver().Await()));
  // These wait in the sockets, and so come before any tick.
  ShardId shard = 0;
  for (Client& client : connected) client.Submit(Set(source.TagIn(shard++), "late"), [](const check::Operation&) {});
  source.world().RunFor(10ms);
  for (const std::string& name : all) {
    source.host(name).LoseTime(source.world().TrueTime() - paused_at);
    source.host(name).Pause(false);
  }
  world.RunFor(5s);
  EXPECT_EQ(ShardsThatTakeWrites(source), 0);
  EXPECT_THAT(ContentsOf(source).value(), testing::Each(testing::Pair(testing::_, "old")));
}

// A write is in its owner's log when the site is paused, and commits after the take-over.
class WriteUnderWay : public TakeOver {
 protected:
  void SendAndTakeOver(Client& client) {
    ASSERT_TRUE(Succeeded(archive.Lease(kLease)));
    ASSERT_EQ(client.Insist(Set("k", "old")).error, "");
    owner = source.OwnerOf("k");
    std::vector<std::string> others = source.Nodes();
    std::erase(others, owner);
    Pause(source.controllers());
    Pause(others);
    client.Submit(Set("k", "late"), [this](const check::Operation& write) { reply = write.error; });
    source.world().RunFor(20ms);
    Pause({owner});
    Pause(client.host());
    ASSERT_THAT(Tool(target).TakeOver().Await().value(), HasSubstr("its lease has ended"));
  }
  void Pause(sim::Host& host) {
    host.Pause(true);
    paused[&host] = source.world().TrueTime();
  }
  void Pause(const std::vector<std::string>& names) {
    for (const std::string& name : names) Pause(source.host(name));
  }
  // Its boot clock has stood still, so no timeout has passed.
  void Wake(sim::Host& host) {
    host.LoseTime(source.world().TrueTime() - paused.extract(&host).mapped());
    host.Pause(false);
  }
  void ExpectItAppliedButUncertain() {
    while (!paused.empty()) Wake(*paused.begin()->first);
    world.RunFor(20s);
    EXPECT_EQ(reply, "UNCERTAIN");
    EXPECT_EQ(Client(source).Insist(Get("k")).found, Values{"late"});
  }

  std::map<sim::Host*, Duration> paused;
  std::string owner;
  std::optional<std::string> reply;
};

TEST_F(WriteUnderWay, IsNotAcknowledgedAfterATakeOver) {
  Client client(source);
  ASSERT_NO_FATAL_FAILURE(SendAndTakeOver(client));
  CutOffThePlace();
  ExpectItAppliedButUncertain();
}

TEST_F(WriteUnderWay, IsNotAcknowledgedThroughALookThatFindsTheFence) {
  Client client(source);
  ASSERT_NO_FATAL_FAILURE(SendAndTakeOver(client));
  const Placement placement = source.PlacementOf("k");
  for (const std::string& name : source.Nodes(Role::kBackup)) {
    const auto is_it = [&](const Process& member) { return source.NameOf(member) == name; };
    if (std::ranges::none_of(placement.members, is_it)) Wake(source.host(name));
  }
  Wake(source.host(owner));
  source.world().RunFor(2s);
  ASSERT_EQ(reply, std::nullopt);
  ExpectItAppliedButUncertain();
}

TEST_F(WriteUnderWay, IsNotAcknowledgedByItsReceipt) {
  GatewayHost gateway(source);
  Client client(source, check::Source::kOwner, &gateway);
  ASSERT_NO_FATAL_FAILURE(SendAndTakeOver(client));
  ExpectItAppliedButUncertain();
}

TEST_F(TakeOver, IsSafeFromALongerLeaseThatTheArchiveLacks) {
  ASSERT_TRUE(Succeeded(archive.Lease(kLease)));
  archive.drive().faults().read_only = true;
  carries_fences = false;
  ASSERT_FALSE(archive.Lease(1h));
  ASSERT_EQ(ShardsThatTakeWrites(source), 4);
  CutOffThePlace();
  ExpectATakeOverByTheLease();
}

TEST_F(TakeOver, IsSafeFromAStopThatTheArchiveLacks) {
  ASSERT_TRUE(Succeeded(archive.Lease(kLease)));
  CutOffThePlace();
  ASSERT_FALSE(archive.Stop());
  ExpectATakeOverByTheLease();
}

TEST_F(TakeOver, WaitsForALongerLeaseThatTheArchiveHas) {
  ASSERT_TRUE(Succeeded(archive.Lease(kLease)));
  ASSERT_TRUE(Succeeded(archive.Lease(4 * kLease)));
  CutOffThePlace();
  Tool tool(target);
  ASSERT_FALSE(tool.TakeOver().Await(3 * kLease));
  EXPECT_THAT(tool.output(), HasSubstr("its lease of"));
  EXPECT_EQ(ShardsThatTakeWrites(source), 4);
  ASSERT_TRUE(Succeeded(tool.Await()));
  EXPECT_EQ(ShardsThatTakeWrites(source), 0);
}

TEST_F(TakeOver, DoesNotCountOnTheLeaseOfAnArchiveThatWasStopped) {
  ASSERT_TRUE(Succeeded(archive.Lease(kLease)));
  ASSERT_TRUE(Succeeded(archive.Stop()));
  world.RunFor(2 * kLease);
  ExpectARefusalForLackOfALease();
}

TEST_F(TakeOver, DoesNotCountOnALeaseThatWasTurnedOff) {
  ASSERT_TRUE(Succeeded(archive.Lease(kLease)));
  ASSERT_TRUE(Succeeded(archive.Lease(0s)));
  CutOffThePlace();
  world.RunFor(2 * kLease);
  ExpectARefusalForLackOfALease();
}

// The parameter says whether the merge nodes keep their disks, and so the manifests.
class TakeOverAfterASalvage : public TakeOver, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(WithManifests, TakeOverAfterASalvage, testing::Bool());

TEST_P(TakeOverAfterASalvage, KnowsOfTheSourcesLease) {
  ASSERT_TRUE(Succeeded(archive.Lease(kLease)));
  ASSERT_EQ(ShardsThatTakeWrites(source), 4);
  world.RunFor(30s);
  for (const std::string& name : source.Nodes()) source.host(name).CutPower();
  for (const std::string& name : source.Nodes()) {
    if (!GetParam() || !name.starts_with("merge")) source.host(name).drive().Wipe();
  }
  for (const std::string& name : source.Nodes()) ASSERT_TRUE(Succeeded(source.Start(name)));
  world.RunFor(20s);
  ASSERT_TRUE(Succeeded(source.Salvage({.accept_loss = true})));
  world.RunFor(30s);
  CutOffThePlace();
  ExpectATakeOverByTheLease();
}

TEST_F(TakeOver, KnowsOfTheLeaseAfterAHoleInTheArchive) {
  ASSERT_TRUE(Succeeded(archive.Lease(kLease)));
  Diary diary(source, 6000);
  archive.drive().faults().read_only = true;
  world.RunFor(60s);
  diary.Stop();
  EXPECT_EQ(diary.failures(), 0);
  world.RunFor(20s);
  archive.drive().faults().read_only = false;
  ASSERT_TRUE(Succeeded(follower.AwaitOutput("load again")));
  world.RunFor(30s);
  CutOffThePlace();
  ExpectATakeOverByTheLease();
}

TEST_F(TakeOver, IsRefusedIfAnotherStandbyHasFencedTheSource) {
  ASSERT_TRUE(Succeeded(archive.Lease(kLease)));
  ASSERT_TRUE(archive.store().Create(archive::PromotionFence{1}.Path()).value()->Finish());
  world.RunFor(5s);
  ASSERT_THAT(ErrorOf(Tool(target).TakeOver().Await()), HasSubstr("another standby"));
  EXPECT_TRUE(Succeeded(Tool(target).TakeOverSwitchedOff().Await()));
}

TEST_F(TakeOver, KeepsTheArchivedStartOfASecondThatNeverEnded) {
  Client writer(source);
  ASSERT_EQ(writer.Insist(Set("k", "old")).error, "");
  world.RunFor(3s);
  LoseSource();
  sim::World& first = source.world();
  first.RunFor(1050ms - first.TrueTime() % 1s);
  ASSERT_EQ(writer.Run(Set("k", "new")).error, "");
  first.RunFor(600ms);
  CopyPlace();
  ASSERT_EQ(archive.Export(std::nullopt).value().at("k").value.view(), "old");
  ASSERT_TRUE(Succeeded(Tool(target).TakeOverSwitchedOff().Await()));
  EXPECT_EQ(Client(target).Insist(Get("k")).found, Values{"new"});
}

TEST(SourceOfVersion4, RefusesALease) {
  Cluster cluster(1, {});
  cluster.edit_flags = [](NodeOptions& options) { options.build.versions.newest = 4; };
  for (const std::string& name : cluster.Nodes()) {
    cluster.host(name).Kill();
    ASSERT_TRUE(Succeeded(cluster.Start(name)));
  }
  ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  EXPECT_THAT(ErrorOf(ArchiveOperator(cluster).Lease(kLease)), HasSubstr("tercet upgrade"));
}

class TakeOverSeeds : public TakeOver, public testing::WithParamInterface<uint64_t> {
 protected:
  TakeOverSeeds() : TakeOver(GetParam()) {}

  // The command is not awaited, so it may be at any of its steps when the site is cut off.
  void ChangeTheLease() {
    const Duration lease = std::array<Duration, 3>{0s, kLease, 3 * kLease}.at(world.random().Below(3));
    const control::StartArchive start{
        world.random().Next(), "/archive", label_id, 0, 0, true, true, static_cast<uint64_t>(lease / 1ms)};
    source.admin().Insist(start, [](const Result<std::string>&) {});
  }
  void DisturbANode() {
    const std::vector<std::string> nodes = source.Nodes();
    const std::string& name = nodes.at(world.random().Below(nodes.size()));
    const bool restarts = world.random().Below(2) == 0;
    restarts ? source.host(name).CutPower() : source.host(name).Pause(true);
    world.RunFor(world.random().Between(0s, 3s));
    if (!restarts) return source.host(name).Pause(false);
    ASSERT_TRUE(Succeeded(source.Start(name)));
  }

  uint64_t label_id = 0;
};
INSTANTIATE_TEST_SUITE_P(Seed, TakeOverSeeds, testing::Range<uint64_t>(1, 9));

TEST_P(TakeOverSeeds, NeverLeaveTwoSitesThatTakeWrites) {
  ASSERT_TRUE(Succeeded(archive.Lease(kLease)));
  label_id = archive.Claim().value();
  ChangeTheLease();
  if (world.random().Below(2) == 0) DisturbANode();
  world.RunFor(world.random().Between(0s, 6s));
  CutOffThePlace();
  Tool tool(target);
  tool.TakeOver();
  for (int i = 0; i < 4; ++i) {
    DisturbANode();
    CutOffThePlace();
  }
  if (const Result<std::string> outcome = tool.Await(); !outcome) {
    ASSERT_THAT(outcome.error().message, HasSubstr("holds no lease"));
    ASSERT_EQ(ShardsThatTakeWrites(target), 0);
    return;
  }
  EXPECT_EQ(ShardsThatTakeWrites(source), 0);
}

using SourceWithALease = TakeOver;

TEST_F(SourceWithALease, TakesWritesAgainWhenThePlaceReturns) {
  ASSERT_TRUE(Succeeded(archive.Lease(kLease)));
  CutOffThePlace();
  world.RunFor(kLease - 3s);
  ASSERT_EQ(ShardsThatTakeWrites(source), 4);
  world.RunFor(3s);
  ASSERT_EQ(Client(source).Run(Set("k", "v")).error, "CLUSTERDOWN");
  CutOffThePlace(false);
  world.RunFor(2s);
  EXPECT_EQ(ShardsThatTakeWrites(source), 4);
}

TEST_F(SourceWithALease, GivesItUpWithNoPlaceOnTheOperatorsWord) {
  ASSERT_TRUE(Succeeded(archive.Lease(kLease)));
  CutOffThePlace();
  world.RunFor(2 * kLease);
  ASSERT_TRUE(Succeeded(archive.Stop(/*no_standby=*/true)));
  ASSERT_EQ(ShardsThatTakeWrites(source), 4);
  CutOffThePlace(false);
  ASSERT_TRUE(Succeeded(ArchiveOperator(source, "/new").Start()));
  CutOffThePlace();
  world.RunFor(2 * kLease);
  EXPECT_EQ(ShardsThatTakeWrites(source), 4);
}

TEST_F(SourceWithALease, KeepsItThroughAnotherStartAndRefusesNoWriteInItsChanges) {
  const Diary diary(source);
  for (const Duration lease : {2 * kLease, 3 * kLease, kLease}) ASSERT_TRUE(Succeeded(archive.Lease(lease)));
  ASSERT_THAT(archive.Start().value(), HasSubstr("Writes stop when"));
  world.RunFor(2 * kLease);
  ASSERT_TRUE(Succeeded(archive.Stop()));
  world.RunFor(2 * kLease);
  EXPECT_EQ(diary.failures(), 0);
}

TEST_F(SourceWithALease, KeepsItAndEndsItThoughItsControllersAndEtcdLoseAll) {
  ASSERT_TRUE(Succeeded(archive.Lease(kLease)));
  for (const std::string& name : source.controllers()) source.host(name).CutPower();
  source.etcd().Wipe();
  for (const std::string& name : source.controllers()) ASSERT_TRUE(Succeeded(source.Start(name)));
  ASSERT_TRUE(Succeeded(source.AwaitHealthy()));
  CutOffThePlace();
  world.RunFor(kLease);
  ASSERT_EQ(ShardsThatTakeWrites(source), 0);
  CutOffThePlace(false);
  ASSERT_TRUE(Succeeded(archive.Stop()));
  world.RunFor(2 * kLease);
  EXPECT_EQ(ShardsThatTakeWrites(source), 4);
}

TEST(LeaseOrder, RelaxesALeaseOnlyOnceThatIsArchivedAndALaterLookHasFoundNoFence) {
  const SourceLease logged{2, 60'000, 10'000};
  const LeaseOrder order{.wanted_ms = 60'000, .lease = {2, 60'000, 60'000}, .archived = true};
  EXPECT_EQ(order.Next(logged, /*looked=*/false), logged);
  EXPECT_EQ(order.Next(logged, /*looked=*/true), order.lease);
  EXPECT_EQ(order.Next({1, 10'000, 10'000}, /*looked=*/true), logged);
  const SourceLease later{3, 20'000, 20'000};
  EXPECT_EQ(order.Next(later, /*looked=*/true), later);
}

// Some of the source's shards have stopped, and the others have archived more writes.
class UnevenSource : public LaggingSource {
 protected:
  void StopSomeShards() {
    for (const char* name : {"write-1", "write-2", "backup-1"}) source.host(name).CutPower();
    world.RunFor(10s);
    written = Write("new");
    ASSERT_THAT(written.size(), testing::AllOf(testing::Gt(0), testing::Lt(kShards)));
    world.RunFor(5s);
  }
  bool Holds(const std::string& value) { return Client(target).Insist(Get(written.front())).found == Values{value}; }
};
INSTANTIATE_TEST_SUITE_P(Shards, UnevenSource, testing::Values(1, 2));

TEST_P(UnevenSource, IsLostJustAfterSomeOfItsShards) {
  for (ShardId shard = 0; shard < kShards; ++shard) {
    if (source.OwnerOf(source.TagIn(shard)) == "write-4") written = {source.TagIn(shard)};
  }
  ASSERT_EQ(written.size(), 1);
  // No shard fails over, so those of this node stand still.
  for (const std::string& name : source.controllers()) source.host(name).CutPower();
  source.host("write-1").CutPower();
  world.RunFor(1s);
  ASSERT_EQ(Client(source).Insist(Set(written.front(), "new"), 500ms).error, "");
  world.RunFor(5s);
  ExpectATakeOverWithAllThatWasWritten();
}

TEST_P(UnevenSource, IsTakenOverByItsLeaseWhileItsOtherShardsRun) {
  ASSERT_TRUE(Succeeded(archive.Lease(kLease)));
  ASSERT_NO_FATAL_FAILURE(StopSomeShards());
  std::optional<Tool> other;
  Follow(other);
  ASSERT_THAT(Tool(target).TakeOver().Await().value(), HasSubstr("its lease has ended"));
  for (const std::string& key : written) EXPECT_EQ(Client(target).Insist(Get(key)).found, Values{"new"});
}

TEST_P(UnevenSource, GivesALargeRestToTwoFollowersThoughTheStandbysOwnerFails) {
  ASSERT_NO_FATAL_FAILURE(StopSomeShards());
  std::map<std::string, std::string> large;
  for (int i = 0; i < 96; ++i) {
    std::string noise(60 * kKiB, '\0');
    for (char& byte : noise) byte = static_cast<char>(world.random().Next());
    const std::string key = "large" + std::to_string(i);
    if (Client(source).Insist(Set(key, noise), 100ms).error.empty()) large[key] = noise;
  }
  ASSERT_GT(large.size(), 10);
  world.RunFor(5s);
  LoseSource();
  std::optional<Tool> other;
  Follow(other);
  const std::string owner = target.OwnerOf(written.front());
  for (Tool* tool : {&*follower, &*other}) world.SlowLink(tool->host(), target.host(owner), {.delay = 100ms});
  Tool tool(target);
  tool.TakeOverSwitchedOff();
  const auto has = [&](const auto& entry) {
    return Client(target).Run(Get(entry.first)).found == Values{entry.second};
  };
  while (std::ranges::none_of(large, has)) {
    ASSERT_FALSE(tool.ended());
    world.RunFor(20ms);
  }
  target.host(owner).CutPower();
  ASSERT_TRUE(Succeeded(target.Start(owner)));
  ASSERT_TRUE(Succeeded(tool.Await()));
  for (const auto& [key, value] : large) EXPECT_TRUE(Client(target).Insist(Get(key)).found == Values{value}) << key;
}

// The take-over is cut short once a shard has its rest.
class InterruptedTakeOver : public UnevenSource {
 protected:
  void Interrupt() {
    ASSERT_EQ(Client(source).Insist(Set(written.front(), "newer")).error, "");
    world.RunFor(5s);
    carries_fences = false;
    Tool tool(target);
    tool.TakeOverSwitchedOff();
    // So the command learns of the follower's answer only after this test.
    for (const std::string& name : target.Nodes(Role::kWrite))
      world.SlowLink(tool.host(), target.host(name), {.delay = 300ms});
    for (int i = 0; i < 3000 && !Holds("newer"); ++i) world.RunFor(10ms);
    ASSERT_TRUE(Holds("newer"));
    world.Isolate(tool.host(), true);
    world.RunFor(6s);
    ASSERT_EQ(Client(target).Run(Set("k", "v")).error, "READONLY");
  }
};
INSTANTIATE_TEST_SUITE_P(Shards, InterruptedTakeOver, testing::Values(1));

TEST_P(InterruptedTakeOver, IsFinishedByAnotherFollowerWithWhatHasBeenArchivedSince) {
  ASSERT_NO_FATAL_FAILURE(StopSomeShards());
  ASSERT_NO_FATAL_FAILURE(Interrupt());
  for (const std::string& key : written) ASSERT_EQ(Client(source).Insist(Set(key, "new")).error, "");
  world.RunFor(5s);
  Follow(follower);
  ExpectATakeOverWithAllThatWasWritten();
}

TEST_P(InterruptedTakeOver, TakesNoKeyBackWhenTheSourceGoesOn) {
  ASSERT_NO_FATAL_FAILURE(StopSomeShards());
  ASSERT_NO_FATAL_FAILURE(Interrupt());
  for (const std::string& name : target.Nodes(Role::kWrite))
    world.SlowLink(follower->host(), target.host(name), {.delay = 50ms});
  for (const char* name : {"write-1", "write-2", "backup-1"}) ASSERT_TRUE(Succeeded(source.Start(name)));
  for (int i = 0; i < 1000; ++i, world.RunFor(30ms)) ASSERT_TRUE(Holds("newer"));
  written = Write("last");
  ASSERT_EQ(written.size(), kShards);
  world.RunFor(5s);
  EXPECT_EQ(ContentsOf(target).value(), ContentsOf(source).value());
  EXPECT_THAT(follower->output(), testing::Not(HasSubstr("load again")));
}

TEST_P(InterruptedTakeOver, TakesNoKeyBackThroughAHoleInTheArchive) {
  ASSERT_NO_FATAL_FAILURE(StopSomeShards());
  ASSERT_NO_FATAL_FAILURE(Interrupt());
  ASSERT_TRUE(Succeeded(archive.Stop()));
  for (const char* name : {"write-1", "write-2", "backup-1"}) ASSERT_TRUE(Succeeded(source.Start(name)));
  ASSERT_TRUE(Succeeded(archive.Start()));
  for (int i = 0; i < 1000; ++i, world.RunFor(30ms))
    ASSERT_EQ(Client(target).Insist(Get(written.front()), 1min).found, Values{"newer"});
  EXPECT_THAT(follower->output(), HasSubstr("load again"));
  written = Write("last");
  world.RunFor(5s);
  EXPECT_EQ(ContentsOf(target).value(), ContentsOf(source).value());
}

}  // namespace
}  // namespace tercet::whole::take_over_test
