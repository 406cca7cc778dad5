#pragma once

// What the simulated disks really have, whatever any process believes.

#include <set>
#include <string>

#include "deep/manifest.h"
#include "whole/harness/cluster.h"

namespace tercet::whole {

// The shard's finished deep files on a node's disk.
std::set<FileId> FilesOnDisk(Cluster& cluster, const std::string& node, ShardId shard);

// The files of the newest manifest of the shard that a running holder has saved.
std::set<FileId> ListedFiles(Cluster& cluster, ShardId shard);

// The running nodes that have the file on their disks.
std::vector<std::string> NodesWith(Cluster& cluster, ShardId shard, FileId file);

// Holds status to the disks: as many shards as have a file on one running machine only, or in one zone only, must be
// counted as such. It watches for a few seconds, in which no fault may begin or end.
Result<> AuditStatus(Cluster& cluster);

}  // namespace tercet::whole
