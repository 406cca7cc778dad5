#pragma once

#include <map>
#include <optional>

#include "base/v1/records.h"
#include "cluster/placement.h"
#include "deep/manifest.h"
#include "runtime/runtime.h"

namespace tercet::deep {

struct SavedManifest {
  using V1 = v1::SavedManifest;
  Epoch epoch;  // That published it.
  Manifest manifest;
};

// A holder's copy of each shard's last manifest, in one small file each. It lets a restarted holder answer reads at
// once. It is written late and may be old or absent, so nothing is ever deleted on its word.
class SavedManifests {
 public:
  static constexpr uint32_t kFormatVersion = 1;

  explicit SavedManifests(Runtime& runtime) : runtime_(runtime) {}

  // Blocks. Skips damaged files, and halts the process at a format that it does not know.
  std::map<ShardId, SavedManifest> Load();
  // An empty `saved` removes the shard's file.
  void Set(ShardId shard, std::optional<SavedManifest> saved);

 private:
  using Changes = std::map<ShardId, std::optional<SavedManifest>>;

  void WriteSoon();
  // Blocks. Returns the changes that failed.
  static Changes Write(Disk& disk, Changes changes);

  Runtime& runtime_;
  Changes unwritten_;
  bool writing_ = false;
  Lifetime life_;
};

}  // namespace tercet::deep
