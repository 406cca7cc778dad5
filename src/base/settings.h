#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/units.h"

namespace tercet {

// What an operator may tune. base/settings_table.cc has each one's range and meaning, and says which are the cluster's.
struct Settings {
  // Each process has its own of these. Sizes are for one node, and every size works down to 256 KiB.
  uint64_t memtable_bytes = 256 * kMiB;
  uint64_t cache_bytes = 256 * kMiB;  // Blocks of files, and rows from the deep levels.
  uint64_t top_bytes = 1 * kGiB;      // Size of the top levels at which a write node hands runs over.
  uint64_t debt_limit_bytes = 8 * kGiB;
  uint64_t large_value_bytes = 1 * kKiB;  // Values from this size up are compressed alone and kept in value files.
  uint64_t log_segment_bytes = 64 * kMiB;
  uint64_t copy_bytes_per_second = 2 * kGiB;  // Cap on copying old files, at each end.
  uint64_t merge_bytes_per_second = 0;        // Cap on heavy merges; 0 is none.
  uint64_t merge_threads = 2;

  Duration hand_off_after = 30s;      // Age at which even a small top is handed over.
  Duration suspect_after = 400ms;     // Silence after which a peer is reported.
  Duration request_timeout = 1500ms;  // How long a request may wait before it is refused.
  Duration scrub_every = 24h;

  // These are the cluster's, and a process's own count only at its creation. A node reads the values that are in force
  // from ControlLink::settings() at each use, since they change while it runs.
  uint64_t backup_copies = 2;
  uint64_t least_zones = 2;              // At 1, a cluster of several zones goes on inside one.
  Duration keep_versions_for = 7 * 24h;  // How long a deleted key remembers its version.
  bool direct_clients = false;           // Whether nodes serve clients themselves, and not only gateways.
  bool open_metrics = false;             // Whether /metrics is shown beyond loopback with no password.
  // Garbage that the deep levels keep while writes go on. At 40, even overwrites of large values write a fifth less to
  // the disks (journal/large-values.md). The default is lower since holders are sized by it. Raise it where they have
  // space to spare, and are short of disk bandwidth or endurance.
  uint64_t garbage_percent = 25;
  // Lets a shard go on by itself, 45 s after a power cut from which one member has not returned. It is off since an
  // acknowledged write is then lost if another member's disk has gone back (journal/absent-member.md). Turn it on where
  // no disk is ever restored from an image, and an outage costs more than the last writes.
  bool trust_disks = false;

  std::vector<std::string_view> named;  // Those that the operator has set, even if only to the default.
};

}  // namespace tercet
