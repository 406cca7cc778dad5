#pragma once

#include <deque>
#include <memory>

#include "deep/pacing.h"
#include "store/file_store.h"

namespace tercet::deep {

// Reads files against their hashes, one at a time, so that the store marks the bad ones damaged.
class Scrubber {
 public:
  struct Item {
    ShardId shard = 0;
    FileInfo file;

    friend bool operator==(const Item&, const Item&) = default;
  };

  Scrubber(Runtime& runtime, std::shared_ptr<FileStore> store, Callback<ShardId> on_damage);

  // Checks a file next, at full speed. Ignored if many are waiting: whoever doubts the file will say so again.
  void Doubt(const Item& item);
  // Checks `items` slowly, at the rate that gets through the whole store in about `period`. Requires: !sweeping().
  void Sweep(std::deque<Item> items, Duration period);
  bool sweeping() const { return !swept_.empty(); }

 private:
  using Verifier = Function<Result<bool>(uint64_t)>;

  void StartNext();
  void Step(const Item& item, const std::shared_ptr<Verifier>& verifier, bool paced);

  Runtime& runtime_;
  std::shared_ptr<FileStore> store_;
  Callback<ShardId> on_damage_;
  std::deque<Item> doubted_;
  std::deque<Item> swept_;
  uint64_t sweep_bytes_per_second_ = 0;
  RateLimiter limiter_;
  bool busy_ = false;
  Lifetime life_;
};

}  // namespace tercet::deep
