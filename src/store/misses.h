#pragma once

#include <memory>
#include <span>
#include <vector>

#include "store/local_file.h"

namespace tercet {

// The pieces of files that one search did not find in memory. They are fetched together with those of other searches,
// and the search is then repeated. It belongs to one thread at a time.
class Misses {
 public:
  // Its pieces never take more than this.
  explicit Misses(uint64_t most_bytes = UINT64_MAX) : room_(most_bytes) {}

  // Fills `into` if a piece that has been fetched covers it.
  bool Supply(const LocalFile& file, uint64_t offset, std::span<char> into) const;
  // Returns false if it has no room for another piece. Up to `ahead` more bytes are fetched with it.
  bool Note(const LocalFile& file, uint64_t offset, size_t bytes, size_t ahead);
  // How many pieces have been noted since the last fetch.
  size_t pending() const { return pieces_.size() - fetched_; }

  // Blocks. A piece that can't be read stays missing, and a blocking search then meets the error itself.
  static void Fetch(Disk& disk, std::span<Misses> all);

 private:
  struct Piece {
    std::shared_ptr<const LocalFile> file;
    uint64_t offset = 0;
    size_t bytes = 0;
    std::unique_ptr<char[]> content;  // Null until it has been read.
  };

  const Piece* Find(const LocalFile& file, uint64_t offset, size_t bytes) const;

  std::vector<Piece> pieces_;
  size_t fetched_ = 0;
  uint64_t room_;
};

}  // namespace tercet
