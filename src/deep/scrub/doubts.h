#pragma once

#include <memory>
#include <vector>

#include "deep/common/manifest.h"
#include "deep/scrub/scrubber.h"

namespace tercet::deep {

// Reads again and again the files that a disk's error has put in doubt, until each is sound, damaged or replaced.
class Doubts {
 public:
  Doubts(Runtime& runtime, std::shared_ptr<const FileStore> store, Scrubber& scrubber,
         Function<const Manifest*(ShardId)> manifest_of)
      : runtime_(runtime), store_(std::move(store)), scrubber_(scrubber), manifest_of_(std::move(manifest_of)) {}

  void Tick();

 private:
  void Check(const std::vector<ShardId>& shards);

  Runtime& runtime_;
  const std::shared_ptr<const FileStore> store_;
  Scrubber& scrubber_;
  Function<const Manifest*(ShardId)> manifest_of_;
  uint64_t damages_without_doubt_ = 0;  // The store's count, when it last had no doubted file.
  std::vector<std::shared_ptr<const Scrubber::Job>> jobs_;
  Instant next_pass_;
  bool searching_ = false;
  Lifetime life_;
};

}  // namespace tercet::deep
