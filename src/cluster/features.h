#pragma once

// The gate for new formats. Whatever a process stores or sends that an older program could not safely ignore is named
// here, and is written only once `tercet upgrade` has brought the cluster to its version. Until then the cluster may
// hold older programs, and may go back to them.

#include "base/version.h"

namespace tercet::features {

struct Feature {
  Version since;

  // `cluster` is ControlLink::version() in a node, and Upgrader::Settled() in a controller. It never falls.
  constexpr bool In(Version cluster) const { return cluster >= since; }
};

// Settings that decide answers are the cluster's, and are kept in etcd.
inline constexpr Feature kClusterSettings{3};

// A version's life is counted in the time that a shard's owner has measured.
inline constexpr Feature kMeasuredTime{3};

// An owner serves only while it holds a lease from the controllers.
inline constexpr Feature kOwnerLease{3};

// Nodes store how far their peers have synced their logs.
inline constexpr Feature kSyncWatermarks{3};

// Each sync of the log leaves a second trace on the disk.
inline constexpr Feature kLogEndMarks{3};

// Nodes serve gateways over links of their own.
inline constexpr Feature kGatewayLinks{3};

// Records and checkpoints hold the receipts of gateways' writes.
inline constexpr Feature kReceipts = kGatewayLinks;

// Shards log the time of day, and values may expire by it.
inline constexpr Feature kWallTime{3};

// Owners log the start of each second, and backups ship the log to an archive.
inline constexpr Feature kArchive{3};

// An owner hands a shard's top over before a planned move.
inline constexpr Feature kShortenLog{3};

// A backup tells an owner that replays its log how high the versions there are.
inline constexpr Feature kCeilingLoans{3};

// A manifest may close its shard to clients, and runs may come from an archive.
inline constexpr Feature kRestore{3};

// A manifest may ask for the merges of a purge.
inline constexpr Feature kPurge{3};

// A table holds its run's entry for a manifest.
inline constexpr Feature kRunLabels{4};

// Each base and snapshot in an archive has a mark, which a sweep removes first.
inline constexpr Feature kArchiveMarks{4};

// Holders tell write nodes how much room they have.
inline constexpr Feature kDebtRoom{4};

// A node with no byte free saves its marks in a spare file.
inline constexpr Feature kMarksSpare{4};

// Merges may drop the keys that a hand-off deletes before there is room for that hand-off.
inline constexpr Feature kEarlyDeletions{4};

// A cluster stops taking writes when it finds a standby's fence in its archive, and reports which demotions that has.
inline constexpr Feature kSiteFences{4};

// A standby's time of day may fall when it is loaded again.
inline constexpr Feature kStandbySetBack{4};

// Orders to drain are numbered, and controllers keep them in their folders too.
inline constexpr Feature kNumberedDrains{4};

// A source may take writes only under a lease from its archive's place, and logs its length for the standby.
inline constexpr Feature kSourceLease{5};

// Each archived second has an era, which counts the steps back of the cluster's time.
inline constexpr Feature kEras{5};

// An owner has about eight standbys. An older controller would gather them into two again whenever it led.
inline constexpr Feature kEightStandbys{5};

// Holders take the small reads of many shards as one flat batch.
inline constexpr Feature kKeyBatches{5};

// A table that a holder writes has a list of its tags.
inline constexpr Feature kStemLists{5};

// Each backup checks the shards that it ships for a snapshot.
inline constexpr Feature kSharedSnapshotChecks{5};

}  // namespace tercet::features
