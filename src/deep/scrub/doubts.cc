#include "deep/scrub/doubts.h"

#include <algorithm>

#include "deep/common/files.h"

namespace tercet::deep {
namespace {

constexpr Duration kLeastPause = 1s;

}  // namespace

void Doubts::Tick() {
  const Instant now = runtime_.Now();
  const uint64_t damages = store_->damages();
  if (damages == damages_without_doubt_) return;
  // Another node's copy is the better cure, so it gets a head start.
  if (next_pass_ == Instant()) next_pass_ = now + kLeastPause;
  if (searching_ || !jobs_.empty() || now < next_pass_) return;
  searching_ = true;
  // With millions of files, that takes too long for the loop.
  runtime_.Compute(
      Pool::kCopy, [store = store_] { return store->DoubtedShards(); },
      life_.Bind([this, damages](const std::vector<ShardId>& shards) {
        searching_ = false;
        next_pass_ = Instant();
        if (shards.empty()) damages_without_doubt_ = damages;
        Check(shards);
      }));
}

void Doubts::Check(const std::vector<ShardId>& shards) {
  const Instant now = runtime_.Now();
  for (const ShardId shard : shards) {
    const Manifest* manifest = manifest_of_(shard);
    if (manifest == nullptr) continue;
    std::vector<FileInfo> files = FilesOf(*manifest);
    std::erase_if(files, [&](const FileInfo& file) {
      const auto stored = store_->Find(shard, file.id);
      return !stored || !stored->doubted();
    });
    jobs_.push_back(scrubber_.Check(shard, files, [this, began = now, count = jobs_.size() + 1] {
      if (count < jobs_.size()) return;
      jobs_.clear();
      // A disk that stays bad is left in peace half of the time.
      next_pass_ = runtime_.Now() + std::max(kLeastPause, runtime_.Now() - began);
    }));
  }
}

}  // namespace tercet::deep
