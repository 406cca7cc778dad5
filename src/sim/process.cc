#include "sim/process.h"

#include <array>
#include <cstdio>
#include <cstdlib>
#include <utility>

#include "base/hash.h"

namespace tercet::sim {
namespace {

constexpr std::array<std::string_view, 4> kSeverityNames = {"debug", "info", "warning", "error"};

std::optional<Severity> WantedSeverity() {
  const char* wanted = std::getenv("TERCET_SIM_LOG");  // NOLINT(concurrency-mt-unsafe): nothing sets variables.
  if (wanted == nullptr) return std::nullopt;
  for (size_t i = 0; i < kSeverityNames.size(); ++i) {
    if (kSeverityNames.at(i) == wanted) return static_cast<Severity>(i);
  }
  return Severity::kDebug;
}

}  // namespace

Surroundings::Surroundings(uint64_t world_seed)
    : seed(world_seed), scheduler(world_seed), fabric(scheduler), log_from(WantedSeverity()) {}

void Surroundings::Log(std::string_view source, Severity severity, std::string_view text) const {
  if (!log_from || severity < *log_from) return;
  (void)std::fprintf(stderr, "%11.6f %-10.*s %-7s %.*s\n", Seconds(scheduler.now().time_since_epoch()),
                     static_cast<int>(source.size()), source.data(),
                     kSeverityNames.at(static_cast<size_t>(severity)).data(), static_cast<int>(text.size()),
                     text.data());
}

bool Surroundings::Chaos(std::string_view site) {
  if (const auto forced = forced_chaos.find(site); forced != forced_chaos.end()) return forced->second;
  if (!chaos) return false;
  // For each seed, half of the sites stay off and the others get odds of their own.
  sim::Random traits(Hash(site, seed));
  return traits.OneIn(2) && scheduler.random().OneIn(traits.OneOf<uint64_t>({4, 16, 64}));
}

Process::Process(Surroundings& surroundings, std::string host_name, Drive& drive, Duration clock_offset,
                 const WallClockState& wall_clock, const CpuCost& cpu_cost)
    : surroundings_(surroundings),
      host_name_(std::move(host_name)),
      clock_offset_(clock_offset),
      wall_clock_(wall_clock),
      loop_(surroundings.scheduler, cpu_cost),
      disk_(drive, surroundings.scheduler.random()),
      network_(surroundings.scheduler, surroundings.fabric, loop_, host_name_),
      workers_(loop_, disk_, surroundings.scheduler.random()) {}

// An ended process's tasks go to the scheduler, which destroys them later. Doing so here would run their destructors
// inside the caller.
void Process::Post(Task task) {
  if (loop_.alive()) {
    loop_.Post(std::move(task));
  } else {
    loop_.After(0us, std::move(task));
  }
}

void Process::After(Duration delay, Task task) { loop_.After(delay, std::move(task)); }

void Process::Offload(Pool pool, Task work, Task done) {
  if (loop_.alive()) {
    workers_.Offload(pool, std::move(work), std::move(done));
  } else {
    Post(std::move(work));
    Post(std::move(done));
  }
}

std::shared_ptr<ObjectStore> Process::OpenPlace(const std::string& place) {
  return StoreInFolder(disk_.Mount(surroundings_.Place(place)), Random());
}

void Process::Log(Severity severity, std::string_view text) {
  if (loop_.alive()) surroundings_.Log(host_name_, severity, text);
}

void Process::Halt(std::string_view why) {
  if (!loop_.alive()) return;
  halt_reason_ = why;
  Log(Severity::kError, "halted: " + halt_reason_);
  End(Crash::kKill);
}

void Process::Own(std::shared_ptr<void> object) { objects_.push_back(std::move(object)); }

void Process::End(Crash crash) {
  if (!loop_.alive()) return;
  final_counters_ = counters();
  disk_.Detach();
  network_.Shutdown(crash == Crash::kKill);
  loop_.Stop();
  surroundings_.scheduler.After(0us, nullptr, [this] { Reap(); });
}

void Process::Reap() {
  if (loop_.alive() || loop_.entered()) return;
  while (!objects_.empty()) objects_.pop_back();
  workers_.Clear();
  loop_.Clear();
}

}  // namespace tercet::sim
