#pragma once

#include <memory>
#include <optional>

#include "deep/common/manifest.h"
#include "deep/scrub/scrubber.h"

namespace tercet::deep {

// A round goes through the shards, and through each one's files, in the order of their ids.
struct ScrubPosition {
  UnixMs began = 0;  // By this machine's wall clock.
  bool finished = false;
  ShardId shard = 0;
  FileId file;  // The first that has not been checked.

  friend bool operator==(const ScrubPosition&, const ScrubPosition&) = default;
};

// Checks every file of a holder once in each period. Its position is saved, so a restart puts nothing off.
class ScrubRounds {
 public:
  struct Hooks {
    Function<const Manifest*(ShardId)> begin_shard;  // Null for a shard that is not held.
    Callback<ShardId> on_change;
  };

  // Blocks, to read the position.
  ScrubRounds(Runtime& runtime, std::shared_ptr<FileStore> store, Duration period, Hooks hooks);

  void Tick();

 private:
  UnixMs WallClock() const;
  uint64_t BytesPerSecond() const;
  void BeginShard();
  void Save();

  Runtime& runtime_;
  std::shared_ptr<FileStore> store_;
  const Duration period_;
  Function<const Manifest*(ShardId)> begin_shard_;
  Scrubber scrubber_;
  ScrubPosition position_;
  std::optional<FileId> interrupted_;  // The last process ended within it.
  Instant next_round_;
  std::shared_ptr<const Scrubber::Job> job_;

  std::optional<ScrubPosition> saved_;
  bool saving_ = false;
  Instant next_save_;
  Lifetime life_;
};

}  // namespace tercet::deep
