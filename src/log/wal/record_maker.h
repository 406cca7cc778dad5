#pragma once

#include <span>

#include "base/buffer.h"
#include "base/compression.h"
#include "log/wal/record.h"

namespace tercet {

// A scratch buffer that one huge batch has made larger is let go.
inline constexpr size_t kKeptScratchBytes = 1 * kMiB;

// Makes a node's records of writes. Small ones lie back to back in a shared block.
class RecordMaker {
 public:
  // Copies `batch`. With `pack` the record is compressed if that pays. It then holds on to `keeper`, if there is one,
  // and refers to `batch` in place of expanding it again.
  Record Make(std::string_view batch, bool pack, ShardId shard, Epoch epoch, LogIndex index,
              std::string_view receipts = {}, std::shared_ptr<const void> keeper = nullptr);

 private:
  // The next bytes of `block_`, or of a new one.
  char* Room(size_t bytes);
  // Returns the size of the packed body, or zero if that does not pay.
  size_t Pack(std::string_view batch, char* into);

  Compressor compressor_;
  Buffer packed_;
  Bytes block_;
  std::span<char> room_;
};

}  // namespace tercet
