// A standby, and whoever reads its archive, sees only states that its source had.

#include "whole/harness/restore_fixture.h"

namespace tercet::whole::standby_states_test {
namespace {

using testing::HasSubstr;

constexpr size_t kSmallSteps = 4 * kKiB;

// The source gives all keys of a slot the next number at once, and deletes one of them while that is odd. Each of its
// seconds is several times as large as one request of the follower.
class LargeSeconds : public testing::TestWithParam<uint64_t>, protected TwoSites {
 protected:
  LargeSeconds() : TwoSites(GetParam(), Shards(2), Shards(1 + GetParam() % 2)) {
    for (int i = 0; i < 12; ++i) keys.push_back(source.TagIn(0) + std::to_string(i));
    for (char& byte : noise) byte = static_cast<char>(world.random().Next());
  }

  void SetUp() override {
    ASSERT_TRUE(Succeeded(archive.Start()));
    ASSERT_NO_FATAL_FAILURE(Write());
    ASSERT_TRUE(Succeeded(archive.AwaitPresent()));
    CopyPlace();
    ASSERT_TRUE(Succeeded(Follow(follower).AwaitOutput("Following")));
    ASSERT_TRUE(Succeeded(own.Start()));
  }
  // Its link is slow, so that faults and reads fall between its requests.
  Tool& Follow(std::optional<Tool>& tool) {
    tool.emplace(target).Restore(Following(), kSmallSteps);
    for (const std::string& name : target.Nodes(Role::kWrite))
      world.SlowLink(tool->host(), target.host(name), {.delay = 20ms});
    return *tool;
  }
  Values StateAt(uint64_t number) const {
    Values values(keys.size(), std::to_string(number) + '.' + noise);
    if (number % 2 == 1) values.front().reset();
    return values;
  }
  void Write() { ASSERT_EQ(writer.Insist(Multi(keys, StateAt(++written))).error, ""); }
  // Gives the state's number.
  uint64_t ExpectWhole(const Values& found) {
    const uint64_t number = std::stoull(found.back().value_or("0"));
    EXPECT_TRUE(found == StateAt(number)) << "the state " << number << " is torn";
    return number;
  }
  // Readers on the owner and on backups, each with one request after the other.
  void ReadOnAndOn(Client& reader, uint64_t least) {
    reader.Submit(MGet(keys), life.Bind([this, &reader, least](const check::Operation& read) {
      const uint64_t shown = read.error.empty() ? ExpectWhole(read.found) : least;
      EXPECT_GE(shown, least);
      reads += read.error.empty() ? 1 : 0;
      world.After(5ms, life.Bind([this, &reader, shown] { ReadOnAndOn(reader, shown); }));
    }));
  }
  void ExpectOwnArchiveWhole() {
    ASSERT_TRUE(Succeeded(own.AwaitPresent()));
    for (const TimeSpan& span : own.Times()) {
      for (UnixMs time = span.first; time <= span.last; time += kSecondMs) {
        const ArchiveOperator::Rows rows = own.Export(time).value();
        Values found;
        for (const std::string& key : keys)
          found.push_back(rows.contains(key) && rows.at(key).live ? check::Value(rows.at(key).value.view())
                                                                  : std::nullopt);
        ExpectWhole(found);
      }
    }
  }
  bool AwaitTorn() {
    for (int i = 0; i < 1000; ++i, world.RunFor(5ms)) {
      if (inspector.Survey().value().front().restoration.torn()) return true;
    }
    return false;
  }
  Duration Any(Duration most) { return std::chrono::milliseconds(world.random().Next() % (most / 1ms)); }

  sim::World& world = target.world();
  std::vector<std::string> keys;
  std::string noise = std::string(1500, '\0');
  uint64_t written = 0;
  uint64_t reads = 0;
  Client writer{source};
  Client at_owner{target};
  Client at_backups{target, check::Source::kBackup};
  ArchiveOperator own{target, "/own"};
  Tool inspector{target};
  std::optional<Tool> follower;
  Lifetime life;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LargeSeconds, testing::Range<uint64_t>(1, 9));

TEST_P(LargeSeconds, ShowWholeThoughFollowersAndNodesFailBetweenTheirParts) {
  for (Client* reader : {&at_owner, &at_backups}) ReadOnAndOn(*reader, 0);
  std::optional<Tool> second;
  for (int i = 0; i < 12 && !HasFailure(); ++i) {
    ASSERT_NO_FATAL_FAILURE(Write());
    world.RunFor(1s + Any(2s));
    const std::vector<std::string> nodes = target.Nodes();
    switch (world.random().Next() % 4) {
      case 0:
        Follow(world.random().Next() % 2 == 0 ? follower : second);
        break;
      case 1:
        ASSERT_TRUE(Succeeded(target.Start(nodes[world.random().Next() % nodes.size()])));
        break;
      case 2:
        ASSERT_TRUE(Succeeded(target.Start(target.OwnerOf(keys.front()))));
        break;
      default:
        world.RunFor(5s);
    }
  }
  ASSERT_TRUE(Succeeded(Archived(Tool(source).Demote())));
  ASSERT_TRUE(Succeeded(Tool(target).Promote().Await())) << follower->output();
  EXPECT_EQ(ExpectWhole(Client(target).Insist(MGet(keys)).found), written);
  EXPECT_GT(reads, 100);
  EXPECT_THAT(follower->output(), testing::Not(HasSubstr("load again")));

  life.Reset();
  ExpectOwnArchiveWhole();
}

TEST_P(LargeSeconds, AreDroppedByAPromotionThatCannotWaitForTheirLastPart) {
  world.RunFor(5s);
  ASSERT_NO_FATAL_FAILURE(Write());
  ASSERT_TRUE(AwaitTorn());
  world.RunFor(60ms + Any(100ms));
  follower.reset();
  LoseSource();
  world.RunFor(Any(60s));  // No merge may mix the parts with what came before.
  for (Client* reader : {&at_owner, &at_backups}) EXPECT_NE(reader->Run(MGet(keys)).error, "");
  ASSERT_TRUE(Succeeded(Tool(target).TakeOver(/*now=*/true).Await()));
  for (Client* reader : {&at_owner, &at_backups}) EXPECT_EQ(ExpectWhole(reader->Insist(MGet(keys)).found), written - 1);
  ExpectOwnArchiveWhole();
  EXPECT_TRUE(Succeeded(target.AwaitHealthy()));
}

TEST_P(LargeSeconds, ShowWholeAsTheRestOfATakeOver) {
  for (Client* reader : {&at_owner, &at_backups}) ReadOnAndOn(*reader, 0);
  // The source is lost with the write archived, in a second that never ends.
  source.world().RunFor(1100ms - source.world().TrueTime() % 1s);
  LoseSource();
  ASSERT_NO_FATAL_FAILURE(Write());
  source.world().RunFor(400ms);  // Its backups hear of the commit.
  for (const std::string& name : source.Nodes(Role::kWrite)) source.host(name).CutPower();
  source.world().RunFor(5s);
  CopyPlace();
  Tool tool(target);
  tool.TakeOverSwitchedOff();
  world.RunFor(9s);
  ASSERT_TRUE(AwaitTorn());
  ASSERT_NE(inspector.Survey().value().front().restoration.rest, 0);
  world.RunFor(Any(200ms));
  Follow(follower);
  ASSERT_TRUE(Succeeded(tool.Await()));
  EXPECT_EQ(ExpectWhole(Client(target).Insist(MGet(keys)).found), written);
}

TEST(RestOfATakeOver, ShowsNoKeyThatHadExpiredBeforeIt) {
  TwoSites sites(1, Shards(2), Shards(2));
  ASSERT_TRUE(Succeeded(sites.archive.Start()));
  sites.CopyPlace();
  Tool follower(sites.target);
  ASSERT_TRUE(Succeeded(follower.Restore(Following()).AwaitOutput("Following")));
  sites.LoseSource();
  sim::World& lost = sites.source.world();
  Client writer(sites.source);
  ASSERT_EQ(writer.Insist(Expiring(Set("{a}lasting", "v"), 1h)).error, "");
  lost.RunFor(1100ms - lost.TrueTime() % 1s);
  ASSERT_EQ(writer.Insist(Expiring(Set("{a}lock", "v"), 50ms)).error, "");
  lost.RunFor(100ms);
  ASSERT_EQ(writer.Insist(Set("{a}after", "v")).error, "");
  lost.RunFor(400ms);
  for (const std::string& name : sites.source.Nodes(Role::kWrite)) sites.source.host(name).CutPower();
  lost.RunFor(5s);
  sites.CopyPlace();

  Client at_owner(sites.target);
  {
    Tool interrupted(sites.target);
    for (const std::string& name : sites.target.Nodes(Role::kWrite))
      sites.target.world().SlowLink(interrupted.host(), sites.target.host(name), {.delay = 300ms});
    interrupted.TakeOverSwitchedOff();
    for (int i = 0; at_owner.Insist(Get("{a}after")).found != Values{"v"}; sites.target.world().RunFor(10ms))
      ASSERT_LT(++i, 3000);
  }
  Client at_backups(sites.target, check::Source::kBackup);
  for (Client* reader : {&at_owner, &at_backups}) {
    EXPECT_EQ(reader->Insist(Get("{a}lasting")).found, Values{"v"});
    for (const Request& read : {Get("{a}lock"), MGet({"{a}lock", "{a}after"}), Prefix("{a}"), Range("!", "~")})
      EXPECT_NE(reader->Run(read).error, "") << read.commands[0][0];
  }
  ASSERT_TRUE(Succeeded(Tool(sites.target).TakeOverSwitchedOff().Await()));
  EXPECT_EQ(Client(sites.target).Insist(MGet({"{a}lock", "{a}after"})).found, (Values{std::nullopt, "v"}));
}

// The second site has an archive of its own, and its time stands still before a key's deadline.
class StandbysArchive : public testing::Test, protected TwoSites {
 protected:
  StandbysArchive() : TwoSites(1, Shards(2), Shards(2)) {}

  void SetUp() override {
    ASSERT_EQ(Client(source).Insist(Expiring(Set("brief", "v"), 30s)).error, "");
    ASSERT_TRUE(Succeeded(archive.Start()));
    CopyPlace();
    ASSERT_TRUE(Succeeded(Tool(target).Restore(Following()).AwaitOutput("Following")));
    ASSERT_TRUE(Succeeded(own.Start()));
    target.world().RunFor(40s);
    second = own.AwaitPresent().value();
  }
  // Into the world of a third cluster.
  void CopyTo(ArchiveOperator& reader) {
    for (const std::string& path : own.drive().Files()) {
      const auto writer = reader.store().Create(path).value();
      ASSERT_TRUE(writer->Append(own.store().Read(path, 0, 64 * kMiB).value()) && writer->Finish());
    }
  }

  ArchiveOperator own{target, "/own"};
  UnixMs second = 0;
};

TEST_F(StandbysArchive, HasInEachSecondTheKeysThatItServedThen) {
  ASSERT_EQ(Client(target).Insist(Get("brief")).found, Values{"v"});
  EXPECT_THAT(own.Find({.by_time = true}).value().Caveat({}, 0), HasSubstr("is a standby"));
  ASSERT_TRUE(Succeeded(Tool(target).Promote({restore::Switch::Aim::kDrill, /*now=*/true}).Await()));
  EXPECT_FALSE(own.Export(own.AwaitPresent().value()).value().contains("brief"));
  EXPECT_TRUE(own.Export(second).value().contains("brief"));
  EXPECT_EQ(own.Find({.by_time = true}).value().Caveat({}, 0), "");
}

using StillStandby = StandbysArchive;

TEST_F(StillStandby, CountsTheTimeThatAKeyHasLeftFromItsOwnTime) {
  const std::vector<std::string> nodes = Client(target).Lookup("brief");
  ASSERT_GT(nodes.size(), 1);
  std::set<int64_t> answers;
  for (const std::string& node : nodes) {
    Client reader(target, node == nodes.front() ? check::Source::kOwner : check::Source::kBackup);
    answers.insert(reader.Call(node, {"PTTL", "brief"}).integer().value_or(0));
    target.world().RunFor(1s);
  }
  EXPECT_THAT(answers, testing::ElementsAre(testing::AllOf(testing::Gt(10'000), testing::Le(30'000))));
}

TEST_F(StandbysArchive, FillsAnotherStandbyWithThoseKeysInAnyNumberOfShards) {
  for (const uint32_t shards : {1, 2, 4}) {
    Cluster third(shards, Shards(shards));
    ASSERT_TRUE(Succeeded(third.AwaitHealthy()));
    ArchiveOperator reader(third);
    ASSERT_NO_FATAL_FAILURE(CopyTo(reader));
    ASSERT_TRUE(Succeeded(Tool(third).Restore(At(second, Goal::kStandby)).Await()));
    EXPECT_EQ(Client(third).Insist(Get("brief")).found, Values{"v"}) << shards;
  }
}

TEST_F(StandbysArchive, IsFollowedOnlyFromItsPromotionOn) {
  Cluster third(3, Shards(2));
  ArchiveOperator reader(third);
  ASSERT_TRUE(Succeeded(third.AwaitHealthy()));
  ASSERT_NO_FATAL_FAILURE(CopyTo(reader));
  EXPECT_THAT(ErrorOf(Tool(third).Restore(Following()).Await()), HasSubstr("that of a standby"));
  ASSERT_TRUE(Succeeded(Tool(third).Restore(At(second, Goal::kStandby)).Await()));
  EXPECT_THAT(ErrorOf(Tool(third).Restore(Following()).Await()), HasSubstr("that of a standby"));
  EXPECT_EQ(Client(third).Insist(Get("brief")).found, Values{"v"});

  ASSERT_TRUE(Succeeded(Tool(target).Promote({restore::Switch::Aim::kDrill, /*now=*/true}).Await()));
  ASSERT_EQ(Client(target).Insist(Set("later", "v")).error, "");
  ASSERT_TRUE(Succeeded(own.AwaitPresent()));
  ASSERT_NO_FATAL_FAILURE(CopyTo(reader));
  Tool follower(third);
  follower.Restore(Following());
  third.world().RunFor(30s);
  EXPECT_EQ(ContentsOf(third).value(), ContentsOf(target).value()) << follower.output();
}

}  // namespace
}  // namespace tercet::whole::standby_states_test
