#pragma once

#include "archive/place.h"

namespace tercet::archive {

// How many of a shard's oldest bases are no longer needed. Requires: it has one.
//
// It reads no clock. A base's age is the sum of the steps between the bases from it on, and no step counts for more
// than was planned. So neither a stop nor a leap of the clocks makes anything old.
size_t ExpiredBases(std::span<const BaseInfo> bases, uint64_t keep_for_ms);

// Deletes the expired bases, and then the files and the log that no other base and no snapshot needs. Blocks. It may
// run beside shippers and beside itself, and may be cut short at any point.
//
// `now` can only make it keep more: after the clocks are set back, a chain with no base yet has the earliest log.
// If a snapshot can't be read, it spares what that needs, does the rest, and then fails.
Result<> Sweep(const Place& place, uint64_t keep_for_ms, UnixMs now);

// Deletes the snapshots that were taken for one of these commands, other than the one that it was given. A backup that
// was replaced meanwhile may have left such.
Result<> DropSpareSnapshots(const Place& place, std::span<const TakenSnapshot> given);

// Also frees what only it needed. It works on a damaged or missing snapshot too. Returns whether the place
// keeps bases that were written only for it, since they are the last.
Result<bool> DeleteSnapshot(const Place& place, const std::string& id);

}  // namespace tercet::archive
