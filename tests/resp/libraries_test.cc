// A direct connection that has named a library gets no data.

#include <gmock/gmock.h>

#include "auth/users_file.h"
#include "resp/harness.h"

namespace tercet::resp::libraries_test {
namespace {

using namespace testing;

class NamedLibrary : public Test, public Harness {
 protected:
  static auto SentToTheGateway() { return AllOf(StartsWith("-"), HasSubstr("`tercet gateway --cluster")); }

  TestClient& client = Connect();
};

TEST_F(NamedLibrary, EveryCommandOnDataIsRefusedAndTheRestAnswered) {
  ASSERT_EQ(client.Call("CLIENT SETINFO LIB-NAME any"), "+OK");
  EXPECT_THAT(client.Pipeline({"SET k 1", "SET k 1 IFNEWER 1", "GET k", "WATCH k", "PREFIX k", "SCAN 0", "DBSIZE",
                               "DELPREFIX {k}"}),
              Each(SentToTheGateway()));
  EXPECT_THAT(client.Pipeline({"MULTI", "SET k 1", "EXEC"}),
              ElementsAre("+OK", SentToTheGateway(), SentToTheGateway()));
  EXPECT_THAT(backend.calls, IsEmpty());
  // A library that got no map would report only that.
  EXPECT_THAT(client.Pipeline({"PING", "CLUSTER SLOTS", "COMMAND COUNT", "READONLY"}), Each(Not(StartsWith("-"))));
}

TEST_F(NamedLibrary, NothingTakesTheNameBack) {
  client.Pipeline({"client setinfo lib-name any", "CLIENT SETINFO LIB-NAME ''", "RESET"});
  EXPECT_THAT(client.Call("GET k"), SentToTheGateway());
}

TEST_F(NamedLibrary, ANameThatWasRefusedCountsToo) {
  const auto listed = auth::ParseUsers("user u on >p ~* +get", {});
  server->SetUsers(std::make_shared<auth::Users>(listed.value(), "", ""));
  EXPECT_THAT(Connect().Pipeline({"AUTH u p", "GET k", "CLIENT SETINFO LIB-NAME any", "GET k"}),
              ElementsAre("+OK", "nil", StartsWith("-NOPERM"), SentToTheGateway()));
}

TEST_F(NamedLibrary, AClientThatNamesNoneIsServed) {
  EXPECT_THAT(
      client.Pipeline({"CLIENT SETNAME me", "CLIENT SETINFO LIB-VER 1", "CLIENT SETINFO LIB-NAME ''", "SET k 1"}),
      Each("+OK"));
}

}  // namespace
}  // namespace tercet::resp::libraries_test
