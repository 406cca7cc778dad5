#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "base/units.h"

namespace tercet {

using Chunk = std::unique_ptr<char[]>;

// Keeps the full-size chunks of flushed memtables for the next ones, which saves a page fault for each 4 KiB written.
// Thread-safe, since a worker may be the last to let go of a memtable's bytes.
class ChunkPool {
 public:
  static constexpr size_t kChunkBytes = 256 * kKiB;

  // Chunks beyond `spare_bytes` go back to the allocator.
  explicit ChunkPool(uint64_t spare_bytes) : capacity_(spare_bytes / kChunkBytes) {}

  Chunk Take();
  void Give(Chunk chunk);

 private:
  const size_t capacity_;
  std::mutex mutex_;
  std::vector<Chunk> spare_;
};

// Memory that is handed out in order and freed all at once. Chunks start small and grow with the total, so that an
// idle shard costs little. Only the loop allocates; any thread may read what was written, and destroy the arena.
class Arena {
 public:
  explicit Arena(std::shared_ptr<ChunkPool> pool) : pool_(std::move(pool)) {}
  ~Arena();

  // An allocation of up to this size follows the last one that came from the current chunk.
  size_t room() const { return room_; }
  const char* next() const { return next_; }
  uint64_t bytes() const { return bytes_; }
  char* Allocate(size_t size);

 private:
  std::shared_ptr<ChunkPool> pool_;
  std::vector<Chunk> pooled_;
  std::vector<Chunk> others_;
  char* next_ = nullptr;
  size_t room_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace tercet
