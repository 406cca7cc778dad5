#pragma once

#include <map>
#include <optional>
#include <vector>

#include "control/admin/operation.h"
#include "control/status/salvage.h"

namespace tercet::control {

// Carries out `tercet salvage`.
//
// An order that accepts a loss first waits for the leases of silent owners. It advances only as its command repeats it,
// so it is never carried out after the operator has stopped that command.
class Salvager {
 public:
  explicit Salvager(const OperationContext& context)
      : context_(context), runtime_(context.runtime), shards_(context.shards), leases_(context.leases) {}

  void OnRequest(SalvageOptions options, Responder<AdminRequest> respond);

 private:
  struct Order {
    enum class Stage : uint8_t {
      kWaiting,  // Nothing has changed yet, so the old owners may return and go on.
      kMarked,   // Renewals no longer cover the old epochs. One may have slipped in just before.
      kDone,
    };

    uint64_t id = 0;
    std::vector<StuckShard> stuck;  // As they were when it was given.
    std::vector<Process> counted_on;
    Stage stage = Stage::kWaiting;
    std::vector<Survivor> survivors;
    std::optional<Instant> sought_at;  // When the last search for those ended.
    bool seeking = false;
    std::string told = "Calling the write nodes that are down.";
  };

  Result<AdminReply> Begin(const StatusInput& status_input, const SalvageOptions& options);
  Result<AdminReply> Advance(const StatusInput& status_input, const SalvageOptions& options);
  // Keeps the order's survivors up to date, and returns whether they are.
  bool SeekSurvivors();

  const OperationContext& context_;
  Runtime& runtime_;
  Shards& shards_;
  LeaseWatch& leases_;
  std::optional<Order> order_;
  std::map<uint64_t, Instant> early_;  // What each command that came too early repeats, and until when it waits.
  Lifetime life_;
};

}  // namespace tercet::control
