#include "auth/users_file.h"

#include <gmock/gmock.h>

#include "base/secrets.h"

namespace tercet::auth::users_file_test {
namespace {

using namespace testing;

std::string Read(std::string_view text, const UsersPolicy& policy = {}) {
  const auto users = ParseUsers(text, policy);
  return users ? users->back().Line() : users.error().message;
}

TEST(UsersFile, WhatItListsReadsAsTheSameUser) {
  const std::string line =
      Read("USER a ON >p %r~x* %W~x* %W~Y +GET +@all -@Write +set -set scan-rate=2kB/s Versioned-Only backups-only");
  EXPECT_EQ(line, "user a on #" + ToHex(DigestOf("p")) +
                      " ~x* %W~Y +@all -@write -set scan-rate=2000 backups-only versioned-only");
  EXPECT_EQ(Read(line), line);
  EXPECT_EQ(Read("\xEF\xBB\xBF# Saved on Windows\r\n\r\n\t" + line + " \r\n"), line);
}

TEST(UsersFile, AMistakeNamesItsLineAndShowsNoPassword) {
  for (const std::string rules :
       {"hunter2", ">my hunter2", "<hunter2", "#hunter2", "'>hunter2'", ">", "~", "%~k", "%X~k", "%R", "&*",
        "(+get ~k)", "+@reed", "scan-rate=", "scan-rate=1", "on\xC2\xA0>hunter2", "+get # why"}) {
    EXPECT_THAT(Read("user a on\n\nuser b " + rules), AllOf(StartsWith("line 3"), Not(HasSubstr("hunter2")))) << rules;
  }
  for (const std::string rule : {"+hunter2", "-hunter2", "-@hunter2"}) {
    EXPECT_THAT(Read("user b " + rule, {[](std::string_view) { return false; }}),
                AllOf(StartsWith("line 1, word 3"), Not(HasSubstr("hunter2"))));
  }
  EXPECT_EQ(Read("user a\nuser a"), "line 2 names the same user as line 1");
  EXPECT_THAT(Read("user >hunter2"), StartsWith("line 1 must begin"));
  EXPECT_THAT(Read("# nobody\n"), StartsWith("no line"));
  EXPECT_THAT(Read("user a on nopass", {.allows_nopass = false}), StartsWith("line 1: a process that listens"));
}

TEST(Users, OnlyALineOrAPasswordFileMakesADefaultUserBesideOthers) {
  const auto with = [](std::string_view text, std::string_view password) {
    return Users(ParseUsers(text, {}).value(), password, "");
  };
  EXPECT_NE(Users().Admit({}), nullptr);
  EXPECT_EQ(with("user a on >p", "").Admit({}), nullptr);
  EXPECT_EQ(with("user a on >p", "").Admit({std::nullopt, "p"}), nullptr);
  EXPECT_EQ(with("user a on", "").Admit({"a", ""}), nullptr);
  EXPECT_EQ(with("user a >p", "").Admit({"a", "p"}), nullptr);
  EXPECT_NE(with("user a on >p", "old").Admit({std::nullopt, "old"}), nullptr);
  EXPECT_EQ(with("user default off", "old").Admit({std::nullopt, "old"}), nullptr);
}

TEST(Secrets, OnlyAMarkedLineIsASecondOne) {
  EXPECT_THAT(SecretsIn("long\r\ntext"), ElementsAre("long\r\ntext"));
  EXPECT_THAT(SecretsIn("Accept\tnew \r\nold\r\n\r\naccept third"), ElementsAre("old", "new", "third"));
  EXPECT_THAT(SecretsIn("old\naccept ''"), ElementsAre("old"));
  EXPECT_THAT(SecretsIn("accept new"), ElementsAre("accept new"));
}

}  // namespace
}  // namespace tercet::auth::users_file_test
