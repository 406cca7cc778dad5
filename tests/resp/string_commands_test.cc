// What tests/clients/test_against_valkey.py can't compare: versions, limits, and Tercet's own options.

#include <gmock/gmock.h>

#include "resp/harness.h"

namespace tercet::resp::string_commands_test {
namespace {

using testing::HasSubstr;

struct StringCommands : testing::Test {
  Harness harness;
  TestClient& client = harness.Connect();
};

TEST_F(StringCommands, KeepTheVersion) {
  ASSERT_EQ(client.Call("SET k 1 IFNEWER 7"), "+OK");
  const std::vector<std::pair<std::string, std::string>> steps = {
      {"APPEND k 0", ":2"}, {"SETRANGE k 0 2", ":2"}, {"INCRBYFLOAT k 0.5", "20.5"}, {"GETSET k a", "20.5"},
      {"GETDEL k", "a"},    {"SETNX k b", ":1"},      {"DELIFEQ k b", ":1"},         {"MSETNX k c", ":1"}};
  for (const auto& [command, reply] : steps) {
    EXPECT_EQ(client.Pipeline({command, "GETVERSION k"}), Lines({reply, "7"})) << command;
  }
}

TEST_F(StringCommands, ShortCommandsCannotMakeAHugeTransaction) {
  EXPECT_EQ(client.Call("SETRANGE {t} 16777215 x"), ":16777216");
  EXPECT_THAT(client.Call("APPEND {t} x"), HasSubstr("exceeds maximum allowed size"));
  Lines lines = {"MULTI"};
  for (int i = 0; i < 10'000; ++i) lines.insert(lines.end(), {"DEL {t}a", "SETRANGE {t}a 16000000 x"});
  lines.emplace_back("EXEC");
  EXPECT_EQ(client.Pipeline(lines).back(), "-ERR a transaction may write at most 64 MiB");
  EXPECT_EQ(client.Call("EXISTS {t}a"), ":0");
}

TEST_F(StringCommands, ScansShowTheColumnsThatAreAskedFor) {
  client.Pipeline({"SET a 1 IFNEWER 18446744073709551615", "SET b 2"});
  EXPECT_EQ(client.Call("RANGE a z NOVALUES REV"), "[b a]");
  EXPECT_EQ(client.Call("RANGE a z WITHVERSIONS"), "[a 1 18446744073709551615 b 2 nil]");
  EXPECT_EQ(client.Call("PREFIX b withversions novalues"), "[b nil]");
}

TEST_F(StringCommands, TheProcessTellsItsTimeAndRole) {
  EXPECT_NEAR(std::stod(client.Ask("TIME").items.at(0).text), harness.runtime.WallClock() / 1s, 1);
  EXPECT_EQ(client.Call("ROLE"), "[master :1 []]");
}

}  // namespace
}  // namespace tercet::resp::string_commands_test
