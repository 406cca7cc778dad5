#include <gmock/gmock.h>
#include <pthread.h>

#include <set>
#include <thread>

#include "posix/posix_runtime.h"

namespace tercet::posix::thread_limit_test {
namespace {

// While it exists no thread can start, as none can get its stack. Unlike a limit on tasks, this binds root too.
class NoThreads {
 public:
  NoThreads() {
    pthread_getattr_default_np(&usual_);
    pthread_attr_t vast;
    pthread_attr_init(&vast);
    pthread_attr_setstacksize(&vast, size_t{1} << 60);
    pthread_setattr_default_np(&vast);
    pthread_attr_destroy(&vast);
  }
  ~NoThreads() {
    pthread_setattr_default_np(&usual_);
    pthread_attr_destroy(&usual_);
  }

 private:
  pthread_attr_t usual_{};
};

// The threads on which a burst of jobs ran.
std::set<std::thread::id> RunBurst(PosixRuntime& runtime) {
  std::vector<std::thread::id> threads(50);
  size_t done = 0;
  for (std::thread::id& thread : threads) {
    runtime.Offload(
        Pool::kRead, [&thread] { thread = std::this_thread::get_id(); },
        [&] {
          if (++done == threads.size()) runtime.Stop();
        });
  }
  EXPECT_EQ(done, 0U);
  EXPECT_TRUE(runtime.Run());
  return {threads.begin(), threads.end()};
}

TEST(ThreadLimit, TheReservedWorkerDoesAllJobs) {
  const auto runtime = PosixRuntime::Create({.reserve_threads = true}).value();
  const NoThreads limit;
  EXPECT_THAT(RunBurst(*runtime), testing::ElementsAre(testing::Ne(std::this_thread::get_id())));
}

TEST(ThreadLimit, WithNoWorkerTheLoopDoesThem) {
  const NoThreads limit;
  EXPECT_THAT(RunBurst(*PosixRuntime::Create({}).value()), testing::ElementsAre(std::this_thread::get_id()));
}

TEST(ThreadLimit, AReserveThatFailsNamesTheLimit) {
  const NoThreads limit;
  const auto runtime = PosixRuntime::Create({.reserve_threads = true});
  ASSERT_FALSE(runtime);
  EXPECT_THAT(runtime.error().message, testing::HasSubstr("raise the limit on tasks"));
}

}  // namespace
}  // namespace tercet::posix::thread_limit_test
