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

// A source may take writes only under a lease from its archive's place, and logs its length for the standby.
inline constexpr Feature kSourceLease{5};

// An owner calls a switch off only once a backup has told it that the archive has the recall.
inline constexpr Feature kArchivedRecalls{6};

// A standby's shard serves no reads between the parts of a large second, and can go back to what it had before them.
inline constexpr Feature kWholeSteps{6};

// Each archived second has an era, which counts the steps back of the cluster's time.
inline constexpr Feature kEras{5};

// An owner's standbys are gathered into one. An older controller would spread them again whenever it led.
inline constexpr Feature kOneStandby{6};

// Holders take the small reads of many shards as one flat batch.
inline constexpr Feature kKeyBatches{5};

// A table that a holder writes has a list of its tags.
inline constexpr Feature kStemLists{5};

// Each backup checks the shards that it ships for a snapshot.
inline constexpr Feature kSharedSnapshotChecks{5};

// A batch names the keys that a write found as it wanted them. The seconds of such a log all have their era.
inline constexpr Feature kNoOps{5};

// Bases of different chains never have one name.
inline constexpr Feature kBasesNamedByChain{5};

// After a short stop of all nodes, the wall clocks name the archive's seconds while a late node is awaited. An older
// backup would give its log objects earlier names than those.
inline constexpr Feature kPresumedSeconds{6};

}  // namespace tercet::features
