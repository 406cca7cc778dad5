#pragma once

#include <bit>
#include <string>
#include <vector>

#include "base/ids.h"
#include "tools/bench/load/dataset.h"
#include "tools/wire/resp2.h"

namespace tercet::bench {

// Errors that the generator makes up for itself. Both leave a write's outcome unknown.
inline constexpr std::string_view kLostError = "LOST";
inline constexpr std::string_view kBarrierError = "BARRIER";

// One operation, through all its attempts. Requests are reused, so their buffers are allocated once.
struct Request {
  Op op = Op::kSet;
  Meter meter = 0;
  uint64_t keys = 0;    // A bit for each of the meter's keys that it names. Scans name none, and cover all.
  Stamp stamp = 0;      // Of an IFNEWER.
  UnixMs deadline = 0;  // Of an appended block.
  Slot slot = 0;
  Instant due;  // When it should have been sent. Latency counts from here.

  bool wants_backup = false;
  bool needs_backup = false;   // It waits for a backup, and never goes to the owner.
  uint32_t backup_choice = 0;  // Picks among the slot's backups.
  uint32_t redirects = 0;
  bool was_refused = false;

  // Of the latest attempt.
  bool at_backup = false;
  bool outdated = false;  // An IFNEWER was answered with nil.
  Instant sent;
  uint32_t replies_due = 0;
  uint32_t written_bytes = 0;
  std::vector<Version> floors;  // Of each key that it reads.
  std::string error;            // The first error reply.
};

inline Key FirstKey(const Request& request) {
  return {request.meter, static_cast<uint32_t>(std::countr_zero(request.keys))};
}

// Speaks for requests: puts them into words, and takes their replies.
class Speaker {
 public:
  virtual ~Speaker() = default;

  // Appends the commands, and sets `replies_due`.
  virtual void Encode(Request& request, Instant now, std::string& out) = 0;
  // The request's last reply, unless any was an error.
  virtual void Judge(Request& request, wire::Reply reply, Instant now) = 0;
};

}  // namespace tercet::bench
