#pragma once

#include "deep/common/manifest.h"

namespace tercet {

// The next time of each kind from which a merge could drop more of the manifest's runs, or zero. Merges go by the
// manifest's time, so the owner logs the time when one of these has come.
inline ShardTime MergeDeadlines(const Manifest& manifest) {
  ShardTime due;
  const auto note = [](UnixMs& earliest, UnixMs deadline, UnixMs logged) {
    if (deadline > logged) KeepEarlier(earliest, deadline);
  };
  for (const RunInfo& run : manifest.runs) {
    note(due.measured, run.forget_by, manifest.time);
    note(due.forgotten, run.remembers_expired_by, manifest.forgotten);
    for (const UnixMs expiry : run.expiries) note(due.wall, expiry, manifest.wall);
    for (const ValueFileUse& use : run.values) note(due.wall, use.expires_by, manifest.wall);
  }
  return due;
}

// Whether so much has expired between the manifest's time of day and `wall` that merges should learn of it, even at the
// cost of a hand-off before the shard's turn.
inline bool MuchHasExpired(const Manifest& manifest, UnixMs wall) {
  constexpr uint64_t kLeastBytes = 16 * kKiB;
  constexpr uint64_t kShare = 12;
  uint64_t live = 0;
  uint64_t expired = 0;
  for (const RunInfo& run : manifest.runs) {
    live += run.LiveBytes();
    expired += run.ExpiredBytes(std::max(wall, manifest.wall)) - run.ExpiredBytes(manifest.wall);
  }
  return expired >= std::max(kLeastBytes, live / kShare);
}

// Whether the manifest's runs hold tombstones of expired keys that have not yet forgotten their versions.
inline bool RemembersExpiredKeys(const Manifest& manifest) {
  return std::ranges::any_of(manifest.runs,
                             [&manifest](const RunInfo& run) { return run.remembers_expired_by > manifest.forgotten; });
}

inline bool HasDeadlines(const Manifest& manifest) {
  return RemembersExpiredKeys(manifest) ||
         std::ranges::any_of(manifest.runs, [](const RunInfo& run) { return !run.expiries.empty(); });
}

}  // namespace tercet
