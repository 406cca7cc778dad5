#pragma once

#include <boost/container/static_vector.hpp>

#include "store/local_run.h"

namespace tercet {

// Looks for a few dozen keys, each in its own list of runs, so they may belong to different shards. A lookup is mostly
// a chain of waits for memory, so the keys take each step together, and their waits overlap. Taking a lock waits for
// every earlier prefetch to find its page, so no step does both.
class KeySearch {
 public:
  static constexpr size_t kMostKeys = 32;
  using OnFound = absl::FunctionRef<Result<>(size_t id, std::string_view state, const LocalRun& run)>;

  // A key whose block can't be had fails the search, unless the allowance notes the miss or there is `on_given_up`.
  explicit KeySearch(Allowance& allowance, Callback<size_t /*id*/> on_given_up = nullptr)
      : allowance_(allowance), on_given_up_(std::move(on_given_up)) {}

  // `key` and `runs` must outlive the search. `newer` is as in Query, for runs with nothing older beneath them.
  void Add(std::string_view key, size_t id, const Runs& runs, uint64_t newer = 0);
  // Passes on the newest state of each key that has one.
  Result<> Search(OnFound on_found);

 private:
  struct Wanted {
    std::string_view key;
    uint64_t hash = 0;
    size_t id = 0;
    std::span<const std::shared_ptr<const Run>> runs;  // Yet to be tried.
  };
  // A key on its way down one table.
  struct Probe {
    Wanted* wanted = nullptr;  // Null once the key has left this table.
    const LocalRun* run = nullptr;
    FramePlace place;  // Of its next block.
    FramePlace filter;
    bool guessed = false;     // This is its last table, and its filter was not cached.
    std::string_view cached;  // Where its next block lay a moment ago, if in the cache.
    Bytes block;
    BlockSearch search;

    const Table& table() const { return run->table(); }
    [[nodiscard]] bool Start();
  };
  using Probes = boost::container::static_vector<Probe*, kMostKeys>;

  // Takes each key to the next of its runs that may have it.
  void Aim();
  Result<> FindPartitions();
  Result<> Filter();
  // Searches each probe's next block, and calls `on_ended(probe)` while the block is held.
  template <class OnEnded>
  Result<> Descend(BlockKind kind, OnEnded on_ended);
  static Result<> SearchTogether(Probes probes);
  static void Locate(const Probes& probes, FramePlace Probe::*block);
  // For a key whose next block could not be had. Returns whether the others may go on.
  bool GiveUp(Probe& probe);
  void DropLeft();

  Allowance& allowance_;
  Callback<size_t> on_given_up_;
  boost::container::static_vector<Wanted, kMostKeys> wanted_;
  boost::container::static_vector<Probe, kMostKeys> room_;
  Probes probes_;
};

}  // namespace tercet
