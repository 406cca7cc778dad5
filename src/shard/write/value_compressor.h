#pragma once

#include <memory>

#include "base/buffer.h"
#include "shard/common/role.h"

namespace tercet {

// Has workers compress large values with zstd, which would take the loop several times as long as LZ4 does. Whatever
// can't wait for them gets LZ4 on the loop, so busy or stuck workers cost disk bytes and never hold writes up for long.
// journal/zstd.md has the measurements.
class ValueCompressor {
 public:
  struct Job {
    Buffer plain;       // Whole entries.
    Buffer compressed;  // The same entries. They are the worker's until `done`.
    bool done = false;
  };

  // `on_done` runs after each job.
  ValueCompressor(NodeContext& node, Task on_done) : node_(node), on_done_(std::move(on_done)) {}

  // Whether a value should be left plain for now, and go into a job with `other_bytes`.
  bool Takes(size_t value_bytes, size_t other_bytes) const {
    return value_bytes >= LeastBytes() && HasRoomFor(value_bytes + other_bytes);
  }
  std::shared_ptr<Job> Start(Buffer entries);
  // The job's entries with their large values compressed, whether or not it is done.
  Buffer Finish(Job& job);

 private:
  size_t LeastBytes() const { return std::max(node_.settings.zstd_value_bytes, node_.settings.large_value_bytes); }
  bool HasRoomFor(size_t bytes) const;

  NodeContext& node_;
  Task on_done_;
  size_t bytes_with_workers_ = 0;
  Lifetime life_;
};

}  // namespace tercet
