#include "sim/world.h"

#include <cstdlib>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/quantity.h"
#include "sim/process.h"

namespace tercet::sim {
namespace {

class Machine final : public Host {
 public:
  Machine(Surroundings& surroundings, std::string name)
      : surroundings_(surroundings),
        name_(std::move(name)),
        id_(surroundings.fabric.links.AddHost()),
        drive_(surroundings.scheduler.random().Next()) {
    TERCET_CHECK(surroundings.fabric.hosts.emplace(name_, id_).second);
    surroundings.fabric.processes.push_back(nullptr);
    ResetClock();
  }

  const std::string& name() const override { return name_; }
  HostId id() const { return id_; }
  Drive& drive() override { return drive_; }
  DiskWatch& disk_watch() override { return *latest().disk_watch(); }
  const std::vector<std::unique_ptr<Process>>& processes() const { return processes_; }

  Runtime& Boot() override {
    Kill();
    surroundings_.fabric.links.SetPowered(id_, true);
    return *processes_.emplace_back(
        std::make_unique<Process>(surroundings_, name_, drive_, clock_offset_, wall_clock_, cpu_cost_));
  }

  void Own(std::shared_ptr<void> object) override { latest().Own(std::move(object)); }
  bool running() const override { return !processes_.empty() && latest().loop().alive(); }
  bool paused() const override { return running() && latest().loop().paused(); }
  const std::string& halt_reason() const override { return latest().halt_reason(); }

  void CutOffPlaces(bool cut_off) override { latest().disk().CutOffMounts(cut_off); }

  void Kill() override { EndAndReap(Crash::kKill); }
  void CutPower() override { EndAndReap(Crash::kCutPower); }

  void CrashAtDiskCall(Crash crash, uint64_t calls) override {
    if (running()) latest().disk().SetFuse(calls, [this, crash] { End(crash); });
  }

  void Pause(bool paused) override {
    if (running()) latest().loop().Pause(paused);
  }

  void ChargeForCpu(const CpuCost& cost) override { cpu_cost_ = cost; }

  void LoseTime(Duration length) override {
    TERCET_CHECK(paused());
    latest().LoseTime(length);
  }

  void StallPool(Pool pool, bool stalled) override {
    if (running()) latest().workers().Stall(pool, stalled);
  }

  void SetWallClockError(Duration error) override { wall_clock_.error = error; }
  void SetWallClockBound(std::optional<Duration> bound) override { wall_clock_.bound = bound; }

 private:
  Process& latest() const {
    TERCET_CHECK(!processes_.empty());
    return *processes_.back();
  }

  void End(Crash crash) {
    if (running()) latest().End(crash);
    if (crash == Crash::kKill) return;
    surroundings_.fabric.links.SetPowered(id_, false);
    drive_.LosePower();
    ResetClock();
  }

  void EndAndReap(Crash crash) {
    End(crash);
    if (!processes_.empty()) latest().Reap();
  }

  // A real boot clock has run for some seconds by the time that a server starts.
  void ResetClock() {
    clock_offset_ =
        surroundings_.scheduler.random().Between(10s, 1000h) - surroundings_.scheduler.now().time_since_epoch();
  }

  Surroundings& surroundings_;
  const std::string name_;
  const HostId id_;
  Drive drive_;
  Duration clock_offset_{};
  WallClockState wall_clock_;
  CpuCost cpu_cost_;
  std::vector<std::unique_ptr<Process>> processes_;
};

HostId IdOf(const Host& host) { return dynamic_cast<const Machine&>(host).id(); }

// Goes into the upper half of a seed, so that a test which loops over seeds meets none of them under another shift.
uint64_t SeedShift() {
  const char* text = std::getenv("TERCET_SEED_SHIFT");  // NOLINT(concurrency-mt-unsafe): nothing sets variables.
  const Result<uint64_t> shift = ParseCount(text == nullptr ? "0" : text);
  TERCET_CHECK(shift.has_value() && "TERCET_SEED_SHIFT must be a whole number");
  return *shift << 32;
}

}  // namespace

class World::Impl : public Surroundings {
 public:
  using Surroundings::Surroundings;

  std::vector<std::unique_ptr<Machine>> machines;
};

World::World(uint64_t seed) : impl_(std::make_unique<Impl>(seed + SeedShift())) {}

World::~World() {
  for (const auto& machine : impl_->machines) machine->Kill();
  impl_->scheduler.Clear();
}

Host& World::AddHost(const std::string& name) {
  return *impl_->machines.emplace_back(std::make_unique<Machine>(*impl_, name));
}

Drive& World::place(const std::string& name) { return impl_->Place(name); }

Instant World::Now() const { return impl_->scheduler.now(); }

Duration World::TrueTime() const { return impl_->TrueTime(); }

void World::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

bool World::RunUntil(const std::function<bool()>& done, Duration limit) {
  const Instant deadline = Now() + limit;
  while (!done()) {
    if (!impl_->scheduler.Step(deadline)) return done();
  }
  return true;
}

void World::After(Duration delay, Task task) { impl_->scheduler.After(delay, nullptr, std::move(task)); }

Random& World::random() { return impl_->scheduler.random(); }

void World::Partition(const Host& a, const Host& b) {
  PartitionOneWay(a, b);
  PartitionOneWay(b, a);
}

void World::PartitionOneWay(const Host& from, const Host& to) {
  impl_->fabric.links.SetCut(IdOf(from), IdOf(to), true);
}

void World::Heal(const Host& a, const Host& b) {
  impl_->fabric.links.SetCut(IdOf(a), IdOf(b), false);
  impl_->fabric.links.SetCut(IdOf(b), IdOf(a), false);
}

void World::BlockDials(const Host& host) { impl_->fabric.links.BlockDials(IdOf(host)); }

void World::Isolate(const Host& host, bool isolated) { impl_->fabric.links.SetIsolated(IdOf(host), isolated); }

void World::SlowLink(const Host& a, const Host& b, Slowness slowness) {
  impl_->fabric.links.SetSlowness(IdOf(a), IdOf(b), slowness);
  impl_->fabric.links.SetSlowness(IdOf(b), IdOf(a), slowness);
}

void World::SlowHost(const Host& host, Slowness slowness) { impl_->fabric.links.SetSlowness(IdOf(host), slowness); }

void World::LimitUplink(const Host& host, uint64_t bytes_per_second) {
  impl_->fabric.links.LimitUplink(IdOf(host), bytes_per_second);
}

Duration World::UplinkWait(const Host& host) { return impl_->fabric.links.Depart(IdOf(host), 0); }

void World::HealAll() { impl_->fabric.links.HealAll(); }

void World::ResetConnections(const Host& a, const Host& b) {
  // Either may have lost its power, with bytes still on their way to the other.
  for (const auto& [from, to] : {std::pair(IdOf(a), IdOf(b)), std::pair(IdOf(b), IdOf(a))}) {
    if (ProcessNetwork* network = impl_->fabric.processes[from]) return network->ResetConnectionsTo(to);
  }
}

void World::WatchCommits(std::function<void(std::string_view)> sink) { impl_->on_commit = std::move(sink); }

void World::SetChaos(bool on) { impl_->chaos = on; }

void World::ForceChaos(const std::string& site, bool fires) { impl_->forced_chaos[site] = fires; }

Counters World::counters() const {
  Counters total;
  for (const auto& machine : impl_->machines) {
    for (const auto& process : machine->processes()) {
      for (const auto& [name, count] : process->counted()) total[name] += count;
    }
  }
  return total;
}

uint64_t World::counter(std::string_view name) const {
  uint64_t total = 0;
  for (const auto& machine : impl_->machines) {
    for (const auto& process : machine->processes()) {
      if (const auto found = process->counted().find(name); found != process->counted().end()) total += found->second;
    }
  }
  return total;
}

void World::Log(std::string_view text) { impl_->Log("world", Severity::kWarning, text); }

uint64_t World::trace_hash() const { return impl_->scheduler.trace_hash(); }

}  // namespace tercet::sim
