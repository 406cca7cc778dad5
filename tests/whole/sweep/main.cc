// tercet_sim: runs many seeds of the fault run, each in a process of its own.

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/check.h"
#include "whole/harness/fault_run.h"
#include "whole/harness/nemesis.h"

namespace tercet::whole {
namespace {

// A seed that needs more than this is stuck in a loop.
constexpr rlim_t kCpuSeconds = 60;
constexpr size_t kCauseBytes = 300;

class Sweep {
 public:
  Sweep(RunOptions options, size_t jobs) : options_(std::move(options)), jobs_(jobs) {}

  // Returns whether all passed.
  bool Run(uint64_t first, uint64_t last) {
    for (uint64_t seed = first; seed - first <= last - first; ++seed) {
      if (children_.size() == jobs_) Collect();
      Spawn(seed);
    }
    while (!children_.empty()) Collect();
    fmt::print("\n{:<44} {:>8} {:>12}\n", "counter", "seeds", "total");
    for (const auto& [name, total] : totals_) fmt::print("{:<44} {:>8} {:>12}\n", name, total.seeds, total.sum);
    const uint64_t seeds = last - first + 1;
    fmt::print("\n{} seeds, {} failed, {:.2f} s of CPU each\n", seeds, failures_, cpu_seconds_ / seeds);
    return failures_ == 0;
  }

 private:
  struct Child {
    uint64_t seed;
    int output;  // Its stderr, whose last line is its result.
  };
  struct Total {
    uint64_t seeds = 0;
    uint64_t sum = 0;
  };

  void Spawn(uint64_t seed) {
    const int output = memfd_create("seed", 0);
    TERCET_CHECK(output >= 0 && std::fflush(stdout) == 0);
    const pid_t pid = fork();
    TERCET_CHECK(pid >= 0);
    if (pid != 0) {
      children_[pid] = {seed, output};
      return;
    }
    const rlimit cpu = {kCpuSeconds, kCpuSeconds + 1};
    const rlimit no_core = {0, 0};
    TERCET_CHECK(dup2(output, STDERR_FILENO) >= 0 && setrlimit(RLIMIT_CPU, &cpu) == 0 &&
                 setrlimit(RLIMIT_CORE, &no_core) == 0);
    const RunResult result = RunWithFaults(seed, options_);
    const nlohmann::json report = {{"failure", result.failure}, {"counters", result.counters}};
    fmt::print(stderr, "\n{}", report.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
    _exit(0);
  }

  void Collect() {
    int status = 0;
    rusage usage{};
    const pid_t pid = wait4(-1, &status, 0, &usage);
    TERCET_CHECK(pid > 0);
    for (const timeval& time : {usage.ru_utime, usage.ru_stime}) cpu_seconds_ += time.tv_sec + time.tv_usec / 1e6;
    const Child child = children_.extract(pid).mapped();
    std::string output(lseek(child.output, 0, SEEK_END), '\0');
    TERCET_CHECK(pread(child.output, output.data(), output.size(), 0) == std::ssize(output));
    close(child.output);

    std::string failure = status == 0 ? Tally(output.substr(output.rfind('\n'))) : DescribeCrash(status, output);
    if (failure.empty()) return;
    ++failures_;
    std::ranges::replace(failure, '\n', ' ');
    fmt::print("seed {}: {}\n", child.seed, failure.substr(0, kCauseBytes));
  }

  std::string Tally(const std::string& line) {
    const nlohmann::json report = nlohmann::json::parse(line);
    for (const auto& counter : report.at("counters").items()) {
      ++totals_[counter.key()].seeds;
      totals_[counter.key()].sum += counter.value().get<uint64_t>();
    }
    return report.at("failure");
  }

  static std::string DescribeCrash(int status, const std::string& output) {
    return fmt::format("crashed ({}): {}", WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "exited", output);
  }

  const RunOptions options_;
  const size_t jobs_;
  std::map<pid_t, Child> children_;
  std::map<std::string, Total> totals_;
  uint64_t failures_ = 0;
  double cpu_seconds_ = 0;
};

// Stays in this process, for debuggers and for the log.
bool RunOne(uint64_t seed, const RunOptions& options) {
  const RunResult result = RunWithFaults(seed, options);
  for (const auto& [name, count] : result.counters) fmt::print("{:<44} {:>12}\n", name, count);
  fmt::print("\n{}seed {}: {}\n", result.details, seed, result.failure.empty() ? "passed" : result.failure);
  return result.failure.empty();
}

int Main(int argc, char** argv) {
  std::vector<std::string> known_faults = Nemesis::FaultNames();
  known_faults.insert(known_faults.end(), {"chaos", "lulls", "reboot", "none"});
  std::vector<uint64_t> seeds;
  size_t jobs = std::thread::hardware_concurrency();
  std::vector<std::string> faults;
  uint32_t seconds = 8;
  std::optional<bool> gateways;
  std::vector<std::string> forced;
  bool wide = false;

  CLI::App app("Runs simulated clusters under faults, and checks every answer.", "tercet_sim");
  app.add_option("--seeds", seeds, "A range, A-B, or one seed to see in detail")
      ->delimiter('-')
      ->expected(1, 2)
      ->required();
  app.add_option("--jobs", jobs, "Seeds to run at once")->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--faults", faults, "Use just these, with commas between them")
      ->delimiter(',')
      ->check(CLI::IsMember(known_faults));
  app.add_option("--seconds", seconds, "Simulated time with faults")->capture_default_str();
  app.add_option("--gateways", gateways, "Whether clients go through gateways; by default, for every third seed");
  app.add_option("--force", forced, "Chaos sites that always fire, with commas between them")->delimiter(',');
  app.add_flag("--wide", wide, "Five to seven write nodes, so that each has one standby");
  CLI11_PARSE(app, argc, argv);

  RunOptions options{
      .length = std::chrono::seconds(seconds), .through_gateways = gateways, .forced = forced, .wide = wide};
  if (!faults.empty()) std::erase(options.faults.emplace(faults), "none");
  if (seeds.size() == 1) return RunOne(seeds[0], options) ? 0 : 1;
  if (seeds[1] < seeds[0]) {
    fmt::print(stderr, "--seeds takes a rising range, such as 1-1000\n");
    return 2;
  }
  return Sweep(options, jobs).Run(seeds[0], seeds[1]) ? 0 : 1;
}

}  // namespace
}  // namespace tercet::whole

int main(int argc, char** argv) { return tercet::whole::Main(argc, argv); }
