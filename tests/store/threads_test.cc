#include <unistd.h>

#include <filesystem>
#include <thread>

#include "posix/posix_runtime.h"
#include "store/fixture.h"

namespace tercet::store_test::threads_test {
namespace {

// Real threads on the real disk, for the thread sanitizer to watch.
TEST(Threads, ReadMergeReceiveAndDiscardAtOnce) {
  const auto folder = std::filesystem::path(testing::TempDir()) / fmt::format("tercet-store-{}", getpid());
  {
    const auto runtime = Must(PosixRuntime::Create({folder}));
    const auto store = Must(FileStore::Open(*runtime, "files", FileStore::Kind::kDurable, MakeBlockCache(64 * kKiB)));
    const Runs runs{Must(TryWrite(*store, Meters(0, 100, 2))), Must(TryWrite(*store, Meters(1, 100, 3)))};
    const Model expected = Must(ReadAll(runs));
    const std::string content(100'000, 'c');
    const FileInfo copied = InfoFor({1, 1}, content);
    const auto files_on_disk = [&] { return Must(runtime->disk().List("files")).size(); };
    const size_t files_before = files_on_disk();

    const auto read = [&] {
      EXPECT_TRUE(Must(ReadAll(runs)) == expected);
      const auto found = Search({}, runs, {{"{m00000004}:reg:03"}}, false, Io::kMemoryOnly);
      EXPECT_TRUE(found ? found->rows[0].live : found.error().code == Code::kWouldBlock);
    };
    const auto merge = [&] {
      const RunPtr output = Must(Merge(store, runs, {kSmallBlocks, false, ValueFilesOf(runs)}));
      for (const FileInfo& file : output->info().Files()) store->Discard(kShard, file.id);
      EXPECT_TRUE(Must(ReadAll({output})) == expected);
    };
    const auto receive = [&] {
      const auto file = Deliver(*store, copied, content);
      store->Discard(kShard, copied.id);
      EXPECT_TRUE(file ? Must((*file)->Verifier(copied)(kMiB)) : file.error().code == Code::kStale);
      EXPECT_GE(store->List(kShard).size(), files_before);
    };

    std::atomic<int> working = 6;
    std::vector<std::jthread> threads;
    for (const auto& work : std::vector<std::function<void()>>{read, read, merge, merge, receive, receive}) {
      threads.emplace_back([&working, work] {
        for (int round = 0; round < 60; ++round) work();
        --working;
      });
    }
    // The loop removes files meanwhile, and to the last one.
    const Instant deadline = runtime->Now() + 120s;
    while ((working > 0 || files_on_disk() > files_before) && runtime->Now() < deadline) {
      runtime->After(20ms, [&] { runtime->Stop(); });
      Must(runtime->Run());
    }
    EXPECT_EQ(files_on_disk(), files_before);
  }
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace tercet::store_test::threads_test
