#pragma once

// Checks that a reader would find what a backup takes to be archived, by reading the log as a reader does. It lists the
// files, and reads the bases and the heads of all backups' log objects, so it misses only damage inside files and
// sections. Calls block.

#include <map>

#include "archive/repository.h"

namespace tercet::archive {

struct Flaw {
  Error error;
  UnixMs from = 0;      // The first second that it costs.
  bool forked = false;  // As in History.
};

using Flaws = std::map<ShardId, Flaw>;
// Hears of each object that a shard's route takes, oldest first.
using OnStep = std::function<void(ShardId, const LogName&)>;

// Whether each base has its files, and the log leads from it to its position.
Result<Flaws> AuditRoutes(const Repository& place, std::span<const Snapshot::Shard> shards, const OnStep& on_step);

struct Claim {
  BaseInfo base;  // The latest that the backup knows of.
  Position end;
  LogName object;  // It has `end`.
};

// The same, from the latest base of each chain.
Result<Flaws> AuditChains(const Repository& place, const std::vector<Claim>& claims, const OnStep& on_step);

}  // namespace tercet::archive
