#pragma once

#include <cstdint>

#include "base/era.h"
#include "base/ids.h"

namespace tercet::feed {

// A reader's place in a stream. It follows from the archive alone, so every process gives the same. Clients see
// TIME-NUMBER, where TIME has the era above the second's milliseconds, so that ids rise though the clocks are set back.
// Its last three digits are the cluster's mark.
//
// Invariant: a reader goes on with no gap only if `chains` is what the archive has for that place. One second can have
// two contents, and a process may not yet know of the later. The id says which of them its reader was given.
struct Id {
  static constexpr uint64_t kEraUnit = 1'000'000'000'000'000;
  // NUMBER is made of these, from its lowest bits up, with one bit for `in_hole` above the first.
  static constexpr int kChainsBits = 28;
  static constexpr int kPositionBits = 34;
  // The position of the `resolved` entry. The shards divide those below it evenly, in their order.
  static constexpr uint64_t kResolved = (uint64_t{1} << kPositionBits) - 1;

  // It keeps another cluster's feed from taking the id. It is not zero.
  static constexpr uint64_t MarkOf(uint64_t cluster_id) { return cluster_id % 999 + 1; }
  static constexpr uint64_t TimeOf(RestorePoint point) { return point.era * kEraUnit + point.second; }
  static Id From(RestorePoint point, uint64_t number) {
    return {point, number >> (kChainsBits + 1) & kResolved, (number >> kChainsBits & 1) != 0, Digest(number << 1)};
  }

  uint64_t number() const { return (position << 1 | (in_hole ? 1 : 0)) << kChainsBits | chains; }
  ShardId shard(size_t shard_count) const { return static_cast<ShardId>(position * shard_count >> kPositionBits); }
  // One shard goes from one chain to another. Zero stands for none.
  void ChangeChain(uint64_t from, uint64_t to) { chains = Digest((chains << 1) - (from & ~1ULL) + (to & ~1ULL)); }

  RestorePoint point;
  uint64_t position = 0;  // Within the second.
  bool in_hole = false;   // Some shard has been passed over, and its gap is yet to come.
  uint64_t chains = 0;    // A digest of the chains that the stream's shards are on.

 private:
  // Chains' ids are random, but for their lowest bit.
  static constexpr uint64_t Digest(uint64_t sum) { return sum >> 1 & ((1 << kChainsBits) - 1); }
};

}  // namespace tercet::feed
