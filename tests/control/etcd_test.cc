// The etcd client, against real etcd processes that the test starts on loopback.

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>

#include "control/etcd/etcd.h"
#include "control/state/metadata_store.h"
#include "posix/posix_runtime.h"

namespace tercet::etcd_test {
namespace {

using testing::HasSubstr;

constexpr int kClientPort = 23000;
constexpr int kPeerPort = 23001;
constexpr int kClosedPort = 23002;

class RealEtcd : public testing::Test {
 protected:
  void SetUp() override {
    Start();
    registry = ConnectEtcd(*runtime, {Url(kClientPort)}).value();
    AwaitServing();
  }

  void TearDown() override {
    Stop();
    std::filesystem::remove_all(folder_);
  }

  // Tests run side by side, so each has a loopback address of its own.
  static std::string Url(int port) {
    return fmt::format("http://127.{}.{}.{}:{}", 128 + (getpid() >> 16), (getpid() >> 8) & 255, getpid() & 255, port);
  }

  void Start(const char* flag = nullptr) {
    const std::string data = "--data-dir=" + folder_;
    const std::string listen = "--listen-client-urls=" + Url(kClientPort);
    const std::string advertise = "--advertise-client-urls=" + Url(kClientPort);
    const std::string peers = "--listen-peer-urls=" + Url(kPeerPort);
    pid = fork();
    if (pid != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    execlp("etcd", "etcd", data.c_str(), listen.c_str(), advertise.c_str(), peers.c_str(), "--logger=zap",
           "--log-level=error", "--heartbeat-interval=10", "--election-timeout=100", flag, nullptr);
    _exit(127);
  }

  void Stop() {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }

  void AwaitServing() {
    for (int tries = 0; !List("/"); ++tries) {
      ASSERT_LT(tries, 600) << "etcd did not start; is etcd-server installed?";
      usleep(50'000);
    }
  }

  template <class T, class Ask>
  Result<T> Wait(Ask ask) {
    std::optional<Result<T>> answer;
    ask([&](Result<T> result) {
      answer = std::move(result);
      runtime->Stop();
    });
    EXPECT_TRUE(runtime->Run());
    return std::move(answer).value();
  }

  Result<std::vector<Registry::Item>> List(const std::string& prefix) {
    return Wait<std::vector<Registry::Item>>([&](auto done) { registry->List(prefix, done); });
  }
  Result<int64_t> Commit(const std::vector<Registry::Expect>& expects, const std::vector<Registry::Change>& changes) {
    return Wait<int64_t>([&](auto done) { registry->Commit(expects, changes, done); });
  }
  Result<> Renew(int64_t lease) {
    return Wait<void>([&](auto done) { registry->RenewLease(lease, done); });
  }

  std::unique_ptr<PosixRuntime> runtime = PosixRuntime::Create({}).value();
  std::unique_ptr<Registry> registry;
  pid_t pid = 0;

 private:
  std::string folder_ = fmt::format("{}tercet-etcd-{}", testing::TempDir(), getpid());
};

TEST_F(RealEtcd, ComparesAValueInPlaceOfARevision) {
  const int64_t revision = Commit({}, {{"/leader", "ours"}}).value();
  EXPECT_TRUE(Commit({{"/leader", revision, "ours"}}, {{"/a", "1"}}));
  EXPECT_FALSE(Commit({{"/leader", revision, "theirs"}}, {{"/a", "2"}}));
  EXPECT_FALSE(Commit({{"/absent", revision, "ours"}}, {{"/a", "3"}}));
  EXPECT_EQ(List("/a").value().at(0).value, "1");
}

TEST_F(RealEtcd, ComparesBeforeItChanges) {
  const std::string binary("\0\xff\n", 3);
  const int64_t first = Commit({{"/a/1", 0}}, {{"/a/1", binary}, {"/a/2", ""}, {"/a/3", "x"}, {"/b", "y"}}).value();
  EXPECT_EQ(Commit({{"/a/1", 0}}, {{"/a/1", "other"}}).error().code, Code::kStale);
  EXPECT_EQ(Commit({{"/a/1", first}, {"/b", first + 1}}, {{"/a/1", "other"}}).error().code, Code::kStale);
  EXPECT_EQ(Commit({{"/a/1", first}}, {}).value(), first);
  EXPECT_EQ(Commit({{"/a/3", first}}, {{"/a/3", std::nullopt}}).value(), first + 1);

  const auto items = List("/a/").value();
  ASSERT_EQ(items.size(), 2);
  EXPECT_EQ(items[0].value, binary);
  EXPECT_EQ(items[0].revision, first);
  EXPECT_EQ(items[1].value, "");
  EXPECT_TRUE(List("/none").value().empty());
}

TEST_F(RealEtcd, TakesFullTransactionsAndListsInPages) {
  for (int batch = 0; batch < 20; ++batch) {
    std::vector<Registry::Expect> expects;
    std::vector<Registry::Change> changes;
    for (int i = batch * 128; i < (batch + 1) * 128; ++i) {
      expects.push_back({fmt::format("/k/{:05}", i), 0});
      changes.push_back({expects.back().key, std::string(300 + i % 3, 'v')});
    }
    ASSERT_TRUE(Commit(expects, changes));
  }
  const auto items = List("/k/").value();
  ASSERT_EQ(items.size(), 2560);
  for (size_t i = 0; i < items.size(); ++i) {
    ASSERT_EQ(items[i].key, fmt::format("/k/{:05}", i));
    ASSERT_EQ(items[i].value.size(), 300 + i % 3);
  }
}

TEST_F(RealEtcd, ALedgerFindsTheLargestTransactionThatItTakes) {
  const Registry::Expect election{"/tercet/leader", Commit({}, {{"/tercet/leader", "me"}}).value(), "me"};
  int round = 0;
  for (const char* limit : {"--max-request-bytes=20000", "--max-txn-ops=5"}) {
    Stop();
    Start(limit);
    AwaitServing();
    const std::string prefix = fmt::format("/tercet/state/{}/", ++round);
    control::MetadataStore metadata_store(*runtime, *registry, election, {}, [] { FAIL() << "deposed"; });
    size_t stored = 0;
    for (int i = 0; i < 200; ++i) {
      metadata_store.Put(prefix + std::to_string(i), std::string(300, 'v'), [&] {
        if (++stored == 200) runtime->Stop();
      });
    }
    Lifetime patience;
    runtime->After(60s, patience.Bind([this] { runtime->Stop(); }));
    ASSERT_TRUE(runtime->Run());
    ASSERT_EQ(stored, 200) << limit;
    EXPECT_EQ(List(prefix).value().size(), 200);
  }
  EXPECT_THAT(registry->most_operations(), testing::AnyOf(3, 4, 5));
}

TEST_F(RealEtcd, KeyGoesWithItsLease) {
  const int64_t lease = Wait<int64_t>([&](auto done) { registry->GrantLease(10s, done); }).value();
  ASSERT_TRUE(Commit({}, {{"/leader", "me", lease}}));
  EXPECT_TRUE(Renew(lease));
  EXPECT_TRUE(Wait<void>([&](auto done) { registry->RevokeLease(lease, done); }));
  EXPECT_TRUE(List("/leader").value().empty());
  EXPECT_EQ(Renew(lease).error().code, Code::kStale);
  EXPECT_EQ(Commit({}, {{"/leader", "me", lease}}).error().code, Code::kStale);
}

TEST_F(RealEtcd, OutlivesAMissingAFrozenAndARestartedServer) {
  registry = ConnectEtcd(*runtime, {Url(kClosedPort), Url(kClientPort) + "/"}).value();
  EXPECT_THAT(List("/").error().message, AllOf(HasSubstr("can't reach etcd at 127."), HasSubstr("--etcd")));
  ASSERT_TRUE(Commit({}, {{"/kept", "yes"}}));
  kill(pid, SIGSTOP);
  waitpid(pid, nullptr, WUNTRACED);
  EXPECT_EQ(List("/").error().code, Code::kTimeout);
  Stop();
  Start();
  AwaitServing();
  EXPECT_EQ(List("/kept").value().size(), 1);
}

TEST_F(RealEtcd, AttestsAKeyUntilItRestarts) {
  const auto attest = [this](int64_t revision, Instant since) {
    return Wait<void>([&](auto done) { registry->Attest({"/leader", revision}, since, done); });
  };
  const Instant unknown = runtime->Now();
  ASSERT_TRUE(Wait<void>(
      [&](auto done) { registry->Survey([done](const std::string&, const Result<>& state) { done(state); }); }));
  const int64_t revision = Commit({}, {{"/leader", "me"}}).value();
  const Instant since = runtime->Now();
  EXPECT_TRUE(attest(revision, since));
  EXPECT_FALSE(attest(revision + 1, since));
  EXPECT_FALSE(attest(revision, unknown));
  Stop();
  Start();
  AwaitServing();
  for (int i = 0; i < 3; ++i) EXPECT_FALSE(attest(revision, since));
}

TEST_F(RealEtcd, PeerPortAndBadUrlsAreNamed) {
  registry = ConnectEtcd(*runtime, {Url(kPeerPort)}).value();
  EXPECT_THAT(List("/").error().message, HasSubstr("does not answer like etcd"));
  EXPECT_THAT(ConnectEtcd(*runtime, {"unix://a/b"}).error().message, HasSubstr("'unix://a/b' is not an etcd URL"));
}

}  // namespace
}  // namespace tercet::etcd_test
