// One request at a time and no faults, so that every reply must be exactly what a std::map gives.

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <set>

#include "check/model.h"
#include "whole/harness/expect.h"
#include "whole/harness/workload.h"

namespace tercet::whole::map_test {
namespace {

constexpr int kRounds = 2500;

Shape ShapeOf(uint64_t seed) {
  sim::Random random(seed);
  Shape shape = Shape::Random(random);
  shape.settings.keep_versions_for = Settings().keep_versions_for;  // The map has no clock.
  return shape;
}

class AgainstAMap : public testing::TestWithParam<uint64_t> {
 protected:
  void Compare(Client& client, const Request& request) {
    const std::vector<std::string>& keys = request.operation.keys;
    const Epoch epoch = keys.empty() ? Epoch{} : cluster_.PlacementOf(keys[0]).epoch;
    const check::Operation got = client.Run(request);
    if (Aborted(got)) {
      ASSERT_TRUE(cluster_.world().RunUntil([&] { return cluster_.PlacementOf(keys.at(0)).epoch != epoch; }, 1s))
          << "only the end of an epoch may abort the only client's " << FormatOperation(got);
      return;
    }
    ASSERT_EQ(got.error, "") << FormatOperation(got);
    check::Operation wanted = got;
    model_.Apply(wanted);
    ASSERT_TRUE(got == wanted) << "got    " << FormatOperation(got) << "\nwanted " << FormatOperation(wanted);
  }

  // The commands that a history has no words for.
  void CompareOtherCommands(const std::string& key) {
    const check::Value value = model_.Get(key);
    const std::vector<std::string> nodes = backups_.Lookup(key);
    ASSERT_FALSE(nodes.empty());
    const auto call = [&](const std::string& node, const Command& command) {
      return backups_.Call(node, command).ToString();
    };
    const std::string& node = random_.Pick(nodes);
    EXPECT_EQ(call(node, {"EXISTS", key, key}), value ? ":2" : ":0");
    EXPECT_EQ(call(node, {"STRLEN", key}), ":" + std::to_string(value.value_or("").size()));
    EXPECT_EQ(call(node, {"TYPE", key}), value ? "string" : "none");
    EXPECT_EQ(call(nodes[0], {"MULTI"}), "OK");
    EXPECT_EQ(call(nodes[0], {"SET", key, "discarded"}), "QUEUED");
    EXPECT_EQ(call(nodes[0], {"DISCARD"}), "OK");
    Compare(owners_, Get(key));
  }

  void CompareCursorScan() {
    std::set<std::string> listed;
    for (const std::string& node : cluster_.Nodes(Role::kWrite)) {
      std::string cursor = "0";
      do {
        const Reply page = owners_.Call(node, {"SCAN", cursor, "MATCH", "{m*", "COUNT", "17"});
        ASSERT_EQ(page.items.size(), 2) << page.ToString();
        cursor = page.items[0].text;
        for (const Reply& key : page.items[1].items) listed.insert(key.text);
      } while (cursor != "0");
    }
    check::Operation all = Prefix("").operation;
    model_.Apply(all);
    EXPECT_EQ(listed, std::set(all.keys.begin(), all.keys.end()));
  }

  uint64_t DeepBytes() {
    const nlohmann::json status = cluster_.Status().value();
    uint64_t bytes = 0;
    for (const auto& node : status.at("nodes")) bytes += node.value("deep_bytes", uint64_t{0});
    return bytes;
  }

  Cluster cluster_{GetParam(), ShapeOf(GetParam())};
  sim::Random& random_ = cluster_.world().random();
  RequestSource requests_ = DrawRequestSource(GetParam(), cluster_.shape());
  Client owners_{cluster_};
  Client backups_{cluster_, check::Source::kBackup};
  check::Model model_;
};

TEST_P(AgainstAMap, EveryReplyAgrees) {
  SCOPED_TRACE(cluster_.shape().ToString());
  ASSERT_TRUE(Succeeded(cluster_.AwaitHealthy()));
  for (int round = 0; round < kRounds && !HasFailure(); ++round) {
    Compare(owners_, requests_.NextWrite());
    Compare(random_.OneIn(2) ? owners_ : backups_, requests_.NextRead());
    if (random_.OneIn(50)) CompareOtherCommands(requests_.AnyKey());
    if (random_.OneIn(200)) cluster_.world().RunFor(random_.Between(0s, 2s));
  }
  ASSERT_FALSE(HasFailure());

  cluster_.world().RunFor(cluster_.shape().settings.hand_off_after + 5s);
  EXPECT_GT(DeepBytes(), 0);
  CompareCursorScan();
  Client local(cluster_, check::Source::kLocal);
  for (Client* client : {&owners_, &backups_, &local}) {
    for (const std::string& tag : requests_.tags()) Compare(*client, Prefix(tag));
    Compare(*client, Range("", ""));
  }
  EXPECT_TRUE(EveryAnswerRight(cluster_));
}

INSTANTIATE_TEST_SUITE_P(Seed, AgainstAMap, testing::Range<uint64_t>(1, 25), testing::PrintToStringParamName());

}  // namespace
}  // namespace tercet::whole::map_test
