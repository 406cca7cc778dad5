#pragma once

#include <list>
#include <mutex>
#include <optional>
#include <vector>

#include "base/units.h"
#include "store/file_name.h"

namespace tercet {

// Files that nobody needs any more, kept for a moment so that new files can be written over them. To free blocks and
// take others costs a disk that discards them nearly as much as the writing, and its syncs wait meanwhile. And ext4
// with no journal may take a millisecond to find an inode for a new file, if many were lately removed.
// Thread-safe.
class Spares {
 public:
  struct Spare {
    FileName name;
    uint64_t bytes = 0;
    Duration born{};  // Of a scratch file: see WriteBehind.
  };

  // Returns the oldest, which are given up to stay within `most_bytes`.
  std::vector<FileName> Add(const Spare& spare, uint64_t most_bytes);
  // The one nearest in size, if that is within a factor of two.
  std::optional<Spare> Take(uint64_t bytes);
  // Counts one round, and gives up those that have waited for `rounds`.
  std::vector<FileName> Expire(uint64_t rounds);
  uint64_t bytes() const;

 private:
  struct Waiting : Spare {
    uint64_t since = 0;
  };

  // Requires the lock.
  FileName Remove(std::list<Waiting>::iterator spare);

  mutable std::mutex mutex_;
  std::list<Waiting> waiting_;  // Oldest first.
  uint64_t bytes_ = 0;
  uint64_t round_ = 0;
};

}  // namespace tercet
