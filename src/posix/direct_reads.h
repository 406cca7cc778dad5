#pragma once

#include <cstdint>
#include <span>

#include "posix/fd.h"

// Reads past the page cache, which for a batch of small ones cost a third of the CPU. See journal/cold-reads.md.
namespace tercet::posix {

// A second view of an open file, for one that is mostly not cached. Thread-safe.
class ColdView {
 public:
  // It is `usable` unless the process is short of descriptors or mappings, or the file system has no direct I/O.
  explicit ColdView(int fd);
  ColdView(const ColdView&) = delete;
  ColdView& operator=(const ColdView&) = delete;
  ~ColdView();

  bool usable() const { return map_ != nullptr; }
  int direct_fd() const { return direct_.get(); }
  // Whether the kernel lacks the range's first or last page. Unlike a read that refuses to wait, it starts no I/O.
  bool Lacks(uint64_t offset, uint64_t size) const;

 private:
  Fd direct_;
  char* map_ = nullptr;  // Never touched: it is only what mincore is asked about.
  size_t bytes_ = 0;
};

struct DirectRead {
  int fd = -1;  // Opened for direct I/O.
  uint64_t offset = 0;
  std::span<char> into;  // Neither has to be aligned.
  bool* done = nullptr;  // Set if `into` was filled.
};

// Blocks. Gives the disk all of them at once.
void ReadDirect(std::span<const DirectRead> reads);

}  // namespace tercet::posix
