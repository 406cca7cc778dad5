#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "base/units.h"
#include "gateway/client_pools.h"
#include "gateway/cursors.h"
#include "gateway/node_addresses.h"
#include "gateway/positions.h"
#include "gateway/quarantine/crash_search.h"
#include "gateway/quarantine/remote_callers.h"
#include "gateway/quarantine/sender_quarantine.h"
#include "gateway/quarantine/socket_inspector.h"
#include "gateway/thread_packer.h"
#include "resp/commands/keyless.h"

namespace tercet::gateway {

inline constexpr std::string_view kOtherCluster =
    "it is of another cluster; to change clusters, stop the gateway and start it again";

// What the threads of one gateway have in common. Any thread may use any of it.
struct Shared {
  explicit Shared(uint64_t random_id, std::shared_ptr<Positions> table = std::make_shared<Positions>())
      : id(random_id), kept_positions(std::move(table)) {}

  // Whether a node of that cluster may be used. The first cluster that any thread meets is the only one, since the
  // address of a node that has left may come to belong to another. Zero, from a node that does not know yet, passes.
  bool KeepsTo(uint64_t cluster) {
    uint64_t known = 0;
    return cluster == 0 || cluster_id.compare_exchange_strong(known, cluster) || known == cluster;
  }

  bool RefusesWrites(Instant now) const {
    return now < fences->refuse_writes_until.load(std::memory_order_relaxed) ||
           (sibling_crashed && sibling_crashed(now));
  }

  std::optional<resp::link::Presence> PresenceAt(Instant now) const {
    std::optional<resp::link::Presence> told = presence;
    if (!told) return told;
    told->stopped = stopped_cleanly;
    told->cleared = !crash_undecided && !RefusesWrites(now);
    return told;
  }

  const uint64_t id;
  std::atomic<uint64_t> cluster_id = 0;
  const std::shared_ptr<Positions> kept_positions;
  Positions& positions = *kept_positions;
  Cursors cursors{id};
  NodeAddresses node_addresses;
  ThreadLoads thread_loads;
  ClientPools client_pools;
  std::shared_ptr<SenderQuarantine> fences =
      std::make_shared<SenderQuarantine>();  // These two are set before any thread starts.
  std::shared_ptr<SocketInspector> socket_inspector = std::make_shared<SocketInspector>();
  RemoteCallers remote_callers;
  resp::Activity activity;
  std::atomic<size_t> mark_bytes = 0;  // In the RecentWrites of all connections.
  std::atomic<uint64_t> connections = 0;
  std::atomic<uint64_t> connections_received = 0;  // Also the id of the newest client.
  std::atomic<uint64_t> commands_received = 0;     // Each thread adds its own ten times a second.
  std::atomic<bool> has_siblings = false;          // Other processes of the gateway serve too.
  std::optional<resp::link::Presence> presence;    // For the nodes. Set before any thread starts.
  std::atomic<bool> stopping = false;              // It answers no roll call, as its clients are about to go elsewhere.
  std::atomic<bool> stopped_cleanly = false;       // It stands for the presence's `stopped`.
  // Writes wait while the search goes on. If it finds a crash, that is fenced before this is cleared.
  std::atomic<bool> crash_undecided = false;
  CrashSearch crash_search;
  // Whether another process of the gateway has just crashed. Set before any thread starts.
  std::function<bool(Instant now)> sibling_crashed;
  // What INFO tells of the use of memory and CPU. Likewise set first.
  std::function<resp::InfoSections()> usage = [] { return resp::InfoSections(); };
};

}  // namespace tercet::gateway
