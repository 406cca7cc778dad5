#pragma once

#include "archive/catalog.h"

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
Result<> Sweep(const Repository& place, const Catalog& catalog, uint64_t keep_for_ms, UnixMs now);

// Deletes those that Repository::SortSnapshots finds spare. A backup that was replaced during a command may have left
// one.
Result<> DropSpareSnapshots(const Repository& place, std::vector<TakenSnapshot> given = {});
// For the command that was given the snapshot. From then on no reader takes another of that command, whenever it lands.
Result<> NoteGiven(const Repository& place, const TakenSnapshot& given);

// Also frees what only it needed. It works on a damaged or missing snapshot too. Returns whether the place keeps bases
// that were written only for it, since they are the last and can't be released.
Result<bool> DeleteSnapshot(const Repository& place, const std::string& id);

}  // namespace tercet::archive
