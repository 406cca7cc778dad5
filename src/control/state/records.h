#pragma once

// What controllers keep in etcd.

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/codec.h"
#include "base/v1/records.h"
#include "base/version.h"
#include "cluster/cluster_map.h"
#include "cluster/site.h"
#include "control/etcd/registry.h"
#include "control/state/order_book.h"
#include "control/state/ration.h"

namespace tercet::control {

inline constexpr std::string_view kElectionPrefix = "/tercet/election/";
inline constexpr std::string_view kStatePrefix = "/tercet/state/";

struct ClusterRecord {
  using V1 = v1::ClusterRecord;
  uint64_t cluster_id = 0;
  uint32_t shard_count = 0;
  // False after a rebuild in which no node could say which other nodes there are.
  bool knows_all_nodes = true;
  uint64_t secret_check = 0;  // See ClusterMemory::Signed. Zero: unknown.
  Version version = 0;        // Zero in the record as release 0.1.0 left it.
  // Every shard has served, so none may ever be started empty. Controllers keep this in their folders too.
  bool has_served = false;
  SharedSettings settings;
  // Since a rebuild, some controller has yet to show its list of nodes, which alone may have one that is down.
  bool lacks_lists = false;
};

struct NodeRecord {
  using V1 = v1::NodeRecord;
  NodeInfo info;                        // `up` is not kept.
  bool placeholder = false;             // A placement names it, and nothing else is known of it.
  bool draining = false;                // The order book overrules this.
  bool removed = false;                 // Keeps `info.process` out, if that still runs.
  uint64_t kernel = 0;                  // As in CheckIn.
  Build build;                          // Of the latest process, if that has reported.
  std::string address_fault;            // Why it can't be reached at its address, if it can't.
  GivenSettings given;                  // To the latest process, if that has reported.
  std::vector<Address> lease_granters;  // The --control of the latest process, once a lease binds that.
  std::optional<Site> site;             // As in CheckIn.
  std::vector<Process> ended;           // The last few that are known to have ended, since another took their address.
  uint64_t absent_seconds = 0;          // For how long a holder has been down since it last had all its files.
  bool emptied = false;                 // Before it was removed, it erased all files that had held data.
  Ration ration;                        // Of the latest process.
};

struct ShardRecord {
  using V1 = v1::ShardRecord;
  ShardId shard = 0;
  std::optional<Placement> active;
  std::optional<Proposal> proposal;
  std::vector<NodeId> former_nodes;  // Unused.
  CommitPoint reached;               // When the record was last written.
  uint64_t given_up = 0;             // Its entry in EpochFloors.
};

struct Records {
  std::optional<ClusterRecord> cluster;
  std::vector<NodeRecord> nodes;
  std::vector<ShardRecord> shards;
  OrderBook orders;
};

std::string ClusterKey();
std::string OrdersKey();
std::string NodesPrefix();
std::string NodeKey(NodeId node);
std::string ShardKey(ShardId shard);

inline constexpr char kRecordVersion = 2;

template <class T>
std::string EncodeRecord(const T& record) {
  return kRecordVersion + Encode(record);
}

template <class T>
Result<T> DecodeRecord(const Registry::Item& item) {
  if (item.value.empty() || item.value.front() < 1 || item.value.front() > kRecordVersion) {
    return Fail(Code::kCorrupt, "etcd's key " + item.key +
                                    " has a format that this version of Tercet does not know: run a newer controller");
  }
  return Decode<T>(Bytes(item.value.substr(1))).map_error([&](const Error&) {
    return Error{Code::kCorrupt, "etcd's key " + item.key + " is damaged: delete it, and it is rebuilt from the nodes"};
  });
}

// Reads the keys under kStatePrefix.
Result<Records> ParseRecords(const std::vector<Registry::Item>& items);

}  // namespace tercet::control
