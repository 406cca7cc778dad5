#pragma once

// Every struct that release 0.1.0 stored on a disk or in etcd, as it was then. Never change this file. Today's struct
// of the same name starts with the same fields, and names its ancestor with `using V1`.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace tercet::v1 {

struct Process {
  uint64_t node, incarnation, machine;
};
struct Address {
  std::string host;
  uint16_t port;
};
struct NodeInfo {
  Process process;
  std::string name, machine;
  uint8_t role;
  Address address;
  bool up;
};
struct Epoch {
  uint64_t number, nonce;
};
struct Placement {
  Epoch epoch;
  std::vector<Process> members, backups, mergers;
};

// In a node's folder.

struct Identity {
  std::string name;
  uint8_t role;
  uint64_t cluster_id;
  uint32_t shard_count;
  std::vector<uint64_t> incarnations;
  std::vector<NodeInfo> founders;
};

// In the log.

struct Checkpoint {
  uint64_t covered;
  std::string manifest;
};
struct Span {
  Epoch epoch;
  uint64_t first;
  std::vector<uint64_t> keepers;
};
struct Lineage {
  std::vector<Span> spans;
};
struct Opening {
  Placement placement;
  Lineage lineage;
  uint64_t copy_after;
  Checkpoint checkpoint;
  bool salvaged;
};
struct ShardMemory {
  std::optional<Placement> active;
  uint64_t trimmed;
  std::vector<Placement> proposals;
};

// In checkpoints, and in a holder's folder.

struct FileId {
  uint64_t maker, number;
};
struct FileInfo {
  FileId id;
  uint64_t bytes, hash;
};
struct ValueFileUse {
  FileInfo file;
  uint64_t live_bytes;
};
struct RunInfo {
  uint64_t after, upto;
  FileInfo table;
  std::vector<ValueFileUse> values;
  uint64_t entries, tombstones;
};
struct Manifest {
  uint64_t version, covered;
  std::vector<RunInfo> runs;
  std::vector<uint64_t> sources;
};
struct SavedManifest {
  Epoch epoch;
  Manifest manifest;
};

// In etcd. A controller's folder has a ClusterRecord too.

struct ClusterRecord {
  uint64_t cluster_id;
  uint32_t shard_count;
  bool knows_all_nodes;
};
struct NodeRecord {
  NodeInfo info;
  bool placeholder, draining, removed;
};
struct Proposal {
  Placement next;
  bool await_owner;
  uint8_t waiver;
};
struct ShardRecord {
  uint32_t shard;
  std::optional<Placement> active;
  std::optional<Proposal> proposal;
};
struct Claim {
  uint64_t controller;
  Address address;
  uint64_t audience;
};

}  // namespace tercet::v1
