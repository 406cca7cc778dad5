#include "deep/scrub/scrubber.h"

#include <fmt/core.h>

#include <algorithm>

namespace tercet::deep {
namespace {

constexpr uint64_t kStepBytes = 1 * kMiB;
constexpr uint64_t kLeastBytesPerSecond = 4 * kMiB;
constexpr size_t kMaxDoubted = 64;
constexpr Duration kRetryPause = 1s;

}  // namespace

struct Scrubber::Reading {
  std::weak_ptr<Job> job;
  Item item;
  std::shared_ptr<StoredFile> stored;
  bool was_doubted = false;
  Function<Result<bool>(uint64_t)> verify;
};

Scrubber::Scrubber(Runtime& runtime, std::shared_ptr<FileStore> store, Callback<ShardId> on_change,
                   Function<uint64_t()> bytes_per_second, size_t files_at_once)
    : runtime_(runtime),
      store_(std::move(store)),
      on_change_(std::move(on_change)),
      bytes_per_second_(std::move(bytes_per_second)),
      files_at_once_(files_at_once),
      start_(runtime, [this] { StartNext(); }) {}

std::shared_ptr<const Scrubber::Job> Scrubber::Check(ShardId shard, const std::vector<FileInfo>& files, Task done) {
  auto job = std::make_shared<Job>(Job{shard, {files.begin(), files.end()}, std::move(done)});
  jobs_.push_back(job);
  start_.Request();
  return job;
}

void Scrubber::Doubt(const Item& item) {
  const auto same = [&item](const auto& job) {
    return job->shard == item.shard && std::ranges::count(job->files, item.file) > 0;
  };
  if (doubts_.size() >= kMaxDoubted || std::ranges::any_of(doubts_, same)) return;
  doubts_.push_back(Check(item.shard, {item.file}, [this, shard = item.shard] {
    doubts_.pop_front();
    on_change_(shard);
  }));
}

void Scrubber::StartNext() {
  while (under_way_ < files_at_once_ && !jobs_.empty()) {
    const std::shared_ptr<Job> job = jobs_.front().lock();
    const bool empty = job && job->files.empty();
    if (!job || job->begun + 1 >= job->files.size()) jobs_.pop_front();
    if (empty) job->done();
    if (!job || empty) continue;
    ++under_way_;
    Begin(job, FileInfo(job->files[job->begun++]));
  }
}

void Scrubber::Begin(const std::shared_ptr<Job>& job, const FileInfo& file) {
  const auto stored = job ? store_->Find(job->shard, file.id) : nullptr;
  if (!stored || (stored->damaged() && !stored->doubted())) return End(job, file);
  Step(std::make_shared<Reading>(Reading{job, {job->shard, file}, stored, stored->doubted(), stored->Verifier(file)}));
}

void Scrubber::End(const std::weak_ptr<Job>& of, const FileInfo& file) {
  --under_way_;
  start_.Request();
  const std::shared_ptr<Job> job = of.lock();
  if (!job) return;
  job->files.erase(std::ranges::find(job->files, file));
  --job->begun;
  if (job->files.empty()) job->done();
}

void Scrubber::Step(const std::shared_ptr<Reading>& reading) {
  Duration wait{};
  if (bytes_per_second_) {
    wait = limiter_.Book(runtime_.Now(), std::min(kStepBytes, reading->item.file.bytes),
                         std::max(kLeastBytesPerSecond, bytes_per_second_()));
  }
  runtime_.After(wait, life_.Bind([this, reading] {
    runtime_.Compute(
        Pool::kCopy, [reading] { return reading->verify(kStepBytes); },
        life_.Bind([this, reading](const Result<bool>& outcome) {
          if (outcome != false) return OnRead(*reading, outcome);
          reading->job.expired() ? End(reading->job, reading->item.file) : Step(reading);
        }));
  }));
}

void Scrubber::OnRead(const Reading& reading, const Result<bool>& outcome) {
  const auto& [shard, file] = reading.item;
  // A lack of descriptors has shown nothing either way.
  if (!outcome && !reading.stored->damaged()) {
    return runtime_.After(kRetryPause,
                          life_.Bind([this, job = reading.job, item = reading.item] { Begin(job.lock(), item.file); }));
  }
  if (outcome) {
    runtime_.Count("deep.files_scrubbed");
    runtime_.Count("deep.scrubbed_bytes", file.bytes);
    if (reading.was_doubted && !reading.stored->damaged()) {
      runtime_.Count("deep.doubts_ended");
      store_->StopReceiving(shard, file.id);
      on_change_(shard);
    }
  } else if (!reading.was_doubted || !reading.stored->doubted()) {
    runtime_.Count("deep.scrub_found_damage");
    runtime_.Log(Severity::kWarning, fmt::format("shard {}: {}", shard, outcome.error().message));
    on_change_(shard);
  }
  End(reading.job, file);
}

}  // namespace tercet::deep
