// The manual's rollout tracker, with its conditional transactions and its counts, through a gateway.

#include <fmt/core.h>

#include "whole/harness/gateway_script.h"

namespace tercet::whole::rollout_tracker_test {
namespace {

constexpr int kMeters = 60;
constexpr int kStages = 3;

class RolloutTracker : public GatewayScript, public testing::WithParamInterface<uint64_t> {
 protected:
  struct Message {
    int meter = 0;
    uint64_t version = 0;
    bool is_new = false;

    int stage() const { return static_cast<int>(version % kStages); }
  };

  RolloutTracker() : GatewayScript({.shards = 8, .writes = 3}) {}

  void Send(int meter, uint64_t version) {
    const Message message = sent_.emplace_back(meter, version, version > versions_[meter]);
    versions_[meter] = std::max(versions_[meter], version);
    const auto row = [meter](int stage) { return fmt::format("fw:s{}:{{m{}}}", stage % kStages, meter); };
    const std::string key = fmt::format("{{m{}}}:fw", meter);
    for (const Command& command : std::vector<Command>{{"MULTI"},
                                                       {"SET", key, "v", "IFNEWER", std::to_string(version)},
                                                       {"SET", row(message.stage()), ""},
                                                       {"DEL", row(message.stage() + 1), row(message.stage() + 2)},
                                                       {"EXEC", "IFNEWER", key, std::to_string(version)}})
      app.Send(command);
  }

  void ExpectTrueReplies() {
    for (const Message& message : std::exchange(sent_, {})) {
      for (int queued = 0; queued < 4; ++queued) app.Next();
      ASSERT_THAT(app.Next(), testing::StartsWith(message.is_new ? "[OK, OK, :" : "(nil)"));
    }
  }

  std::string Tally() const {
    std::map<int, int> meters;
    for (const uint64_t version : versions_) ++meters[static_cast<int>(version % kStages)];
    std::string text;
    for (const auto& [stage, count] : meters) text += fmt::format("{}s{}, :{}", text.empty() ? "" : ", ", stage, count);
    return "[" + text + "]";
  }

  static int Sum(const std::string& groups) {
    int sum = 0;
    for (size_t at = groups.find(" :"); at != std::string::npos; at = groups.find(" :", at + 1)) {
      sum += std::stoi(groups.substr(at + 2));
    }
    return sum;
  }

  std::array<uint64_t, kMeters> versions_{};
  std::vector<Message> sent_;
};

TEST_P(RolloutTracker, IsExactThroughFailoversLostRepliesAndAResize) {
  const Command count = {"COUNTPREFIX", "fw:", "GROUPBY", ":"};
  sim::Random random(GetParam());
  PlainClient dashboard(cluster, gateway);
  if (GetParam() % 2 == 0) dashboard.Call({"READONLY"});
  world.ForceChaos("top.tiny_step", true);
  for (int meter = 0; meter < kMeters; ++meter) Send(meter, 10);
  ExpectTrueReplies();
  for (int round = 0; round < 12; ++round) {
    std::vector<std::string> nodes = cluster.Nodes(round % 4 == 3 ? Role::kBackup : Role::kWrite);
    const std::string victim = random.Pick(nodes);
    if (round == 6) cluster.Add(Role::kWrite);
    const uint64_t fault_at = random.Below(100);
    for (uint64_t i = 0; i < 100; ++i) {
      const auto meter = static_cast<int>(random.Below(kMeters));
      Send(meter, versions_[meter] + random.Below(6) - 2);
      if (i % 10 == 0) dashboard.Send(count);
      if (i == fault_at)
        round % 2 == 0 ? world.PartitionOneWay(cluster.host(victim), gateway.host()) : cluster.host(victim).CutPower();
      world.RunFor(random.Below(1000) * 1us);
    }
    world.RunFor(1500ms);
    world.HealAll();
    if (round % 2 == 1) Start(victim);
    ASSERT_NO_FATAL_FAILURE(ExpectTrueReplies());
    for (int i = 0; i < 10; ++i) {
      const std::string groups = dashboard.Next();
      ASSERT_EQ(Sum(groups), kMeters) << groups;
    }
    ASSERT_EQ(dashboard.Call(count), Tally());
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
  EXPECT_GT(world.counter("resp.link.answered_from_log"), 0);
}

struct ColdKeys : GatewayScript {};

// Only keys whose stored state can matter are looked up.
TEST_F(ColdKeys, EachStepOfATransactionSeesWhatItNeeds) {
  const auto exec = [this](const std::vector<Command>& commands) {
    HandOver();
    std::string last = app.Call({"MULTI"});
    for (const Command& command : commands) last = app.Call(command);
    return last;
  };
  ASSERT_EQ(app.Call({"SET", "{k}a", "1", "IFNEWER", "10"}), "OK");
  ASSERT_EQ(app.Call({"MSET", "{k}b", "1", "{k}c", "1"}), "OK");
  EXPECT_EQ(exec({{"SET", "{k}a", "2", "IFNEWER", "20"}, {"EXEC", "IFNEWER", "{k}a", "10"}}), "(nil)");
  EXPECT_EQ(exec({{"SET", "{k}a", "2", "IFNEWER", "9"}, {"EXEC", "IFNEWER", "{k}a", "20"}}), "[(nil)]");
  EXPECT_EQ(exec({{"SET", "{k}b", "2"}, {"EXEC", "NX", "{k}b", "IFNEWER", "{k}a", "20"}}), "(nil)");
  EXPECT_EQ(exec({{"GETVERSION", "{k}a"}, {"EXEC", "IFNEWER", "{k}a", "20"}}), "[10]");
  EXPECT_EQ(exec({{"SET", "{k}b", "2"}, {"DEL", "{k}c"}, {"EXEC", "IFNEWER", "{k}a", "20"}}), "[OK, :1]");
  const uint64_t peeks = world.counter("top.peeked_in_runs");
  EXPECT_EQ(exec({{"SET", "{k}a", "3", "IFNEWER", "20"}, {"SET", "{k}d", "3"}, {"EXEC", "IFNEWER", "{k}a", "20"}}),
            "[OK, OK]");
  EXPECT_EQ(world.counter("top.peeked_in_runs"), peeks);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RolloutTracker, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace tercet::whole::rollout_tracker_test
