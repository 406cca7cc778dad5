#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/callback.h"
#include "base/units.h"
#include "runtime/disk.h"
#include "runtime/disk_watch.h"
#include "runtime/machine_times.h"
#include "runtime/network.h"
#include "runtime/object_store.h"

namespace tercet {

// Each kind of background work has threads of its own, so that none waits behind another kind.
enum class Pool : uint8_t {
  kLog,      // One thread, in order: writes and syncs of the log.
  kRead,     // Short disk reads that a client waits for.
  kFlush,    // Memtable flushes and small merges.
  kMerge,    // Heavy merges, and sorting memtables for scans.
  kCopy,     // Copies between nodes, scrubs and removals.
  kArchive,  // Calls to the archive's place, which may hang.
};

enum class Severity : uint8_t { kDebug, kInfo, kWarning, kError };

// One pass of the event loop, from its input to its output.
struct LoopTurn {
  uint64_t number = 0;  // From 1.
  Duration length{};    // So far.
  // The input that waited for a beat takes several turns, and more of it follows. See Stream::ReadAtBeats.
  bool mid_round = false;
};

using Counters = std::map<std::string, uint64_t, std::less<>>;

// All that a process's logic knows of the world. src/posix is the real one and src/sim the deterministic one.
//
// Everything runs on one event loop, and only the disks may be used from other threads. To stay deterministic, logic
// reads no other clock or generator, and never depends on the order of pointers or of a hash table.
class Runtime {
 public:
  virtual ~Runtime() = default;

  // The boot clock, which runs on through a pause or a suspend and never jumps.
  virtual Instant Now() = 0;
  // The time since 1970 by this machine's wall clock, which may be wrong and may jump. No answer may rest on it alone.
  virtual Duration WallClock() = 0;
  // The most that it is off, by the word of this machine's time daemon. Nothing while no daemon has it synced.
  virtual std::optional<Duration> WallClockBound() { return std::nullopt; }
  // The CPU time that the event loop has used so far.
  virtual Duration LoopCpuTime() = 0;
  // The part of that which was not in the kernel. It is sampled, and so right only over seconds.
  virtual Duration LoopUserTime() { return LoopCpuTime(); }
  // For how long it has had work so far, whether it ran, waited for a core or had its core stolen.
  virtual Duration LoopBusyTime() = 0;
  // Work that may be long asks a TurnShare, which judges by this.
  virtual LoopTurn CurrentTurn() = 0;
  // Nothing in production. The simulator's clock stands during a turn, whose length is the sum of these estimates.
  virtual void Spend(Duration /*work*/) {}
  // All zero where the kernel does not tell.
  virtual MachineTimes MachineCpuTimes() { return {}; }
  virtual uint64_t Random() = 0;

  // Runs `task` in this turn of the loop, after the ready input is handled and before output leaves.
  virtual void Post(Task task) = 0;
  virtual void After(Duration delay, Task task) = 0;
  // To cancel a timer, bind its task. The loop does not wake for one whose token has expired.
  template <class F>
  void After(Duration delay, BoundCallback<F> task) {
    AfterUnlessExpired(delay, std::move(task.token), std::move(task.function));
  }
  // Says that requests will stream in for this long. The loop may then rest between its turns, so that each does more
  // for its wake-up and its system calls. Input and timers may be a millisecond late.
  virtual void ExpectStream(Duration /*length*/) {}
  // Runs `work` on a worker, and then `done` on the loop. `work` may outlive its caller, so it owns what it touches.
  virtual void Offload(Pool pool, Task work, Task done) = 0;

  virtual Disk& disk() = 0;
  // Where the log's segments lie, with a reserve and a `node` folder of its own if it is not disk().
  virtual Disk& log_disk() { return disk(); }
  bool has_log_disk() { return &log_disk() != &disk(); }
  // Sees the calls of both that are under way.
  const std::shared_ptr<DiskWatch>& disk_watch() { return disk_watch_; }
  virtual Network& network() = 0;
  // A folder or a bucket outside the cluster. It does no I/O, so whatever is wrong shows in the store's calls.
  virtual std::shared_ptr<ObjectStore> OpenPlace(const std::string& place) = 0;

  virtual void Log(Severity severity, std::string_view text) = 0;
  // Ends the process, for a fault that it can't go on from. May return; no further task or handler runs.
  virtual void Halt(std::string_view why) = 0;
  // False in production. The simulator makes it true at times, to send the caller down a rare but legal path.
  virtual bool Chaos(std::string_view site) = 0;
  // Nothing in production. The simulator checks each record that an owner commits against what the disks have synced.
  virtual void OnCommit(std::string_view /*record*/) {}

  // What becomes of a limit on requests, replies or a backlog. They all shrink alike where memory is short.
  uint64_t Fitted(uint64_t limit) const { return limit * memory_per_mille_ / 1000; }
  void ShrinkLimits(uint64_t per_mille) { memory_per_mille_ = per_mille; }

  // Counts an event, for metrics and so that the simulator can tell which rare paths it reached.
  void Count(std::string_view name, uint64_t amount = 1) {
    auto found = counters_.find(name);
    if (found == counters_.end()) found = counters_.emplace(name, 0).first;
    found->second += amount;
  }
  const Counters& counters() const { return counters_; }

  // Offload for work that returns a value, which `done` receives.
  template <class Work, class Done>
  void Compute(Pool pool, Work work, Done done) {
    auto result = std::make_shared<std::optional<std::invoke_result_t<Work&>>>();
    Offload(
        pool, [result, work = std::move(work)]() mutable { result->emplace(work()); },
        [result, done = std::move(done)]() mutable { done(std::move(**result)); });
  }

 private:
  virtual void AfterUnlessExpired(Duration delay, std::weak_ptr<const void> token, Task task) = 0;

  uint64_t memory_per_mille_ = 1000;
  Counters counters_;
  std::shared_ptr<DiskWatch> disk_watch_ = std::make_shared<DiskWatch>();
};

}  // namespace tercet
