#include "deep/merge/garbage_estimator.h"

#include <algorithm>

namespace tercet::deep {
namespace {

// The standard error of a share is at most 3% of the oldest run, which as a rule has most of the data, and 6% of
// others.
constexpr size_t kKeysOfOldest = 256;
constexpr size_t kKeysOfOthers = 64;
constexpr uint64_t kLeastRunToKeepKeys = 64 * kKiB;

Strings NotIn(const Runs& runs, Strings keys) {
  const Query query{.keys = std::move(keys), .keys_only = true};
  const auto found = Search({}, runs, query, true, Io::kBlocking);
  Strings absent;
  for (size_t i = 0; i < query.keys.size(); ++i) {
    if (!found || !found->decided[i]) absent.Add(query.keys[i]);
  }
  return absent;
}

}  // namespace

void GarbageEstimator::Follow(const Runs& runs) {
  const auto followed = [&](const auto& run) {
    const auto sample = samples_.find(run->info().table.id);
    return sample != samples_.end() && sample->second.checked >= runs.front()->info().upto;
  };
  if (working_ || std::ranges::all_of(runs, followed)) return;
  working_ = true;
  // A merge node flushes nothing, so on those threads this holds up no read, copy or merge.
  runtime_.Compute(
      Pool::kFlush, [runs, samples = samples_]() mutable { return Update(runs, std::move(samples)); },
      life_.Bind([this](Samples samples) {
        samples_ = std::move(samples);
        working_ = false;
        on_update_();
      }));
}

double GarbageEstimator::ShareOf(const RunInfo& run) const {
  const auto found = samples_.find(run.table.id);
  if (found == samples_.end() || found->second.drawn == 0) return 0;
  return 1 - static_cast<double>(found->second.visible) / static_cast<double>(found->second.drawn);
}

uint64_t GarbageEstimator::memory_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [table, sample] : samples_) {
    if (sample.keys) bytes += sample.keys->bytes() + sample.keys->size() * sizeof(uint32_t);
  }
  return bytes;
}

GarbageEstimator::Samples GarbageEstimator::Update(const Runs& runs, Samples old) {
  Samples samples;
  for (auto at = runs.begin(); at != runs.end(); ++at) {
    const RunInfo& info = (*at)->info();
    Sample& sample = samples[info.table.id] = std::move(old[info.table.id]);
    if (sample.checked >= runs.front()->info().upto) continue;
    Strings keys;
    if (sample.keys) {
      keys = *sample.keys;
    } else {
      keys = SampleKeys(**at, at + 1 == runs.end() ? kKeysOfOldest : kKeysOfOthers).value_or(Strings());
      sample = {.drawn = keys.size()};
    }
    const Runs unchecked(runs.begin(), std::find_if(runs.begin(), at, [&](const auto& run) {
                           return run->info().upto <= sample.checked;
                         }));
    if (!unchecked.empty()) keys = NotIn(unchecked, std::move(keys));
    sample.visible = keys.size();
    // A copy has no spare capacity.
    if (info.LiveBytes() >= kLeastRunToKeepKeys) sample.keys = std::make_shared<const Strings>(keys);
    sample.checked = runs.front()->info().upto;
  }
  // The repair of a file that could not be read starts the samples afresh.
  if (std::ranges::any_of(runs, [](const auto& run) { return run->damaged(); })) samples.clear();
  return samples;
}

}  // namespace tercet::deep
