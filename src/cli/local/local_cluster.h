#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "posix/places/s3_options.h"

// A whole cluster on one machine, kept in one folder. Each of these prints what it did. They take turns through a lock
// in the folder.
namespace tercet::cli {

// The shape of a new cluster. An existing one keeps its own.
struct LocalShape {
  static constexpr uint32_t kDefaultNodes = 2;
  // Fewer than a deployment has, since one machine has room for few nodes and pays for every copy of each shard.
  static constexpr uint32_t kDefaultShards = 64;

  std::optional<uint32_t> port;
  std::optional<uint32_t> shards;
  std::optional<uint32_t> write;
  std::optional<uint32_t> merge;
  std::optional<uint32_t> backup;
  std::optional<uint32_t> control;
  std::optional<uint32_t> gateway;
  bool tls = false;
  std::optional<uint32_t> zones;   // An existing cluster takes these too: its nodes restart into them, one by one.
  std::optional<uint64_t> memory;  // For each node that starts from now on.
  S3Options s3;                    // If it has an endpoint, for the backups that start from now on.
  std::string users_file;          // If there is one, for the processes that start from now on.
};

// Starts whatever is not running, and returns once every shard serves.
Result<> LocalUp(const std::string& dir, const LocalShape& shape, const std::vector<std::string>& settings,
                 Duration patience);
// In these two, `settings` are for that process alone, and are remembered.
Result<> LocalAdd(const std::string& dir, const std::string& role, const std::vector<std::string>& settings);
// A gateway that runs is replaced by a new process, which takes its clients over.
Result<> LocalStart(const std::string& dir, const std::string& name, const std::vector<std::string>& settings);
Result<> LocalDown(const std::string& dir);
// Stops a gateway, or a node that the cluster has removed, and takes it off the list.
Result<> LocalForget(const std::string& dir, const std::string& name);

}  // namespace tercet::cli
