#include <fmt/core.h>

#include "store/counting.h"
#include "whole/harness/gateway_script.h"

namespace tercet::whole::count_prefix_test {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

class Counting : public GatewayScript {
 protected:
  void Fill(const std::string& pattern, size_t count, const Command& options = {}) {
    for (size_t i = 0; i < count; ++i) {
      Command set = {"SET", fmt::format(fmt::runtime(pattern), i), "v"};
      set.insert(set.end(), options.begin(), options.end());
      app.Send(set);
    }
    for (size_t i = 0; i < count; ++i) ASSERT_EQ(app.Next(), "OK");
  }
  std::string ByColon(const std::string& prefix) { return app.Call({"COUNTPREFIX", prefix, "GROUPBY", ":"}); }
};

TEST_F(Counting, GroupsEndAtTheDelimiterOrTheKeysEndInEveryLevelAndCopy) {
  for (const std::string prefix : {"{t}", "w/"}) {
    EXPECT_EQ(app.Call({"COUNTPREFIX", prefix}), ":0");
    EXPECT_EQ(ByColon(prefix), "[]");
    const std::string escaped = prefix == "{t}" ? "{{t}}" : prefix;
    Fill(escaped + "a:{}", 700);
    Fill(escaped + "b::{}", 300);
    HandOver();
    Fill(escaped + "a:{}", 800);
    // The key "a" is parted from the rest of its group by "a-".
    for (const char* rest : {"", ":", "a", "a-"}) ASSERT_EQ(app.Call({"SET", prefix + rest, "v"}), "OK");
    ASSERT_EQ(app.Call({"DEL", prefix + "b::7"}), ":1");
    for (const char* mode : {"READONLY", "READWRITE"}) {
      app.Call({mode});
      world.ForceChaos("top.tiny_step", prefix == "w/");
      EXPECT_EQ(app.Call({"COUNTPREFIX", prefix}), ":1103");
      EXPECT_EQ(ByColon(prefix), "[, :2, a, :801, a-, :1, b, :299]");
      EXPECT_EQ(app.Call({"COUNTPREFIX", prefix + "b", "groupby", "::"}), "[, :299]");
    }
  }
  EXPECT_EQ(app.Call({"COUNTPREFIX", ""}), ":2206");
}

TEST_F(Counting, TakesAtMost1024GroupsOfLiveKeys) {
  for (const std::string prefix : {"{t}", "w/"}) {
    const std::string escaped = prefix == "{t}" ? "{{t}}" : prefix;
    Fill(escaped + "{}", kMostGroups);
    Fill(escaped + "{}:x", kMostGroups);
    EXPECT_THAT(ByColon(prefix), StartsWith("[0, :2, 1, :2, 10, :2"));
    for (const size_t more : {size_t{1}, 3 * kMostGroups}) {
      Fill(escaped + "brief{}", more, {"EX", "20"});
      EXPECT_THAT(ByColon(prefix), StartsWith("-ERR the keys fall into more than 1024 groups"));
      world.RunFor(20s);
      EXPECT_THAT(ByColon(prefix), StartsWith("[0, :2, 1, :2, 10, :2"));
    }
  }
}

TEST_F(Counting, LeavesOutKeysThatNobodyHasReadSinceTheirDeadline) {
  for (const char* mode : {"READONLY", "READWRITE"}) {
    app.Call({mode});
    for (const std::string prefix : {"{t}", "w/"}) {
      const std::string escaped = prefix == "{t}" ? "{{t}}" : prefix;
      Fill(escaped + "a:{}", 20);
      Fill(escaped + "a:brief{}", 20, {"PX", "300"});
      ASSERT_EQ(ByColon(prefix), "[a, :40]");
      world.RunFor(302ms);
      EXPECT_EQ(ByColon(prefix), "[a, :20]") << mode << prefix;
    }
  }
}

TEST_F(Counting, OneThatRunsOutOfTimeSaysWhatToDo) {
  Fill("{{t}}{}", 5000);
  HandOver();
  world.ForceChaos("top.tiny_step", true);
  for (const auto role : {Role::kMerge, Role::kBackup}) {
    for (const std::string& holder : cluster.Nodes(role))
      world.SlowLink(cluster.host(cluster.OwnerOf("{t}")), cluster.host(holder), {.delay = 15ms});
  }
  for (const char* prefix : {"{t}", "{"})
    EXPECT_THAT(app.Call({"COUNTPREFIX", prefix}), AllOf(StartsWith("-OVERLOADED"), HasSubstr("millions of keys")));
}

TEST_F(Counting, AMistakeIsNamed) {
  for (const Command& wrong : std::vector<Command>{{"COUNTPREFIX", "a", "GROUPBY"},
                                                   {"COUNTPREFIX", "a", "LIMIT", "1"},
                                                   {"COUNTPREFIX", "a", "GROUPBY", ":", "x"}})
    EXPECT_THAT(app.Call(wrong), AllOf(StartsWith("-ERR syntax error"), HasSubstr("GROUPBY")));
  EXPECT_THAT(app.Call({"COUNTPREFIX", "a", "GROUPBY", ""}), StartsWith("-ERR the delimiter after GROUPBY is empty"));
  EXPECT_THAT(app.Call({"COUNTPREFIX", std::string(kMaxKeyBytes + 1, 'x')}), HasSubstr("at most 4 KiB"));
  app.Call({"MULTI"});
  EXPECT_THAT(app.Call({"COUNTPREFIX", "{t}"}), HasSubstr("not supported inside MULTI"));
}

}  // namespace
}  // namespace tercet::whole::count_prefix_test
