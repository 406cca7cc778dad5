#pragma once

#include <memory>
#include <vector>

#include "api/backend.h"
#include "base/settings.h"
#include "cluster/control_link.h"
#include "cluster/features.h"
#include "cluster/ownership.h"
#include "cluster/purge.h"
#include "log/logs.h"
#include "log/wal/identity.h"
#include "shard/read/read_queue.h"
#include "store/file_store.h"
#include "time/cluster_clock.h"

namespace tercet {

// What was left of the node's disk a moment ago.
struct DiskLeft {
  bool full = false;   // Only the room that is kept for draining.
  bool spent = false;  // Hardly any of that.
  uint64_t free_bytes = UINT64_MAX;
};

// What every role is given by its node.
struct NodeContext {
  Runtime& runtime;
  const Settings& settings;
  Peers& peers;
  ControlLink& control;
  const ClusterClock& clock;
  const Identity& identity;
  std::shared_ptr<BlockCache> cache;
  uint64_t row_cache_bytes = 0;  // What `cache` leaves of the setting.
  DiskLeft disk;
  bool no_room_for_files = false;  // The disks of the nodes that would hold what is written are full.
  bool no_room_for_log = false;    // Those of the nodes that would log it are.
  bool members_spent = false;      // Those of some shard are. See Leader::members_spent.
  bool leaving = false;
  bool closing = false;  // It is about to stop, whether or not it has handed its shards over.
  ReadMemory reads{runtime};
  std::vector<std::shared_ptr<FileStore>> stores;

  Result<std::shared_ptr<FileStore>> OpenStore(const char* folder, FileStore::Kind kind) {
    auto store = FileStore::Open(runtime, folder, kind, cache);
    if (store) stores.push_back(*store);
    OnVersion();
    return store;
  }
  void OnVersion() const {
    for (const auto& store : stores) {
      store->LabelRuns();
      if (features::kStemLists.In(control.version())) store->ListStems();
    }
  }

  const ClusterMap& map() const { return control.map(); }
  bool no_shard_has_room() const { return disk.full || no_room_for_files || no_room_for_log; }
  bool out_of_room() const { return no_shard_has_room() || members_spent; }
};

class Holder;
class Top;
class Tops;

// The part of a node that differs by role.
class RoleService {
 public:
  virtual ~RoleService() = default;

  virtual Logs& logs() = 0;
  // Null for a merge node.
  virtual Backend* backend() { return nullptr; }
  // Null for a write node.
  virtual Holder* holder() { return nullptr; }

  virtual void OnMapChanged(const std::vector<ShardId>& /*changed*/) {}
  virtual void Describe(NodeReport& report) = 0;

  // The rest is for a purge. This takes the next steps in the shards that it serves, and gives those that are merged.
  virtual std::vector<PurgeGoal> PurgeOwnedShards(uint64_t /*purge*/) { return {}; }
  virtual Top* FindTop(ShardId /*shard*/) { return nullptr; }
  // Asks for an early hand-off. Requires: it has a top of the shard.
  virtual void HurryTop(ShardId /*shard*/) {}
  // Null for a merge node.
  virtual Tops* tops() { return nullptr; }
};

inline constexpr const char* kTopFolder = "top";
inline constexpr const char* kDeepFolder = "deep";

inline Error Moved() { return {Code::kMoved, "another node owns this slot"}; }
inline Error NoMap() { return {Code::kUnavailable, "this node has not heard from a controller yet"}; }
inline Error NoRoom() { return RefusalFor(WriteLimit::kNoRoomForFiles); }
inline Error NoRoomToLog() { return RefusalFor(WriteLimit::kNoRoomForLog); }
inline Error Down() {
  return {Code::kUnavailable, "the slot has no owner that can reach a second machine; see `tercet status`"};
}

}  // namespace tercet
