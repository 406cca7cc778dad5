#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "deep/common/pacing.h"
#include "runtime/schedule.h"
#include "store/file_store.h"

namespace tercet::deep {

// Reads files from the disk against their hashes, so that the store marks the bad ones damaged, and ends
// its doubt of the good ones.
class Scrubber {
 public:
  struct Item {
    ShardId shard = 0;
    FileInfo file;
  };

  // It is carried out for as long as its caller keeps it.
  struct Job {
    ShardId shard = 0;
    std::deque<FileInfo> files;  // Those that are left, with those under way. Each that goes is sound or marked.
    Task done;
    size_t begun = 0;  // So many of the first are under way.
  };

  // `on_change` runs when a file has been found bad, or good again. With no `bytes_per_second` it goes at full speed.
  Scrubber(Runtime& runtime, std::shared_ptr<FileStore> store, Callback<ShardId> on_change,
           Function<uint64_t()> bytes_per_second = {}, size_t files_at_once = 1);

  // Jobs are begun in order. `done` runs in a later task.
  [[nodiscard]] std::shared_ptr<const Job> Check(ShardId shard, const std::vector<FileInfo>& files, Task done);
  // Checks one file. Ignored if many are waiting: whoever doubts the file will say so again.
  void Doubt(const Item& item);

 private:
  struct Reading;

  void StartNext();
  void Begin(const std::shared_ptr<Job>& job, const FileInfo& file);
  void End(const std::weak_ptr<Job>& of, const FileInfo& file);
  void Step(const std::shared_ptr<Reading>& reading);
  void OnRead(const Reading& reading, const Result<bool>& outcome);

  Runtime& runtime_;
  std::shared_ptr<FileStore> store_;
  Callback<ShardId> on_change_;
  Function<uint64_t()> bytes_per_second_;
  const size_t files_at_once_;
  size_t under_way_ = 0;
  std::deque<std::weak_ptr<Job>> jobs_;  // Those that may have a file to begin.
  std::deque<std::shared_ptr<const Job>> doubts_;
  RateLimiter limiter_;
  Deferred start_;
  Lifetime life_;
};

}  // namespace tercet::deep
