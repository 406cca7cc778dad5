#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "base/units.h"
#include "tools/check/history.h"

namespace tercet::check {

enum class Breach : uint8_t {
  kMalformed,        // An operation that makes no sense, such as a scan reply that is out of order or out of range.
  kUnwrittenValue,   // A read shows a value that nobody wrote to that key.
  kRefusedApplied,   // A read shows a write that was refused.
  kNotLinearizable,  // No order of one key's operations explains their replies.
  kNotAtomic,        // A read of several keys shows a state that never was.
  kConnectionOrder,  // One connection's requests for a slot took effect out of order.
  kStaleLocalRead,   // After READONLY LOCAL, a read is too old or goes backward.
  kOverdue,          // A read shows a value long after its deadline.
  kWatchMissed,      // A transaction was applied though a watched key had changed.
  kEarlyDoubt,       // A write through a gateway got -UNCERTAIN before the deadline.
};

struct Violation {
  Breach breach = Breach::kMalformed;
  std::string summary;
  std::vector<Operation> operations;  // The few that show it, by start time.
};

struct Options {
  // The most by which any recorder's clock may be off from the true time.
  Duration clock_uncertainty{};
  Duration local_staleness = 2s;
  // A deleted key must remember its version for this long. After that it may forget it, but only for good.
  Duration versions_kept = 24h;
  // By how much a value may expire before its time, and after it. Once it has, it must stay gone in any case.
  Duration expires_early_by = 1s;
  Duration expires_late_by = 5s;
  // Unless it is zero, the gateways kept running, and had at least this deadline.
  Duration gateway_deadline{};
  bool remote_clients = false;  // The gateways could not see whether a client had read its replies.
  size_t max_violations = 10;
  // How many moves the search for an order may try on one key, besides a few for each operation.
  uint64_t search_moves = 1'000'000;
};

struct Verdict {
  size_t operations = 0;
  size_t uncertain_writes = 0;
  size_t keys = 0;
  // Keys with so many overlapping conditional or uncertain writes that the search for an order gave up. All the other
  // checks were made on them, but they may be wrong.
  std::vector<std::string> undecided_keys;
  std::vector<Violation> violations;

  // Whether the whole history is shown to be right.
  bool ok() const { return violations.empty() && undecided_keys.empty(); }
};

// Checks a history against Tercet's promises. It never reports a violation in a right history.
Verdict Check(const History& history, const Options& options = {});

// The outcome, in a few words.
std::string Summarize(const Verdict& verdict);
// For a person: the totals, and each violation with its operations.
std::string Describe(const Verdict& verdict);

}  // namespace tercet::check
