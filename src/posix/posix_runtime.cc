#include "posix/posix_runtime.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/timex.h>

#include <array>
#include <ctime>

#include "base/check.h"
#include "posix/busy_time.h"
#include "posix/data_folder.h"
#include "posix/host.h"
#include "posix/log_line.h"
#include "posix/log_sink.h"
#include "posix/scheduling.h"
#include "posix/tcp_network.h"
#include "posix/terminate_signal.h"
#include "posix/wal_folder.h"
#include "runtime/watched_disk.h"

namespace tercet {
namespace posix {
namespace {

// Enough reads in flight to keep an SSD busy.
constexpr unsigned kReadThreads = 16;
constexpr unsigned kFlushThreads = 2;
constexpr unsigned kCopyThreads = 8;  // An audit takes four.
// More than one place keeps busy, so that one that hangs can be replaced by another.
constexpr unsigned kArchiveThreads = 48;  // Each is one stream, of which S3 gives under 100 MB/s.
constexpr unsigned kHelperThreads = 4;
// Every write waits for the loop and the log several times, so they go before a crowd of workers on their core.
constexpr int kWorkerNiceness = 5;
// Lets reads go first, yet leaves merges a third of a core that they share with one, as debt must drain.
constexpr int kBackgroundNiceness = kWorkerNiceness + 3;
constexpr Duration kLookAtFoldersEvery = 1s;
constexpr Duration kLongTurn = 25ms;
constexpr Duration kLoggedTurn = 100ms;
constexpr rlim_t kReservedDescriptors = 1 << 16;

class Impl final : public PosixRuntime {
 public:
  Impl(const Options& options, std::unique_ptr<EventLoop> loop, std::unique_ptr<LockedFolder> disk,
       std::unique_ptr<LockedFolder> log_disk, std::optional<Endpoint> source)
      : log_from_(options.log_from),
        open_place_(options.open_place),
        loop_(std::move(loop)),
        disk_(Adopt(std::move(disk), kDataFolder)),
        log_disk_(Adopt(std::move(log_disk), kWalFolder)),
        pools_{{{*loop_, {.name = "tercet-log", .urgent = true}},
                {*loop_, {"tercet-read", kReadThreads, kWorkerNiceness}},
                {*loop_, {"tercet-flush", kFlushThreads, kWorkerNiceness}},
                {*loop_, {"tercet-merge", std::max(options.merge_threads, 1U), kBackgroundNiceness}},
                {*loop_, {"tercet-copy", kCopyThreads, kBackgroundNiceness}},
                {*loop_, {"tercet-archive", kArchiveThreads, kWorkerNiceness}}}},
        helper_(*loop_, {"tercet-net", kHelperThreads}),
        network_(*this, *loop_, helper_, source) {
    loop_->SpaceTurns(options.turn_gap);
    loop_->OnLongTurn(kLongTurn, [this](Duration cpu) { NoteLongTurn(cpu); });
    if (!folders_.empty()) WatchFolders();
  }

  // Tasks own streams and files, so they go first.
  ~Impl() override {
    for (WorkerPool& pool : pools_) pool.Shutdown();
    helper_.Shutdown();
    network_.Shutdown();
    terminate_.reset();
    loop_->DropTasks();
  }

  Result<> ReserveThreads() {
    for (WorkerPool& pool : pools_) {
      if (auto reserved = pool.Reserve(); !reserved) return reserved;
    }
    return helper_.Reserve();
  }

  Result<> UseTls(const Options& options) { return network_.UseTls(options.tls, options.etcd_tls); }

  Instant Now() override { return BootClock(); }
  Duration WallClock() override { return std::chrono::system_clock::now().time_since_epoch(); }
  Duration LoopCpuTime() override { return posix::ThreadCpuTime(); }
  Duration LoopUserTime() override { return posix::ThreadUserTime(); }
  Duration LoopBusyTime() override {
    return busy_time_.Note(loop_->BusyTime(), posix::ThreadCpuTime() + ReadThreadQueueTime());
  }
  LoopTurn CurrentTurn() override { return {loop_->turn_number(), loop_->TurnLength(), loop_->mid_look()}; }
  MachineTimes MachineCpuTimes() override { return ReadMachineTimes(); }

  // The kernel starts the bound at its highest value, and lets it grow back to that if no daemon lowers it. The flag
  // STA_UNSYNC tells less: chrony leaves it set unless the kernel is to write the hardware clock.
  std::optional<Duration> WallClockBound() override {
    constexpr Duration kUnsynced = 16s;
    timex state{};
    if (adjtimex(&state) < 0 || state.maxerror * 1us >= kUnsynced) return std::nullopt;
    // Many releases of ntpd start by setting both errors to 16, meant as seconds and taken as microseconds. The kernel
    // then adds 500 to the bound each second, until the first sync replaces both.
    if (state.esterror == 16 && state.maxerror % 500 == 16) return std::nullopt;
    return state.maxerror * 1us;
  }

  // From the kernel's generator, as handshakes take their nonces from here.
  uint64_t Random() override {
    if (random_left_ == 0) {
      // Up to 256 bytes come whole, whatever signals arrive.
      TERCET_CHECK(TEMP_FAILURE_RETRY(getrandom(random_.data(), sizeof(random_), 0)) == sizeof(random_));
      random_left_ = random_.size();
    }
    return random_[--random_left_];
  }

  void Post(Task task) override { loop_->Post(std::move(task)); }
  void After(Duration delay, Task task) override { loop_->After(delay, std::move(task)); }
  void AfterUnlessExpired(Duration delay, std::weak_ptr<const void> token, Task task) override {
    loop_->After(delay, std::move(task), std::move(token));
  }
  void ExpectStream(Duration length) override { loop_->ExpectStream(length); }
  void Offload(Pool pool, Task work, Task done) override {
    if (!loop_->halted()) pools_[static_cast<size_t>(pool)].Run(std::move(work), std::move(done));
  }

  Disk& disk() override {
    TERCET_CHECK(disk_ != nullptr);
    return *disk_;
  }
  Disk& log_disk() override { return log_disk_ ? *log_disk_ : disk(); }
  Network& network() override { return network_; }
  std::shared_ptr<ObjectStore> OpenPlace(const std::string& place) override { return open_place_(place); }

  void Log(Severity severity, std::string_view text) override {
    if (severity < log_from_) return;
    WriteToStderr(LogLine(std::chrono::system_clock::now(), severity, text));
  }

  void Halt(std::string_view why) override {
    if (loop_->halted()) return;
    halt_reason_ = why;
    loop_->Halt();
  }

  bool Chaos(std::string_view /*site*/) override { return false; }

  Result<> Run() override {
    ScheduleAsUrgent();
    loop_->Run();
    if (loop_->halted()) return Fail(Code::kIo, halt_reason_);
    return {};
  }

  void Stop() override { loop_->Stop(); }
  void Submit(Task task) override { loop_->Submit(std::move(task)); }
  TcpNetwork& sockets() override { return network_; }

  void OnTerminate(Task task) override {
    if (!terminate_) terminate_ = std::make_unique<TerminateSignal>(*loop_);
    terminate_->Add(std::move(task));
  }

 private:
  void NoteLongTurn(Duration cpu) {
    Count("loop.long_turns");
    Count("loop.long_turn_ms", cpu / 1ms);
    if (cpu >= kLoggedTurn) Log(Severity::kInfo, fmt::format("one turn of the loop took {} ms of CPU time", cpu / 1ms));
  }

  std::unique_ptr<Disk> Adopt(std::unique_ptr<LockedFolder> folder, const FolderKind& kind) {
    if (!folder) return nullptr;
    folders_.emplace_back(&folder->pinned(), kind.name);
    return Watched(std::move(folder), disk_watch());
  }

  // What it saves in a folder that has lost its path would be missing at the next start.
  void WatchFolders() {
    const auto displaced = std::make_shared<std::string>();
    const auto look = [this, displaced] {
      for (const auto& [folder, kind] : folders_) {
        if (folder->Displaced()) *displaced = fmt::format("{} {}", kind, folder->name());
      }
    };
    const auto judge = [this, displaced] {
      if (displaced->empty()) return WatchFolders();
      Halt(
          fmt::format("the {} is no longer the folder that this process started on: a disk was mounted or unmounted "
                      "there, or the folder was moved or removed. Nothing there was touched. Make sure that the right "
                      "folder is in place, and start the process again",
                      *displaced));
    };
    loop_->After(kLookAtFoldersEvery, [this, look, judge] { helper_.Run(look, judge); });
  }

  Severity log_from_;
  decltype(Options::open_place) open_place_;
  std::unique_ptr<EventLoop> loop_;
  std::vector<std::pair<const PinnedFolder*, std::string_view>> folders_;  // Of these two, with their kinds.
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<Disk> log_disk_;
  std::array<WorkerPool, 6> pools_;  // In the order of Pool.
  WorkerPool helper_;                // For its own blocking calls, and the network's.
  TcpNetwork network_;
  std::unique_ptr<TerminateSignal> terminate_;
  std::array<uint64_t, 32> random_{};
  size_t random_left_ = 0;
  posix::BusyTime busy_time_;
  std::string halt_reason_;
};

// Once a process has threads, the kernel holds up every accept and open for 20 ms or more whenever the table of
// descriptors grows. So it is grown now, by using a high number for a moment.
void MakeRoomForDescriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  const Fd high(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(limit.rlim_max, kReservedDescriptors) - 1));
}

}  // namespace
}  // namespace posix

Result<std::unique_ptr<PosixRuntime>> PosixRuntime::Create(Options options) {
  posix::MakeRoomForDescriptors();
  auto loop = posix::EventLoop::Create();
  if (!loop) return Fail(loop.error());
  Result<std::unique_ptr<posix::LockedFolder>> disk;
  if (!options.data_folder.empty()) disk = posix::OpenDataFolder(options.data_folder);
  if (!disk) return Fail(disk.error());
  auto log_disk = *disk ? posix::OpenWalFolder(**disk, options.wal_folder) : nullptr;
  if (!log_disk) return Fail(log_disk.error());
  std::optional<posix::Endpoint> source;
  if (!options.source_host.empty()) {
    const auto endpoints = posix::Resolve({std::move(options.source_host), 0});
    if (!endpoints) return Fail(endpoints.error());
    source = endpoints->front();
  }
  auto runtime =
      std::make_unique<posix::Impl>(options, std::move(*loop), std::move(*disk), std::move(*log_disk), source);
  if (auto reserved = options.reserve_threads ? runtime->ReserveThreads() : Result<>(); !reserved)
    return Fail(reserved.error());
  if (auto secured = runtime->UseTls(options); !secured) return Fail(secured.error());
  return runtime;
}

}  // namespace tercet
