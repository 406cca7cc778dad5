#pragma once

// What the simulated disks really have, whatever any process believes.

#include <set>
#include <string>

#include "deep/common/manifest.h"
#include "whole/harness/cluster.h"

namespace tercet::whole {

// The shard's finished deep files on a node's disk.
std::set<FileId> FilesOnDisk(Cluster& cluster, const std::string& node, ShardId shard);

// The newest manifest of the shard that a running holder has saved, and its files.
Manifest NewestManifest(Cluster& cluster, ShardId shard);
std::set<FileId> ListedFiles(Cluster& cluster, ShardId shard);

// The running nodes that have the file on their disks.
std::vector<std::string> NodesWith(Cluster& cluster, ShardId shard, FileId file);

// Whether some deep file of the shard is only on the disks of nodes that do not run.
bool HasFileOutOfReach(Cluster& cluster, ShardId shard);

// What an operator does with the files that a salvage made a node keep.
void DeleteSetAside(Cluster& cluster, const std::string& node);

// Whether the other nodes that could keep the log, or those that could keep files, are all in one zone, and this one
// could too and has been in another. Nodes that are down count, and retired ones don't. It may be so whenever
// a machine's nodes disagree on its zone.
bool IsLastOfSecondZone(Cluster& cluster, const std::string& node, const std::set<std::string>& left_out = {});

// Removes a node of a healthy cluster whose holders span two zones, unless that is refused for a reason that the
// simulator sees too. A node that status names as hung or failing is a reason only until `limit`. Each shard's holders
// must span two zones throughout, and so must the disks that have its files when `remove` returns. Only if a salvage
// has run may files that were set aside hold it up, and they are then deleted.
Result<> AuditRemoval(Cluster& cluster, const std::string& node, Duration limit, bool salvaged = false);

// Holds status to the disks: as many shards as have a file on one running machine only, or in one zone only, must be
// counted as such. It watches for a few seconds, in which no fault may begin or end.
Result<> AuditStatus(Cluster& cluster);

// With no fault in force but that some nodes do not run: a shard that serves may go on listing a backup that is down
// beside a free one only if the disks that run have each of its files on two machines. Then audits status.
Result<> AuditWaits(Cluster& cluster);

}  // namespace tercet::whole
