#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "cluster/features.h"
#include "cluster/source_lease.h"
#include "control/admin/admin_messages.h"

namespace tercet::control {

inline Result<> CheckCanArchive(uint64_t cluster_id, Version version) {
  if (cluster_id == 0) return Fail(Code::kInvalid, "there is no cluster yet: see `tercet status`");
  if (version >= ThisBuild().versions.oldest) return {};
  return Fail(Code::kInvalid, "the cluster can't archive yet: run `tercet upgrade` first");
}

inline Result<> CheckCanLease(uint64_t lease_ms, Version version) {
  if (lease_ms == 0) return {};
  if (!features::kSourceLease.In(version))
    return Fail(Code::kInvalid,
                "the cluster can't hold a lease yet: restart it with this release, and run `tercet upgrade`");
  if (lease_ms >= uint64_t{kShortestSourceLease / 1ms} && lease_ms <= uint64_t{kLongestSourceLease / 1ms}) return {};
  return Fail(Code::kInvalid, "the lease is too short or too long");
}

// Each sweep, and each command that reads the place, reads every base.
inline Result<> CheckArchiveTimes(uint64_t keep_for_ms, uint64_t base_every_ms) {
  if (keep_for_ms <= 10'000 * base_every_ms) return {};
  return Fail(Code::kInvalid, "--keep-for may be at most 10000 times --base-every: lower it, or raise that");
}

// It has finished once every shard can be read from the place.
struct StartArchive {
  static constexpr std::string_view kName = "admin.start_archive";
  using Reply = AdminReply;

  uint64_t id = 0;  // Drawn by the command, so that a repeat is told from a second try.
  // These are as in ArchiveOrder.
  std::string place;
  uint64_t label_id = 0;
  uint64_t keep_for_ms = 0;
  uint64_t base_every_ms = 0;
  // The operator left that time out, so it counts only if the cluster has never had one.
  bool keep_for_is_default = false;
  bool base_every_is_default = false;
  std::optional<uint64_t> lease_ms;  // Zero for none. If empty, it stays as it is.
};

// If the archive is off, it is on until the snapshot has been taken. The last reply's text is the snapshot's id.
struct TakeSnapshot {
  static constexpr std::string_view kName = "admin.take_snapshot";
  using Reply = AdminReply;

  // These are as in StartArchive.
  uint64_t id = 0;
  std::string place;
  uint64_t label_id = 0;
};

// It first gives the archive a few seconds to take in all that has been written. Before that it ends the source's
// lease.
struct StopArchive {
  static constexpr std::string_view kName = "admin.stop_archive";
  using Reply = AdminReply;

  bool no_standby = false;  // The operator's word that none has opened or will, so the lease can end at once.
};

}  // namespace tercet::control
