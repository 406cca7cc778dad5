#include "top/memtable.h"

#include <gtest/gtest.h>

#include <list>
#include <map>

#include "base/hash.h"
#include "sim/random.h"
#include "store/paging.h"
#include "top/pinned_top.h"

namespace tercet::memtable_test {
namespace {

using States = std::map<std::string, std::string>;

States Contents(const MemtableSlice& slice, const KeyRange& range) {
  States states;
  for (const Entry& entry : slice.recent) states.emplace(entry.key, entry.state);
  if (!slice.older) return states;
  for (const Entry& entry : slice.older->Get()) {
    if (range.Contains(entry.key)) states.emplace(entry.key, entry.state);
  }
  return states;
}

// Keys that are empty, hold zeros, are prefixes of one another, or differ only past the bytes that sorting ranks.
std::string AwkwardKey(sim::Random& random) {
  std::string key = random.OneOf<std::string>({"", "{a}", "{b}", "{}{a}", "x{a}", std::string(60, 'p')});
  for (uint64_t i = random.Below(16); i > 0; --i) key += random.OneOf({'\0', 'a', '}', '\xff'});
  return key;
}

TEST(Memtable, AgreesWithAMapOnAwkwardKeys) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    sim::Random random(seed);
    Memtable memtable(std::make_shared<ChunkPool>(kMiB), nullptr);
    States model;
    for (int step = 0; step < 400; ++step) {
      std::string batch;
      for (uint64_t i = random.Between(1, 40); i > 0; --i) {
        const std::string value(random.OneIn(300) ? 300 * kKiB : random.Below(100), static_cast<char>(step));
        std::string one;
        AppendMutation(one, {AwkwardKey(random), value}, SIZE_MAX);
        batch += one;
        const Entry entry = FirstEntry(one);
        model[std::string(entry.key)] = entry.state;
      }
      memtable.Append(batch);
      if (!random.OneIn(1 + seed * seed)) continue;

      const std::string key = AwkwardKey(random);
      const auto found = memtable.Find(key, Hash(key));
      ASSERT_EQ(found.has_value(), model.contains(key));
      ASSERT_TRUE(!found || found->state == model[key]);
      const KeyRange range = random.OneIn(3) ? KeyRange{"{a}", "{a~"} : KeyRange{key, AwkwardKey(random)};
      States expected = model;
      std::erase_if(expected, [&range](const auto& pair) { return !range.Contains(pair.first); });
      ASSERT_TRUE(Contents(memtable.Slice(range), range) == expected) << "seed " << seed << " step " << step;
    }
    const auto sorted = memtable.Sorted();
    EXPECT_TRUE(std::ranges::equal(sorted->Get(), model, [](const Entry& entry, const auto& pair) {
      return entry.key == pair.first && entry.state == pair.second;
    }));
  }
}

TEST(Memtable, ManyScansOfALargeTagShareOneSort) {
  Memtable memtable(std::make_shared<ChunkPool>(kMiB), nullptr);
  std::string batch;
  for (int i = 0; i < 1000; ++i) AppendMutation(batch, {"{t}" + std::to_string(i), "x"}, SIZE_MAX);
  memtable.Append(batch);
  const KeyRange range{"{t}", "{t~"};
  size_t sorted_alone = 0;
  for (int scan = 0; scan < 1000; ++scan) sorted_alone += memtable.Slice(range).recent.size();
  EXPECT_LT(sorted_alone, 50'000U);
  EXPECT_EQ(Contents(memtable.Slice(range), range).size(), 1000U);
}

// Only a search that merges thousands of entries needs a worker.
TEST(Memtable, AStepMergesNoMoreOfSeveralThanItCanGive) {
  const KeyRange range{"{t}", "{t~"};
  PinnedTop pinned{.runs = std::make_shared<Runs>()};
  for (const char* suffix : {"a", "b"}) {
    Memtable memtable(std::make_shared<ChunkPool>(kMiB), nullptr);
    std::string batch;
    for (int i = 10'000; i < 20'000; ++i) AppendMutation(batch, {"{t}" + std::to_string(i) + suffix, "x"}, SIZE_MAX);
    memtable.Append(batch);
    pinned.slices.push_back(memtable.Slice(range));
  }
  pinned.Sort();
  const Result<Found> found = pinned.Find(
      {.range = range, .limit = 16'384, .keys_only = true, .step = StepSize{64 * kKiB}}, false, Io::kMemoryOnly);
  ASSERT_TRUE(found);
  EXPECT_EQ(found->rows.size(), 479U);
  EXPECT_EQ(found->rows.back().key, "{t}10239a");
  EXPECT_TRUE(found->rows.back().stops);
}

TEST(Memtable, AStockGivesEachRecordWithFewOthers) {
  constexpr LogIndex kRecordsInEach = 300;
  sim::Random random(1);
  ValueStock stock;
  for (const LogIndex after : {LogIndex{0}, kRecordsInEach}) {
    Memtable memtable(std::make_shared<ChunkPool>(0), nullptr);
    for (LogIndex index = after + 1; index <= after + kRecordsInEach; ++index) {
      std::string batch;
      const std::string value(random.Between(1, index % 5 == 0 ? 40'000 : 200), 'v');
      for (int copy = 0; copy < 2; ++copy) AppendMutation(batch, {std::to_string(index), value}, kMiB);
      memtable.Mark(index - 1);
      memtable.Append(batch);
    }
    memtable.AddTo(stock);
  }
  for (LogIndex index = 1; index <= 2 * kRecordsInEach; ++index) {
    std::vector<std::string_view> keys;
    for (const std::string_view batch : stock.Between(index - 1, index))
      VisitBatch(batch, kSkipStamps, [&keys](const Entry& entry) { keys.push_back(entry.key); });
    EXPECT_EQ(std::ranges::count(keys, std::to_string(index)), 2);
    EXPECT_LT(keys.size(), 100);
  }
}

TEST(Memtable, AClaimShowsItsOwnMomentWheneverItIsTaken) {
  struct Pending {
    Pending(Memtable& memtable, KeyRange keys, States model)
        : range(std::move(keys)), claim(memtable, range), expected(std::move(model)) {
      std::erase_if(expected, [this](const auto& pair) { return !range.Contains(pair.first); });
    }
    bool IsRight() { return Contents(std::move(claim).Take(), range) == expected; }

    KeyRange range;
    Memtable::Claim claim;
    States expected;
  };
  for (uint64_t seed = 0; seed < 12; ++seed) {
    sim::Random random(seed);
    auto memtable = std::make_unique<Memtable>(std::make_shared<ChunkPool>(kMiB), nullptr);
    const uint64_t keys = seed % 3 == 0 ? 2 * EntryIndex::kMostGroupKeys : 2 * seed;
    States model;
    std::list<Pending> pending;
    for (int step = 0; step < 300; ++step) {
      pending.emplace_back(*memtable, random.OneIn(4) ? KeyRange{} : RangeOfPrefix(random.OneOf({"{a}", "{b}1"})),
                           model);
      for (uint64_t i = random.Below(20); i > 0; --i) {
        const std::string key = random.OneOf({"{a}", "{b}"}) + std::to_string(random.Below(keys));
        std::string one;
        AppendMutation(one,
                       {key, std::to_string(random.Next()) + std::string(random.OneIn(1000) ? 300 * kKiB : 0, 'v')},
                       SIZE_MAX);
        memtable->Append(one);
        model[key] = FirstEntry(one).state;
      }
      while (pending.size() > 1 + random.Below(8)) {
        const auto one = std::next(pending.begin(), static_cast<ptrdiff_t>(random.Below(pending.size())));
        ASSERT_TRUE(one->IsRight()) << "seed " << seed << " step " << step;
        pending.erase(one);
      }
    }
    memtable.reset();
    for (Pending& one : pending) EXPECT_TRUE(one.IsRight()) << "seed " << seed;
  }
}

TEST(Memtable, AScanOfOneTagSortsNothingElse) {
  Memtable memtable(std::make_shared<ChunkPool>(0), nullptr);
  std::string batch;
  for (int i = 0; i < 20000; ++i) {
    AppendMutation(batch, {"{m" + std::to_string(i % 1000) + "}:" + std::to_string(i), "value"}, kKiB);
  }
  memtable.Append(batch);
  const MemtableSlice slice = memtable.Slice({"{m7}", "{m7~"});
  EXPECT_EQ(slice.recent.size(), 20U);
  EXPECT_EQ(slice.older, nullptr);
}

TEST(Memtable, KeysWithOneHashStayApart) {
  std::map<uint32_t, std::string> by_hash;
  std::array<std::string, 2> keys;
  for (int i = 0; keys[0].empty(); ++i) {
    keys[1] = "{m}:" + std::to_string(i);
    keys[0] = std::exchange(by_hash[Checksum(keys[1])], keys[1]);
  }
  Memtable memtable(std::make_shared<ChunkPool>(0), nullptr);
  std::string batch;
  for (const char* round : {"old", "new"}) {
    for (const std::string& key : keys) AppendMutation(batch, {key, round + key}, kKiB);
  }
  memtable.Append(batch);
  for (const std::string& key : keys) EXPECT_TRUE(memtable.Find(key, Hash(key)).value().state.ends_with("new" + key));
  EXPECT_EQ(memtable.Slice({"{m}", "{m~"}).recent.size(), 2U);
}

TEST(Memtable, KeysWithOneHashAreFoundWheneverTheReadsCome) {
  std::map<uint32_t, std::string> by_hash;
  std::vector<std::string> keys;
  for (int i = 0; keys.size() < 12; ++i) {
    const std::string key = "{m" + std::to_string(i % 2) + "}:" + std::to_string(i);
    if (const std::string twin = std::exchange(by_hash[Checksum(key) << 1], key); !twin.empty())
      keys.insert(keys.end(), {twin, key});
  }
  for (uint64_t seed = 0; seed < 200; ++seed) {
    sim::Random random(seed);
    Memtable memtable(std::make_shared<ChunkPool>(0), nullptr);
    States model;
    for (int step = 0; step < 100; ++step) {
      const std::string& key = keys[random.Below(keys.size())];
      if (!random.OneIn(2 + seed % 8)) {
        std::string batch;
        AppendMutation(batch, {random.OneIn(3) ? key + "." + std::to_string(step) : key, std::to_string(step)}, kKiB);
        memtable.Append(batch);
        model[std::string(FirstEntry(batch).key)] = FirstEntry(batch).state;
      } else if (random.OneIn(2)) {
        ASSERT_EQ(memtable.Find(key, Hash(key)).value_or(Entry()).state, model.contains(key) ? model[key] : "") << seed;
      } else {
        const KeyRange range{"{m1}", "{m1~"};
        const MemtableSlice slice = memtable.Slice(range);
        const States expected(model.lower_bound(range.start), model.end());
        ASSERT_EQ(slice.recent.size(), expected.size()) << seed;
        ASSERT_EQ(Contents(slice, range), expected) << seed;
      }
    }
  }
}

TEST(Memtable, ATagThatIsOverwrittenOftenIsStillSmall) {
  Memtable memtable(std::make_shared<ChunkPool>(0), nullptr);
  std::string batch;
  for (int i = 0; i < 20000; ++i) AppendMutation(batch, {"{m}:" + std::to_string(i % 5), "value"}, kKiB);
  for (int round = 0; round < 2; ++round) {
    memtable.Append(batch);
    const MemtableSlice slice = memtable.Slice({"{m}", "{m~"});
    EXPECT_EQ(slice.recent.size(), 5U);
    EXPECT_EQ(slice.older, nullptr);
  }
}

TEST(Memtable, RepeatedScansShareOneSort) {
  Memtable memtable(std::make_shared<ChunkPool>(0), nullptr);
  std::string batch;
  for (int i = 0; i < 20000; ++i) AppendMutation(batch, {std::to_string(i), "value"}, kKiB);
  memtable.Append(batch);
  const MemtableSlice first = memtable.Slice({});
  EXPECT_FALSE(first.older->ready());
  batch.clear();
  AppendMutation(batch, {"late", "value"}, kKiB);
  memtable.Append(batch);
  const MemtableSlice second = memtable.Slice({});
  EXPECT_EQ(second.older, first.older);
  EXPECT_EQ(second.recent.size(), 1U);
}

TEST(Memtable, AnAlmostIdleOneIsSmall) {
  Memtable memtable(std::make_shared<ChunkPool>(0), nullptr);
  EXPECT_EQ(memtable.bytes(), 0U);
  std::string batch;
  AppendMutation(batch, {"key", "value"}, kKiB);
  memtable.Append(batch);
  EXPECT_TRUE(memtable.Find("key", Hash("key")));
  EXPECT_LE(memtable.bytes(), kKiB);
}

}  // namespace
}  // namespace tercet::memtable_test
