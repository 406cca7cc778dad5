#include "tools/check/checker.h"

#include <gtest/gtest.h>

namespace tercet::check::checker_test {
namespace {

constexpr std::nullopt_t kAbsent = std::nullopt;
constexpr int64_t kMillisecond = 1'000'000;

// Builds an operation. Times are milliseconds.
struct Op : Operation {
  Op(int64_t start, int64_t end, Operation operation) : Operation(std::move(operation)) {
    start_ns = start * kMillisecond;
    end_ns = end * kMillisecond;
  }
  Op& Uncertain() {
    outcome = Outcome::kUncertain;
    return *this;
  }
  Op& Refused(std::string code) {
    outcome = Outcome::kRefused;
    error = std::move(code);
    return *this;
  }
  Op& Sent(uint64_t place) {
    connection = 1;
    sequence = place;
    return *this;
  }
  Op& From(Source where, int64_t since = 0) {
    source = where;
    local_since_ns = since * kMillisecond;
    return *this;
  }
};

using Keys = std::vector<std::string>;
using Values = std::vector<Value>;

Op MSet(int64_t start, int64_t end, Keys keys, const Value& value) {
  return {start, end, {.kind = Kind::kWrite, .keys = keys, .values = Values(keys.size(), value)}};
}
Op MGet(int64_t start, int64_t end, Keys keys, Values found) { return {start, end, {.keys = keys, .found = found}}; }
Op Set(int64_t start, int64_t end, const Value& value) { return MSet(start, end, {"k"}, value); }
Op Get(int64_t start, int64_t end, const Value& found) { return MGet(start, end, {"k"}, {found}); }
Op Del(int64_t start, int64_t end, int64_t count) {
  return {start, end, {.kind = Kind::kWrite, .keys = {"k"}, .values = {kAbsent}, .number = count}};
}
Op Incr(int64_t start, int64_t end, int64_t result) {
  return {start, end, {.kind = Kind::kIncrement, .keys = {"k"}, .amount = 1, .number = result}};
}
Op SetIf(int64_t start, int64_t end, Kind kind, const Value& value, bool applied, uint64_t version = 0) {
  return {start,
          end,
          {.kind = kind, .keys = {"k"}, .values = {value}, .expected = "a", .version = version, .applied = applied}};
}
Op Scan(int64_t start, int64_t end, Keys keys, Range range = {}) {
  return {start, end, {.kind = Kind::kScan, .keys = keys, .range = range, .found = Values(keys.size(), "1")}};
}

void ExpectRight(const History& history, const Options& options = {}) {
  const Verdict verdict = Check(history, options);
  EXPECT_TRUE(verdict.ok()) << Describe(verdict);
}

void ExpectBreach(Breach breach, const History& history) {
  const Verdict verdict = Check(history);
  ASSERT_FALSE(verdict.ok());
  EXPECT_EQ(verdict.violations[0].breach, breach) << Describe(verdict);
  EXPECT_FALSE(verdict.violations[0].operations.empty());
}

TEST(Checker, OverlappingOperationsMayTakeEitherOrder) {
  ExpectRight({});
  ExpectRight({Set(0, 9, "a"), Set(1, 8, "b"), Get(2, 3, "b"), Get(4, 5, "a")});
  ExpectRight({Set(0, 9, "a"), Get(1, 2, kAbsent), Get(3, 4, "a")});
}

TEST(Checker, StaleReadIsShownWithJustTheOperationsThatProveIt) {
  const History proof = {Set(2, 3, "a"), Set(4, 5, "b"), Get(6, 7, "a")};
  History history = proof;
  history.insert(history.end(), {Set(0, 1, "z"), Set(8, 9, "c"), Get(10, 11, "c")});
  const Verdict verdict = Check(history);
  ASSERT_EQ(verdict.violations.size(), 1);
  EXPECT_EQ(verdict.violations[0].breach, Breach::kNotLinearizable);
  EXPECT_EQ(verdict.violations[0].operations, proof);
}

TEST(Checker, CatchesLostWritesRevivedKeysAndReadsFromTheFuture) {
  ExpectBreach(Breach::kNotLinearizable, {Set(0, 1, "a"), Get(2, 3, kAbsent)});
  ExpectBreach(Breach::kNotLinearizable, {Set(0, 1, "a"), Del(2, 3, 1), Get(4, 5, "a")});
  ExpectBreach(Breach::kNotLinearizable, {Get(0, 1, "a"), Set(2, 3, "a")});
  ExpectBreach(Breach::kNotLinearizable, {Set(0, 9, "a"), Get(1, 2, "a"), Get(3, 4, kAbsent)});
}

TEST(Checker, UncertainWriteHappensLateOrNeverButOnlyOnce) {
  ExpectRight({Set(0, 1, "a").Uncertain(), Get(2, 3, kAbsent)});
  ExpectRight({Set(0, 1, "a").Uncertain(), Set(2, 3, "b"), Get(4, 5, "b"), Get(6, 7, "a")});
  ExpectBreach(Breach::kNotLinearizable, {Set(0, 1, "a").Uncertain(), Get(2, 3, "a"), Get(4, 5, kAbsent)});
  ExpectBreach(Breach::kNotLinearizable, {Set(0, 1, "a").Uncertain(), Get(2, 3, "a"), Set(4, 5, "b"), Get(6, 7, "a")});
}

TEST(Checker, CatchesRefusedAndUnwrittenValues) {
  ExpectBreach(Breach::kRefusedApplied, {Set(0, 1, "a").Refused("OVERLOADED"), Get(2, 3, "a")});
  ExpectBreach(Breach::kRefusedApplied, {SetIf(0, 1, Kind::kSetIfPresent, "a", false), Get(2, 3, "a")});
  ExpectBreach(Breach::kNotLinearizable, {Set(0, 1, "a"), Del(2, 3, 1).Refused("MOVED"), Get(4, 5, kAbsent)});
  ExpectBreach(Breach::kUnwrittenValue, {Set(0, 1, "a"), Get(2, 3, "b").From(Source::kLocal)});
  ExpectBreach(Breach::kUnwrittenValue, {Scan(0, 1, {"stranger"})});
}

TEST(Checker, CountersNeitherSkipNorRepeat) {
  ExpectRight({Incr(0, 1, 1), Incr(2, 3, 0).Uncertain(), Incr(4, 5, 3), Get(6, 7, "3")});
  ExpectBreach(Breach::kNotLinearizable, {Incr(0, 2, 1), Incr(1, 3, 1)});
  ExpectBreach(Breach::kNotLinearizable, {Incr(0, 1, 1), Incr(2, 3, 0).Uncertain(), Incr(4, 5, 4)});
}

TEST(Checker, ConditionsAreJudgedAtTheInstantOfTheWrite) {
  ExpectRight({SetIf(0, 2, Kind::kSetIfAbsent, "a", false), SetIf(1, 3, Kind::kSetIfAbsent, "b", true)});
  ExpectBreach(Breach::kNotLinearizable,
               {SetIf(0, 2, Kind::kSetIfAbsent, "a", true), SetIf(1, 3, Kind::kSetIfAbsent, "b", true)});
  ExpectBreach(Breach::kNotLinearizable, {SetIf(0, 1, Kind::kSetIfPresent, "a", true)});
  ExpectBreach(Breach::kNotLinearizable,
               {Set(0, 1, "a"), SetIf(2, 4, Kind::kSetIfEqual, "b", true), SetIf(3, 5, Kind::kSetIfEqual, "c", true)});
  ExpectBreach(Breach::kNotLinearizable, {Set(0, 1, "a"), Del(2, 4, 1), Del(3, 5, 1)});
}

TEST(Checker, VersionsOnlyRiseUntilAPlainWriteClearsThem) {
  const Op first = SetIf(0, 1, Kind::kSetIfNewer, "a", true, 5);
  ExpectRight({first, SetIf(2, 3, Kind::kSetIfNewer, "b", false, 5)});
  ExpectRight({first, Set(2, 3, "b"), SetIf(4, 5, Kind::kSetIfNewer, "c", true, 1)});
  ExpectBreach(Breach::kNotLinearizable, {first, SetIf(2, 3, Kind::kSetIfNewer, "b", true, 5)});
  ExpectBreach(Breach::kNotLinearizable, {first, SetIf(2, 3, Kind::kSetIfNewer, "b", false, 6)});
}

Op Newer(int64_t start, const Value& value, uint64_t version, bool applied) {
  return SetIf(start, start + 1, Kind::kSetIfNewer, value, applied, version);
}
Op GetVersion(int64_t start, const Value& found) {
  return {start, start + 1, {.kind = Kind::kReadVersion, .keys = {"k"}, .found = {found}}};
}

// Two keys take turns, and one is set before the other is deleted. Each absence has several deletions to explain it.
TEST(Checker, AScanMustNotMissKeysThatWereNeverAbsentTogether) {
  History history = {MSet(0, 1, {"{t}a"}, "1")};
  for (int64_t turn = 0; turn < 4; ++turn) {
    history.push_back(MSet(10 * turn + 10, 10 * turn + 11, {turn % 2 == 0 ? "{t}b" : "{t}a"}, "1"));
    history.push_back(MSet(10 * turn + 12, 10 * turn + 13, {turn % 2 == 0 ? "{t}a" : "{t}b"}, kAbsent));
  }
  history.push_back(Scan(5, 50, {"{t}a"}));
  ExpectRight(history);
  history.back() = Scan(1, 50, {});
  ExpectRight(history);
  history.back() = Scan(5, 50, {});
  ExpectBreach(Breach::kNotAtomic, history);
  history.back() = MGet(5, 50, {"{t}a", "{t}b"}, {kAbsent, kAbsent});
  ExpectBreach(Breach::kNotAtomic, history);
  // The deletion may then have come first.
  history[3].end_ns = history[4].start_ns;
  ExpectRight(history);
}

TEST(Checker, AVersionOutlivesADeletionAndACorrection) {
  const Op first = Newer(0, "a", 5, true);
  for (const Op& change : {Del(2, 3, 1), SetIf(2, 3, Kind::kSetIfEqual, "b", true), Newer(2, kAbsent, 6, true)}) {
    ExpectRight({first, change, Newer(4, "late", 5, false)});
    ExpectBreach(Breach::kNotLinearizable, {first, change, Newer(4, "late", 5, true)});
    ExpectBreach(Breach::kNotLinearizable, {first, change, GetVersion(4, kAbsent)});
  }
  ExpectBreach(Breach::kNotLinearizable, {first, Set(2, 3, "b"), GetVersion(4, "5")});
  // The uncertain write shows only through the version that the correction did not find.
  ExpectRight({first, Set(2, 3, "b").Uncertain(), SetIf(4, 5, Kind::kSetIfPresent, "c", true), GetVersion(6, kAbsent),
               Get(8, 9, "c")});
}

TEST(Checker, OnlyADeletedKeyForgetsItsVersionLateAndForGood) {
  const int64_t day = Options().versions_kept / 1ms;
  const Op first = Newer(0, "a", 5, true);
  const Op del = Del(2, 3, 1);
  ExpectRight({first, del, GetVersion(day + 2, "5"), GetVersion(day + 4, kAbsent), Newer(day + 6, "b", 1, true)});
  ExpectRight({first, Del(2, day + 3, 1), Get(day, day + 1, "a"), GetVersion(day + 4, kAbsent)});
  ExpectBreach(Breach::kNotLinearizable, {first, del, GetVersion(day, kAbsent)});
  ExpectBreach(Breach::kNotLinearizable, {first, del, GetVersion(day + 2, kAbsent), GetVersion(day + 4, "5")});
  ExpectBreach(Breach::kNotLinearizable, {first, GetVersion(day + 2, kAbsent)});
  ExpectBreach(Breach::kNotLinearizable,
               {first, del, SetIf(4, 5, Kind::kSetIfAbsent, "b", true), GetVersion(day + 2, kAbsent)});
}

TEST(Checker, CatchesHalfOfAWrite) {
  const Keys keys = {"{t}x", "{t}y"};
  ExpectBreach(Breach::kNotAtomic, {MSet(0, 9, keys, "a"), MGet(1, 8, keys, {"a", kAbsent})});
  ExpectBreach(Breach::kNotAtomic, {MSet(0, 9, keys, "a"), MSet(0, 9, keys, "b"), MGet(1, 8, keys, {"a", "b"})});
  ExpectBreach(Breach::kNotAtomic,
               {MSet(0, 1, keys, "a").Uncertain(), MGet(2, 3, {"{t}x"}, {"a"}), MGet(4, 5, {"{t}y"}, {kAbsent})});
}

TEST(Checker, ScanOfAnyNodeIsOneSnapshotAcrossShards) {
  for (const Source source : {Source::kOwner, Source::kBackup, Source::kLocal}) {
    const Breach breach = source == Source::kLocal ? Breach::kStaleLocalRead : Breach::kNotAtomic;
    const auto scan = [source](const char* key) { return Op(Scan(0, 9, {key}).From(source)); };
    ExpectRight({MSet(1, 2, {"x"}, "1"), MSet(3, 4, {"y"}, "1"), scan("x")});
    ExpectBreach(breach, {MSet(1, 2, {"x"}, "1"), MSet(3, 4, {"y"}, "1"), scan("y")});
    ExpectBreach(breach, {MSet(0, 9, {"x"}, "1"), MSet(0, 9, {"y"}, "1"), scan("x"), scan("y")});
  }
}

TEST(Checker, ScanAcrossShardsIsOrderedAgainstItsWholeConnection) {
  ExpectBreach(Breach::kConnectionOrder, {Set(0, 5, "1").Sent(1), Scan(0, 5, {}).Sent(2)});
  ExpectBreach(Breach::kConnectionOrder, {Scan(0, 5, {"k"}).Sent(1), Set(0, 5, "1").Sent(2)});
  ExpectBreach(Breach::kStaleLocalRead, {Set(0, 1, "1"), Scan(2, 3, {"k"}).From(Source::kLocal).Sent(1),
                                         Get(4, 5, kAbsent).From(Source::kLocal).Sent(2)});
}

TEST(Checker, PrefixOfATagIsOrderedAgainstItsSlotAlone) {
  const Op scan = Scan(0, 5, {}, Range::Prefix("{t}")).Sent(2);
  ExpectBreach(Breach::kConnectionOrder, {MSet(0, 5, {"{t}x"}, "1").Sent(1), scan});
  ExpectRight({MSet(0, 5, {"x"}, "1").Sent(1), MSet(0, 1, {"{t}x"}, "1").Sent(3), scan, MGet(2, 3, {"x"}, {kAbsent})});
}

TEST(Checker, ScanIsCompleteAndOrderedUpToItsLimit) {
  const Op write = MSet(0, 1, {"{t}1", "{t}2", "{t}3"}, "1");
  ExpectRight({write, Scan(2, 3, {"{t}1", "{t}2"}, {.limit = 2}), Scan(2, 3, {"{t}3"}, {.limit = 1, .reverse = true})});
  ExpectBreach(Breach::kNotAtomic, {write, Scan(2, 3, {"{t}1", "{t}3"}, {.limit = 2})});
  ExpectBreach(Breach::kNotAtomic, {write, Scan(2, 3, {"{t}1", "{t}2"}, {.limit = 3})});
  ExpectBreach(Breach::kMalformed, {write, Scan(2, 3, {"{t}2", "{t}1", "{t}3"})});
  ExpectBreach(Breach::kMalformed, {write, Scan(2, 3, {"{t}1", "{t}2"}, {.to = "{t}2"})});
}

TEST(Checker, OnlyLocalReadsMayBeStaleAndOnlyByTwoSeconds) {
  const Op old_write = Set(0, 1, "a");
  const Op new_write = Set(10, 11, "b");
  ExpectBreach(Breach::kNotLinearizable, {old_write, new_write, Get(12, 13, "a").From(Source::kBackup)});
  ExpectRight({old_write, new_write, Get(2010, 2020, "a").From(Source::kLocal)});
  ExpectBreach(Breach::kStaleLocalRead, {old_write, new_write, Get(2012, 2020, "a").From(Source::kLocal)});
  ExpectBreach(Breach::kStaleLocalRead, {old_write, new_write, Get(20, 21, "a").From(Source::kLocal, 12)});
}

TEST(Checker, LocalReadsNeverGoBackwardOnAConnection) {
  const Op newer = Get(20, 21, "b").From(Source::kLocal).Sent(1);
  ExpectRight({Set(0, 1, "a"), Set(10, 11, "b"), newer, Get(22, 23, "a").From(Source::kLocal)});
  ExpectBreach(Breach::kStaleLocalRead,
               {Set(0, 1, "a"), Set(10, 11, "b"), newer, Get(22, 23, "a").From(Source::kLocal).Sent(2)});
}

TEST(Checker, PipelinedRequestsOfASlotKeepTheirOrder) {
  ExpectRight({Set(0, 5, "a"), Set(0, 5, "b"), Get(6, 7, "a")});
  ExpectBreach(Breach::kConnectionOrder, {Set(0, 5, "a").Sent(1), Set(0, 5, "b").Sent(2), Get(6, 7, "a")});
  ExpectBreach(Breach::kConnectionOrder, {Set(0, 5, "a").Sent(1), Get(0, 5, kAbsent).Sent(2)});
  ExpectBreach(Breach::kConnectionOrder, {Set(0, 5, "a").Sent(1).Uncertain(), Set(0, 5, "b").Sent(2), Get(6, 7, "a")});
  ExpectBreach(Breach::kConnectionOrder, {MSet(0, 5, {"{t}x"}, "1").Sent(1), MSet(0, 5, {"{t}y"}, "1").Sent(2),
                                          MGet(1, 4, {"{t}x", "{t}y"}, {kAbsent, "1"})});
  ExpectRight({MSet(0, 5, {"x"}, "1").Sent(1), MSet(0, 5, {"y"}, "1").Sent(2), Scan(1, 4, {"y"})});
}

TEST(Checker, AReadThatMissesAnUncertainWriteBeforeItOnItsConnectionIsFinal) {
  const Op write = Set(0, 5, "1").Sent(1).Uncertain();
  for (Op read : {Get(0, 5, kAbsent), Scan(0, 5, {})}) {
    ExpectRight({write, read, Get(6, 7, "1")});
    ExpectRight({write, read.Sent(2), Get(6, 7, kAbsent)});
    ExpectBreach(Breach::kConnectionOrder, {write, read.Sent(2), Get(6, 7, "1")});
  }
  ExpectRight({write, Get(0, 5, "1").Sent(2), Get(6, 7, "1")});
  ExpectRight({write, MGet(0, 5, {"other"}, {kAbsent}).Sent(2), Get(6, 7, kAbsent), Get(8, 9, "1")});
  ExpectRight({MSet(0, 5, {"{t}x"}, "1").Sent(1).Uncertain(), Scan(0, 5, {}, {"{t}x", "{t}x"}).Sent(2),
               MGet(6, 7, {"{t}x"}, {kAbsent}), MGet(8, 9, {"{t}x"}, {"1"})});
}

TEST(Checker, NoWriteIsAcceptedBehindOneThatWillBeSentAgain) {
  ExpectBreach(Breach::kConnectionOrder, {Set(0, 5, "a").Sent(1).Refused("MOVED"), Set(0, 5, "b").Sent(2)});
  ExpectRight({Set(0, 5, "a").Sent(1).Refused("MOVED"), Set(6, 7, "b").Sent(2)});
  ExpectRight({Set(0, 5, "a").Sent(1).Refused("OVERLOADED"), Set(0, 5, "b").Sent(2)});
}

TEST(Checker, AWriteIsLeftOutOnlyAtTheEndOfHalfASecondOfRefusals) {
  const auto left_out = [](int64_t start, int64_t end) { return Set(start, end, "b").Sent(start).Refused("LEFTOUT"); };
  const Op refused = Set(1, 505, "a").Sent(1).Refused("CLUSTERDOWN");
  ExpectRight({refused, left_out(2, 509), left_out(506, 509), left_out(507, 509), Set(508, 510, "c").Sent(508)});
  EXPECT_FALSE(Check({refused, left_out(2, 509), Set(504, 510, "c").Sent(3)}).ok());
  EXPECT_FALSE(Check({left_out(2, 509)}).ok());
  EXPECT_FALSE(Check({Set(1, 5, "a").Sent(1).Refused("CLUSTERDOWN"), left_out(2, 9)}).ok());
  EXPECT_FALSE(Check({refused, Set(506, 507, "c").Sent(2), left_out(508, 509)}).ok());
  EXPECT_FALSE(Check({refused, left_out(506, 507), left_out(508, 509)}).ok());
}

TEST(Checker, ClockUncertaintyExcusesOnlyWhatItCovers) {
  const History history = {Set(0, 1, "a"), Get(5, 6, kAbsent)};
  ExpectRight(history, {.clock_uncertainty = 2ms});
  EXPECT_FALSE(Check(history, {.clock_uncertainty = 1ms}).ok());
}

TEST(Checker, NonsenseIsReportedAndNotTrusted) {
  ExpectBreach(Breach::kMalformed, {MGet(0, 1, {"x", "y"}, {"a"})});
  ExpectBreach(Breach::kMalformed, {Op(0, 1, {.kind = Kind::kSetIfNewer})});
  ExpectBreach(Breach::kMalformed, {Del(0, 1, 2)});
  ExpectBreach(Breach::kMalformed, {Get(2, 1, kAbsent)});
}

TEST(Checker, ManyUncertainVersionsDoNotHideAnOrderOrItsLack) {
  // Each conditional write may carry any of the uncertain versions, and only the last read says which did.
  History history;
  for (int64_t i = 0; i < 30; ++i) history.push_back(SetIf(0, 1, Kind::kSetIfNewer, "u", true, 100 + i).Uncertain());
  history.push_back(Set(2, 3, "a"));
  for (int64_t i = 0; i < 10; ++i) history.push_back(SetIf(4 + 2 * i, 5 + 2 * i, Kind::kSetIfPresent, "b", true));
  history.push_back(Op(30, 31, {.kind = Kind::kReadVersion, .keys = {"k"}, .found = {"117"}}));
  history.push_back(Get(32, 33, "b"));
  ExpectRight(history);
  history.push_back(Op(34, 35, {.kind = Kind::kReadVersion, .keys = {"k"}, .found = {"116"}}));
  const Verdict verdict = Check(history);
  EXPECT_FALSE(verdict.violations.empty()) << Describe(verdict);
}

TEST(Checker, AKeyOnWhichTheSearchGivesUpDoesNotPass) {
  // No sum of even amounts is odd, but only trying them all shows that.
  History history;
  for (int64_t i = 1; i <= 24; ++i) {
    history.push_back(Incr(0, 1, 0).Uncertain());
    history.back().amount = 2 * i;
  }
  history.push_back(Get(2, 3, "301"));
  const Verdict verdict = Check(history, {.search_moves = 10'000});
  ASSERT_TRUE(verdict.violations.empty()) << Describe(verdict);
  EXPECT_FALSE(verdict.ok());
  EXPECT_EQ(verdict.undecided_keys, Keys{"k"});
}

TEST(Checker, AWatchedTransactionMustNotFollowAChangeEvenOfBackAndForth) {
  Op watched = Set(20, 21, "c");
  watched.found = {"a"};
  watched.watched_ns = 5 * kMillisecond;
  EXPECT_EQ(ParseOperation(FormatOperation(watched)).value(), watched);
  EXPECT_TRUE(Check({Set(0, 1, "a"), watched, Set(19, 22, "b")}).ok());
  EXPECT_TRUE(Check({Set(4, 8, "a"), watched}).ok());
  ExpectBreach(Breach::kWatchMissed, {Set(0, 1, "a"), Set(6, 7, "b"), Set(8, 9, "a"), watched});
  ExpectBreach(Breach::kWatchMissed, {Set(19, 22, "a").Uncertain(), watched});
  watched.found = {kAbsent};
  EXPECT_TRUE(Check({Del(6, 7, 0), watched}).ok());
  ExpectBreach(Breach::kWatchMissed, {Set(0, 1, "a"), Del(6, 7, 1), watched});
}

TEST(Checker, ARangeIsDeletedInOneStep) {
  const auto deletion = [](int64_t count) {
    return Op(2, 9, {.kind = Kind::kDeleteRange, .range = Range::Prefix("k"), .number = count});
  };
  const Op fill = MSet(0, 1, {"k1", "k2", "l"}, "1");
  EXPECT_EQ(ParseOperation(FormatOperation(deletion(2))).value(), deletion(2));
  EXPECT_TRUE(Check({fill, deletion(2), Scan(10, 11, {"l"})}).ok());
  EXPECT_FALSE(Check({fill, deletion(2), Scan(10, 11, {})}).ok());
  EXPECT_FALSE(Check({fill, deletion(2), Scan(4, 5, {"k2", "l"})}).ok());
  EXPECT_FALSE(Check({fill, deletion(0)}).ok());
  ExpectBreach(Breach::kMalformed, {fill, deletion(3)});
}

TEST(Checker, AValueExpiresOnceAndNearItsDeadline) {
  Op set = Set(10, 20, "a");
  set.ttl_ms = 10'000;
  const Op older = Set(0, 1, "old");
  EXPECT_TRUE(Check({older, set, Get(9500, 9501, "a"), Get(10'100, 10'101, kAbsent)}).ok());
  EXPECT_FALSE(Check({older, set, Get(8000, 8001, kAbsent)}).ok());
  EXPECT_FALSE(Check({older, set, Get(9900, 9901, kAbsent), Get(9950, 9951, "a")}).ok());
  EXPECT_FALSE(Check({older, set, Get(10'100, 10'101, "old")}).ok());
  EXPECT_FALSE(Check({set, Set(30, 40, "b"), Get(10'100, 10'101, kAbsent)}).ok());
  EXPECT_EQ(Check({set, Get(16'000, 16'001, "a")}).violations.at(0).breach, Breach::kOverdue);
}

TEST(Checker, AGatewayLeavesAWriteUncertainOnlyAtItsDeadline) {
  const auto uncertain = [](int64_t start, int64_t end) {
    Op write = Set(start, end, "a").Refused("UNCERTAIN").Uncertain().Sent(start);
    write.through_gateway = true;
    return write;
  };
  const Options options{.gateway_deadline = 10s};
  EXPECT_EQ(Check({uncertain(1, 9000)}, options).violations.at(0).breach, Breach::kEarlyDoubt);
  ExpectRight({uncertain(1, 10'001), uncertain(9000, 10'001)}, options);
  EXPECT_FALSE(Check({uncertain(1, 10'001), uncertain(10'002, 11'000)}, options).ok());
  const Op nil = Get(0, 800, kAbsent).Sent(0);
  ExpectRight({nil, uncertain(1, 2700)}, options);
  EXPECT_FALSE(Check({nil, uncertain(1, 2500)}, options).ok());
  EXPECT_FALSE(Check({Set(0, 1, "b"), Get(2, 800, "b").Sent(2), uncertain(3, 2700)}, options).ok());
  EXPECT_FALSE(Check({nil, uncertain(900, 3600)}, options).ok());
  EXPECT_FALSE(Check({nil, uncertain(1, 2700), Get(2800, 2801, kAbsent).Sent(2)}, options).ok());
}

TEST(Checker, AGatewayFencesOnlyAfterAClientWentWithoutAReply) {
  const Op lost = Set(1, 2, "a").Refused("ABANDONED").Uncertain();
  const Options options{.gateway_deadline = 10s};
  ExpectRight({lost, Set(3, 4, "a").Refused("FENCED")}, options);
  EXPECT_FALSE(Check({lost, Set(3, 4, "b").Refused("FENCED")}, options).ok());
  EXPECT_FALSE(Check({lost, Set(3, 4, "b").Refused("FENCED"), Get(5, 6, "b")}).ok());
  EXPECT_FALSE(Check({Set(3, 4, "a").Refused("FENCED")}, options).ok());
  EXPECT_FALSE(Check({lost, Set(12'000, 12'001, "a").Refused("FENCED")}, options).ok());
  const Op outage = Get(3, 5000, kAbsent).Refused("CLUSTERDOWN");
  ExpectRight({lost, outage, Set(12'000, 12'001, "a").Refused("FENCED")}, options);
  EXPECT_FALSE(Check({lost, outage, Set(17'000, 17'001, "a").Refused("FENCED")}, options).ok());
  EXPECT_FALSE(Check({lost, Get(9000, 9500, kAbsent), Set(12'000, 12'001, "a").Refused("FENCED")}, options).ok());
  ExpectRight({lost, Get(9000, 9500, kAbsent).Sent(1).Refused("ABANDONED").Uncertain(),
               Set(19'000, 19'001, "a").Refused("FENCED")},
              options);
  Operation elsewhere = Set(3, 4, "a").Refused("FENCED");
  for (const char* key : {"other", "{k}other"}) {
    elsewhere.keys = {key};
    EXPECT_FALSE(Check({lost, elsewhere}, options).ok());
  }
  const Op whole = MSet(1, 2, {"k", "{k}other"}, "a").Refused("ABANDONED").Uncertain();
  ExpectRight({whole, Set(3, 4, "a").Refused("FENCED")}, options);
  EXPECT_FALSE(Check({whole, Set(3, 4, "b").Refused("FENCED")}, options).ok());
  const Op told = Set(1, 10'002, "a").Sent(1).Refused("UNCERTAIN").Uncertain();
  const Op fenced = Set(10'005, 10'006, "a").Refused("FENCED");
  ExpectRight({told, fenced}, options);
  EXPECT_FALSE(Check({told, Get(10'003, 10'004, "a").Sent(2), fenced}, options).ok());
}

TEST(Checker, AFencedWriteBarsItsConnectionAndSlotForAMoment) {
  const Op lost = Set(1, 2, "a").Refused("ABANDONED").Uncertain();
  const Op fenced = Set(3, 5, "a").Sent(1).Refused("FENCED");
  const Options options{.gateway_deadline = 10s};
  ExpectRight({lost, fenced, MSet(4, 6, {"{k}other"}, "c").Sent(2).Refused("FENCED")}, options);
  EXPECT_FALSE(Check({lost, fenced, MSet(4, 6, {"{k}other"}, "c").Sent(2)}, options).ok());
  EXPECT_FALSE(Check({lost, fenced, MSet(3000, 3001, {"{k}other"}, "c").Sent(2).Refused("FENCED")}, options).ok());
}

TEST(Checker, OnlyARemoteClientsFenceCoversWhatItWroteBeforeALongPause) {
  const auto passes = [](int64_t lost, bool remote) {
    return Check({Set(1, 2, "a").Sent(1), Get(lost, lost + 1, kAbsent).Sent(2).Refused("ABANDONED").Uncertain(),
                  Set(lost + 2, lost + 3, "a").Refused("FENCED")},
                 {.gateway_deadline = 10s, .remote_clients = remote})
        .ok();
  };
  EXPECT_TRUE(passes(14'000, false));
  EXPECT_FALSE(passes(16'000, false));
  EXPECT_TRUE(passes(16'000, true));
}

TEST(Checker, AFenceBeginsAnewOnlyIfAPipelineThatItRefusedIsLostToo) {
  const auto passes = [](int64_t read_at, int64_t third_at) {
    return Check({Set(1, 2, "a").Refused("ABANDONED").Uncertain(), Set(9000, 9005, "a").Sent(1).Refused("FENCED"),
                  Get(read_at, 9010, kAbsent).Sent(2).Refused("ABANDONED").Uncertain(),
                  Set(third_at, third_at + 1, "a").Refused("FENCED")},
                 {.gateway_deadline = 10s})
        .ok();
  };
  EXPECT_TRUE(passes(9001, 19'000));
  EXPECT_FALSE(passes(9001, 21'000));
  EXPECT_FALSE(passes(9006, 19'000));
}

TEST(Checker, AWriteOfAMinuteAgoExcusesOnlyTheRefusalOfAnEqualOne) {
  const auto passes = [](int64_t lost, const char* value) {
    History history = {Set(1, 2, "a").Sent(1)};
    for (int64_t at = 1000; at < lost; at += 1000) history.push_back(Get(at, at + 1, "a").Sent(at));
    history.push_back(Get(lost, lost + 1, kAbsent).Sent(lost).Refused("ABANDONED").Uncertain());
    history.push_back(Set(lost + 2, lost + 3, value).Refused("FENCED"));
    return Check(history, {.gateway_deadline = 10s}).ok();
  };
  EXPECT_TRUE(passes(50'000, "a"));
  EXPECT_FALSE(passes(50'000, "b"));
  EXPECT_FALSE(passes(70'000, "a"));
}

TEST(Checker, AnExpiredKeyKeepsItsVersion) {
  Op set = SetIf(10, 20, Kind::kSetIfNewer, "a", true, 7);
  set.ttl_ms = 100;
  for (const bool applied : {false, true})
    EXPECT_NE(Check({set, Get(200, 201, kAbsent), SetIf(300, 301, Kind::kSetIfNewer, "b", applied, 6)}).ok(), applied);
}

}  // namespace
}  // namespace tercet::check::checker_test
