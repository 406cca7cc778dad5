#include <sched.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <future>
#include <numeric>
#include <set>
#include <thread>

#include "posix/fd.h"
#include "posix/fixture.h"
#include "posix/log_line.h"
#include "posix/log_sink.h"
#include "posix/terminate_signal.h"

namespace tercet::posix::runtime_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Loop : public testing::Test {
 protected:
  bool Until(const std::function<bool()>& done) { return RunUntil({runtime_.get()}, done); }

  std::unique_ptr<PosixRuntime> runtime_ = MakeRuntime({.log_from = Severity::kError});
};

TEST_F(Loop, TimersRunInOrderAndNeverEarly) {
  std::vector<int> order;
  const Instant start = runtime_->Now();
  for (const int step : {0, 1, 2}) {
    runtime_->After(step * 300us, [&, step] {
      EXPECT_GE(runtime_->Now() - start, step * 300us);
      order.push_back(step);
      if (step == 2) runtime_->Stop();
    });
  }
  runtime_->After(Duration::max(), [] { ADD_FAILURE(); });
  ASSERT_TRUE(runtime_->Run());
  EXPECT_THAT(order, ElementsAre(0, 1, 2));
}

TEST_F(Loop, DoesNotWakeForCancelledTimers) {
  Lifetime cancelled;
  runtime_->After(1ms, [&] { cancelled.Reset(); });
  for (int i = 1; i <= 50; ++i) runtime_->After(50ms + i * 2ms, cancelled.Bind([] { ADD_FAILURE(); }));
  const Lifetime kept;
  runtime_->After(160ms, kept.Bind([this] { runtime_->Stop(); }));
  const uint64_t first = runtime_->CurrentTurn().number;
  ASSERT_TRUE(runtime_->Run());
  EXPECT_LT(runtime_->CurrentTurn().number - first, 10U);
}

TEST_F(Loop, CountsATurnThatWorksLongButNotOneThatIsKeptFromItsCore) {
  const auto long_turns = [this] { return Counters(runtime_->counters())["loop.long_turns"]; };
  bool ran = false;
  runtime_->Post([&] {
    std::this_thread::sleep_for(50ms);
    ran = runtime_->CurrentTurn().length >= 50ms;
  });
  ASSERT_TRUE(Until([&] { return ran; }));
  EXPECT_EQ(long_turns(), 0U);
  runtime_->Post([&] {
    for (const Duration end = runtime_->LoopCpuTime() + 50ms; runtime_->LoopCpuTime() < end;) std::this_thread::yield();
  });
  EXPECT_TRUE(Until([&] { return long_turns() > 0; }));
}

TEST_F(Loop, GoesOnWhileNobodyReadsItsLog) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const Fd reader(ends[0]);
  const Fd saved(dup(STDERR_FILENO));
  dup2(Fd(ends[1]).get(), STDERR_FILENO);
  for (int i = 0; i < 3000; ++i) runtime_->Log(Severity::kError, std::string(1000, 'x'));

  std::string text;
  std::array<char, 4096> piece{};
  while (!text.ends_with("stderr was not read\n"))
    text.append(piece.data(), read(reader.get(), piece.data(), piece.size()));
  DrainStderr();
  dup2(saved.get(), STDERR_FILENO);
  EXPECT_LT(text.size(), 3'000'000U);
}

TEST_F(Loop, InAStreamOtherThreadsDoNotCutARestShort) {
  runtime_->ExpectStream(1h);
  std::vector<Instant> turns;
  std::function<void()> next = [&] {
    turns.push_back(runtime_->Now());
    if (turns.size() == 300) return runtime_->Stop();
    runtime_->Offload(
        Pool::kRead, [] {}, next);
  };
  next();
  ASSERT_TRUE(runtime_->Run());
  // A busy machine slows some of any long run, which would hide missing rests.
  for (size_t i = 10; i < turns.size(); ++i) ASSERT_GE(turns[i] - turns[i - 10], 7 * 400us) << i;
}

TEST_F(Loop, TurnsAreSpacedOnceABurstIsSpent) {
  runtime_ = MakeRuntime({.turn_gap = 1ms});
  const Instant start = runtime_->Now();
  for (int turn = 0; turn < 300; ++turn) {
    runtime_->Stop();
    ASSERT_TRUE(runtime_->Run());
  }
  EXPECT_GE(runtime_->Now() - start, 99ms);
}

TEST_F(Loop, PostedTasksAndTheirsRunBeforeOutputLeaves) {
  Server server(*runtime_);
  const Probe client(runtime_->network().Connect(server.address));
  ASSERT_TRUE(Until([&] { return !server.streams.empty(); }));
  Stream& stream = *server.streams.front();
  stream.Write("one");
  runtime_->Post([&] {
    runtime_->Post([&] {
      EXPECT_EQ(stream.queued_bytes(), 3);
      stream.Write(" two");
      runtime_->Stop();
    });
  });
  ASSERT_TRUE(runtime_->Run());
  EXPECT_EQ(stream.queued_bytes(), 0);
  EXPECT_TRUE(Until([&] { return client.input == "one two"; }));
}

TEST_F(Loop, NothingRunsAfterHalt) {
  runtime_->Post([&] { runtime_->Halt("the disk failed"); });
  runtime_->Post([] { ADD_FAILURE(); });
  const auto outcome = runtime_->Run();
  ASSERT_FALSE(outcome);
  EXPECT_EQ(outcome.error().message, "the disk failed");
}

TEST_F(Loop, TheLogPoolKeepsOrderWhileAnotherIsStuck) {
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  for (int i = 0; i < 10; ++i)
    runtime_->Offload(
        Pool::kMerge, [released] { released.wait(); }, [] {});

  std::vector<int> expected(2000);
  std::iota(expected.begin(), expected.end(), 0);
  int next = 0;  // Touched only by the pool's one thread.
  std::vector<int> results;
  for (size_t i = 0; i < expected.size(); ++i) {
    runtime_->Compute(
        Pool::kLog, [&next] { return next++; }, [&results](int result) { results.push_back(result); });
  }
  EXPECT_TRUE(Until([&] { return results.size() == expected.size(); }));
  EXPECT_EQ(results, expected);
  release.set_value();
}

TEST_F(Loop, NoCompletionIsLostWhileTheLoopSleeps) {
  int left = 20000;
  std::function<void()> again = [&] {
    if (--left == 0) return runtime_->Stop();
    runtime_->Offload(
        static_cast<Pool>(left % 5), [] {}, again);
  };
  again();
  ASSERT_TRUE(runtime_->Run());
  EXPECT_EQ(left, 0);
}

TEST_F(Loop, TheLoopAndTheLogAreNotNiced) {
  const int usual = getpriority(PRIO_PROCESS, 0);
  std::map<Pool, int> niceness;
  for (const Pool pool : {Pool::kMerge, Pool::kLog}) {
    runtime_->Compute(
        pool, [] { return getpriority(PRIO_PROCESS, 0); }, [&, pool](int n) { niceness[pool] = n; });
  }
  ASSERT_TRUE(Until([&] { return niceness.size() == 2; }));
  EXPECT_GE(niceness[Pool::kMerge], std::min(usual + 1, 19));
  EXPECT_EQ(niceness[Pool::kLog], usual);
  EXPECT_EQ(getpriority(PRIO_PROCESS, 0), usual);
}

TEST_F(Loop, WorkersGiveWayToTheLoop) {
  std::map<Pool, std::pair<int, int>> ranks;
  for (const Pool pool : {Pool::kRead, Pool::kFlush, Pool::kMerge}) {
    runtime_->Compute(
        pool, [] { return std::pair(sched_getscheduler(0), getpriority(PRIO_PROCESS, 0)); },
        [&, pool](std::pair<int, int> rank) { ranks[pool] = rank; });
  }
  ASSERT_TRUE(Until([&] { return ranks.size() == 3; }));
  for (const auto& [pool, rank] : ranks) {
    EXPECT_EQ(rank.first, SCHED_BATCH);
    EXPECT_GE(rank.second, std::min(getpriority(PRIO_PROCESS, 0) + 1, 19));
  }
}

TEST_F(Loop, TheDescriptorTableNeedNotGrowForClients) {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "FDSize:") {
  }
  rlim_t size = 0;
  status >> size;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_GE(size, std::min<rlim_t>(limit.rlim_cur, 32768));
}

TEST_F(Loop, SignalsBecomeTasks) {
  int heard = 0;
  runtime_->OnTerminate([&] { ++heard; });
  for (const int number : {SIGTERM, SIGINT}) {
    const int before = heard;
    ASSERT_EQ(std::raise(number), 0);
    EXPECT_TRUE(Until([&] { return heard == before + 1; }));
  }
}

TEST(Terminate, AProcessEndsThoughItsLoopNeverHearsTheSignal) {
  const auto stuck = [] {
    const auto runtime = MakeRuntime();
    runtime->OnTerminate([] {});
    LimitLifeAfterSignal(10ms);
    std::ignore = std::raise(SIGTERM);
    std::this_thread::sleep_for(20s);
    _exit(1);
  };
  EXPECT_EXIT(stuck(), testing::ExitedWithCode(0), "");
}

TEST_F(Loop, RandomNumbersDoNotRepeat) {
  std::set<uint64_t> seen;
  for (int i = 0; i < 1000; ++i) seen.insert(runtime_->Random());
  seen.insert(MakeRuntime()->Random());
  EXPECT_EQ(seen.size(), 1001);
}

TEST_F(Loop, APortInUseIsExplained) {
  const Server server(*runtime_);
  const auto second = runtime_->network().Listen(server.address, [](auto) {});
  ASSERT_FALSE(second);
  EXPECT_THAT(second.error().message, HasSubstr(ToString(server.address) + ": the port is in use; stop the process"));
}

TEST_F(Loop, AcceptsAgainAfterRunningOutOfDescriptors) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "UBSan, which is built in with ASan, opens a pipe to check a virtual call";
#endif
  const Server server(*runtime_);
  const Probe client(runtime_->network().Connect(server.address));
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit none{0, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  const bool paused = Until([&] { return runtime_->counters().contains("net.accept_paused"); });
  setrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_TRUE(paused);
  EXPECT_TRUE(Until([&] { return server.streams.size() == 1; }));
}

TEST(Log, EscapesControlCharacters) {
  const std::chrono::system_clock::time_point time(24h + 1007ms);
  EXPECT_EQ(LogLine(time, Severity::kWarning, "a\nb\x1b[2J\xc2\x9b é"),
            "1970-01-02T00:00:01.007Z warning: a\\x0ab\\x1b[2J\\u009b é\n");
}

}  // namespace
}  // namespace tercet::posix::runtime_test
