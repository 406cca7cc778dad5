// The change feed: what its clients get, and what they are told when the archive has holes or its repository fails.

#include <fmt/core.h>

#include "control/admin/purger.h"
#include "whole/harness/feed_fixture.h"
#include "whole/harness/two_sites.h"

namespace tercet::whole::feed_test {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::StartsWith;

TEST_F(ChangeFeed, HasEachCommittedWriteOnceAndNoRefusedOneOrExpiry) {
  Begin();
  const std::string large(50'000, 'x');
  const std::string soon = std::to_string(began + 4000);
  PlainClient writer(cluster, gateway);
  for (const probe::Command& command : std::vector<probe::Command>{{"SET", "{t}a", "1", "IFNEWER", "7"},
                                                                   {"SET", "{t}a", "late", "IFNEWER", "6"},
                                                                   {"DEL", "{t}a"},
                                                                   {"DEL", "{t}a", "{t}absent"},
                                                                   {"MSET", "{t}b", "", "{t}c", large},
                                                                   {"INCRBY", "{t}n", "5"},
                                                                   {"PEXPIREAT", "{t}n", soon}})
    ASSERT_THAT(writer.Call(command), Not(StartsWith("-")));
  world.RunFor(5s);
  ASSERT_EQ(writer.Call({"GET", "{t}n"}), "(nil)");
  Mirror mirror = MirrorFrom(began);
  ASSERT_TRUE(Succeeded(mirror.CatchUp()));

  using Fields = std::map<std::string, std::string>;
  std::vector<Fields> changes;
  UnixMs second = began;
  for (const FeedEntry& entry : mirror.entries()) {
    EXPECT_EQ(entry.point(), (RestorePoint{0, second}));
    second += entry.op() == "resolved" ? kSecondMs : 0;
    if (entry.op() != "resolved") changes.push_back(entry.fields);
  }
  EXPECT_THAT(changes, ElementsAre(Fields{{"op", "set"}, {"key", "{t}a"}, {"value", "1"}, {"version", "7"}},
                                   Fields{{"op", "del"}, {"key", "{t}a"}, {"version", "7"}},
                                   Fields{{"op", "set"}, {"key", "{t}b"}, {"value", ""}},
                                   Fields{{"op", "set"}, {"key", "{t}c"}, {"value", large}},
                                   Fields{{"op", "set"}, {"key", "{t}n"}, {"value", "5"}},
                                   Fields{{"op", "set"}, {"key", "{t}n"}, {"value", "5"}, {"expires_at_ms", soon}}));
}

TEST_F(ChangeFeed, ARangeDeletionIsADeletionOfEachKeyThatItFound) {
  Begin();
  PlainClient writer(cluster, gateway);
  ASSERT_EQ(writer.Call({"MSET", "{t}a1", "v", "{t}a2", "v", "{t}b1", "v", "{t}c", "v"}), "OK");
  HandOver();
  const UnixMs time = archive.AwaitPresent().value();
  ASSERT_EQ(writer.Call({"DELPREFIX", "{t}a"}), ":2");
  ASSERT_EQ(writer.Call({"DELRANGE", "{t}a", "{t}c"}), ":1");
  Mirror mirror = MirrorFrom(time);
  ASSERT_TRUE(Succeeded(mirror.Check()));
  std::vector<std::string> changes;
  for (const FeedEntry& entry : mirror.entries()) {
    if (entry.op() != "resolved") changes.push_back(entry.op() + ' ' + entry.fields.at("key"));
  }
  EXPECT_THAT(changes, ElementsAre("del {t}a1", "del {t}a2", "del {t}b1"));
  EXPECT_THAT(Connect().Call(ReadFrom(time, "changes/*1")),
              AllOf(HasSubstr("{t}a1"), HasSubstr("{t}b1"), Not(HasSubstr("{t}a2"))));
}

TEST_F(ChangeFeed, AnMsetThatNamesAKeyTwiceShowsOnlyItsLastValue) {
  Begin();
  const UnixMs time = archive.AwaitPresent().value();
  ASSERT_EQ(PlainClient(cluster, gateway).Call({"MSET", "{t}a", "first", "{t}b", "v", "{t}a", "last"}), "OK");
  ASSERT_TRUE(Succeeded(MirrorFrom(time).Check()));
  EXPECT_THAT(Connect().Call(ReadFrom(time, "changes/*a")), AllOf(HasSubstr("last"), Not(HasSubstr("first"))));
}

TEST_F(ChangeFeed, APatternLeavesOutOtherKeysAndNoResolvedOrGap) {
  Begin();
  for (const char* key : {"out:1", "in:out:2", "out:a/b", "out"}) Put(key, "v");
  ASSERT_TRUE(archive.AwaitPresent() && archive.Stop() && archive.Start() && archive.AwaitPresent());
  const auto read = [this](const std::string& stream) { return Connect().Call(ReadFrom(began, stream)); };
  EXPECT_THAT(read("changes/out:*"), AllOf(HasSubstr("key, out:1,"), HasSubstr("key, out:a/b,"), Not(HasSubstr("in:")),
                                           Not(HasSubstr("key, out,"))));
  EXPECT_THAT(read("changes/*:[a-c]/?"), AllOf(HasSubstr("key, out:a/b,"), Not(HasSubstr("key, out:1"))));
  EXPECT_THAT(read(fmt::format("changes:{0}-{0}/out:*", SlotOf("out:1"))),
              AllOf(HasSubstr("key, out:1,"), Not(HasSubstr("key, out:a"))));
  EXPECT_THAT(read("changes/none"), AllOf(Not(HasSubstr("key,")), HasSubstr("op, resolved"), HasSubstr("op, gap")));
}

// One XREAD of this one would look through all of its keys, were the steps of matching not counted.
TEST_F(ChangeFeed, ACostlyPatternEndsATurnEarly) {
  Begin();
  const UnixMs time = archive.AwaitPresent().value();
  const std::string tag = cluster.TagIn(0);
  Put(tag + std::string(1000, 'a') + 'b', "first");
  for (int i = 0; i < 30; ++i) Put(fmt::format("{}{}{}", tag, std::string(4000, 'a'), i), "v");
  Put(tag + std::string(1000, 'a') + 'b', "last");
  world.RunFor(3s);
  EXPECT_THAT(Connect().Call(ReadFrom(time, "changes/*" + std::string(1000, 'a') + 'b')),
              AllOf(HasSubstr("first"), Not(HasSubstr("last"))));
  EXPECT_THAT(Connect().Call(ReadFrom(time, "changes/*b")), AllOf(HasSubstr("first"), HasSubstr("last")));
}

TEST_F(ChangeFeed, AMalformedStreamOrIdGetsAnErrorThatNamesTheCause) {
  Begin();
  PlainClient reader = Connect();
  for (const auto& [stream, cause] : std::map<std::string, std::string>{{"change", "name changes"},
                                                                        {"changes:9-1", "A-B"},
                                                                        {"changes:0-16384/a", "below 16384"},
                                                                        {"changes:out:*", "/PATTERN"},
                                                                        {"changes/", "is empty"},
                                                                        {"changes/a[b", "a [ with no ]"},
                                                                        {"changes/[a\\]", "a [ with no ]"},
                                                                        {"changes/a\\", "backslash"},
                                                                        {"changes/" + std::string(1025, 'a'), "1 KiB"}})
    EXPECT_THAT(reader.Call(ReadFrom(began, stream)), AllOf(StartsWith("-ERR"), HasSubstr(cause)));
  const std::string time = std::to_string(began);
  for (const std::string& id : {std::string(">"), std::string("-1"), time + "-", time + "-7", time + "000"})
    EXPECT_THAT(reader.Call({"XREAD", "STREAMS", "changes", id}), StartsWith("-ERR Invalid stream ID '" + id));
  EXPECT_THAT(reader.Call(ReadFrom(began + 7 * feed::Id::kEraUnit)), HasSubstr("does not have"));
}

TEST_F(ChangeFeed, AnIdOfAnotherRangeOfShardsGetsAGapFirst) {
  Begin();
  Mirror half = MirrorFrom(began, {0, 8191});
  ASSERT_TRUE(Succeeded(half.CatchUp()));
  const auto read = [&](const char* stream) {
    return Connect().Call({"XREAD", "COUNT", "1", "BLOCK", "0", "STREAMS", stream, half.entries().front().id});
  };
  EXPECT_THAT(read("changes"), HasSubstr("op, gap, slots, 0-16383"));
  EXPECT_THAT(read("changes:0-8191/a*"), HasSubstr("op, resolved"));
}

class ChangeFeedOfSixteen : public ChangeFeed {
 protected:
  ChangeFeedOfSixteen() : ChangeFeed({.shards = 16, .writes = 6, .backups = 4}) {}
};

TEST_F(ChangeFeedOfSixteen, AShardThatIsDownHoldsUpOnlyItsOwnStreams) {
  Begin();
  StopMembersOf(0);
  probe::Command xread{"XREAD", "BLOCK", "0", "STREAMS"};
  std::vector<bool> serves;
  for (ShardId shard = 0; shard < 16; ++shard) {
    xread.push_back(fmt::format("changes:{}-{}/out:*", shard * 1024, shard * 1024 + 1023));
    serves.push_back(client.Run(Set(cluster.TagIn(shard), "v")).outcome == check::Outcome::kOk);
  }
  const UnixMs time = world.TrueTime() / 1ms;
  for (ShardId shard = 0; shard < 16; ++shard) {
    if (serves[shard]) Put("out:" + cluster.TagIn(shard), "v");
  }
  xread.resize(xread.size() + 16, std::to_string(time));
  ASSERT_FALSE(serves[0]);
  ASSERT_GE(std::ranges::count(serves, true), 8);
  world.RunFor(3s);
  const std::string reply = Connect().Call(xread);
  for (ShardId shard = 0; shard < 16; ++shard) {
    EXPECT_EQ(reply.find(xread[4 + shard]) != std::string::npos, serves[shard]) << shard;
    EXPECT_EQ(reply.find("key, out:" + cluster.TagIn(shard)) != std::string::npos, serves[shard]) << shard;
  }
  EXPECT_EQ(Connect().Call({"XREAD", "STREAMS", "changes", std::to_string(time)}), "(nil)");
  StartAll(down);
  EXPECT_THAT(Connect().Call({"XREAD", "BLOCK", "0", "STREAMS", "changes", std::to_string(time)}),
              StartsWith("[[changes"));
}

TEST_F(ChangeFeed, AResizeOfEveryRoleLeavesNoGap) {
  Diary diary(cluster);
  Begin();
  Mirror mirror = MirrorFrom(began);
  for (const Role role : {Role::kWrite, Role::kBackup, Role::kMerge}) {
    const std::string old = cluster.Nodes(role).front();
    cluster.Add(role);
    world.RunFor(10s);
    ASSERT_TRUE(Succeeded(cluster.Remove(old)));
  }
  EXPECT_TRUE(Succeeded(Check(mirror, diary)));
  EXPECT_THAT(mirror.gaps(), IsEmpty());
}

TEST_F(ChangeFeed, APurgeLeavesNoGapAndItsValuesStayUntilTheyLeaveTheArchive) {
  Diary diary(cluster);
  Begin({}, 60s, 5s);
  Mirror mirror = MirrorFrom(began);
  Put("customer", "private");
  HandOver();
  ASSERT_EQ(client.Insist(Del({"customer"})).error, "");
  ASSERT_TRUE(Succeeded(cluster.Await<std::string>([this](auto done) {
    cluster.admin().Follow(
        control::Purge{1}, [](const std::string&) {}, done);
  })));
  EXPECT_THAT(Connect().Call(ReadFrom(began, "changes/customer")), HasSubstr("private"));
  world.RunFor(90s);
  EXPECT_TRUE(Succeeded(Check(mirror, diary)));
  EXPECT_THAT(mirror.gaps(), IsEmpty());
  EXPECT_THAT(Connect().Call(ReadFrom(began, "changes/customer")), HasSubstr("older than the archive"));
}

TEST(ChangeFeedOfARestoredCluster, HasAGapForWhatWasLoaded) {
  TwoSites sites(1, {}, {});
  ASSERT_TRUE(sites.source.AwaitHealthy() && sites.target.AwaitHealthy() && sites.archive.Start());
  Diary diary(sites.source);
  ASSERT_TRUE(Succeeded(sites.archive.AwaitPresent()));
  sites.CopyPlace();
  ArchiveOperator own(sites.target, "/own");
  ASSERT_TRUE(Succeeded(own.Start()));
  const FeedHost feed(sites.target, {}, "/own");
  Mirror mirror(sites.target, {feed.address()}, {}, own.AwaitPresent().value());
  ASSERT_TRUE(Succeeded(Tool(sites.target).Restore({{"", true}}).Await()));
  ASSERT_THAT(TwoSites::ContentsOf(sites.target).value(), Not(IsEmpty()));
  EXPECT_TRUE(Succeeded(mirror.Check()));
  EXPECT_THAT(mirror.gaps(), Not(IsEmpty()));
}

TEST_F(ChangeFeed, AReaderOfADemotedSiteGetsItsLastWritesAndThenAnErrorUntilThatIsCalledOff) {
  Begin();
  Mirror mirror = MirrorFrom(began);
  Put("last", "write");
  ASSERT_TRUE(Succeeded(Tool(cluster).Demote().Await()));
  world.RunFor(10s);
  ASSERT_THAT(ErrorOf(mirror.CatchUp()), AllOf(StartsWith("ERR"), HasSubstr("demoted")));
  EXPECT_EQ(std::ranges::count(mirror.entries(), "set", &FeedEntry::op), 1);
  const probe::Command go_on{"XREAD", "STREAMS", "changes", mirror.entries().back().id};
  EXPECT_THAT(Connect().Call(go_on), HasSubstr("demoted"));

  ASSERT_TRUE(Succeeded(Tool(cluster).Recall().Await()));
  ASSERT_TRUE(Succeeded(Tool(cluster).Promote().Await()));
  Put("next", "write");
  world.RunFor(4s);
  EXPECT_THAT(Connect().Call(go_on), AllOf(HasSubstr("key, next"), HasSubstr("resolved"), Not(HasSubstr("gap"))));
}

TEST_F(ChangeFeed, AReaderOfThePresentGetsTheNextWriteWithinThreeSecondsAndItsLaterCommandsWait) {
  Begin();
  PlainClient reader = Connect();
  for (int i = 0; i < 10; ++i) {
    world.RunFor(world.random().Between(1s, 2s));
    Put("old", "v");
    world.RunFor(2s - world.TrueTime() % 1s + 600ms);
    EXPECT_EQ(reader.Call({"XREAD", "BLOCK", "1", "STREAMS", "changes", "$"}), "(nil)");
    reader.Send({"XREAD", "BLOCK", "0", "STREAMS", "changes:0-5000", "changes:5001-16383", "$", "$"});
    reader.Send({"PING"});
    Put(fmt::format("new{}", i), "v");
    EXPECT_THAT(reader.Next(3s), AllOf(HasSubstr(fmt::format("new{}", i)), Not(HasSubstr("old"))));
    EXPECT_EQ(reader.Next(), "PONG");
  }
}

TEST_F(ChangeFeed, AKillOfEachProcessLeavesNoGapAndALaterReaderGetsTheSameEntries) {
  Diary diary(cluster, 3000);
  Begin({.cache_bytes = 20 * kKiB}, 24h, 10s);
  Mirror mirror = MirrorFrom(began);
  Mirror part = MirrorFrom(began, {100, 9000});
  for (const auto& names : {cluster.Nodes(), cluster.controllers()}) {
    for (const std::string& name : names) {
      cluster.host(name).Kill();
      world.RunFor(2500ms);
      feed->KillAndStart();
      world.RunFor(2500ms);
      mirror.Crash();
      Start(name);
      ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    }
  }
  EXPECT_TRUE(Succeeded(Check(part, diary)));
  EXPECT_TRUE(Succeeded(Check(mirror, diary)));
  EXPECT_THAT(mirror.gaps(), IsEmpty());
  const std::vector<FeedEntry> entries = mirror.entries();
  feed->KillAndStart();
  Mirror later = MirrorFrom(began);
  ASSERT_TRUE(Succeeded(later.Check()));
  EXPECT_TRUE(std::equal(entries.begin(), entries.end(), later.entries().begin()));
}

TEST_F(ChangeFeed, ASalvageIsAGapInItsOwnSlots) {
  const std::string key = cluster.TagIn(0);
  Begin();
  Mirror mirror = MirrorFrom(began);
  Put(key, "handed over");
  HandOver();
  for (const std::string& name : cluster.Nodes(Role::kWrite)) cluster.host(name).StallPool(Pool::kFlush, true);
  Put(key, "lost");
  ASSERT_TRUE(Succeeded(mirror.Check()));
  const std::vector<std::string> members = Names(cluster.PlacementOf(key).members);
  for (const std::string& name : members) Wipe(name);
  for (const std::string& name : cluster.Nodes(Role::kWrite)) cluster.host(name).StallPool(Pool::kFlush, false);
  StartAll(members);
  SalvageOnceStuck();
  world.RunFor(10s);
  ASSERT_TRUE(Succeeded(cluster.Salvage({.accept_loss = true})));
  ASSERT_EQ(Read(key), Values{"handed over"});
  EXPECT_TRUE(Succeeded(mirror.Check()));
  EXPECT_THAT(mirror.gaps(), testing::Contains(StartsWith("0-")));
}

TEST_F(ChangeFeed, AReaderFromAnySecondOfAHoleHearsOfItBeforeAnySecondIsResolved) {
  Diary diary(cluster);
  Begin();
  Mirror mirror = MirrorFrom(began, {10, 20});
  ASSERT_TRUE(Succeeded(archive.Stop()));
  world.RunFor(20s);
  ASSERT_TRUE(Succeeded(archive.Start()));
  world.RunFor(5s);
  EXPECT_TRUE(Succeeded(Check(mirror, diary)));
  EXPECT_THAT(mirror.gaps(), ElementsAre("10-20"));
  EXPECT_TRUE(Succeeded(MirrorFrom(began).Check()));
  const std::vector<TimeSpan> times = archive.Times();
  for (UnixMs time = times.at(0).last; time < times.at(1).first; time += kSecondMs) {
    const std::string reply = Connect().Call(ReadFrom(time));
    EXPECT_LT(reply.find("op, gap"), reply.find("op, resolved")) << time;
  }
}

// Whoever read the cluster at an earlier gap would miss the writes in the rest of that second.
TEST_F(ChangeFeed, AGapComesOnlyOnceItsSecondIsOver) {
  Begin();
  const Mirror mirror = MirrorFrom(began, {0, 0});
  int gaps = 0;
  std::function<void()> watch;
  Lifetime life;
  watch = [&] {
    if (std::ssize(mirror.gaps()) > gaps) {
      ++gaps;
      EXPECT_GE(world.TrueTime() / 1ms, feed::Id::TimeOf(mirror.entries().back().point()) + kSecondMs);
    }
    world.After(5ms, life.Bind([&] { watch(); }));
  };
  watch();
  for (int i = 0; i < 8; ++i, world.RunFor(3130ms)) ASSERT_TRUE(archive.Stop() && archive.Start());
  EXPECT_EQ(gaps, 8);
}

// The process that gave this id knew of a hole, and this one does not.
TEST_F(ChangeFeed, AnIdFromAHoleGetsAGapBeforeAnyResolved) {
  Begin();
  Mirror mirror = MirrorFrom(began);
  ASSERT_TRUE(Succeeded(mirror.CatchUp()));
  const auto [time, number] = mirror.entries().front().numbers();
  const std::string id = fmt::format("{}-{}", time, number | uint64_t{1} << feed::Id::kChainsBits);
  EXPECT_THAT(Connect().Call({"XREAD", "COUNT", "1", "STREAMS", "changes", id}), HasSubstr("op, gap, slots, 0-16383"));
}

// One process may give a second's changes from one chain before another, which knows a later chain, makes it a gap.
TEST_F(ChangeFeed, AReaderThatHasPartOfASecondStillGetsItsGap) {
  Begin();
  Mirror mirror = MirrorFrom(began);
  Put(cluster.TagIn(0), "v");
  ASSERT_TRUE(mirror.Check() && archive.Stop() && archive.Start() && mirror.Check());
  const auto first = [&](const char* op) { return std::ranges::find(mirror.entries(), op, &FeedEntry::op)->numbers(); };
  const std::string id = fmt::format("{}-{}", first("gap").first, first("set").second);
  EXPECT_THAT(Connect().Call({"XREAD", "STREAMS", "changes", id}), HasSubstr("op, gap, slots, 0-"));
}

TEST_F(ChangeFeed, AnIdThatHasExpiredGetsTheOldestAndThatWorks) {
  const Diary diary(cluster);
  Begin({.cache_bytes = 100 * kKiB}, 10s, 5s);
  const Mirror mirror = MirrorFrom(began);
  world.RunFor(60s);
  for (const UnixMs time : {began, UnixMs{0}}) {
    const std::string error = Connect().Call(ReadFrom(time));
    const UnixMs oldest = archive.Times().at(0).first;
    EXPECT_THAT(error, AllOf(StartsWith("-ERR"), HasSubstr(fmt::format("oldest is {}-0", oldest))));
    EXPECT_THAT(Connect().Call(ReadFrom(oldest)), StartsWith(fmt::format("[[changes, [[{}", oldest / kSecondMs)));
  }
}

TEST_F(ChangeFeed, AnIdOfAnotherClustersFeedIsRefused) {
  Begin();
  Cluster other(UINT64_MAX, cluster.shape());
  ArchiveOperator other_archive(other);
  ASSERT_TRUE(other.AwaitHealthy() && other_archive.Start());
  const FeedHost other_feed(other);
  Mirror mirror(other, {other_feed.address()}, {}, other_archive.AwaitPresent().value());
  other.world().RunFor(10s);
  ASSERT_TRUE(Succeeded(mirror.CatchUp()));
  EXPECT_THAT(Connect().Call({"XREAD", "STREAMS", "changes", mirror.entries().back().id}),
              AllOf(StartsWith("-ERR"), HasSubstr("another cluster")));
}

TEST_F(ChangeFeed, ALogObjectThatIsMissingOrDamagedIsNamedAndNeverPassedOver) {
  Diary diary(cluster);
  Begin();
  world.RunFor(3s);
  std::string path;
  for (const std::string& each : archive.drive().Files()) path = each.starts_with("log/") ? each : path;
  world.RunFor(3s);
  ASSERT_TRUE(Succeeded(archive.Stop()));
  std::vector<sim::DiskImage> images(3, archive.drive().Save());
  images[0].files.erase(path);
  images[1].files.at(path).front() ^= 1;
  images[2].files.at(path).back() ^= 1;
  for (const sim::DiskImage& image : images) {
    archive.drive().Restore(image);
    feed->KillAndStart();
    EXPECT_THAT(MirrorFrom(began).CatchUp().error().message, AllOf(StartsWith("ERR"), HasSubstr(path)));
  }
}

TEST_F(ChangeFeed, AReaderWaitsOutAShortOutageOfTheRepositoryAndIsToldOfALongOne) {
  Begin();
  PlainClient reader = Connect();
  for (const auto& [length, reply] : {std::pair{5s, "[[changes"}, {15s, "-TRYAGAIN"}, {1s, "[[changes"}}) {
    feed->host().CutOffPlaces(true);
    reader.Send(ReadFrom(world.TrueTime() / 1ms));
    world.RunFor(length);
    feed->host().CutOffPlaces(false);
    EXPECT_THAT(reader.Next(), StartsWith(reply));
  }
}

TEST_F(ChangeFeed, ReadersThatStallHoldBoundedMemoryAndStopNoOther) {
  constexpr size_t kRoom = 2 * kMiB;
  constexpr size_t kValueBytes = 200 * kKiB;
  Begin({.cache_bytes = kMiB, .reply_bytes = kRoom});
  const auto figure = [this](const std::string& name) {
    const std::string info = Connect().Call({"INFO"});
    return std::stoull(info.substr(info.find(name + ':') + name.size() + 1));
  };
  const UnixMs time = world.TrueTime() / 1ms;
  for (int i = 0; i < 10; ++i) Put("large", Noise(kValueBytes));
  std::list<PlainClient> stalled;
  for (int i = 0; i < 100; ++i) {
    stalled.emplace_back(cluster, gateway.runtime(), feed->address()).stream().PauseInput(true);
    for (int command = 0; command < 100; ++command) stalled.back().Send(ReadFrom(time));
  }
  Mirror mirror = MirrorFrom(began);
  for (int i = 0; i < 100; ++i) {
    world.RunFor(100ms);
    ASSERT_LT(figure("reply_bytes"), kRoom + 9 * kValueBytes);
    ASSERT_LT(figure("cache_bytes"), 3 * kMiB);
  }
  EXPECT_TRUE(Succeeded(mirror.Check()));
  EXPECT_LT(figure("connected_clients"), 100);
}

TEST_F(ChangeFeed, ReadersBehindASlowLinkStayThoughTheirRepliesFillTheRoom) {
  constexpr size_t kValueBytes = 8 * kMiB;
  Begin({.reply_bytes = kMiB});
  const UnixMs time = archive.AwaitPresent().value();
  Put("large", std::string(kValueBytes, 'x'));
  ASSERT_TRUE(archive.AwaitPresent());
  world.RunFor(3s);
  world.LimitUplink(feed->host(), kMiB);
  std::list<PlainClient> readers;
  for (int i = 0; i < 3; ++i) readers.emplace_back(cluster, gateway.runtime(), feed->address()).Send(ReadFrom(time));
  for (PlainClient& reader : readers) EXPECT_GT(reader.Next().size(), kValueBytes);
}

TEST_F(ChangeFeed, SlowReadersOfALargeValueStopNoReaderOfSmallOnes) {
  Begin({.reply_bytes = 4 * kMiB});
  const UnixMs time = archive.AwaitPresent().value();
  Put("large", std::string(8 * kMiB, 'x'));
  Put("small", "v");
  ASSERT_TRUE(archive.AwaitPresent());
  world.RunFor(3s);
  PlainClient slow = Connect();
  PlainClient waiting = Connect();
  PlainClient sound = Connect();
  world.SlowLink(feed->host(), gateway.host(), {.bytes_per_second = 100 * kKiB});
  slow.Send(ReadFrom(time, "changes/large"));
  world.RunFor(1s);
  waiting.Send(ReadFrom(time, "changes/large"));
  world.RunFor(1s);
  EXPECT_THAT(sound.Call(ReadFrom(time, "changes/small")), HasSubstr("key, small,"));
  world.RunFor(30s);
  EXPECT_THAT(waiting.Next(), StartsWith("-TRYAGAIN the feed has no room"));
}

TEST_F(ChangeFeed, AUserSeesOnlyKeysThatItMayReadAndNothingOnceItIsRemoved) {
  const auto users = std::make_shared<std::string>(
      "user billing on >b %R~bill:* %W~other:* +@read\nuser ingest on >i ~* +@all -xread\n");
  Begin({.sources = {.users = [users] { return *users; }}});
  Put("bill:1", "v");
  Put("other:1", "v");
  world.RunFor(3s);
  PlainClient reader = Connect();
  EXPECT_THAT(reader.Call(ReadFrom(began)), StartsWith("-NOAUTH"));
  EXPECT_THAT(reader.Call({"AUTH", "billing", "i"}), StartsWith("-WRONGPASS"));
  EXPECT_EQ(reader.Call({"AUTH", "ingest", "i"}), "OK");
  EXPECT_THAT(reader.Call(ReadFrom(began)), StartsWith("-NOPERM"));
  EXPECT_EQ(reader.Call({"AUTH", "billing", "b"}), "OK");
  EXPECT_THAT(reader.Call(ReadFrom(began)), AllOf(HasSubstr("bill:1"), Not(HasSubstr("other:1"))));
  EXPECT_THAT(reader.Call({"ACL", "LIST"}), StartsWith("-NOPERM"));

  reader.Send(ReadFrom((world.TrueTime() + 10s) / 1ms));
  *users = "user ingest on >i\n";
  EXPECT_THAT(reader.Next(), StartsWith("-NOAUTH"));
  EXPECT_EQ(reader.Next(), "(closed)");
}

}  // namespace
}  // namespace tercet::whole::feed_test
