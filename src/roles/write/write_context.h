#pragma once

#include "deep/steward.h"
#include "roles/common/outcomes.h"
#include "roles/common/role.h"
#include "roles/write/admission.h"
#include "roles/write/pacer.h"
#include "roles/write/traffic.h"
#include "scan/scans.h"
#include "top/top.h"

namespace tercet {

// What the shards of one write node share.
struct WriteContext {
  // Bounds the memory of writes that are in a log and not yet committed.
  static constexpr uint64_t kMostUncommittedBytes = 24 * kMiB;

  NodeContext& node;
  Logs& logs;
  Tops& tops;
  Stewards& stewards;
  ScanParticipant& scans;
  Outcomes& outcomes;
  Admission& admission;
  Pacer& pacer;
  Traffic& traffic;
  Task on_queued;  // A write waits, so queues must be advanced from time to time.

  uint64_t queued_bytes = 0;
  uint64_t uncommitted_bytes = 0;
  // Of reads that wait for a confirmation: their keys, and the answers that they already have.
  uint64_t unconfirmed_keys = 0;
  uint64_t unconfirmed_answer_bytes = 0;
  bool saturated = false;  // Its memtables or its own log's disk are behind.
  // Between these, writes are being refused for debt.
  Instant shedding_since;
  Instant shedding_until;
  NodeLoad totals;

  // For a request that starts to wait now.
  Instant Deadline() const { return node.runtime.Now() + node.settings.request_timeout; }
  bool admitting() const { return admission.open() && uncommitted_bytes < kMostUncommittedBytes && !saturated; }
};

}  // namespace tercet
