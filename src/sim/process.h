#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/runtime.h"
#include "sim/loop.h"
#include "sim/process_disk.h"
#include "sim/process_network.h"
#include "sim/workers.h"

namespace tercet::sim {

// What all the processes of a world share.
struct Surroundings {
  explicit Surroundings(uint64_t world_seed);

  void Log(std::string_view source, Severity severity, std::string_view text) const;
  bool Chaos(std::string_view site);
  Drive& Place(const std::string& name) { return places.try_emplace(name, seed).first->second; }
  // Every world begins in 2027.
  Duration TrueTime() const { return 1'800'000'000s + scheduler.now().time_since_epoch(); }

  const uint64_t seed;
  std::map<std::string, Drive> places;
  Scheduler scheduler;
  Fabric fabric;
  std::optional<Severity> log_from;
  bool chaos = false;
  std::map<std::string, bool, std::less<>> forced_chaos;
  std::function<void(std::string_view)> on_commit;
};

// A machine's wall clock, which outlasts its processes.
struct WallClockState {
  Duration error{};
  std::optional<Duration> bound = 50ms;
};

// One simulated process. It is kept, inert, until its world ends, so that nothing that refers to it dangles.
class Process final : public Runtime {
 public:
  Process(Surroundings& surroundings, std::string host_name, Drive& drive, Duration clock_offset,
          const WallClockState& wall_clock, const CpuCost& cpu_cost);

  void LoseTime(Duration length) { clock_offset_ -= length; }

  Instant Now() override { return surroundings_.scheduler.now() + clock_offset_; }
  Duration WallClock() override { return surroundings_.TrueTime() + wall_clock_.error; }
  std::optional<Duration> WallClockBound() override { return wall_clock_.bound; }
  Duration LoopCpuTime() override { return loop_.paid(); }
  Duration LoopBusyTime() override { return loop_.occupied(); }
  LoopTurn CurrentTurn() override { return loop_.turn(); }
  void Spend(Duration work) override { loop_.Lengthen(work); }
  uint64_t Random() override { return surroundings_.scheduler.random().Next(); }
  void Post(Task task) override;
  void After(Duration delay, Task task) override;
  void AfterUnlessExpired(Duration delay, std::weak_ptr<const void> token, Task task) override {
    After(delay, BindTo(std::move(token), std::move(task)));
  }
  void Offload(Pool pool, Task work, Task done) override;
  ProcessDisk& disk() override { return disk_; }
  ProcessNetwork& network() override { return network_; }
  std::shared_ptr<ObjectStore> OpenPlace(const std::string& place) override;
  void Log(Severity severity, std::string_view text) override;
  void Halt(std::string_view why) override;
  bool Chaos(std::string_view site) override { return surroundings_.Chaos(site); }
  void OnCommit(std::string_view record) override {
    if (loop_.alive() && surroundings_.on_commit) surroundings_.on_commit(record);
  }

  Loop& loop() { return loop_; }
  Workers& workers() { return workers_; }
  const std::string& halt_reason() const { return halt_reason_; }
  // Code that was on the stack when the process ended runs on against a dead disk, and what it counts did not happen.
  const Counters& counted() const { return final_counters_ ? *final_counters_ : counters(); }
  void Own(std::shared_ptr<void> object);
  // Its objects may be on the stack, so they live on until the next event, or until Reap.
  void End(Crash crash);
  // Destroys the objects of an ended process, unless one of its tasks is running.
  void Reap();

 private:
  Surroundings& surroundings_;
  const std::string host_name_;
  Duration clock_offset_;
  const WallClockState& wall_clock_;
  Loop loop_;
  ProcessDisk disk_;
  ProcessNetwork network_;
  Workers workers_;
  std::vector<std::shared_ptr<void>> objects_;
  std::string halt_reason_;
  std::optional<Counters> final_counters_;
};

}  // namespace tercet::sim
