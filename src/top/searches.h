#pragma once

#include <memory>

#include "runtime/byte_budget.h"
#include "store/run.h"
#include "top/scan_pace.h"

namespace tercet {

// Runs the searches of a node's tops. Only a few wait for the workers, and each ends by its deadline and lets go of its
// memtables, so nothing piles up behind a disk that hangs.
class TopSearches {
 public:
  using Done = Callback<Result<Found>>;

  TopSearches(Runtime& runtime, Duration timeout);

  // Runs `search(Io)` on the loop, and again on a worker if it would block there.
  template <class Searcher, class OnFound>
  void Run(Searcher search, OnFound done) {
    if (!runtime_.Chaos("top.read_on_worker")) {
      Result<Found> found = search(Io::kMemoryOnly);
      if (found || found.error().code != Code::kWouldBlock) return done(std::move(found));
    }
    Offload(std::make_shared<Blocking>([search = std::move(search)] { return search(Io::kBlocking); }),
            std::move(done));
  }

  // For the values that small reads hold while they wait for the deep levels.
  ByteBudget& waiting_values() { return waiting_values_; }
  ScanPace& scan_pace() { return scan_pace_; }

 private:
  using Blocking = Function<Result<Found>()>;
  struct Pending;

  void Offload(std::shared_ptr<Blocking> search, Done done);
  void Start(const std::shared_ptr<Pending>& pending, Instant deadline, ByteBudget::Grant place);

  Runtime& runtime_;
  const Duration timeout_;
  ByteBudget places_;
  ByteBudget waiting_values_;
  ScanPace scan_pace_{runtime_};
};

}  // namespace tercet
