// The conditions of EXEC, at a node.

#include <gmock/gmock.h>

#include "resp/harness.h"
#include "resp/protocol/bounds.h"

namespace tercet::resp::conditions_test {
namespace {

using namespace testing;

struct Conditions : Test, Harness {
  // Gives the reply to EXEC, having checked that the write was applied just if it says so.
  std::string Exec(const std::string& conditions) {
    const Lines replies = client.Pipeline({"MULTI", "SET {k}out v", "EXEC " + conditions, "GETDEL {k}out"});
    EXPECT_EQ(replies[3], replies[2] == "[+OK]" ? "v" : "nil") << conditions;
    return replies[2];
  }

  TestClient& client = Connect();
};

TEST_F(Conditions, AllMustHold) {
  client.Pipeline({"SET {k}a 1 IFNEWER 5", "DELIFNEWER {k}gone 7", "SET {k}plain 2"});
  for (const char* hold :
       {"IFEQ {k}a 1", "ifne {k}a 2", "IFNE {k}no 1", "NX {k}no", "NX {k}gone", "XX {k}a", "IFNEWER {k}a 6",
        "IFNEWER {k}gone 8", "IFNEWER {k}no 0", "IFNEWER {k}plain 0", "IFNEWER {k}a 18446744073709551615",
        "XX {k}a IFEQ {k}plain 2 IFNEWER {k}a 6 NX {k}out", "IFNE {k}a NX"})
    EXPECT_EQ(Exec(hold), "[+OK]") << hold;
  for (const char* fail : {"IFEQ {k}a 2", "IFEQ {k}no ''", "IFNE {k}a 1", "NX {k}a", "XX {k}gone", "IFNEWER {k}a 5",
                           "IFNEWER {k}gone 7", "XX {k}a NX {k}a", "NX {k}a XX {k}a", "XX {k}out"})
    EXPECT_EQ(Exec(fail), "nil") << fail;
  EXPECT_EQ(client.Call("GETVERSION {k}a"), "5");
}

TEST_F(Conditions, AMalformedOneDiscardsTheTransactionAndIsNamed) {
  for (const auto& [conditions, cause] : {std::pair("IFGT {k}a 1", "'IFGT' is none of"),
                                          {"NX {k}a XX", "'XX' needs a key"},
                                          {"IFEQ {k}a", "'IFEQ' needs a key, and a value"},
                                          {"IFNEWER {k}a -1", "not an unsigned 64-bit integer"},
                                          {"IFNEWER {k}a 18446744073709551616", "not an unsigned 64-bit integer"},
                                          {"WATCH {k}a 1", "'WATCH' is none of"}})
    EXPECT_THAT(Exec(conditions), AllOf(StartsWith("-EXECABORT"), HasSubstr(cause)));
  EXPECT_THAT(Exec("NX {k}" + std::string(kMaxKeyBytes, 'x')), AllOf(StartsWith("-EXECABORT"), HasSubstr("4 KiB")));
  EXPECT_THAT(client.Call("tercet.nx {k}a"), StartsWith("-ERR unknown command"));
}

TEST_F(Conditions, TheirKeysCountLikeAnyOthers) {
  EXPECT_THAT(Exec("NX {other}"), StartsWith("-CROSSSLOT"));
  EXPECT_THAT(client.Pipeline({"MULTI", "EXEC NX {k} NX {other}"}).back(), StartsWith("-CROSSSLOT"));
  EXPECT_THAT(client.Pipeline({"WATCH {k}", "MULTI", "EXEC NX {other}"}).back(), StartsWith("-CROSSSLOT"));
  Lines exec = {"EXEC"};
  while (exec.size() < 2 * kMaxKeys) exec.insert(exec.end(), {"NX", "{k}"});
  client.Call("MULTI");
  EXPECT_EQ(client.CallWords(exec), "[]");
  client.Pipeline({"MULTI", "SET {k}out v"});
  EXPECT_THAT(client.CallWords(exec), AllOf(StartsWith("-EXECABORT"), HasSubstr("65536")));
}

TEST_F(Conditions, TheyHoldBesideAWatch) {
  client.Call("WATCH {k}w");
  EXPECT_EQ(Exec("XX {k}w"), "nil");
  client.Call("WATCH {k}w");
  Connect().Call("SET {k}w v");
  EXPECT_EQ(Exec("XX {k}w"), "nil");
  client.Call("WATCH {k}w");
  EXPECT_EQ(Exec("XX {k}w"), "[+OK]");
}

TEST_F(Conditions, AMalformedOneEndsTheWatches) {
  client.Call("WATCH {k}w");
  Connect().Call("SET {k}w v");
  EXPECT_THAT(Exec("x"), StartsWith("-EXECABORT"));
  EXPECT_EQ(Exec(""), "[+OK]");
}

TEST_F(Conditions, ATransactionThatOnlyReadsStaysARead) {
  backend.Put("k", "v");
  EXPECT_THAT(client.Pipeline({"MULTI", "GET k", "EXEC IFEQ k v", "MULTI", "EXEC XX k", "MULTI", "PING", "EXEC NX k"}),
              ElementsAre("+OK", "+QUEUED", "[v]", "+OK", "[]", "+OK", "+QUEUED", "nil"));
  EXPECT_THAT(backend.calls, ElementsAre("read", "read keys_only", "read keys_only"));
}

}  // namespace
}  // namespace tercet::resp::conditions_test
