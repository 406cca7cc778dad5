#include "deep/scrubber.h"

#include <fmt/core.h>

#include <algorithm>

#include "deep/files.h"

namespace tercet::deep {
namespace {

constexpr uint64_t kStepBytes = 1 * kMiB;
constexpr uint64_t kLeastBytesPerSecond = 4 * kMiB;
constexpr size_t kMaxDoubted = 64;

}  // namespace

Scrubber::Scrubber(Runtime& runtime, std::shared_ptr<FileStore> store, Callback<ShardId> on_damage)
    : runtime_(runtime), store_(std::move(store)), on_damage_(std::move(on_damage)) {}

void Scrubber::Doubt(const Item& item) {
  if (doubted_.size() < kMaxDoubted && std::ranges::find(doubted_, item) == doubted_.end()) doubted_.push_back(item);
  StartNext();
}

void Scrubber::Sweep(std::deque<Item> items, Duration period) {
  const auto bytes = static_cast<double>(store_->total_bytes());
  const auto rate = static_cast<uint64_t>(bytes / std::max(Seconds(period), 1.0));
  sweep_bytes_per_second_ = std::max(kLeastBytesPerSecond, rate);
  swept_ = std::move(items);
  StartNext();
}

void Scrubber::StartNext() {
  while (!busy_ && !(doubted_.empty() && swept_.empty())) {
    const bool paced = doubted_.empty();
    std::deque<Item>& queue = paced ? swept_ : doubted_;
    const Item item = queue.front();
    queue.pop_front();
    const auto stored = FindSound(*store_, item.shard, item.file);
    if (!stored) {
      if (!paced) on_damage_(item.shard);
      continue;
    }
    busy_ = true;
    auto verify = [stored, step = stored->Verifier(item.file)](uint64_t bytes) mutable { return step(bytes); };
    Step(item, std::make_shared<Verifier>(std::move(verify)), paced);
  }
}

void Scrubber::Step(const Item& item, const std::shared_ptr<Verifier>& verifier, bool paced) {
  auto done = life_.Bind([this, item, verifier, paced](const Result<bool>& finished) {
    if (finished && !*finished) {
      Step(item, verifier, paced);
      return;
    }
    runtime_.Count(finished ? "deep.files_scrubbed" : "deep.scrub_found_damage");
    if (!finished) {
      runtime_.Log(Severity::kWarning, fmt::format("shard {}: {}", item.shard, finished.error().message));
      on_damage_(item.shard);
    }
    busy_ = false;
    StartNext();
  });
  const uint64_t bytes = std::min(kStepBytes, item.file.bytes);
  const Duration wait = paced && doubted_.empty() ? limiter_.Book(runtime_.Now(), bytes, sweep_bytes_per_second_) : 0ns;
  runtime_.After(wait, life_.Bind([this, verifier, done = std::move(done)]() mutable {
    runtime_.Compute(
        Pool::kCopy, [verifier] { return (*verifier)(kStepBytes); }, std::move(done));
  }));
}

}  // namespace tercet::deep
