#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"

namespace tercet {

// Least recently used blocks go first, but guides (indexes and filters) stay longer than data, and data never takes
// the last quarter of the budget from them. Blocks of files that are gone simply age. Thread-safe.
class BlockCache {
 public:
  struct Key {
    uint64_t file = 0;  // From NewFile.
    uint64_t offset = 0;

    friend bool operator==(const Key&, const Key&) = default;
  };
  enum class Class : uint8_t { kData, kGuide };

  explicit BlockCache(uint64_t budget_bytes);
  ~BlockCache();

  // Names one copy of a file, so that a repaired copy never meets the blocks of a bad one.
  uint64_t NewFile() { return next_file_++; }

  std::optional<Bytes> Find(Key key);
  // Calls `use` under a lock if the block is here, which for a glance costs less than taking a reference.
  bool Peek(Key key, absl::FunctionRef<void(std::string_view)> use);
  // Starts to fetch the key's entry, and takes no lock.
  void Prefetch(Key key) const;
  // Where the block lies, or empty. Only for prefetching: its bytes may go at any time.
  std::string_view Locate(Key key);
  // Does nothing if the key is present, or the block is too large for the budget.
  void Insert(Key key, Class kind, Bytes block);
  // Inserts a data block if there is room, or if it was offered a short while ago too. Reads that are spread too widely
  // to gain from the cache then seldom pay for an eviction, while a block that is hot soon gets in.
  void Offer(Key key, const Bytes& block);
  uint64_t bytes() const;
  // Leaves this much of the budget to others from now on, but never its last quarter.
  void Lend(uint64_t bytes);

 private:
  class Stripe;
  Stripe& StripeOf(Key key) const;

  std::vector<std::unique_ptr<Stripe>> stripes_;
  std::atomic<uint64_t> next_file_ = 0;
};

}  // namespace tercet
