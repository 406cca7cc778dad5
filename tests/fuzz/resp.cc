// Input: a mode, the size of the pieces in which it is sent, and what a client sends.

#include "base/check.h"
#include "fuzz/targets.h"
#include "resp/harness.h"

namespace tercet::fuzz {
namespace {

enum Mode : uint8_t { kOnBackup = 1, kWithPasswords = 2, kHangUp = 4 };

bool Run(std::string_view input) {
  const uint8_t mode = TakeByte(input);
  const size_t piece = 1 + 8 * TakeByte(input);
  RespServer::Options options{.role = (mode & kOnBackup) != 0 ? Role::kBackup : Role::kWrite};
  if ((mode & kWithPasswords) != 0) {
    options.users = std::make_shared<auth::Users>(std::vector<auth::User>(), "all", "reads");
  }
  resp::Harness harness(options, mode);
  harness.SetOwner(0, "write-2");
  resp::TestClient& client = harness.Connect();
  for (size_t at = 0; at < input.size(); at += piece) {
    client.SendRaw(input.substr(at, piece));
    harness.world.RunFor(300us);
  }
  if ((mode & kHangUp) != 0) client.Close();
  harness.world.RunFor(10ms);
  TERCET_CHECK(harness.world.RunUntil([&] { return harness.server->idle(); }, 1min));
  const bool open = harness.server->connections() == 1;

  client.Close();
  TERCET_CHECK(harness.world.RunUntil([&] { return harness.server->connections() == 0; }, 1min));
  resp::TestClient& other = harness.Connect();
  other.Call("AUTH all");
  TERCET_CHECK(other.Call("PING") == "+PONG");
  return open && client.replies_waiting() > 0;
}

Seeds MakeSeeds() {
  const std::vector<std::vector<resp::Lines>> sessions = {
      {{"SET", "{a}1", "v", "NX", "GET"}, {"SET", "{a}1", "w", "IFEQ", "v"}, {"SET", "{a}2", "x", "IFNEWER", "7"}},
      {{"MSET", "{a}1", "1", "{a}2", "2"}, {"INCRBY", "{a}1", "9223372036854775806"}, {"DECRBY", "{a}2", "-3"}},
      {{"SET", "{a}1", "1"}, {"MGET", "{a}1", "{a}2"}, {"EXISTS", "a"}, {"STRLEN", "a"}, {"TYPE", "a"}, {"DEL", "a"}},
      {{"MULTI"}, {"INCR", "a"}, {"GET", "a"}, {"PREFIX", "{a}"}, {"EXEC"}, {"MULTI"}, {"DECR", "a"}, {"DISCARD"}},
      {{"SET", "{a}1", "1"}, {"PREFIX", "{a}", "LIMIT", "2", "REV"}, {"RANGE", "a", "z", "AFTER", "b"}, {"DBSIZE"}},
      {{"SET", "a", "1"}, {"SCAN", "0", "MATCH", "[a-c]*\\??", "COUNT", "1", "TYPE", "string"}},
      {{"HELLO", "3", "AUTH", "default", "all", "SETNAME", "n"}, {"CLIENT", "INFO"}, {"RESET"}, {"AUTH", "reads"}},
      {{"CLUSTER", "SHARDS"}, {"CLUSTER", "NODES"}, {"CLUSTER", "SLOTS"}, {"CLUSTER", "KEYSLOT", "{a}"}, {"INFO"}},
      {{"COMMAND", "GETKEYS", "MSET", "a", "1"}, {"COMMAND", "DOCS", "get"}, {"CONFIG", "GET", "*"}, {"SELECT", "0"}},
      {{"READONLY", "LOCAL"}, {"GET", "a"}, {"READWRITE"}, {"ECHO", "a"}, {"CLIENT", "SETINFO", "LIB-NAME", "x"}},
  };
  Seeds seeds{std::string(2, '\0') + "SET \"a\\x41\\n\" 'b\\'c'\r\nPING\n"};
  for (const auto& session : sessions) {
    std::string commands;
    for (const resp::Lines& words : session) commands += resp::EncodeCommand(words);
    for (const uint8_t mode : {0, +kOnBackup, +kWithPasswords}) {
      seeds.push_back(std::string{static_cast<char>(mode), 4} + commands);
    }
  }
  return seeds;
}

}  // namespace

Target RespTarget() { return {"resp", Run, MakeSeeds}; }

}  // namespace tercet::fuzz
