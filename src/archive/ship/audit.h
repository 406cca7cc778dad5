#pragma once

// Checks that a reader would find what a backup takes to be archived. It lists the files, and reads the bases and the
// heads of the log objects, so it misses only damage inside files and sections. Calls block.

#include <map>

#include "archive/repository.h"

namespace tercet::archive {

struct Flaw {
  Error error;
  UnixMs from = 0;      // The first second that it costs.
  bool forked = false;  // As in History.
};

struct Findings {
  std::map<ShardId, Flaw> flaws;
  uint64_t objects = 0;  // About how many it looked at.
};

// Whether each base has its files, and the log leads from it to its position.
Result<Findings> AuditRoutes(const Repository& place, std::span<const Snapshot::Shard> shards);

struct Claim {
  ShardId shard = 0;
  Chain chain;
  Position end;
};

// The same, from the latest base of each chain.
Result<Findings> AuditChains(const Repository& place, const std::vector<Claim>& claims);

}  // namespace tercet::archive
