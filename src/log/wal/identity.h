#pragma once

#include <string>
#include <vector>

#include "base/v1/records.h"
#include "base/version.h"
#include "cluster/cluster_map.h"
#include "log/wal/sync_watermark.h"
#include "runtime/disk.h"

namespace tercet {

// Whose data folder this is.
struct Identity {
  using V1 = v1::Identity;
  std::string name;
  Role role = Role::kWrite;
  uint64_t cluster_id = 0;
  uint32_t shard_count = 0;
  // The processes whose log this folder has kept, with no loss that anyone noticed. A node vouches only for these, so
  // an empty, foreign or damaged folder, or an image from an earlier boot, answers "unknown" rather than "it ends
  // here".
  std::vector<Incarnation> incarnations;
  std::vector<NodeInfo> founders;  // See ControlLink::Options.
  Version version = 0;  // The cluster's, as far as this node knows. Zero in a folder as release 0.1.0 left it.
  // Those of `incarnations` that stopped in order, and left the exact end of their log on record. No image from their
  // lifetime has this, and no last write of theirs can pass for a torn one.
  std::vector<Incarnation> finished;
  // The machine that it counted as on that boot of that host. etcd may forget it, and the host's other nodes keep it.
  uint64_t kernel = 0;
  std::string machine;
  std::vector<SyncWatermark> log_ends;  // Where the next start found the log of each of `incarnations` to end.
};

// For a start, before the new process is listed: `position` is where the log was found to end.
void NoteLogEnd(Identity& identity, LogPosition position);

// A missing or damaged file gives an empty identity.
Result<Identity> LoadIdentity(Disk& disk);
Result<> SaveIdentity(Disk& disk, const Identity& identity);

}  // namespace tercet
