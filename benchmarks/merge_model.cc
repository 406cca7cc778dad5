// Runs the real merge policy on one merge node's shards at full size, and prints what the holders write for each byte
// that users write. Shards have keys, sizes and deadlines, but no bytes. Merges take no time, and garbage is known
// exactly. journal/files-die-whole.md has results, and how far they agree with real processes.
//
// Usage: merge_model [NAME=VALUE]..., with the names in Parse. The defaults are 40 million meters in 256 shards.

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <string>

#include "deep/merge/lifetimes.h"
#include "deep/merge/merge_policy.h"
#include "store/expiry_profile.h"
#include "store/lifetime_classes.h"

namespace tercet::deep {
namespace {

// Measured on real processes.
constexpr double kLogBytesPerUserByte = 1.66;  // Of three logs.
constexpr double kUserSmallBytes = 194;
constexpr double kUserBlockBytes = 33'300;
constexpr double kCompression = 0.515;
constexpr uint64_t kSmallEntryBytes = 112;
constexpr uint64_t kPointerBytes = 31;
constexpr uint64_t kTombstoneBytes = 9;
constexpr double kManifestBytesPerFile = 45;
constexpr double kHolders = 3;
constexpr uint32_t kLoadHandOffs = 16;

struct Options {
  double meters = 40e6 / 256;  // Of one shard.
  double rate = 600e3 / 256;   // Its writes a second.
  double small_keys = 27;      // Of a meter.
  double blocks = 23;          // Likewise, appended ones included.
  double block_share = 0.05;   // Of writes.
  double appended = 0;         // The share of blocks that are appended, and not overwritten.
  double lifetimes = 1;        // Each is four times the last, and their mean is a turnover.
  double ring = 0;             // At 1, a meter overwrites its oldest block.
  double period = 27;          // Seconds between a shard's hand-offs.
  double garbage_percent = 25;
  double shards = 5;
  double weight = 64;  // The keys that each modelled key stands for.
  double warm = 3;     // In turnovers.
  double measured = 2;
  double alike = 0;     // At 1, all shards have the same thresholds.
  double timeline = 0;  // At 1, it prints the share of the data that each period merges.

  double Turnover() const { return meters * (blocks > 0 ? blocks / block_share : small_keys) / rate; }
};

struct Item {
  uint32_t key = 0;
  uint32_t turn = 0;  // The hand-off that wrote it.
  uint32_t file = 0;  // Zero for a small value or a tombstone.
  uint32_t bytes = 0;
  UnixMs expires_at = 0;
  bool tombstone = false;

  uint64_t EntryBytes() const { return tombstone ? kTombstoneBytes : bytes > 0 ? kPointerBytes : kSmallEntryBytes; }
};

// In bytes, of all shards.
struct Written {
  double user = 0;
  double handed_off = 0;
  double moved = 0;
  double tables = 0;
  double manifests = 0;
};

class ModelShard {
 public:
  ModelShard(const Options& options, ShardId id, Written& written)
      : options_(options),
        id_(id),
        weight_(static_cast<uint64_t>(options.weight)),
        meters_(static_cast<uint32_t>(options.meters / options.weight)),
        small_keys_(static_cast<uint32_t>(options.small_keys)),
        block_keys_(std::lround(options.blocks * (1 - options.appended))),
        written_(written),
        random_(id + 1),
        latest_(size_t{meters_} * (small_keys_ + block_keys_)),
        oldest_block_(meters_),
        next_key_(latest_.size()) {
    std::vector<Item> writes;
    for (uint32_t key = 0; key < latest_.size(); ++key) {
      writes.push_back({.key = key, .bytes = key % (small_keys_ + block_keys_) < small_keys_ ? 0 : BlockBytes()});
      if (writes.size() * kLoadHandOffs >= latest_.size() || key + 1 == latest_.size())
        HandOff(std::exchange(writes, {}), 0);
    }
  }

  // One period's writes, which end at `now`.
  void Write(UnixMs now) {
    std::vector<Item> writes(
        std::poisson_distribution<size_t>(options_.rate * options_.period / options_.weight)(random_));
    for (Item& item : writes) {
      item = Draw(now - random_() % static_cast<UnixMs>(options_.period * 1000));
      written_.user += options_.weight * (item.bytes > 0 ? kUserBlockBytes : kUserSmallBytes);
    }
    HandOff(std::move(writes), now);
  }

  ShardShape Shape(UnixMs now) const {
    ShardShape shape{.runs = runs_, .free = std::vector(runs_.size(), true), .idle = 1s, .settle_after = 60s};
    shape.time.wall = now;
    shape.steady_garbage = options_.garbage_percent / 100;
    shape.stagger = options_.alike != 0 ? 1 : StaggerOf(id_);
    for (size_t i = 0; i < runs_.size(); ++i) {
      const double live = std::max(1.0, static_cast<double>(runs_[i].LiveBytes()));
      shape.shadowed.push_back(std::min(1.0, static_cast<double>(contents_[i].hidden_bytes) / live));
    }
    return shape;
  }

  void Merge(const MergePlan& plan, UnixMs now) {
    const auto first = static_cast<ptrdiff_t>(plan.first);
    const auto end = first + static_cast<ptrdiff_t>(plan.count);
    const std::vector<RunInfo> inputs(runs_.begin() + first, runs_.begin() + end);
    std::vector<Item> items;
    for (const Content& input : std::span(contents_).subspan(plan.first, plan.count)) {
      std::vector<Item> both;
      std::ranges::set_union(items, input.items, std::back_inserter(both), {}, &Item::key, &Item::key);
      items = std::move(both);
    }
    std::vector<ValueFileUse> reclaimed;
    for (const RunInfo& input : inputs) {
      std::ranges::copy_if(input.values, std::back_inserter(reclaimed),
                           [&](const ValueFileUse& use) { return plan.reclaim.contains(use.file.id); });
    }
    const Cohorts cohorts = PartByLifetime(reclaimed, plan.cohorts, now);
    std::map<Cohort, uint32_t> outputs;
    for (Item& item : items) {
      if (HasPassed(item.expires_at, now)) item = {.key = item.key, .turn = item.turn, .tombstone = true};
      const auto cohort = item.file != 0 ? cohorts.find({1, item.file}) : cohorts.end();
      if (cohort == cohorts.end()) continue;
      Store(item, outputs[cohort->second]);
      written_.moved += options_.weight * item.bytes;
    }
    if (plan.includes_oldest) std::erase_if(items, [](const Item& item) { return item.tombstone; });
    runs_.erase(runs_.begin() + first, runs_.begin() + end);
    contents_.erase(contents_.begin() + first, contents_.begin() + end);
    Install(first, std::move(items), inputs.back().after, inputs.front().upto);
    DateValueFiles(runs_[plan.first], inputs, turn_);
    written_.tables += static_cast<double>(runs_[plan.first].table.bytes);
  }

  const std::vector<RunInfo>& runs() const { return runs_; }

 private:
  struct Content {
    std::vector<Item> items;
    uint64_t hidden_bytes = 0;
  };

  bool Chance(double share) { return std::bernoulli_distribution(share)(random_); }
  uint32_t Below(double bound) { return random_() % static_cast<uint32_t>(bound); }
  uint32_t BlockBytes() { return static_cast<uint32_t>((1024 + Below(63 * 1024)) * kCompression); }

  Item Draw(UnixMs now) {
    const uint32_t meter = Below(meters_);
    const uint32_t first_key = meter * (small_keys_ + block_keys_);
    if (options_.blocks == 0 || !Chance(options_.block_share)) return {.key = first_key + Below(small_keys_)};
    if (Chance(options_.appended)) {
      const double mean = (std::pow(4, options_.lifetimes) - 1) / 3 / options_.lifetimes;
      const double life = options_.Turnover() * std::pow(4, Below(options_.lifetimes)) / mean;
      return {.key = next_key_++, .bytes = BlockBytes(), .expires_at = now + static_cast<UnixMs>(life * 1000)};
    }
    const uint32_t place = options_.ring != 0 ? oldest_block_[meter]++ % block_keys_ : Below(block_keys_);
    return {.key = first_key + small_keys_ + place, .bytes = BlockBytes()};
  }

  // `file` is zero until it has a value.
  void Store(Item& item, uint32_t& file) {
    if (file == 0) {
      file = file_bytes_.size();
      file_bytes_.push_back(0);
    }
    item.file = file;
    file_bytes_[file] += weight_ * item.bytes;
  }

  void HandOff(std::vector<Item> writes, UnixMs now) {
    ++turn_;
    std::ranges::sort(writes, {}, &Item::key);
    writes.erase(std::ranges::unique(writes, {}, &Item::key).begin(), writes.end());
    std::vector<LifetimeClasses::Value> values;
    for (const Item& item : writes) {
      if (item.bytes > 0) values.push_back({item.expires_at, weight_ * item.bytes});
    }
    const LifetimeClasses classes(std::move(values), now);
    std::map<Cohort, uint32_t> outputs;
    for (Item& item : writes) {
      item.turn = turn_;
      if (item.bytes > 0) Store(item, outputs[classes.Of(item.expires_at)]);
      written_.handed_off += static_cast<double>(BytesOf(item));
      if (item.key >= latest_.size()) continue;
      const Item old = std::exchange(latest_[item.key], item);
      const auto run = std::ranges::find_if(runs_, [&](const RunInfo& each) { return each.after < old.turn; });
      if (run != runs_.end()) contents_[run - runs_.begin()].hidden_bytes += BytesOf(old);
    }
    Install(0, std::move(writes), turn_ - 1, turn_);
  }

  uint64_t BytesOf(const Item& item) const { return weight_ * (item.EntryBytes() + item.bytes); }

  void Install(ptrdiff_t place, std::vector<Item> items, LogIndex after, LogIndex upto) {
    RunInfo run{.after = after, .upto = upto, .table = {{2, random_()}}, .entries = weight_ * items.size()};
    std::map<uint32_t, ValueFileUse> uses;
    ExpiryProfile expiries;
    uint64_t hidden_bytes = 0;
    for (const Item& item : items) {
      run.table.bytes += weight_ * item.EntryBytes();
      run.tombstones += item.tombstone ? weight_ : 0;
      if (item.key < latest_.size() && latest_[item.key].turn != item.turn) hidden_bytes += BytesOf(item);
      if (item.file == 0) continue;
      ValueFileUse& use = uses[item.file];
      use.file = {{1, item.file}, file_bytes_[item.file]};
      const bool all_expire = item.expires_at != 0 && (use.live_bytes == 0 || use.expires_by != 0);
      use.expires_by = all_expire ? std::max(use.expires_by, item.expires_at) : 0;
      use.live_bytes += weight_ * item.bytes;
      if (item.expires_at == 0) continue;
      run.expiring_bytes += BytesOf(item);
      expiries.Add(item.expires_at, BytesOf(item));
    }
    for (const auto& [file, use] : uses) run.values.push_back(use);
    run.expiries = std::move(expiries).Quantiles();
    runs_.insert(runs_.begin() + place, std::move(run));
    contents_.insert(contents_.begin() + place, {std::move(items), hidden_bytes});
    for (const RunInfo& each : runs_)
      written_.manifests += kManifestBytesPerFile * static_cast<double>(2 + each.values.size());
  }

  const Options& options_;
  const ShardId id_;
  const uint64_t weight_;
  const uint32_t meters_;
  const uint32_t small_keys_;
  const uint32_t block_keys_;
  Written& written_;
  std::mt19937_64 random_;
  std::vector<Item> latest_;  // By key. Appended keys come after these.
  std::vector<uint32_t> oldest_block_;
  uint32_t next_key_;
  uint32_t turn_ = 0;
  std::vector<uint64_t> file_bytes_{0};
  std::vector<RunInfo> runs_;
  std::vector<Content> contents_;
};

// Does every merge that is due, the most urgent first.
void MergeAll(std::vector<ModelShard>& shards, UnixMs now) {
  std::vector<Bulk> bulks;
  std::vector<std::vector<MergePlan>> plans;
  for (const ModelShard& shard : shards) {
    bulks.push_back(BulkOf(shard.Shape(now)));
    plans.push_back(PlanMerges(shard.Shape(now)));
  }
  while (true) {
    Bulk bulk;
    for (const Bulk& each : bulks) bulk += each;
    const MergePlan* best = nullptr;
    size_t chosen = 0;
    for (size_t i = 0; i < shards.size(); ++i) {
      const auto plan =
          std::ranges::find_if(plans[i], [&](const MergePlan& each) { return !each.can_wait || !HasRoom(bulk); });
      if (plan == plans[i].end() || (best != nullptr && plan->urgency <= best->urgency)) continue;
      best = &*plan;
      chosen = i;
    }
    if (best == nullptr) return;
    shards[chosen].Merge(*best, now);
    bulks[chosen] = BulkOf(shards[chosen].Shape(now));
    plans[chosen] = PlanMerges(shards[chosen].Shape(now));
  }
}

// One figure, taken once in each period.
struct Samples {
  std::vector<double> all;

  double Mean() const { return std::reduce(all.begin(), all.end()) / static_cast<double>(all.size()); }
  double Peak() const { return std::ranges::max(all); }
};

void RunModel(const Options& options) {
  Written written;
  std::vector<ModelShard> shards;
  shards.reserve(static_cast<size_t>(options.shards));
  for (ShardId id = 0; id < options.shards; ++id) shards.emplace_back(options, id, written);
  MergeAll(shards, 0);

  const double live = options.meters * (options.small_keys * kSmallEntryBytes +
                                        options.blocks * (kPointerBytes + kUserBlockBytes * kCompression));
  Samples space;
  Samples files;
  Samples runs;
  Samples merged;
  for (double time = options.period; time < (options.warm + options.measured) * options.Turnover();
       time += options.period) {
    if (space.all.empty()) written = {};
    const double merged_before = written.moved + written.tables;
    const auto now = static_cast<UnixMs>(time * 1000);
    for (ModelShard& shard : shards) shard.Write(now);
    MergeAll(shards, now);
    if (time < options.warm * options.Turnover()) continue;
    merged.all.push_back(written.moved + written.tables - merged_before);
    for (Samples* samples : {&space, &files, &runs}) samples->all.push_back(0);
    for (const ModelShard& shard : shards) {
      for (const RunInfo& run : shard.runs()) {
        runs.all.back() += 1 / options.shards;
        for (const FileInfo& file : run.Files()) {
          files.all.back() += 1 / options.shards;
          space.all.back() += static_cast<double>(file.bytes) / live / options.shards;
        }
      }
    }
  }
  if (options.timeline != 0) {
    for (const double bytes : merged.all) fmt::print("{:.0f} ", 100 * bytes / live / options.shards);
    fmt::print("\n");
  }
  const double each = written.handed_off + written.moved + written.tables + written.manifests;
  fmt::print("A shard has {:.2f} GB, and turns over in {:.0f} s.\n", live / 1e9, options.Turnover());
  fmt::print("Disk bytes {:.2f}. On one holder: hand-offs {:.2f}, moved {:.2f}, tables {:.2f}, manifests {:.3f}.\n",
             kLogBytesPerUserByte + kHolders * each / written.user, written.handed_off / written.user,
             written.moved / written.user, written.tables / written.user, written.manifests / written.user);
  fmt::print(
      "Space {:.2f}, at most {:.2f}. {:.0f} files, {:.1f} runs. The busiest period merges {:.1f} times the mean, "
      "or {:.1f}% of the data.\n",
      space.Mean(), space.Peak(), files.Mean(), runs.Mean(), merged.Peak() / merged.Mean(),
      100 * merged.Peak() / live / options.shards);
}

std::optional<Options> Parse(std::span<char*> words) {
  const std::map<std::string_view, double Options::*> names = {{"meters", &Options::meters},
                                                               {"rate", &Options::rate},
                                                               {"small_keys", &Options::small_keys},
                                                               {"blocks", &Options::blocks},
                                                               {"block_share", &Options::block_share},
                                                               {"appended", &Options::appended},
                                                               {"lifetimes", &Options::lifetimes},
                                                               {"ring", &Options::ring},
                                                               {"period", &Options::period},
                                                               {"garbage_percent", &Options::garbage_percent},
                                                               {"shards", &Options::shards},
                                                               {"weight", &Options::weight},
                                                               {"warm", &Options::warm},
                                                               {"measured", &Options::measured},
                                                               {"alike", &Options::alike},
                                                               {"timeline", &Options::timeline}};
  Options options;
  for (const std::string_view word : words) {
    const size_t equals = word.find('=');
    const auto name = names.find(word.substr(0, equals));
    if (equals == std::string_view::npos || name == names.end()) return std::nullopt;
    options.*name->second = std::strtod(&word[equals] + 1, nullptr);
  }
  return options;
}

}  // namespace
}  // namespace tercet::deep

int main(int count, char** words) {
  const auto options = tercet::deep::Parse({words + 1, words + count});
  if (!options) {
    fmt::print(stderr, "usage: merge_model [NAME=VALUE]...\n");
    return 2;
  }
  tercet::deep::RunModel(*options);
  return 0;
}
