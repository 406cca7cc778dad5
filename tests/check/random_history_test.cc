#include <gtest/gtest.h>

#include <algorithm>

#include "check/model.h"
#include "sim/random.h"
#include "tools/check/checker.h"

namespace tercet::check::random_history_test {
namespace {

struct Shape {
  size_t operations;
  uint64_t tags;
  uint64_t keys_per_tag;
  int64_t overlap;  // About how many operations are under way at once.
  uint64_t uncertain_one_in;
  bool single_keys = false;
  bool forgets = false;  // Deleted keys forget their versions at any time.
};

Options OptionsFor(const Shape& shape) { return {.versions_kept = shape.forgets ? 0h : 24h}; }

Operation RandomRequest(const Shape& shape, const Model& model, uint64_t number, sim::Random& random) {
  const std::string tag = "{" + std::to_string(random.Below(shape.tags)) + "}";
  const uint64_t first = random.Below(shape.keys_per_tag);
  Operation operation{.keys = {tag + std::to_string(first)}};
  const Value value = "v" + std::to_string(number);
  const bool several = !shape.single_keys && random.OneIn(2);
  if (several) operation.keys.push_back(tag + std::to_string(first + 1));
  const uint64_t choice = random.Below(shape.single_keys ? 10 : 13);
  if (choice == 0 && !several) operation.kind = Kind::kReadVersion;
  if (choice < 3) return operation;
  if (choice < 6) {
    operation.kind = Kind::kWrite;
    operation.values.assign(operation.keys.size(), choice == 5 ? Value() : value);
    if (choice == 5) operation.number = 0;
    return operation;
  }
  if (choice < 10) {
    operation.kind = random.OneOf({Kind::kSetIfAbsent, Kind::kSetIfPresent, Kind::kSetIfEqual, Kind::kSetIfNewer,
                                   Kind::kSetIfNewer, Kind::kSetIfNewer});
    operation.keys.resize(1);
    operation.values = {operation.kind == Kind::kSetIfNewer && random.OneIn(3) ? Value() : value};
    operation.expected = random.OneIn(3) ? "v1" : model.Get(operation.keys[0]).value_or("");
    operation.version = number + random.Below(20);
    return operation;
  }
  if (choice < 12) return {.kind = Kind::kIncrement, .keys = {tag + "n"}, .amount = random.OneOf<int64_t>({1, 1, -1})};
  Range range = Range::Prefix(shape.tags < 10 && random.OneIn(2) ? "" : tag);
  range.limit = random.Below(4);
  range.reverse = random.OneIn(2);
  return {.kind = Kind::kScan, .range = range};
}

// Runs operations one by one, and then widens each one's time around the instant at which it ran.
History RightHistory(const Shape& shape, sim::Random& random) {
  Model model;
  History history;
  for (size_t i = 0; i < shape.operations; ++i) {
    Operation operation = RandomRequest(shape, model, i, random);
    if (shape.forgets && random.OneIn(4)) model.Forget();
    const auto instant = static_cast<int64_t>(10 * i);
    operation.start_ns = instant - static_cast<int64_t>(random.Below(10 * shape.overlap));
    operation.end_ns = instant + static_cast<int64_t>(random.Below(10 * shape.overlap));
    operation.connection = random.Between(1, shape.overlap + 1);
    operation.sequence = i;
    if (random.OneIn(shape.uncertain_one_in)) operation.outcome = Outcome::kUncertain;
    if (operation.outcome == Outcome::kOk || random.OneIn(2)) model.Apply(operation);
    history.push_back(std::move(operation));
  }
  return history;
}

// Tries every order of every subset that has all the certain operations.
bool SomeOrderFits(const History& history, const Model& model, uint32_t taken, bool forgets) {
  const auto waits = [&](size_t i) { return (taken >> i & 1) == 0 && history[i].outcome == Outcome::kOk; };
  bool finished = true;
  int64_t deadline = INT64_MAX;
  for (size_t i = 0; i < history.size(); ++i) {
    finished = finished && !waits(i);
    if (waits(i)) deadline = std::min(deadline, history[i].end_ns);
  }
  for (size_t i = 0; i < history.size() && !finished; ++i) {
    if ((taken >> i & 1) != 0 || history[i].start_ns > deadline) continue;
    for (int forget = 0; forget <= (forgets ? 1 : 0) && !finished; ++forget) {
      Model next = model;
      if (forget == 1 && !next.Forget()) continue;
      Operation replayed = history[i];
      next.Apply(replayed);
      finished = (!waits(i) || replayed == history[i]) && SomeOrderFits(history, next, taken | 1U << i, forgets);
    }
  }
  return finished;
}

TEST(RandomHistory, RightOnesPass) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    sim::Random random(seed);
    const Shape shape{1000,  random.Between(1, 4), random.Between(2, 5), random.OneOf<int64_t>({1, 4, 16}), 30,
                      false, seed % 2 == 1};
    const Verdict verdict = Check(RightHistory(shape, random), OptionsFor(shape));
    ASSERT_TRUE(verdict.ok()) << "seed " << seed << "\n" << Describe(verdict);
  }
}

TEST(RandomHistory, OnOneKeyTheVerdictIsThatOfTryingEveryOrder) {
  size_t wrong = 0;
  for (uint64_t seed = 0; seed < 40000; ++seed) {
    sim::Random random(seed);
    const Shape shape{8, 1, 1, 2, 4, true, seed % 2 == 1};
    History history = RightHistory(shape, random);
    for (Operation& operation : history) operation.connection = 0;
    Operation& a = random.Pick(history);
    Operation& b = random.Pick(history);
    std::swap(a.start_ns, b.start_ns);
    std::swap(a.end_ns, b.end_ns);
    const bool fits = SomeOrderFits(history, Model(), 0, shape.forgets);
    wrong += fits ? 0 : 1;
    ASSERT_EQ(Check(history, OptionsFor(shape)).ok(), fits) << "seed " << seed;
  }
  EXPECT_GT(wrong, 2000);
}

// Writes of one value and deletions follow each other, so only their times tell what a long read can have seen.
TEST(RandomHistory, OfOneReadOverRepeatedValuesTheVerdictIsThatOfTryingEveryOrder) {
  const std::vector<std::string> keys = {"{t}a", "{t}b", "{t}c"};
  size_t wrong = 0;
  for (uint64_t seed = 0; seed < 20000; ++seed) {
    sim::Random random(seed);
    const auto any_value = [&random] { return random.OneIn(2) ? Value() : "v"; };
    History history;
    for (int64_t at = 0; at < 140; at += 10) {
      history.push_back({.kind = Kind::kWrite, .keys = {random.Pick(keys)}, .values = {any_value()}});
      history.back().start_ns = history.back().end_ns = at;
    }
    history.push_back({.keys = keys, .found = {any_value(), any_value(), any_value()}});
    history.back().start_ns = static_cast<int64_t>(random.Below(70));
    history.back().end_ns = static_cast<int64_t>(random.Between(70, 140));
    const bool fits = SomeOrderFits(history, Model(), 0, false);
    wrong += fits ? 0 : 1;
    ASSERT_EQ(Check(history).ok(), fits) << "seed " << seed;
  }
  EXPECT_GT(wrong, 2000);
}

TEST(RandomHistory, AcrossKeysNoHistoryThatSomeOrderFitsIsReported) {
  for (uint64_t seed = 0; seed < 10000; ++seed) {
    sim::Random random(seed);
    History history = RightHistory({9, 1, 2, 5, 4}, random);
    for (Operation& operation : history) operation.connection = 0;
    Operation& a = random.Pick(history);
    Operation& b = random.Pick(history);
    std::swap(a.start_ns, b.start_ns);
    std::swap(a.end_ns, b.end_ns);
    ASSERT_TRUE(Check(history).ok() || !SomeOrderFits(history, Model(), 0, false)) << "seed " << seed;
  }
}

TEST(RandomHistory, OneStaleReadIsFoundAmongHalfAMillionOperations) {
  sim::Random random(1);
  History history = RightHistory({500'000, 1000, 10, 1000, 1000}, random);
  const Verdict verdict = Check(history);
  EXPECT_TRUE(verdict.ok()) << Describe(verdict);

  Operation stale = *std::ranges::find_if(history, [](const Operation& o) {
    return o.kind == Kind::kRead && o.outcome == Outcome::kOk && o.keys.size() == 1 && o.found[0];
  });
  stale.connection = 0;
  stale.start_ns = stale.end_ns = history.back().end_ns;
  history.push_back(stale);
  const Verdict second = Check(history);
  ASSERT_FALSE(second.ok());
  EXPECT_EQ(second.violations[0].operations.back(), stale);
  EXPECT_LE(second.violations[0].operations.size(), 8) << Describe(second);
}

}  // namespace
}  // namespace tercet::check::random_history_test
