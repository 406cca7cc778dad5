#include "base/hash.h"
#include "top/rig.h"

namespace tercet::test::peek_test {
namespace {

// An owner's top beside a map of versions. The deep levels are only a ceiling.
class Versioned {
 public:
  explicit Versioned(uint64_t seed) : node_(seed) { Restart(); }

  void Act() {
    const std::string key = "{m" + std::to_string(random_.Below(40)) + "}:" + std::to_string(random_.Below(5));
    const uint64_t version =
        log_.size() + 200 - random_.Below(random_.OneIn(10) ? 200 : 1) + (key[2] == '7' ? 5000 : 0);
    Check(key, version);
    const bool skipped = random_.OneIn(300);
    log_.emplace_back(key, random_.OneIn(5) ? std::nullopt : std::optional(skipped ? version + 100 : version));
    versions_[key] = log_.back().second;
    skipped ? Cover(log_.size()) : Apply(log_.size());
    if (random_.OneIn(200)) Cover(random_.Between(top_->floor(), top_->applied()));
    if (random_.OneIn(400)) Restart();
    node_.world.RunFor(1ms);
  }

  int answered() const { return answered_; }

 private:
  void Check(const std::string& key, uint64_t version) {
    const std::optional<Row> row = top_->Peek(key, Hash(key), {.newer = version});
    if (!row) return;
    ++answered_;
    ASSERT_EQ(row->version >= version, versions_[key] >= version) << key << " at " << log_.size();
  }

  void Apply(LogIndex index) {
    const auto& [key, version] = log_[index - 1];
    std::string batch;
    AppendMutation(batch, {key, std::string(150, 'v'), version}, kKiB);
    top_->Apply(index, batch);
  }

  void Cover(LogIndex covered) {
    std::map<std::string, std::optional<uint64_t>> deep;
    for (const auto& [key, version] : std::span(log_).first(covered)) deep[key] = version;
    CeilingBuilder ceiling;
    for (const auto& [key, version] : deep) {
      if (version) ceiling.Add(key, *version);
    }
    top_->Forget(covered);
    top_->SetBeneath({covered, {}, std::move(ceiling).Finish()});
  }

  // As a new process does, at times with the runs that the last one left.
  void Restart() {
    const LogIndex floor = top_ ? top_->floor() : 0;
    const Runs runs = top_ && random_.OneIn(2) ? *top_->runs() : Runs();
    top_.reset();
    tops_.emplace(node_.runtime, node_.settings, node_.store, 64 * kKiB, Task());
    top_ = tops_->Create(0, floor, [] {});
    if (!runs.empty()) top_->Inherit(runs);
    while (top_->applied() < log_.size()) Apply(top_->applied() + 1);
    Cover(floor);
  }

  Node node_;
  sim::Random& random_ = node_.world.random();
  std::optional<Tops> tops_;
  std::unique_ptr<Top> top_;
  std::vector<std::pair<std::string, std::optional<uint64_t>>> log_;
  std::map<std::string, std::optional<uint64_t>> versions_;
  int answered_ = 0;
};

TEST(Peek, IsExactAndNearlyAlwaysAnswersThroughSkipsAndRestarts) {
  constexpr int kWrites = 4000;
  for (uint64_t seed = 0; seed < 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Versioned versioned(seed);
    for (int i = 0; i < kWrites && !HasFailure(); ++i) versioned.Act();
    EXPECT_GT(versioned.answered(), kWrites * 8 / 10);
  }
}

}  // namespace
}  // namespace tercet::test::peek_test
