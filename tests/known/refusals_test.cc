// Open bugs in a gateway's refusals. test_simulated.py runs each. As there, only Promised may break.

#include "known/promised.h"
#include "resp/protocol/bounds.h"
#include "whole/harness/fault_run.h"
#include "whole/harness/gateway_script.h"

namespace tercet::whole::refusals_test {
namespace {

using testing::AnyOf;
using testing::HasSubstr;
using testing::StartsWith;

class KnownRefusals : public GatewayScript {
 protected:
  KnownRefusals() : GatewayScript({}, {.deadline = 30s}) {}
};

TEST_F(KnownRefusals, AClientPausesWhileItsInputWaitsBehindASlowCommand) {
  const std::string held = "held";
  const std::string fenced = KeyElsewhere(held);
  PlainClient other(cluster, gateway);
  for (PlainClient* client : {&app, &other}) ASSERT_EQ(client->Call({"GET", held}), "(nil)");
  // A client with no name would get its pipeline's replies all at once.
  ASSERT_EQ(other.Call({"CLIENT", "SETINFO", "LIB-NAME", "ioredis"}), "OK");
  const std::string owner = cluster.OwnerOf(held);
  cluster.host(cluster.controllers().front()).Kill();
  cluster.host(owner).Kill();
  app.Send({"INCR", fenced});
  app.Send({"INCR", held});
  world.RunFor(1s);
  app.Close();

  // The first reads wait for the dead owner, and the rest for room at the gateway.
  std::vector<probe::Command> pipeline = {{"INCR", fenced}};
  if (Triggered()) pipeline.insert(pipeline.end(), 2 * resp::kMaxCommandsInFlight, {"GET", held});
  for (const probe::Command& command : pipeline) other.Send(command);
  ASSERT_THAT(other.Next(1s), StartsWith("-UNCERTAIN"));
  world.RunFor(3s);
  ASSERT_EQ(other.replies_waiting(), 0U);
  other.Send({"SET", fenced + "innocent", "v"});
  Start(cluster.controllers().front());
  Start(owner);
  for (size_t i = 1; i < pipeline.size(); ++i) other.Next();
  const std::string reply = other.Next();
  ASSERT_THAT(reply, AnyOf("OK", HasSubstr("an earlier command of this connection and slot was refused")));
  Promised(reply == "OK", "3 s after its client had read the refusal, a write got " + reply);
}

// Any change to the simulated program may move this to other seeds.
TEST(KnownQuarantine, AClientClosesInOrderJustAfterAStall) {
  for (const uint64_t seed : {1026, 1374}) {
    const std::string failure = RunWithFaults(seed).failure;
    ASSERT_THAT(failure, AnyOf("", HasSubstr("a write was fenced though no writer")));
    Promised(failure.empty(), failure);
  }
}

}  // namespace
}  // namespace tercet::whole::refusals_test
