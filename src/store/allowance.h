#pragma once

#include <algorithm>
#include <utility>

#include "store/misses.h"
#include "store/run.h"

namespace tercet {

// What one query may still do. Work is counted in bytes read, expanded or copied, at about a nanosecond each.
class Allowance {
 public:
  static constexpr uint64_t kStepWork = 128;  // Of a look in the cache, or a move of a cursor.

  // `keys` is how many the query names.
  explicit Allowance(Io io, size_t keys = 0) : io_(io), limit_(kLoopWork + std::min(keys * kKeyWork, kLoopWork)) {}

  Result<> Spend(uint64_t work) {
    spent_ += work;
    if (!io_.blocking && spent_ > limit_) return Fail(Code::kWouldBlock, "too much work");
    return {};
  }

  // The caller has paid for the bytes. A miss also fetches up to `ahead` more.
  Result<> Read(const LocalFile& file, uint64_t offset, std::span<char> into, size_t ahead = 0) {
    if (io_.misses != nullptr && io_.misses->Supply(file, offset, into)) return {};
    if (io_.blocking) return file.Read(offset, into);
    Result<> read = file.ReadCached(offset, into);
    if (!read && read.error().code == Code::kWouldBlock && io_.misses != nullptr) {
      noted_ = io_.misses->Note(file, offset, into.size(), ahead);
      incomplete_ = true;
    }
    return read;
  }

  // Whether the last failure was a miss that has been noted. The search then goes on without that piece, to find its
  // other misses, and its answer is `incomplete`.
  bool GoesOn() { return std::exchange(noted_, false); }
  bool incomplete() const { return incomplete_; }

 private:
  static constexpr uint64_t kLoopWork = 256 * kKiB;
  static constexpr uint64_t kKeyWork = 8 * kKiB;  // To read and expand one block.

  const Io io_;
  const uint64_t limit_;
  uint64_t spent_ = 0;
  bool noted_ = false;
  bool incomplete_ = false;
};

}  // namespace tercet
