#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/runtime.h"
#include "sim/drive.h"
#include "sim/random.h"

namespace tercet::sim {

enum class Crash : uint8_t { kKill, kCutPower };

// What an event loop's work costs. Unless a host is given one, work takes no time.
struct CpuCost {
  Duration per_event{};
  Duration per_byte_read{};  // Of the input that handlers consume.
  Duration per_byte_written{};
  int64_t core_percent = 100;  // How much of a core the loop gets while it has work.

  // In about the proportions of a real node, on which what is sent has been decided, logged and applied too.
  static CpuCost Times(int64_t slower, int64_t core_percent = 100) {
    return {slower * 2us, slower * 1ns, slower * 8ns, core_percent};
  }
  friend bool operator==(const CpuCost&, const CpuCost&) = default;
};

// A simulated machine: an address, a disk that outlives its processes, and at most one process at a time.
class Host {
 public:
  virtual ~Host() = default;

  virtual const std::string& name() const = 0;

  // Starts a process, and kills the last one if it still runs. The runtime does nothing once its process has ended.
  virtual Runtime& Boot() = 0;
  // Gives the process an object to own, which is destroyed when the process ends, newest first.
  virtual void Own(std::shared_ptr<void> object) = 0;
  virtual bool running() const = 0;
  virtual bool paused() const = 0;
  // What the latest process passed to Runtime::Halt, or empty.
  virtual const std::string& halt_reason() const = 0;

  // Ends the process. Its connections are reset, and what it wrote stays in the page cache.
  virtual void Kill() = 0;
  // Ends the process in silence. Unsynced writes are kept, lost or torn, at random.
  virtual void CutPower() = 0;
  // Offloaded work runs in one step, so Kill and CutPower never land between a write and its sync. This does: the
  // process crashes in place of its `calls`-th next call that changes or syncs the disk. 0 calls it off.
  virtual void CrashAtDiskCall(Crash crash, uint64_t calls) = 0;
  // Freezes the loop and the workers. The kernel still accepts connections and bytes, and the clock runs on.
  virtual void Pause(bool paused) = 0;
  // Makes the loop's work take time, in later processes too. Events then wait for its next turn.
  virtual void ChargeForCpu(const CpuCost& cost) = 0;
  // Takes back this much of a pause from the process's boot clock, which stands still in a paused virtual machine.
  virtual void LoseTime(Duration length) = 0;
  // Holds back the offloaded work of one pool that has not yet begun, so that a script can stop a process mid-job.
  virtual void StallPool(Pool pool, bool stalled) = 0;
  // Makes its wall clock jump to this far ahead of the true time. The error lasts through restarts and power cuts.
  virtual void SetWallClockError(Duration error) = 0;
  // What its time daemon says of that error, whether true or not. At first it says 50 ms.
  virtual void SetWallClockBound(std::optional<Duration> bound) = 0;
  // Makes the calls of the latest process fail on the places that it has opened. Other hosts still reach them.
  virtual void CutOffPlaces(bool cut_off) = 0;

  // The disk, with its faults. Tests may use it whether or not a process runs.
  virtual Drive& drive() = 0;
  // That of the latest process. Offloaded work runs in one step, so only a script can show it a call that lasts.
  virtual DiskWatch& disk_watch() = 0;
};

// What a link adds to the ordinary latency of 20 to 250 microseconds.
struct Slowness {
  Duration delay{};
  uint64_t bytes_per_second = 0;  // For each connection; 0 is no cap.
};

// Machines, a network and a clock, all on one thread. The same seed and the same calls give the same run.
//
// Set TERCET_SIM_LOG to debug, info, warning or error to see the processes' logs on stderr.
class World {
 public:
  explicit World(uint64_t seed);
  ~World();

  // `name` is the host part of its addresses.
  Host& AddHost(const std::string& name);
  // The folder that Runtime::OpenPlace gives every process under this name, with its faults.
  Drive& place(const std::string& name);

  Instant Now() const;
  Duration TrueTime() const;  // What a right wall clock shows.
  void RunFor(Duration duration);
  // Returns whether `done` became true within `limit`. It is asked after every event.
  bool RunUntil(const std::function<bool()>& done, Duration limit);
  // Runs `task` later, outside every process.
  void After(Duration delay, Task task);
  Random& random();

  // While a link is cut its bytes wait, to arrive after the heal, and new connections hang.
  void Partition(const Host& a, const Host& b);
  void PartitionOneWay(const Host& from, const Host& to);
  void Heal(const Host& a, const Host& b);
  // Cuts, or joins again, all the links of one host, apart from any cuts of single pairs.
  void Isolate(const Host& host, bool isolated = true);
  // The connections that the host opens hang, as behind a packet filter. Others work. Until HealAll.
  void BlockDials(const Host& host);
  // Both ways. Replaces the pair's last slowness.
  void SlowLink(const Host& a, const Host& b, Slowness slowness);
  // Slows all the links of one host.
  void SlowHost(const Host& host, Slowness slowness);
  // All that the host sends, on any connection, then waits in one queue and leaves at this rate.
  void LimitUplink(const Host& host, uint64_t bytes_per_second);
  // How long a byte that the host sent now would wait in that queue.
  Duration UplinkWait(const Host& host);
  // Ends every partition, isolation, slowness and limit.
  void HealAll();
  // Resets every connection between the two. Bytes under way are lost.
  void ResetConnections(const Host& a, const Host& b);

  // Off at first. While on, the seed picks some of the Runtime::Chaos sites, which then fire at times.
  void SetChaos(bool on);
  // Makes one site always or never fire.
  void ForceChaos(const std::string& site, bool fires);

  // `sink` gets each record that any process commits.
  void WatchCommits(std::function<void(std::string_view record)> sink);

  // Summed over all processes, ended ones too.
  Counters counters() const;
  uint64_t counter(std::string_view name) const;
  // Adds a line to the log, under the name "world".
  void Log(std::string_view text);
  // A hash of every event's time and every byte sent so far.
  uint64_t trace_hash() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tercet::sim
