#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "resp/harness.h"

namespace tercet::resp::key_commands_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class KeyCommands : public testing::Test, public Harness {
 protected:
  std::string Call(std::string_view line) { return client.Call(line); }

  TestClient& client = Connect();
};

TEST_F(KeyCommands, ReadWhatWasWritten) {
  EXPECT_EQ(Call("GET {a}1"), "nil");
  EXPECT_EQ(Call("sEt {a}1 one"), "+OK");
  EXPECT_EQ(Call("MSET {a}2 lost {a}3 '' {a}2 two"), "+OK");
  EXPECT_EQ(Call("MGET {a}3 {a}2 {a}0 {a}1 {a}2"), "[ two nil one two]");
  EXPECT_EQ(Call("EXISTS {a}1 {a}0 {a}1"), ":2");
  EXPECT_THAT(client.Pipeline({"STRLEN {a}1", "STRLEN {a}0", "TYPE {a}3", "TYPE {a}0"}),
              ElementsAre(":3", ":0", "+string", "+none"));
  EXPECT_EQ(Call("DEL {a}1 {a}1 {a}0"), ":1");
  EXPECT_EQ(Call("UNLINK {a}1 {a}2 {a}3"), ":2");
}

TEST_F(KeyCommands, KeysAndValuesAreBinary) {
  const std::string odd("\0\r\n\xff $*", 7);
  EXPECT_EQ(client.CallWords({"SET", odd, odd}), "+OK");
  EXPECT_EQ(client.CallWords({"GET", odd}), odd);
  EXPECT_THAT(client.Pipeline({"SET '' empty", "GET ''"}), ElementsAre("+OK", "empty"));
}

TEST_F(KeyCommands, ConditionalSets) {
  EXPECT_THAT(client.Pipeline({"SET k 1 XX", "SET k 1 IFEQ ''", "SET k 2 NX", "SET k 3 NX", "SET k 4 NX GET",
                               "SET k 5 XX GET", "SET k 6 IFEQ 4", "SET k 7 GET IFEQ 5", "GET k"}),
              ElementsAre("nil", "nil", "+OK", "nil", "2", "2", "nil", "5", "7"));
  for (const char* wrong : {"SET k v NX XX", "SET k v IFEQ", "SET k v NX IFNEWER 1"}) {
    EXPECT_EQ(Call(wrong), "-ERR syntax error");
  }
}

TEST_F(KeyCommands, IfNewerNeedsAHigherVersion) {
  EXPECT_THAT(client.Pipeline({"SET k a IFNEWER 0", "SET k b IFNEWER 0", "SET k c IFNEWER 18446744073709551615",
                               "SET k d IFNEWER 7", "GET k"}),
              ElementsAre("+OK", "nil", "+OK", "nil", "c"));
  EXPECT_THAT(Call("SET k v IFNEWER 18446744073709551616"), HasSubstr("unsigned 64-bit"));
  EXPECT_THAT(Call("SET k v IFNEWER -1"), HasSubstr("unsigned 64-bit"));
}

TEST_F(KeyCommands, OnlyAWriteWithNoConditionClearsTheVersion) {
  for (const char* change : {"SET k 1", "SET k 1 GET", "MSET k 1"}) {
    EXPECT_THAT(client.Pipeline({"SET k 5 IFNEWER 9", change, "GETVERSION k", "SET k 5 IFNEWER 1"}),
                ElementsAre("+OK", testing::_, "nil", "+OK"));
  }
  for (const char* change :
       {"DEL k", "UNLINK k", "INCR k", "DECRBY k 2", "SET k 1 XX", "SET k 1 IFEQ 5", "SET k 1 NX"}) {
    EXPECT_THAT(client.Pipeline({"SET k 0", "SET k 5 IFNEWER 9", change, "GETVERSION k", "SET k 5 IFNEWER 9"}),
                ElementsAre("+OK", "+OK", testing::_, "9", "nil"))
        << change;
  }
}

TEST_F(KeyCommands, AKeyThatComesBackHasTheVersionThatItRemembered) {
  EXPECT_THAT(client.Pipeline({"SET k a IFNEWER 9", "DEL k", "DEL k", "EXISTS k", "SET k 1 NX", "GETVERSION k", "DEL k",
                               "INCR k", "GETVERSION k"}),
              ElementsAre("+OK", ":1", ":0", ":0", "+OK", "9", ":1", ":1", "9"));
}

TEST_F(KeyCommands, DelIfNewerStoresItsVersionEvenForAnAbsentKey) {
  EXPECT_THAT(client.Pipeline({"GETVERSION k", "DELIFNEWER k 0", "GETVERSION k", "DELIFNEWER k 0", "SET k a IFNEWER 0",
                               "SET k b IFNEWER 5", "DELIFNEWER k 5", "GET k", "DELIFNEWER k 18446744073709551615",
                               "GET k", "GETVERSION k"}),
              ElementsAre("nil", ":1", "0", ":0", "nil", "+OK", ":0", "b", ":1", "nil", "18446744073709551615"));
  EXPECT_THAT(Call("DELIFNEWER k -1"), HasSubstr("unsigned 64-bit"));
  EXPECT_THAT(Call("DELIFNEWER k"), HasSubstr("wrong number of arguments"));
}

TEST_F(KeyCommands, Counters) {
  EXPECT_THAT(client.Pipeline({"INCR n", "INCRBY n 10", "DECR n", "DECRBY n -5", "GET n"}),
              ElementsAre(":1", ":11", ":10", ":15", "15"));
  EXPECT_EQ(Call("INCRBY n 9223372036854775807"), "-ERR increment or decrement would overflow");
  EXPECT_EQ(Call("DECRBY n -9223372036854775808"), "-ERR decrement would overflow");
  for (const std::string text : {"01", "+1", "-0", "1.0", "''", "9223372036854775808"}) {
    Call("SET n " + text);
    EXPECT_EQ(Call("INCR n"), "-ERR value is not an integer or out of range") << text;
    EXPECT_EQ(Call("INCRBY m " + text), "-ERR value is not an integer or out of range") << text;
  }
}

TEST_F(KeyCommands, EachAsksTheLeastOfTheBackend) {
  for (const char* line : {"SET k v", "DEL k", "SET k v IFNEWER 1", "SET k v GET", "GET k", "STRLEN k"}) Call(line);
  client.Pipeline({"MULTI", "SET {k}1 v", "MSET {k}2 v", "EXEC", "MULTI", "GET {k}1", "TYPE {k}2", "EXEC"});
  EXPECT_THAT(backend.calls, ElementsAre("write", "update keys_only", "write if newer", "update", "read",
                                         "read keys_only", "write", "read"));
}

TEST_F(KeyCommands, ATransactionSeesItsOwnChanges) {
  Call("SET {t}old 5");
  EXPECT_EQ(client
                .Pipeline({"MULTI", "INCR {t}old", "SET {t}new x NX", "INCR {t}new", "MGET {t}old {t}new", "PING",
                           "DEL {t}old", "EXISTS {t}old", "SET {t}new y NX XX", "EXEC"})
                .back(),
            "[:6 +OK -ERR value is not an integer or out of range [6 x] +PONG :1 :0 -ERR syntax error]");
  EXPECT_EQ(Call("MGET {t}old {t}new"), "[nil x]");
}

TEST_F(KeyCommands, ARefusedCommandAbortsItsTransaction) {
  for (const char* bad : {"NOSUCH", "GET", "PREFIX k", "MGET a b", "HELLO 3"}) {
    EXPECT_THAT(client.Pipeline({"MULTI", "SET k v", bad, "SET k w", "EXEC"}),
                ElementsAre("+OK", "+QUEUED", StartsWith("-"), "+QUEUED", StartsWith("-EXECABORT")));
  }
  EXPECT_THAT(client.Pipeline({"MULTI", "SET k v", "SET other v", "EXEC"}).back(), StartsWith("-CROSSSLOT"));
  EXPECT_THAT(
      client.Pipeline({"MULTI", "SET k v", "DISCARD", "EXEC", "DISCARD", "MULTI", "EXEC"}),
      ElementsAre("+OK", "+QUEUED", "+OK", "-ERR EXEC without MULTI", "-ERR DISCARD without MULTI", "+OK", "[]"));
  EXPECT_THAT(backend.calls, testing::IsEmpty());
}

TEST_F(KeyCommands, ARefusedExecEndsItsTransaction) {
  const char* aborted =
      "-EXECABORT Transaction discarded because of: invalid check condition syntax: 'x' is none of IFEQ, IFNE, "
      "IFNEWER, NX and XX";
  EXPECT_THAT(client.Pipeline({"MULTI", "SET k v", "EXEC x", "GET k", "EXEC x"}),
              ElementsAre("+OK", "+QUEUED", aborted, "nil", "-ERR EXEC without MULTI"));
}

TEST_F(KeyCommands, WhatIsUnsupportedIsNamed) {
  EXPECT_THAT(Call("SET k v SOON"), HasSubstr("'SOON'"));
  EXPECT_EQ(Call("DUMP k"), "-ERR unknown command 'DUMP', with args beginning with: 'k' ");
  EXPECT_THAT(Call("HSET k f v"), HasSubstr("-ERR unknown command 'HSET': Tercet leaves out hashes"));
  EXPECT_THAT(Call("evalsha x 0"), HasSubstr("Tercet leaves out scripts"));
  EXPECT_THAT(Call("tercet.watch k 1"), HasSubstr("unknown command"));
  EXPECT_EQ(Call("MSET a b a"), "-ERR wrong number of arguments for 'mset' command");
  EXPECT_THAT(Call("DEL a b"), StartsWith("-CROSSSLOT"));
  EXPECT_THAT(client.CallWords({"x\r\n+OK"}), StartsWith("-ERR unknown command 'x  +OK'"));
  EXPECT_EQ(Call("GET k"), "nil");
}

TEST_F(KeyCommands, EachFailureHasItsCode) {
  const std::vector<std::pair<Code, std::string>> cases = {
      {Code::kMoved, "-MOVED 7629 write-2:6380"}, {Code::kUnavailable, "-CLUSTERDOWN\twhy"},
      {Code::kOverloaded, "-OVERLOADED why"},     {Code::kNoSpace, "-OVERLOADED why"},
      {Code::kUncertain, "-UNCERTAIN why"},       {Code::kCorrupt, "-ERR why"}};
  for (const auto& [code, reply] : cases) {
    SetOwner(1, code == Code::kMoved ? "write-2" : "write-1");
    TestClient& writer = Connect();
    backend.Hold(7629);
    writer.Send("SET k v");
    writer.Send("INCR k");
    world.RunFor(1s);
    backend.FailWaiting(7629, {code, "why"});
    backend.read_error = Error{code, "why"};
    EXPECT_THAT(writer.Next(2), testing::Each(reply));
    EXPECT_EQ(Connect().Call("GET k"), reply);
  }
}

TEST_F(KeyCommands, ReadsAreRefusedUntilThereIsAMap) {
  map.shards.clear();
  EXPECT_THAT(client.Pipeline({"GET k", "SCAN 0", "PREFIX {k}"}), testing::Each(StartsWith("-CLUSTERDOWN")));
}

}  // namespace
}  // namespace tercet::resp::key_commands_test
