#include "tools/bench/bench.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "base/check.h"
#include "base/quantity.h"
#include "posix/huge_pages.h"
#include "posix/posix_runtime.h"
#include "posix/whole_file.h"
#include "tools/bench/worker.h"

namespace tercet::bench {
namespace {

// Time for the threads to start before a load does, and to post a second after it has ended.
constexpr Duration kGrace = 50ms;

std::chrono::nanoseconds UnixTime() { return std::chrono::system_clock::now().time_since_epoch(); }

std::string DescribeWorkload(const Options& options) {
  constexpr std::array<std::string_view, 3> kMixNames = {"state", "history", "large"};
  const DataShape& data = options.data;
  std::string text = fmt::format("{} meters of {} keys, {} mix", data.meters, data.keys_per_meter,
                                 kMixNames[static_cast<size_t>(data.mix)]);
  if (!options.load) return text;
  text += fmt::format("; {}; ", DescribeShares(options.shares));
  text += options.rate > 0 ? fmt::format("open loop at {}/s", FormatCount(options.rate))
                           : fmt::format("closed loop, {} x {}", options.connections, options.depth);
  if (data.parts_by_slot) text += "; parts by slot";
  if (options.sets_apart) text += "; sets apart";
  if (options.reads_among_writes) text += "; reads among writes";
  if (options.surge == Surge::kNone) return text;
  return text + fmt::format("; {}x {} surge from {} for {}", options.surge_factor,
                            options.surge == Surge::kScattered ? "scattered" : "contiguous",
                            FormatDuration(options.surge_start), FormatDuration(options.surge_length));
}

bool Writes(const Options& options) {
  const auto shares = std::span(options.shares).first(static_cast<size_t>(Op::kGet));
  return options.load && (options.preload || std::ranges::max(shares) > 0);
}

Result<std::unique_ptr<Ledger>> OpenLedger(Options& options) {
  if (!options.state_path.empty()) {
    auto saved = Ledger::Load(options.state_path);
    if (saved) options.data = (*saved)->dataset().shape();
    if (saved) options.preload = false;
    if (saved || saved.error().code != Code::kNotFound || !options.load) return saved;
  }
  options.data.clock_origin_ms = UnixTime() / 1ms;
  return std::make_unique<Ledger>(options.data);
}

// The threads, and the main loop that watches them through each phase.
class Session {
 public:
  Session(const Options& options, Ledger& ledger, const Probes& probes, std::FILE* progress)
      : options_(options), ledger_(ledger), probes_(probes), progress_(progress) {}

  Result<> Open() {
    const PosixRuntime::Options quiet{.log_from = Severity::kError, .tls = options_.tls};
    auto main = PosixRuntime::Create(quiet);
    if (!main) return Fail(main.error());
    main_ = std::move(*main);
    posix::KeepHeapInHugePages();
    ledger_.blocks().SetClock(main_->Now(), UnixTime() / 1ms);
    if (options_.share(Op::kAppend) + options_.share(Op::kBlocks) > 0)
      ledger_.blocks().Enable(ledger_.dataset().meters());
    main_->OnTerminate([this] { Interrupt(); });
    for (uint32_t thread = 0; thread < options_.threads; ++thread) {
      auto runtime = PosixRuntime::Create(quiet);
      if (!runtime) return Fail(runtime.error());
      auto worker = std::make_unique<Worker>(**runtime, options_, ledger_, thread);
      threads_.push_back({std::move(*runtime), std::move(worker)});
    }
    return RunUnwatched(Phase::kConnect).and_then([this] {
      return Writes(options_) ? RunUnwatched(Phase::kSurvey) : Result<>();
    });
  }

  Report Run() {
    report_ = {.workload = DescribeWorkload(options_),
               .parts = {options_.data.part + 1},
               .threads = options_.threads,
               .warmup_seconds = options_.warmup_seconds};
    const bool saves = options_.load && !options_.state_path.empty();
    // If this run dies, the old file must not pass for the truth.
    if (std::error_code missing; saves) std::filesystem::remove(options_.state_path, missing);
    fmt::print(progress_, "{}\n", report_.workload);

    Result<> result;
    if (options_.preload) {
      result = Sweep(Phase::kPreload, "Preloaded", Kind::kWrite, report_.preload).map([&] { ledger_.SetPreloaded(); });
    }
    const std::optional<Duration> wait = WaitForStart();
    if (result && options_.load && wait) result = Load(*wait);
    // Also after a missed start, since only another preload could make the state again.
    if (result && saves) result = ledger_.Save(options_.state_path);
    if (result && options_.load && !wait)
      result = Fail(Code::kInvalid, "--start-at has passed; leave more time for the preload");
    if (result && options_.read_back) result = ReadBack();
    if (!result) report_.failure = result.error().message;
    return report_;
  }

 private:
  struct Thread {
    std::unique_ptr<PosixRuntime> runtime;
    std::unique_ptr<Worker> worker;
  };

  void Interrupt() {
    if (board_ == nullptr) return;
    const auto next_second = static_cast<uint32_t>(std::max<int64_t>(0, (main_->Now() - board_->start()) / 1s) + 1);
    if (board_->seconds() == Board::kUntilDone || board_->seconds() <= next_second) {
      return board_->Abort({Code::kUnavailable, "interrupted"});
    }
    board_->EndAfter(next_second);
  }

  // `on_second` runs at the start of each second of the phase, with its number.
  Result<> RunPhase(Phase phase, Board& board, const std::function<void(size_t)>& on_second) {
    board_ = &board;
    std::atomic<size_t> running = threads_.size();
    std::vector<std::jthread> pool;
    pool.reserve(threads_.size());
    for (Thread& thread : threads_) {
      pool.emplace_back([&] {
        thread.worker->Start(phase, board, [&running] { --running; });
        TERCET_CHECK(thread.runtime->Run().has_value());  // Only Halt fails it, and nothing here halts.
      });
    }
    size_t second = 0;
    const Ticker watch(*main_, 2ms, [&] {
      const bool finished = running == 0;
      while (main_->Now() >= board.start() + 1s * static_cast<int64_t>(second)) on_second(second++);
      if (finished) main_->Stop();
    });
    if (auto ran = main_->Run(); !ran) board.Abort(ran.error());
    // Loops run until all have finished, as one of them nudges the barriers of the rest.
    for (const Thread& thread : threads_) thread.runtime->Stop();
    pool.clear();
    board_ = nullptr;
    for (std::string& example : board.examples()) report_.examples.push_back(std::move(example));
    if (auto failure = board.failure()) return Fail(std::move(*failure));
    return {};
  }

  Result<> RunUnwatched(Phase phase) {
    Board board(main_->Now(), Board::kUntilDone);
    return RunPhase(phase, board, [](size_t) {});
  }

  Result<> ReadBack() {
    std::this_thread::sleep_for(options_.backup_staleness * 11 / 10);
    Result<> result = RunUnwatched(Phase::kConnect).and_then([&] {
      return Sweep(Phase::kReadBack, "Read back", Kind::kScan, report_.read_back);
    });
    if (!result || !ledger_.blocks().enabled()) return result;
    Tally blocks;
    result = Sweep(Phase::kReadBlocksBack, "Read the appended blocks of", Kind::kScan, blocks);
    report_.read_back.Extend(blocks);
    return result;
  }

  Result<> Sweep(Phase phase, std::string_view verb, Kind counted, Tally& total) {
    Board board(main_->Now(), Board::kUntilDone);
    const auto show = [&] {
      total = {};
      for (const Tally& second : board.timeline()) total.Extend(second);
      fmt::print(progress_, "{} {} of {} meters in {}\n", verb, total.of(counted).done, ledger_.dataset().meters(),
                 FormatDuration(main_->Now() - board.start()));
    };
    auto result = RunPhase(phase, board, [&](size_t second) {
      if (second > 0 && second % 5 == 0) show();
    });
    show();
    return result;
  }

  // Nothing if it is too late to start.
  std::optional<Duration> WaitForStart() const {
    // Backups that may be stale get time to take in what was written before.
    const Duration least = kGrace + options_.backup_staleness;
    const Duration wait = options_.start_at == 0 ? least : std::chrono::seconds(options_.start_at) - UnixTime();
    return wait >= least ? std::optional(wait) : std::nullopt;
  }

  Result<> Load(Duration wait) {
    report_.start_unix_ms = (UnixTime() + wait) / 1ms;
    Board board(main_->Now() + wait, options_.warmup_seconds + options_.seconds);
    Monitor monitor(probes_);
    Lifetime printing;
    size_t printed = 0;
    const auto print_next = [&] {
      fmt::print(progress_, "{}\n", TimelineRow(printed, board.At(printed)));
      ++printed;
    };
    fmt::print(progress_, "\n{}\n", TimelineHeading());
    size_t ended = 0;
    auto result = RunPhase(Phase::kLoad, board, [&](size_t second) {
      const Tally used{.usage = monitor.Sample()};
      if (second == 0 || second > board.seconds()) return;
      ended = second;
      board.Post(second - 1, used);
      main_->After(kGrace, printing.Bind(print_next));
    });
    ledger_.AdvanceClock(1s * board.seconds());
    while (printed < ended) print_next();
    fmt::print(progress_, "\n");

    report_.timeline = board.timeline();
    for (size_t second = ended; second < report_.timeline.size(); ++second)
      report_.tail.Extend(report_.timeline[second]);
    report_.timeline.resize(ended);
    return result;
  }

  const Options& options_;
  Ledger& ledger_;
  const Probes& probes_;
  std::FILE* progress_;
  std::unique_ptr<PosixRuntime> main_;
  std::vector<Thread> threads_;
  Board* board_ = nullptr;
  Report report_;
};

}  // namespace

std::string DescribeShares(const Shares& shares) {
  std::vector<std::string> named;
  for (size_t op = 0; op < kOpNames.size(); ++op) {
    if (shares[op] > 0) named.push_back(fmt::format("{}={}", kOpNames[op], shares[op]));
  }
  return fmt::to_string(fmt::join(named, ","));
}

Result<Report> Run(Options options, const Probes& probes, std::FILE* progress) {
  if (!options.state_path.empty() && options.load) {
    const std::string trial = options.state_path + ".trial";
    if (auto writable = ReplaceFile(trial, ""); !writable) return Fail(writable.error());
    std::filesystem::remove(trial);
  }
  const auto ledger = OpenLedger(options);
  if (!ledger) return Fail(ledger.error());
  const uint32_t groups = (*ledger)->dataset().groups();
  if (options.load && options.data.parts_by_slot && options.share(Op::kRange) > 0) {
    return Fail(Code::kInvalid, "range reads neighbouring meters, and --parts-by-slot gives them to different parts");
  }
  if (groups == 0) return Fail(Code::kInvalid, fmt::format("each part needs a group of {} meters", kGroupMeters));
  options.threads = std::min({options.threads, options.connections, groups});
  Session session(options, **ledger, probes, progress);
  return session.Open().map([&] { return session.Run(); });
}

}  // namespace tercet::bench
