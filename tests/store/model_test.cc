#include <algorithm>

#include "store/fixture.h"

namespace tercet::store_test::model_test {
namespace {

// A stack of runs, changed at random, beside a map for each.
class ModelRun {
 public:
  explicit ModelRun(uint64_t seed)
      : random_(seed),
        machine_(seed, seed % 2 == 0 ? FileStore::Kind::kDurable : FileStore::Kind::kScratch, 16 * kKiB << seed % 8) {
    machine_.world.ForceChaos("store.few_descriptors", seed % 3 == 0);
    machine_.Restart();
  }

  void Play() {
    for (int round = 0; round < 25 && !testing::Test::HasFailure(); ++round) {
      runs_.size() > 1 && random_.OneIn(3) ? MergeSome() : Flush();
      const Model newest = RandomModel(20);
      Model whole = newest;
      for (const Model& model : models_) whole.insert(model.begin(), model.end());
      const Encoded encoded(newest);
      for (int i = 0; i < 30; ++i) Check(encoded, whole);
    }
  }

 private:
  // Keys that stress prefix compression, the cached first 16 bytes and the parsing of tags.
  std::string RandomKey() {
    using namespace std::string_literals;
    std::string key = random_.OneOf<std::string>({"", "", "a", std::string(15, '\xff'), std::string(300, 'p')});
    if (random_.OneIn(200)) return std::string(kMaxKeyBytes - 1, 'z') + static_cast<char>(random_.Below(3));
    if (!random_.OneIn(3)) key += fmt::format("{{m{}}}", random_.Below(12));
    for (uint64_t n = random_.Below(4); n > 0; --n) key += random_.OneOf({"\0"s, "\xff"s, "{"s, "}"s, "~"s, ":reg:"s});
    return key;
  }

  Model RandomModel(uint64_t most) {
    Model model;
    for (uint64_t n = random_.Below(most); n > 0; --n) {
      Cell& cell = model[RandomKey()] = {};
      if (random_.OneIn(3)) cell.version = random_.Next() >> random_.Below(64);
      if (!random_.OneIn(4)) {
        cell.value = RandomText(random_, random_.Below(random_.OneOf({3, 150, 400, 3000})), random_.OneIn(2));
      } else if (cell.version) {
        cell.forget_at = upto_ + random_.Below(8);
      }
    }
    return model;
  }

  WriteOptions RandomOptions() {
    return {kShard,
            random_.OneOf<uint64_t>({0, kLarge, kLarge, kLarge, UINT64_MAX}),
            random_.OneIn(2),
            random_.OneOf({1U, 200U, 4096U}),
            random_.OneOf({1U, 20U, 4096U}),
            upto_,
            random_.OneIn(2)};
  }

  void Flush() {
    const Model& model = *models_.insert(models_.begin(), RandomModel(random_.OneOf({2, 30, 400})));
    ++upto_;
    runs_.insert(runs_.begin(),
                 Must(WriteRun(*machine_.store, RandomOptions(), Encoded(model).entries(), upto_ - 1, upto_)));
    CheckRun(0);
  }

  void MergeSome() {
    const auto first = static_cast<int>(random_.Below(runs_.size()));
    const auto end = static_cast<int>(random_.Between(first + 1, runs_.size()));
    const Runs inputs(runs_.begin() + first, runs_.begin() + end);
    RunMerge::Options options{RandomOptions(), end == std::ssize(runs_) && random_.OneIn(2), ValueFilesOf(inputs)};
    std::erase_if(options.reclaim, [&](FileId) { return random_.OneIn(2); });
    for (const FileId id : options.reclaim) options.cohorts[id] = id.number % 3;

    for (int i = first + 1; i < end; ++i) models_[first].merge(models_[i]);
    if (options.drop_tombstones)
      std::erase_if(models_[first],
                    [this](const auto& item) { return !item.second.value && item.second.forget_at <= upto_; });
    runs_[first] = Must(Merge(machine_.store, inputs, options));
    runs_.erase(runs_.begin() + first + 1, runs_.begin() + end);
    models_.erase(models_.begin() + first + 1, models_.begin() + end);

    EXPECT_EQ(runs_[first]->info().after, inputs.back()->info().after);
    EXPECT_EQ(runs_[first]->info().upto, inputs.front()->info().upto);
    for (const FileId id : ValueFilesOf({runs_[first]})) EXPECT_FALSE(options.reclaim.contains(id));
    CheckRun(first);
  }

  void CheckRun(size_t index) {
    const RunInfo& info = runs_[index]->info();
    const Model& model = models_[index];
    EXPECT_EQ(info.entries, model.size());
    EXPECT_EQ(info.tombstones, std::ranges::count_if(model, [](const auto& item) { return !item.second.value; }));
    EXPECT_EQ(info.remembered,
              std::ranges::count_if(model, [](const auto& item) { return !item.second.value && item.second.version; }));
    for (const auto& [key, cell] : model) {
      EXPECT_LE(cell.forget_at, info.forget_by);
      EXPECT_FALSE(cell.version && info.ceiling.IsBelow(*cell.version, key));
    }
    for (const FileInfo& file : info.Files()) EXPECT_EQ(InfoFor(file.id, ContentOf(*machine_.store, file.id)), file);
    EXPECT_TRUE(Must(ReadAll({Must(Run::Open(*machine_.store, kShard, info))})) == model);
  }

  Query RandomQuery() {
    Query query{.limit = random_.OneOf({0U, 1U, 7U, UINT32_MAX, UINT32_MAX}),
                .reverse = random_.OneIn(2),
                .keys_only = random_.OneIn(4)};
    const std::string key = RandomKey();
    if (random_.OneIn(3)) {
      for (uint64_t n = random_.Below(80); n > 0; --n) query.keys.Add(RandomKey());
    } else if (random_.OneIn(2) && !key.empty() && key.back() != '\xff') {
      query.range = {key, key};
      ++query.range->end.back();
    } else {
      query.range = {key, random_.OneOf<std::string>({"", RandomKey(), key + "\xff"})};
    }
    return query;
  }

  static std::vector<std::pair<std::string, Cell>> Expected(const Model& whole, const Query& query, bool tombstones) {
    std::vector<std::pair<std::string, Cell>> rows;
    rows.reserve(query.keys.size());
    for (const std::string_view name : query.keys) {
      const std::string key(name);
      rows.emplace_back("", whole.contains(key) ? whole.at(key) : Cell());
    }
    if (!query.range) return rows;
    std::ranges::copy_if(whole, std::back_inserter(rows), [&](const auto& item) {
      return query.range->Contains(item.first) && (tombstones || item.second.value);
    });
    if (query.reverse) std::ranges::reverse(rows);
    size_t kept = 0;
    for (size_t live = 0; kept < rows.size() && live < query.limit; ++kept) live += rows[kept].second.value ? 1 : 0;
    rows.resize(kept);
    return rows;
  }

  void Check(const Encoded& newest, const Model& whole) {
    const Query query = RandomQuery();
    const bool tombstones = random_.OneIn(2);
    auto found = Search(newest.entries(), runs_, query, tombstones, Io::kMemoryOnly);
    if (CodeOf(found) == Code::kWouldBlock) found = Search(newest.entries(), runs_, query, tombstones, Io::kBlocking);
    const auto expected = Expected(whole, query, tombstones);
    ASSERT_TRUE(found) << found.error().message;
    ASSERT_EQ(found->rows.size(), expected.size());
    for (size_t i = 0; i < expected.size(); ++i) {
      const auto& [key, cell] = expected[i];
      const Row& row = found->rows[i];
      ASSERT_EQ(row.key, key);
      ASSERT_EQ(row.live, cell.value.has_value());
      ASSERT_EQ(row.version, cell.version);
      ASSERT_EQ(row.forget_at, cell.forget_at);
      ASSERT_EQ(row.size, cell.value.value_or("").size());
      ASSERT_EQ(row.value.view(), query.keys_only ? "" : cell.value.value_or(""));
      ASSERT_TRUE(query.range || found->decided[i] == whole.contains(std::string(query.keys[i])));
    }
  }

  sim::Random random_;
  Machine machine_;
  Runs runs_;
  std::vector<Model> models_;
  LogIndex upto_ = 0;
};

TEST(Runs, AgreeWithAMapInEveryShape) {
  for (uint64_t seed = 1; seed <= 48 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ModelRun(seed).Play();
  }
}

}  // namespace
}  // namespace tercet::store_test::model_test
