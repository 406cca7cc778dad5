// A promotion's proof that it loses nothing, and the fence that keeps two sites from taking writes.

#include "whole/harness/script.h"
#include "whole/harness/two_sites.h"

namespace tercet::whole::promotion_test {
namespace {

using testing::HasSubstr;
using Aim = restore::Switch::Aim;

class Promotion : public testing::Test, protected TwoSites {
 protected:
  Promotion() : TwoSites(1, {.shards = 4}, {.shards = 2}) {}

  void SetUp() override {
    ASSERT_TRUE(Succeeded(archive.Start()));
    CopyPlace();
    ASSERT_TRUE(Succeeded(Follow().AwaitOutput("Following")));
  }
  Tool& Follow(bool accept_loss = false) {
    return follower.emplace(target).Restore({{"", true}, restore::Stage::kFollowing, {}, accept_loss});
  }
  static std::string RefusalOf(Tool& tool) {
    const Result<std::string> outcome = tool.Await();
    return outcome ? "none" : outcome.error().message;
  }
  static size_t ShardsThatTakeWrites(Cluster& cluster) {
    size_t count = 0;
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard)
      count += Client(cluster).Insist(Set(cluster.TagIn(shard), "v"), 2s).error.empty() ? 1 : 0;
    return count;
  }
  void CutOffThePlace(bool cut) {
    for (const std::string& name : source.Nodes(Role::kBackup)) source.host(name).CutOffPlaces(cut);
  }

  void OverruleAnInterruptedTakeOver() {
    {
      Tool interrupted(target);
      interrupted.TakeOver();
      AwaitFence();
    }
    world.RunFor(6s);
    Overrule();
  }
  // No process that knew of it is left either.
  void LoseEveryDiskAndSalvage(Cluster& cluster) {
    for (const auto& names : {cluster.Nodes(), cluster.controllers()}) {
      for (const std::string& name : names) cluster.host(name).CutPower();
    }
    for (const std::string& name : cluster.Nodes()) cluster.host(name).drive().Wipe();
    for (const auto& names : {cluster.Nodes(), cluster.controllers()}) {
      for (const std::string& name : names) ASSERT_TRUE(Succeeded(cluster.Start(name)));
    }
    world.RunFor(20s);
    ASSERT_TRUE(Succeeded(cluster.Salvage({.accept_loss = true})));
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
  void AwaitFence() {
    const auto is_fence = [](const std::string& path) { return path.starts_with(archive::kFencePrefix); };
    ASSERT_TRUE(world.RunUntil([&] { return std::ranges::any_of(copy().Files(), is_fence); }, 10s));
  }
  void Overrule() {
    ASSERT_EQ(ShardsThatTakeWrites(source), 0);
    ASSERT_TRUE(Succeeded(Tool(source).TakeOver().Await()));
    ASSERT_EQ(ShardsThatTakeWrites(source), 4);
    world.RunFor(3s);
  }

  sim::World& world = target.world();
  std::optional<Tool> follower;
};

TEST_F(Promotion, APlainOneIsRefusedWhileTheSourceIsOpenAndADrillLeavesThatAlone) {
  EXPECT_THAT(RefusalOf(Tool(target).Promote()), HasSubstr("--take-over"));
  EXPECT_EQ(ShardsThatTakeWrites(target), 0);
  ASSERT_TRUE(Succeeded(Tool(target).Promote({Aim::kDrill}).Await()));
  ASSERT_TRUE(Succeeded(follower->Await()));
  EXPECT_THAT(RefusalOf(Tool(target).TakeOver()), HasSubstr("can't fence its source now"));
  EXPECT_THAT(RefusalOf(Tool(target).Promote()), HasSubstr("create the standby anew"));
  world.RunFor(10s);
  EXPECT_EQ(ShardsThatTakeWrites(target), 2);
  EXPECT_EQ(ShardsThatTakeWrites(source), 4);
}

TEST_F(Promotion, APlainOneIsRefusedIfTheDemotionWentToAnotherPlace) {
  ASSERT_TRUE(Succeeded(archive.Stop()));
  ASSERT_TRUE(Succeeded(ArchiveOperator(source, "/new").Start()));
  ASSERT_EQ(ShardsThatTakeWrites(source), 4);
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  EXPECT_THAT(RefusalOf(Tool(target).Promote()), HasSubstr("does not end with the source's demotion"));
}

TEST_F(Promotion, APlainOneIsRefusedIfAnotherStandbyHasBeenPromoted) {
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  ASSERT_TRUE(archive.store().Create(std::string(archive::kFencePrefix) + "0000000000000001").value()->Finish());
  CopyPlace();
  EXPECT_THAT(RefusalOf(Tool(target).Promote()), HasSubstr("another standby"));
}

TEST_F(Promotion, OfAnotherStandbyMakesThisOneFallBehindWithAllThatTheSourceHad) {
  ASSERT_EQ(ShardsThatTakeWrites(source), 4);
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  ASSERT_TRUE(archive.store().Create(archive::PromotionFence{1, 0}.Path()).value()->Finish());
  ASSERT_TRUE(Succeeded(follower->AwaitOutput("another standby has been promoted")));
  world.RunFor(70s);
  EXPECT_THAT(target.Status().value().at("troubles").dump(), HasSubstr("behind"));
  EXPECT_EQ(ContentsOf(target).value(), ContentsOf(source).value());

  ASSERT_NO_FATAL_FAILURE(Overrule());
  world.RunFor(3s);
  EXPECT_EQ(target.Status().value().at("troubles").dump(), "[]");
}

TEST(PromotionWithNoFollower, IsNeitherASwitchNorATakeOver) {
  TwoSites sites(1, {}, {});
  ASSERT_TRUE(Succeeded(sites.archive.Start()));
  sites.CopyPlace();
  ASSERT_TRUE(Succeeded(Tool(sites.target).Restore({.goal = restore::Stage::kStandby}).Await()));
  EXPECT_FALSE(Tool(sites.target).TakeOver().Await());
  ASSERT_EQ(Client(sites.source).Insist(Set("late", "v")).error, "");
  ASSERT_TRUE(Succeeded(sites.Archived(Tool(sites.source).Demote())));
  ASSERT_FALSE(Tool(sites.target).Promote().Await());

  Tool follower(sites.target);
  ASSERT_TRUE(Succeeded(follower.Restore({{"", true}, restore::Stage::kFollowing}).AwaitOutput("Following")));
  ASSERT_TRUE(Succeeded(Tool(sites.target).Promote().Await()));
  EXPECT_EQ(Client(sites.target).Insist(Get("late")).found, Values{"v"});
}

TEST_F(Promotion, AFollowerThatStartsLongAfterTheDemotionStillProvesIt) {
  ASSERT_EQ(ShardsThatTakeWrites(source), 4);
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  world.RunFor(30s);
  LoseSource();
  Follow();
  ASSERT_TRUE(Succeeded(Tool(target).Promote().Await(8s)));
  EXPECT_EQ(ContentsOf(target).value(), ContentsOf(source).value());
}

TEST_F(Promotion, AStepBackOfTheClocksJustBeforeASwitchLosesNoWrite) {
  const Diary diary(source);
  for (const std::string& name : source.Nodes()) source.host(name).SetWallClockError(-4s);
  world.RunFor(3200ms);
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  ASSERT_TRUE(Succeeded(Tool(target).Promote().Await()));
  EXPECT_TRUE(ContentsOf(target).value() == ContentsOf(source).value());
}

TEST_F(Promotion, AStandbyThatWasSalvagedWithALossIsLoadedAgainFirst) {
  ASSERT_EQ(ShardsThatTakeWrites(source), 4);
  world.RunFor(15s);
  std::vector<std::string> holders = target.Nodes(Role::kMerge);
  std::ranges::copy(target.Nodes(Role::kBackup), std::back_inserter(holders));
  for (const std::string& name : holders) {
    target.host(name).CutPower();
    target.host(name).drive().Wipe();
    ASSERT_TRUE(Succeeded(target.Start(name)));
  }
  world.RunFor(20s);
  ASSERT_TRUE(Succeeded(target.Salvage({.accept_loss = true})));
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  ASSERT_TRUE(Succeeded(Tool(target).Promote().Await())) << follower->output();
  EXPECT_EQ(ContentsOf(target).value(), ContentsOf(source).value());
}

TEST_F(Promotion, AStandbyThatLostEveryDiskStaysClosedUntilItIsFilledAndPromoted) {
  ASSERT_EQ(ShardsThatTakeWrites(source), 4);
  world.RunFor(3s);
  follower.reset();
  LoseEveryDiskAndSalvage(target);
  ASSERT_EQ(ShardsThatTakeWrites(target), 0);
  EXPECT_NE(RefusalOf(Tool(target).Recall()), "none");
  ASSERT_THAT(RefusalOf(Tool(target).TakeOver()), HasSubstr("closed by a salvage"));
  ASSERT_THAT(RefusalOf(Follow()), HasSubstr("--accept-loss"));
  ASSERT_TRUE(Succeeded(Follow(/*accept_loss=*/true).AwaitOutput("Following")));
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  ASSERT_TRUE(Succeeded(Tool(target).Promote().Await()));
  EXPECT_EQ(ContentsOf(target).value(), ContentsOf(source).value());

  world.RunFor(3s);
  LoseEveryDiskAndSalvage(target);
  EXPECT_EQ(ShardsThatTakeWrites(target), 2);
}

TEST_F(Promotion, AStandbyThatLostEveryDiskAndWasForcedOpenIsNotClosedByAFollower) {
  world.RunFor(3s);
  follower.reset();
  LoseEveryDiskAndSalvage(target);
  ASSERT_TRUE(Succeeded(Tool(target).TakeOver(true).Await()));
  EXPECT_THAT(RefusalOf(Follow()), HasSubstr("needs an unused one"));
  EXPECT_EQ(ShardsThatTakeWrites(target), 2);
}

TEST_F(Promotion, ADemotedSourceThatLostEveryDiskStaysClosedUntilItIsForcedOpen) {
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  ASSERT_TRUE(Succeeded(archive.Stop()));
  LoseEveryDiskAndSalvage(source);
  ASSERT_EQ(ShardsThatTakeWrites(source), 0);
  ASSERT_TRUE(Succeeded(Tool(source).TakeOver(true).Await()));
  EXPECT_EQ(ShardsThatTakeWrites(source), 4);
}

TEST_F(Promotion, AStandbyThatWasPromotedAndDemotedAndLostEveryDiskIsNotFilledByItsOldFollower) {
  ASSERT_EQ(ShardsThatTakeWrites(source), 4);
  ASSERT_TRUE(Succeeded(Tool(target).TakeOver().Await()));
  ASSERT_EQ(Client(target).Insist(Del({source.TagIn(0)})).number, 1);
  ASSERT_TRUE(Succeeded(Tool(target).Demote().Await()));
  world.RunFor(3s);
  LoseEveryDiskAndSalvage(target);
  EXPECT_THAT(RefusalOf(Follow()), HasSubstr("--accept-loss"));
  EXPECT_NE(Client(target).Run(Get(source.TagIn(0))).found, Values{"v"});
}

TEST_F(Promotion, ATakeOverStopsALiveSourceFirstAndSoLosesNoWrite) {
  const Diary diary(source);
  ASSERT_THAT(Tool(target).TakeOver().Await().value(), testing::Not(HasSubstr("not confirmed")));
  EXPECT_EQ(ShardsThatTakeWrites(source), 0);
  EXPECT_TRUE(ContentsOf(target).value() == ContentsOf(source).value());
}

TEST_F(Promotion, ASourceThatStartsAfterATakeOverTakesNoWriteThoughItsBackupsAreLate) {
  for (const std::string& name : source.Nodes()) source.host(name).CutPower();
  ASSERT_TRUE(Succeeded(Tool(target).TakeOverSwitchedOff().Await()));
  const Diary diary(source);
  for (const std::string& name : source.Nodes()) {
    ASSERT_TRUE(Succeeded(source.Start(name)));
    source.host(name).StallPool(Pool::kArchive, true);
  }
  world.RunFor(4s);
  for (const std::string& name : source.Nodes()) source.host(name).StallPool(Pool::kArchive, false);
  world.RunFor(15s);
  EXPECT_EQ(ContentsOf(source).value().size(), 0);
}

TEST_F(Promotion, ASourceWhoseNetworkReturnsAfterATakeOverTakesNoWriteThoughItsBackupsAreLate) {
  const auto isolate = [this](const std::vector<std::string>& names, bool isolated) {
    for (const std::string& name : names) source.world().Isolate(source.host(name), isolated);
  };
  isolate(source.Nodes(), true);
  CutOffThePlace(true);
  ASSERT_TRUE(Succeeded(Tool(target).TakeOverSwitchedOff().Await()));
  const Diary diary(source);
  CutOffThePlace(false);
  for (const Role role : {Role::kWrite, Role::kMerge}) isolate(source.Nodes(role), false);
  world.RunFor(5s);
  isolate(source.Nodes(Role::kBackup), false);
  world.RunFor(15s);
  EXPECT_EQ(ContentsOf(source).value().size(), 0);
}

TEST_F(Promotion, AWriteNodeThatOutlivedItsSiteTakesNoWriteAfterATakeOver) {
  std::vector<std::string> others = source.Nodes();
  std::erase(others, "write-1");
  for (const std::string& name : others) source.host(name).CutPower();
  ASSERT_TRUE(Succeeded(Tool(target).TakeOverSwitchedOff().Await()));
  const Diary diary(source);
  for (const std::string& name : others) {
    ASSERT_TRUE(Succeeded(source.Start(name)));
    source.host(name).StallPool(Pool::kArchive, true);
  }
  world.RunFor(4s);
  for (const std::string& name : others) source.host(name).StallPool(Pool::kArchive, false);
  world.RunFor(15s);
  EXPECT_EQ(ContentsOf(source).value().size(), 0);
}

TEST(PartlyFollowingStandby, RefusesATakeOverAndLeavesTheSourceAlone) {
  for (const bool still : {false, true}) {
    TwoSites sites(1, {.shards = 2}, {.shards = 2});
    ASSERT_TRUE(Succeeded(sites.archive.Start()));
    sites.CopyPlace();
    ASSERT_TRUE(!still || Tool(sites.target).Restore({{"", true}, restore::Stage::kStandby}).Await());
    Tool follower(sites.target);
    ASSERT_TRUE(Succeeded(follower.Restore({{"", true}, restore::Stage::kFollowing, {0, 0}}).AwaitOutput("Following")));
    sites.target.world().RunFor(3s);
    ASSERT_FALSE(Tool(sites.target).TakeOver().Await());
    sites.target.world().RunFor(10s);
    EXPECT_EQ(Client(sites.source).Insist(Set("k", "v"), 2s).error, "") << still;
  }
}

TEST(SourceWithNoBackup, HoldsNoWriteForAFence) {
  Cluster cluster(1, {.writes = 3, .backups = 1});
  ASSERT_TRUE(cluster.AwaitHealthy() && ArchiveOperator(cluster).Start());
  cluster.host("backup-1").CutPower();
  Client client(cluster);
  for (int i = 0; i < 40; ++i, cluster.world().RunFor(500ms))
    ASSERT_EQ(client.Run(Set(cluster.TagIn(i % 4), "v"), cluster.OwnerOf(cluster.TagIn(i % 4))).error, "");
}

TEST_F(Promotion, ASourceThatWasCutOffStopsWhenItLearnsAndKeepsWhatItTook) {
  CutOffThePlace(true);
  ASSERT_THAT(Tool(target).TakeOverSwitchedOff().Await().value(), HasSubstr("not confirmed"));
  ASSERT_EQ(ShardsThatTakeWrites(source), 4);
  CutOffThePlace(false);
  world.RunFor(3s);
  EXPECT_EQ(ShardsThatTakeWrites(source), 0);
  EXPECT_EQ(ContentsOf(source).value().size(), 4);
  EXPECT_THAT(source.Status().value().at("troubles").dump(), HasSubstr("A standby has taken over"));

  EXPECT_THAT(RefusalOf(Tool(source).Recall()), HasSubstr("has been promoted"));
  ASSERT_TRUE(Succeeded(Tool(source).TakeOver().Await()));
  world.RunFor(5s);
  EXPECT_EQ(ShardsThatTakeWrites(source), 4);
}

TEST_F(Promotion, TheFencesOfAnEarlierPlaceAreNotAmongThoseThatAreOverruled) {
  ASSERT_NO_FATAL_FAILURE(OverruleAnInterruptedTakeOver());
  ASSERT_TRUE(Succeeded(archive.Stop()));
  ArchiveOperator later(source, "/later");
  ASSERT_TRUE(Succeeded(later.Start()));
  const std::string fence = archive::PromotionFence{7}.Path();
  ASSERT_TRUE(later.store().Create(fence).value()->Finish());
  world.RunFor(3s);
  ASSERT_NO_FATAL_FAILURE(Overrule());
  const auto place = archive::Repository::Open({std::shared_ptr<void>(), &later.store()}, "/later").value();
  EXPECT_EQ(archive::Catalog::Read(*place).value().furthest(0).end.overruled, archive::DigestOf({fence}));
}

TEST_F(Promotion, AFollowerFencesTheSourceAfterATakeOverThatDidNotWaitButNotAfterOneThatWasGivenUp) {
  follower.reset();
  ASSERT_TRUE(Succeeded(Tool(target).TakeOver().AwaitOutput("--now")));
  world.RunFor(10s);
  Follow();
  world.RunFor(10s);
  ASSERT_EQ(ShardsThatTakeWrites(source), 4);

  follower.reset();
  ASSERT_TRUE(Succeeded(Tool(target).TakeOver(true).Await()));
  ASSERT_TRUE(Succeeded(Follow().Await()));
  world.RunFor(3s);
  EXPECT_EQ(ShardsThatTakeWrites(source), 0);
}

TEST_F(Promotion, ASwitchThatIsCalledOffNoLongerOpensTheStandby) {
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Recall())));
  ASSERT_TRUE(Succeeded(Tool(source).Promote().Await()));
  EXPECT_EQ(ShardsThatTakeWrites(source), 4);
  LoseSource();
  EXPECT_THAT(RefusalOf(Tool(target).Promote()), HasSubstr("--take-over"));
}

TEST_F(Promotion, NoOwnerCallsASwitchOffBeforeTheArchiveSaysSoWhateverTheCommandDoes) {
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  archive.drive().faults().read_only = true;
  ASSERT_TRUE(Succeeded(Tool(source).Recall().Await()));
  Tool hasty(source);
  ASSERT_THAT(ErrorOf(hasty.Promote().Await(20s)), HasSubstr("does not say yet that the switch is off"));
  ASSERT_EQ(ShardsThatTakeWrites(source), 0);
  archive.drive().faults() = {};
  ASSERT_TRUE(Succeeded(hasty.Await()));
  EXPECT_EQ(ShardsThatTakeWrites(source), 4);
}

TEST_F(Promotion, ARecallLeavesAloneWhatWasNotDemoted) {
  for (Cluster* site : {&source, &target}) EXPECT_EQ(Tool(*site).Recall().Await().value(), "0");
  EXPECT_EQ(ShardsThatTakeWrites(source), 4);
}

TEST_F(Promotion, ADemotionThatStopsHalfWayIsATroubleUntilItIsCalledOff) {
  const auto troubles = [this] { return source.Status().value().at("troubles").dump(); };
  Tool interrupted(source);
  const restore::States states = interrupted.Survey().value();
  ASSERT_TRUE(source.Await<restore::States>(
      [&](auto done) { interrupted.owners().ShiftEach(states, {1}, restore::Stage::kDemoted, std::move(done)); }));
  world.RunFor(3s);
  EXPECT_THAT(troubles(), HasSubstr("Only 3 of the shards take writes"));
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Recall())));
  ASSERT_TRUE(Succeeded(Tool(source).Promote().Await()));
  world.RunFor(3s);
  EXPECT_EQ(troubles(), "[]");
}

TEST_F(Promotion, NoReaderTakesTheOldSiteForThePresent) {
  const archive::Wish latest{.by_time = true};
  const auto caveat = [this](const archive::Wish& wish) { return archive.Find(wish).value().Caveat(wish, 0); };
  EXPECT_EQ(caveat(latest), "");
  const UnixMs demoted = Archived(Tool(source).Demote()).value();
  EXPECT_THAT(caveat(latest), HasSubstr("was demoted"));
  ASSERT_TRUE(Succeeded(follower->AwaitOutput("was demoted")));
  ASSERT_TRUE(Succeeded(Tool(target).Promote().Await()));
  world.RunFor(3s);
  for (const archive::Wish& wish : {latest, archive::Wish()})
    EXPECT_THAT(ErrorOf(archive.Find(wish)), testing::AllOf(HasSubstr("has been promoted"), HasSubstr("--at 20")));
  EXPECT_THAT(caveat({.by_time = true, .time = demoted}), HasSubstr("has been promoted"));

  ASSERT_NO_FATAL_FAILURE(Overrule());
  EXPECT_EQ(caveat(latest), "");
}

TEST_F(Promotion, NorTheArchiveOfASourceThatWasLostAndNeverSawItsFence) {
  CutOffThePlace(true);
  ASSERT_TRUE(Succeeded(Tool(target).TakeOverSwitchedOff().Await()));
  EXPECT_THAT(ErrorOf(archive.Find({.by_time = true})), HasSubstr("has been promoted"));
  CutOffThePlace(false);
  world.RunFor(3s);
  ASSERT_NO_FATAL_FAILURE(Overrule());
  EXPECT_TRUE(Succeeded(archive.Find({.by_time = true})));
}

TEST_F(Promotion, ASwitchThatHasHappenedCannotBeCalledOffThoughTheSourceHearsOfItLate) {
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  CutOffThePlace(true);
  Tool recall(source);
  ASSERT_TRUE(Succeeded(recall.Recall().Await()));
  ASSERT_TRUE(Succeeded(Tool(target).Promote().Await()));
  CutOffThePlace(false);
  ASSERT_TRUE(Succeeded(Archived(recall)));
  EXPECT_THAT(RefusalOf(Tool(source).Promote()), HasSubstr("has been promoted"));
  EXPECT_EQ(ShardsThatTakeWrites(source), 0);
}

TEST_F(Promotion, TheLateFenceOfASwitchThatWasCalledOffBindsNobody) {
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  carries_fences = false;
  {
    Tool interrupted(target);
    interrupted.Promote();
    AwaitFence();
  }
  for (int round = 0; round < 2; ++round) {
    ASSERT_TRUE(Succeeded(Archived(Tool(source).Recall())));
    ASSERT_TRUE(Succeeded(Tool(source).Promote().Await()));
    carries_fences = true;
    world.RunFor(5s);
    ASSERT_EQ(ShardsThatTakeWrites(source), 4);
    ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  }
  ASSERT_TRUE(Succeeded(Tool(target).Promote().Await()));
  world.RunFor(3s);
  EXPECT_THAT(RefusalOf(Tool(source).Recall()), HasSubstr("has been promoted"));
}

TEST_F(Promotion, AnotherStandbysFenceThatTheSourceHasOverruledBarsNoSwitch) {
  ASSERT_TRUE(archive.store().Create(archive::PromotionFence{1}.Path()).value()->Finish());
  world.RunFor(5s);
  ASSERT_EQ(ShardsThatTakeWrites(source), 0);
  ASSERT_TRUE(Succeeded(Tool(source).TakeOver().Await()));
  ASSERT_EQ(ShardsThatTakeWrites(source), 4);
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  ASSERT_TRUE(Succeeded(Tool(target).Promote().Await()));
  EXPECT_EQ(ContentsOf(target).value(), ContentsOf(source).value());
}

TEST_F(Promotion, AStandbyWhoseOwnFenceWasOverruledFencesTheSourceAnew) {
  OverruleAnInterruptedTakeOver();
  const Diary diary(source);
  ASSERT_TRUE(Succeeded(Tool(target).TakeOver().Await()));
  EXPECT_EQ(ShardsThatTakeWrites(source), 0);
  EXPECT_TRUE(ContentsOf(target).value() == ContentsOf(source).value());
}

TEST_F(Promotion, AStandbyWhoseOwnFenceWasOverruledKeepsADemotedSourceClosed) {
  OverruleAnInterruptedTakeOver();
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  ASSERT_TRUE(Succeeded(Tool(target).TakeOver().Await()));
  follower.reset();
  world.RunFor(3s);
  EXPECT_THAT(RefusalOf(Tool(source).Recall()), HasSubstr("has been promoted"));
}

TEST_F(Promotion, AStandbyWhoseOwnFenceWasOverruledFencesTheSourceAfterATakeOverThatDidNotWait) {
  OverruleAnInterruptedTakeOver();
  ASSERT_TRUE(Succeeded(Tool(target).TakeOver(true).Await()));
  ASSERT_TRUE(Succeeded(follower->Await()));
  world.RunFor(3s);
  EXPECT_EQ(ShardsThatTakeWrites(source), 0);
}

TEST_F(Promotion, AStandbyWhoseOwnFenceWasOverruledCanStillBeSwitchedTo) {
  OverruleAnInterruptedTakeOver();
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  ASSERT_TRUE(Succeeded(Tool(target).Promote().Await()));
  EXPECT_EQ(ContentsOf(target).value(), ContentsOf(source).value());
}

TEST_F(Promotion, ATakeOverThatIsOverruledWhileItWaitsIsRefusedThoughTheSourceIsDemotedThen) {
  Tool patient(target);
  patient.TakeOver();
  AwaitFence();
  follower.reset();
  world.RunFor(5s);
  Overrule();
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  Follow();
  EXPECT_THAT(RefusalOf(patient), HasSubstr("heeds no fence"));
}

TEST_F(Promotion, ARepeatedSwitchIsRefusedSinceTheSourceMayHaveBeenForcedOpen) {
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  ASSERT_TRUE(Succeeded(Tool(target).Promote().Await()));
  Overrule();
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  EXPECT_THAT(RefusalOf(Tool(target).Promote()), HasSubstr("takes writes already"));
}

class HalfASwitch : public Promotion {
 protected:
  void SetUp() override {
    Promotion::SetUp();
    ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
    Tool interrupted(target);
    sim::Host& late = target.host(target.OwnerOf(target.TagIn(1)));
    world.SlowLink(interrupted.host(), late, {.delay = 80ms});
    interrupted.Promote();
    ASSERT_EQ(Client(target).Insist(Get(target.TagIn(0))).error, "");
    for (Client client(target); !client.Run(Del({target.TagIn(0)})).error.empty(); world.RunFor(10ms))
      ASSERT_FALSE(interrupted.ended()) << ErrorOf(interrupted.Await());
    world.Isolate(interrupted.host(), true);
  }
};

TEST_F(HalfASwitch, IsFinishedByTheNextCommand) {
  ASSERT_TRUE(Succeeded(Tool(target).Promote().Await()));
  EXPECT_EQ(ShardsThatTakeWrites(target), 2);
}

TEST_F(HalfASwitch, IsNotFinishedOnceTheSourceHasBeenOpenAgain) {
  ASSERT_EQ(ShardsThatTakeWrites(target), 1);
  world.RunFor(6s);
  Overrule();
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  EXPECT_THAT(RefusalOf(Tool(target).Promote()), HasSubstr("create the standby anew"));
}

TEST(SnapshotOfAStandby, HasTheKeysThatItStillServes) {
  TwoSites sites(1, {}, {});
  ASSERT_EQ(Client(sites.source).Insist(Expiring(Set("brief", "v"), 20s)).error, "");
  ASSERT_TRUE(Succeeded(sites.archive.TakeSnapshot()));
  sites.CopyPlace();
  ASSERT_TRUE(Succeeded(Tool(sites.target).Restore({.goal = restore::Stage::kStandby}).Await()));
  sites.target.world().RunFor(30s);
  ArchiveOperator own(sites.target, "/own");
  EXPECT_TRUE(own.ExportSnapshot(own.TakeSnapshot().value()).value().contains("brief"));
  ASSERT_TRUE(Succeeded(Tool(sites.target).Promote({Aim::kDrill}).Await()));
  EXPECT_FALSE(own.ExportSnapshot(own.TakeSnapshot().value()).value().contains("brief"));
}

}  // namespace
}  // namespace tercet::whole::promotion_test
