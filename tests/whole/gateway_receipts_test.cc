// A gateway that has missed the reply to a write learns it from the log, and the write is applied once.

#include "base/transfer_patience.h"
#include "whole/harness/gateway_script.h"

namespace tercet::whole::gateway_receipts_test {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

const std::vector<probe::Command> kFailsAndReads = {{"MULTI"}, {"SETEX", "k", "0", "v"}, {"GET", "k"}, {"EXEC"}};

class GatewayReceipts : public GatewayScript {
 protected:
  explicit GatewayReceipts(const Shape& shape = {.writes = 3}) : GatewayScript(shape, {.deadline = 5min}) {}

  sim::Host& Owner() { return cluster.host(cluster.OwnerOf("k")); }

  // The owner commits what `send` sends. The gateway hears nothing, from anyone, until the network is healed.
  void MissReplies(const std::function<void()>& send) {
    world.PartitionOneWay(Owner(), gateway.host());
    send();
    world.RunFor(200ms);
    world.Isolate(gateway.host());
  }

  // Run a second time, each of these would give another reply, or change that of a later one.
  void MissAPipeline() {
    ASSERT_EQ(app.Call({"MSET", "{k}taken", "prize", "{k}gone", "1", "{k}range1", "1", "{k}range2", "2"}), "OK");
    MissReplies([this] {
      for (const auto& [command, reply] : pipeline_) app.Send(command);
    });
    ASSERT_EQ(Read("{k}n"), Values{"7"});
  }

  void ExpectTrueReplies() {
    ASSERT_EQ(app.replies_waiting(), 0);
    world.RunFor(1500ms);  // The gateway gives its link up.
    world.HealAll();
    for (const auto& [command, reply] : pipeline_) EXPECT_EQ(app.Next(), reply) << command[0];
    EXPECT_EQ(app.Call({"MGET", "{k}n", "{k}text", "{k}taken"}), "[7, ab, (nil)]");
    EXPECT_EQ(world.counter("resp.link.answered_from_log"), 11);
  }

  void RestartAll() {
    for (const std::string& node : cluster.Nodes()) cluster.host(node).CutPower();
    for (const std::string& node : cluster.Nodes()) Start(node);
  }

 private:
  const std::vector<std::pair<probe::Command, std::string>> pipeline_ = {
      {{"INCR", "{k}n"}, ":1"},
      {{"SET", "{k}once", "v", "NX"}, "OK"},
      {{"SET", "{k}gone", "2", "NX"}, "(nil)"},
      {{"DEL", "{k}gone"}, ":1"},
      {{"SET", "{k}versioned", "v", "IFNEWER", "5"}, "OK"},
      {{"SET", "{k}versioned", "w", "IFNEWER", "4"}, "(nil)"},
      {{"GETDEL", "{k}taken"}, "prize"},
      {{"SET", "{k}text", "a"}, "OK"},
      {{"APPEND", "{k}text", "b"}, ":2"},
      {{"DELPREFIX", "{k}range"}, ":2"},
      {{"MULTI"}, "OK"},
      {{"INCRBY", "{k}n", "6"}, "QUEUED"},
      {{"GET", "{k}text"}, "QUEUED"},
      {{"EXEC"}, "[:7, ab]"}};
};

TEST_F(GatewayReceipts, AfterABrokenLink) {
  MissAPipeline();
  ExpectTrueReplies();
}

TEST_F(GatewayReceipts, AfterAMove) {
  MissAPipeline();
  cluster.Stop(cluster.OwnerOf("k"));
  ExpectTrueReplies();
}

TEST_F(GatewayReceipts, AfterTheLogIsTrimmedAndTwoOwnersDie) {
  MissAPipeline();
  for (int owners = 0; owners < 2; ++owners) {
    HandOver();
    const std::string owner = cluster.OwnerOf("k");
    Wipe(owner);
    Put("{k}other", "v");
    Start(owner);
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
  }
  ExpectTrueReplies();
  EXPECT_GE(world.counter("receipts.from_checkpoint"), 2);
}

TEST_F(GatewayReceipts, AfterTheLogIsTrimmedAndAllRestart) {
  MissAPipeline();
  HandOver();
  RestartAll();
  ExpectTrueReplies();
}

TEST_F(GatewayReceipts, AWriteThatReachedOnlyTheDeadOwnersLogIsRunByTheNext) {
  ASSERT_EQ(app.Call({"INCR", "k"}), ":1");
  CutFromCluster(cluster.OwnerOf("k"));
  app.Send({"INCR", "k"});
  app.Send({"INCRBY", "k", "10"});
  world.RunFor(20ms);
  Owner().CutPower();
  EXPECT_EQ(app.Next(), ":2");
  EXPECT_EQ(app.Next(), ":12");
  EXPECT_EQ(world.counter("resp.link.answered_from_log"), 0);
}

TEST_F(GatewayReceipts, AWriteThatItsOwnerGaveUpOnAndThatCommitsLaterIsNotRunAgain) {
  ASSERT_EQ(app.Call({"INCR", "k"}), ":1");
  cluster.host("control-1").Pause(true);
  CutFromCluster(cluster.OwnerOf("k"));
  app.Send({"INCR", "k"});
  ASSERT_TRUE(world.RunUntil([this] { return world.counter("write.uncertain") > 0; }, 10s));
  app.Send({"INCRBY", "k", "10"});
  world.RunFor(1s);
  world.HealAll();
  EXPECT_EQ(app.Next(), ":2");
  EXPECT_EQ(app.Next(), ":12");
}

TEST_F(GatewayReceipts, AWriteThatWaitedAtAnOwnerIsNotRunWhenItsShardComesBack) {
  ASSERT_EQ(app.Call({"INCR", "k"}), ":1");
  const std::string first = cluster.OwnerOf("k");
  cluster.host("control-1").Pause(true);
  CutFromCluster(first);
  Begin(client, Set("{k}stuck", "v"), first);
  world.RunFor(cluster.shape().settings.request_timeout + 200ms);
  app.Send({"INCR", "k"});
  world.RunFor(5ms);
  cluster.host(first).Pause(true);
  world.HealAll();
  cluster.host("control-1").Pause(false);
  EXPECT_EQ(app.Next(), ":2");

  for (const std::string& node : cluster.Nodes(Role::kWrite)) {
    if (node != first) cluster.Stop(node);
  }
  cluster.host(first).Pause(false);
  world.RunFor(10s);
  ASSERT_EQ(cluster.OwnerOf("k"), first);
  EXPECT_EQ(app.Call({"GET", "k"}), "2");
}

// An owner in debt then refuses a write before the gateway takes its link for silent.
Shape WithQuickRefusals() {
  Shape shape{.shards = 1};
  shape.settings.debt_limit_bytes = 1 * kMiB;
  shape.settings.request_timeout = 300ms;
  return shape;
}

class GatewayReceiptsOfAnImport : public GatewayScript {
 protected:
  GatewayReceiptsOfAnImport() : GatewayScript(WithQuickRefusals()) {}
};

TEST_F(GatewayReceiptsOfAnImport, AWriteInDoubtKeepsItsDeadlineBehindOneThatIsNot) {
  ASSERT_EQ(app.Call({"CLIENT", "SETNAME", std::string(kTransferClientName)}), "OK");
  ASSERT_EQ(app.Call({"SET", "k", "0"}), "OK");
  for (const std::string& node : cluster.Nodes(Role::kMerge)) cluster.host(node).Pause(true);
  PlainClient filler(cluster, gateway);
  for (int i = 0; filler.Call({"SET", "{other}" + std::to_string(i), Noise(10'000)}) == "OK"; ++i) world.RunFor(10ms);

  world.Isolate(gateway.host());
  app.Send({"SET", "k", "1"});
  app.Send({"SET", "{k}slow", Noise(200 * kKiB)});
  ASSERT_TRUE(world.RunUntil([this] { return gateway.counter("gateway.write_in_doubt") == 2; }, 5s));

  // The owner refuses the first, which it has never applied. The second is still on its way when the link breaks.
  const uint64_t turned_back = gateway.counter("gateway.turned_back");
  world.HealAll();
  world.SlowLink(gateway.host(), cluster.host(cluster.OwnerOf("k")), {.bytes_per_second = 40 * kKiB});
  ASSERT_TRUE(world.RunUntil([&] { return gateway.counter("gateway.turned_back") > turned_back; }, 20s));
  world.Isolate(gateway.host());
  for (const std::string& node : cluster.Nodes(Role::kMerge)) cluster.host(node).Pause(false);
  world.RunFor(15s);

  world.HealAll();
  world.SlowLink(gateway.host(), cluster.host(cluster.OwnerOf("k")), {});
  EXPECT_EQ(app.Next(), "OK");
  EXPECT_EQ(app.Next(), "OK");
}

// To its node, that transaction is a read.
TEST_F(GatewayReceipts, ATransactionWhoseOnlyWriteIsMalformedShowsNoLaterWrite) {
  ASSERT_EQ(app.Call({"SET", "k", "earlier"}), "OK");
  MissReplies([this] {
    for (const probe::Command& command : kFailsAndReads) app.Send(command);
    app.Send({"SET", "k", "later"});
  });
  world.RunFor(1500ms);
  world.HealAll();
  for (const char* reply : {"OK", "QUEUED", "QUEUED"}) ASSERT_EQ(app.Next(), reply);
  EXPECT_THAT(app.Next(), testing::EndsWith(", earlier]"));
  EXPECT_EQ(app.Next(), "OK");
  EXPECT_EQ(app.Call({"GET", "k"}), "later");
}

TEST_F(GatewayReceipts, ItsReplyNeedsRoomAtTheGatewayLikeAnyOther) {
  const std::string value(100 * kKiB, 'v');
  ASSERT_EQ(app.Call({"SET", "k", value}), "OK");
  std::string reply;
  for (const probe::Command& command : kFailsAndReads) reply = app.Call(command);
  EXPECT_TRUE(reply.ends_with(value + "]"));
  EXPECT_EQ(gateway.counter("gateway.reply_lacked_room"), 1);
}

TEST_F(GatewayReceipts, ASalvageThatAcceptsALossRunsNoWriteAgain) {
  ASSERT_EQ(app.Call({"INCR", "k"}), ":1");
  MissReplies([this] { app.Send({"INCR", "k"}); });
  HandOver();
  const std::vector<std::string> members = Names(cluster.PlacementOf("k").members);
  for (const std::string& member : members) Wipe(member);
  for (const std::string& member : members) Start(member);
  world.RunFor(10s);
  ASSERT_TRUE(Succeeded(cluster.Salvage({.accept_loss = true})));
  world.HealAll();
  EXPECT_THAT(app.Next(), StartsWith("-UNCERTAIN"));
  EXPECT_EQ(app.Call({"GET", "k"}), "2");
}

// It is too large for a checkpoint.
TEST_F(GatewayReceipts, ALargeReplyKeepsItsRecordInTheLogUntilItIsHeard) {
  const std::string value = Noise(2 * kMiB);
  ASSERT_EQ(app.Call({"SET", "k", value}), "OK");
  ASSERT_TRUE(app.Call({"SET", "k", value, "GET"}) == value);
  MissReplies([this] { app.Send({"GETDEL", "k"}); });
  ASSERT_EQ(Read("k"), Values{std::nullopt});
  HandOver();
  Wipe(cluster.OwnerOf("k"));
  HandOver();
  world.HealAll();
  EXPECT_TRUE(app.Next() == value);
}

TEST_F(GatewayReceipts, AForgottenWriteIsUncertainAndLaterOnesAreNot) {
  ASSERT_EQ(app.Call({"INCR", "k"}), ":1");
  MissReplies([this] { app.Send({"INCR", "k"}); });
  world.RunFor(35s);
  EXPECT_EQ(world.counter("receipts.forgotten"), 1);
  Put("{k}other", "v");
  HandOver();
  RestartAll();
  world.HealAll();
  EXPECT_THAT(app.Next(), AllOf(StartsWith("-UNCERTAIN"), HasSubstr("no longer has its receipt")));

  world.Partition(gateway.host(), Owner());
  EXPECT_EQ(app.Call({"INCR", "k"}), ":3");
}

TEST_F(GatewayReceipts, NodesThatWakeFromALongFreezeStillHaveThem) {
  MissAPipeline();
  world.RunFor(1500ms);
  for (const std::string& node : cluster.Nodes()) cluster.host(node).Pause(true);
  world.RunFor(45s);
  for (const std::string& node : cluster.Nodes()) cluster.host(node).Pause(false);
  ExpectTrueReplies();
}

TEST_F(GatewayReceipts, AGatewayThatWakesAfterTheyAreForgottenRunsNothingTwice) {
  ASSERT_EQ(app.Call({"INCR", "k"}), ":1");
  MissReplies([this] { app.Send({"INCR", "k"}); });
  world.RunFor(1500ms);
  gateway.host().Pause(true);
  Owner().CutPower();
  world.RunFor(70s);
  world.HealAll();
  gateway.host().Pause(false);
  EXPECT_THAT(app.Next(), StartsWith("-UNCERTAIN"));
  EXPECT_EQ(app.Call({"INCR", "k"}), ":3");
}

TEST_F(GatewayReceipts, ThoseOfRepliesThatWereHeardAreDropped) {
  for (int i = 1; i <= 100; ++i) ASSERT_EQ(app.Call({"INCR", "k"}), ":" + std::to_string(i));
  world.RunFor(2s);
  Put("{k}other", "v");
  HandOver();
  RestartAll();
  world.RunFor(40s);
  EXPECT_EQ(world.counter("receipts.from_checkpoint"), 0);
  EXPECT_EQ(world.counter("receipts.forgotten"), 0);
}

Shape WithLittleRoomForDebt() {
  Shape shape{.shards = 1, .writes = 3};
  shape.settings.debt_limit_bytes = 8 * kMiB;
  return shape;
}

class GatewayReceiptsAndDebt : public GatewayReceipts {
 protected:
  GatewayReceiptsAndDebt() : GatewayReceipts(WithLittleRoomForDebt()) {}
};

TEST_F(GatewayReceiptsAndDebt, ALargeReplyIsForgottenBeforeItStopsOtherWriters) {
  const std::string value = Noise(2 * kMiB);
  ASSERT_EQ(app.Call({"SET", "k", value}), "OK");
  ASSERT_TRUE(app.Call({"SET", "k", value, "GET"}) == value);
  HandOver();
  MissReplies([this] { app.Send({"GETDEL", "k"}); });
  const Instant began = world.Now();
  for (int i = 0; i < 100; ++i) Put("filler", Noise(100 * kKiB));
  EXPECT_LT(world.Now() - began, 10s);
  Put("k", "later");
  HandOver();
  RestartAll();
  world.HealAll();
  EXPECT_THAT(app.Next(), StartsWith("-UNCERTAIN"));
  EXPECT_EQ(app.Call({"GET", "k"}), "later");
}

Shape WithALongLog() {
  Shape shape{.shards = 1, .writes = 3};
  shape.settings.hand_off_after = 1h;
  shape.settings.top_bytes = 64 * kMiB;
  shape.settings.debt_limit_bytes = 256 * kMiB;
  return shape;
}

class GatewayReceiptsInTheLog : public GatewayReceipts {
 protected:
  GatewayReceiptsInTheLog() : GatewayReceipts(WithALongLog()) {}

  void Lengthen() {
    for (int i = 0; i < 500; ++i) Put("filler" + std::to_string(i), Noise(500));
  }
};

TEST_F(GatewayReceiptsInTheLog, AfterAKill) {
  MissAPipeline();
  Owner().Kill();
  ExpectTrueReplies();
  EXPECT_EQ(world.counter("receipts.records_fetched"), 0) << "the replay has them";
}

TEST_F(GatewayReceiptsInTheLog, AfterAFreeze) {
  MissAPipeline();
  Owner().Pause(true);
  ExpectTrueReplies();
}

TEST_F(GatewayReceiptsInTheLog, AfterAPowerCut) {
  MissAPipeline();
  RestartAll();
  ExpectTrueReplies();
}

TEST_F(GatewayReceiptsInTheLog, AfterARestartThatDoesNotReplayThem) {
  MissAPipeline();
  Lengthen();
  world.RunFor(3s);
  for (const std::string& node : cluster.Nodes()) cluster.host(node).Kill();
  for (const std::string& node : cluster.Nodes()) Start(node);
  ExpectTrueReplies();
  EXPECT_GT(world.counter("receipts.records_fetched"), 500);
}

TEST_F(GatewayReceiptsInTheLog, AnHeirThatLacksThemFetchesTheLastBeforeAnyoneAsks) {
  Lengthen();
  const auto stall_reads = [this](bool stalled) {
    for (const std::string& node : cluster.Nodes()) cluster.host(node).StallPool(Pool::kRead, stalled);
  };
  stall_reads(true);  // So the next standby can't copy the log.
  cluster.host(cluster.NameOf(cluster.PlacementOf("k").members.at(1))).Kill();
  world.RunFor(500ms);
  Owner().Kill();
  world.RunFor(500ms);
  stall_reads(false);
  world.RunFor(3s);
  EXPECT_GT(world.counter("receipts.records_fetched"), 0);
  EXPECT_LE(world.counter("receipts.records_fetched"), 32);
}

}  // namespace
}  // namespace tercet::whole::gateway_receipts_test
