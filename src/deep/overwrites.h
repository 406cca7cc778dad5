#pragma once

#include <map>
#include <optional>
#include <span>

#include "runtime/runtime.h"
#include "store/file_store.h"

namespace tercet::deep {

// The OverwritingShare of each of a shard's runs, which tells a shard that grows from one that collects garbage. Each
// is sampled once, on a worker: merges of the runs under it do not change it.
class Overwrites {
 public:
  // `on_sampled` runs when ShareOf has a new answer.
  Overwrites(Runtime& runtime, std::shared_ptr<FileStore> store, ShardId shard, Task on_sampled)
      : runtime_(runtime), store_(std::move(store)), shard_(shard), on_sampled_(std::move(on_sampled)) {}

  // For the first of `runs`, which go on to the oldest. Nothing while it is being sampled, and 1 if it can't be.
  std::optional<double> ShareOf(std::span<const RunInfo> runs);
  void ForgetAllBut(std::span<const RunInfo> runs);

 private:
  Runtime& runtime_;
  std::shared_ptr<FileStore> store_;
  ShardId shard_;
  Task on_sampled_;
  std::map<FileId, std::optional<double>> shares_;  // By table.
  Lifetime life_;
};

}  // namespace tercet::deep
