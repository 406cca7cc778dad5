#pragma once

#include <algorithm>
#include <vector>

#include "cluster/cluster_map.h"
#include "log/wal/beats.h"
#include "runtime/schedule.h"

namespace tercet {

// Reads whose clients don't wait for each reply, kept until the log's frames next leave this node. Between machines a
// packet costs as much as dozens of reads, and a thin stream of reads would make several for each. Begun beside the
// frames, they share those packets. See journal/reads-ride-along.md.
//
// Only a wide cluster gains enough by that to wait longer than one beat. In a smaller one the reads of a beat already
// share their few links' packets, and a longer wait would make them slower than writes. See journal/slow-seconds.md.
class UnhurriedReads {
 public:
  // `on_release` runs before the reads of each release begin.
  UnhurriedReads(Runtime& runtime, Task on_release)
      : runtime_(runtime), on_release_(std::move(on_release)), release_(runtime, [this] { BeginAll(); }) {}

  // When frames leave: at the latest at the first multiple of `beat` that is `within` away.
  struct Frames {
    Duration beat{};
    Duration within{};
  };

  // `begin` runs at the next Release, or else at the next beat.
  void Add(const ClusterMap& map, Frames frames, Task begin, bool scans = false) {
    if (map.nodes.size() < kNodesOfAWideCluster) frames = {kFlushBeat};
    runtime_.Count("read.unhurried");
    if (added_++ == 0) {
      const Duration late = (SinceBeat(runtime_, frames.beat) + frames.within) % frames.beat;
      runtime_.After(frames.within + frames.beat - late, wait_.Bind([this] { Release(); }));
    }
    (scans || !rest_.empty() ? rest_ : first_keys_).push_back(std::move(begin));
    if (added_ == kWorthPackets) Release();
  }
  // Begins those before the first scan now, since reads keep their order. Returns whether there were any, in
  // which case the release still follows.
  bool BeginFirstKeys() {
    const bool any = !first_keys_.empty();
    Begin(first_keys_);
    return any;
  }
  // Begins them later in this turn of the loop.
  void Release() {
    if (added_ > 0) release_.Request();
  }

 private:
  static constexpr size_t kWorthPackets = 512;

  void BeginAll() {
    wait_.Reset();
    added_ = 0;
    on_release_();
    auto rest = std::exchange(rest_, {});
    Begin(first_keys_);
    Begin(rest);
  }
  static void Begin(std::vector<Task>& reads) {
    for (Task& begin : std::exchange(reads, {})) begin();
  }

  Runtime& runtime_;
  Task on_release_;
  std::vector<Task> first_keys_;
  std::vector<Task> rest_;
  size_t added_ = 0;  // Since the last release.
  Deferred release_;
  Lifetime wait_;
};

}  // namespace tercet
