// Writes wait for small reads of keys, so those go round a holder that stalls.

#include <deque>

#include "cluster/features.h"
#include "deep/read/key_batch.h"
#include "deep/rig.h"

namespace tercet::deep::key_hedge_test {
namespace {

// Two holders that answer each message after a time of the test's choosing.
class KeyHedge : public testing::Test {
 protected:
  struct Lookup : KeyAsker {
    void OnStates(std::string_view) override { FAIL(); }
    void OnAnswer(Result<Answer> answer) override {
      EXPECT_TRUE(answer);
      took = world->Now() - began;
    }

    sim::World* world = nullptr;
    Instant began;
    std::optional<Duration> took;
  };

  void SetUp() override {
    rig_.Place({"m1"}, {"b1"});
    ASSERT_TRUE(rig_.HandOff(rig_.Values(0, 10)));
    ASSERT_TRUE(rig_.Settle());
    for (const std::string name : {"m1", "b1"}) {
      Peers& peers = *rig_.StartPuppet(name).peers;
      const std::vector<DeepAnswer> absent{{.answer = {std::vector<Row>(1)}}};
      peers.Serve<DeepKeys>([this, name, absent](const Process&, const DeepKeys&, auto respond) {
        Delay(name, [absent, respond = std::move(respond)]() mutable {
          respond(DeepKeys::Reply{Bytes::Copy(std::string(1, '\0')), absent});
        });
      });
      peers.Serve<DeepQueries>([this, name, absent](const Process&, const DeepQueries&, auto respond) {
        Delay(name, [absent, respond = std::move(respond)]() mutable { respond(absent); });
      });
    }
    rig_.world.RunFor(2s);
  }

  void Delay(const std::string& name, Task answer) { rig_.world.After(delays_[name], std::move(answer)); }
  const Lookup& Begin() {
    Lookup& lookup = lookups_.emplace_back();
    lookup.world = &rig_.world;
    lookup.began = rig_.world.Now();
    lookup.ask = {.shard = kShard, .room = 100, .newest = UINT64_MAX, .keys = "\1k", .count = 1};
    KeyAsker* const asker = &lookup;
    rig_.node("w1").manifest_owners->Read({&asker, 1}, features::kKeyBatches.since);
    return lookup;
  }
  Duration TimedLookup() {
    const Lookup& lookup = Begin();
    EXPECT_TRUE(rig_.world.RunUntil([&] { return lookup.took.has_value(); }, 1s));
    return lookup.took.value_or(1s);
  }
  void Accustom(Duration usual) {
    delays_["m1"] = delays_["b1"] = usual;
    for (int i = 0; i < 50; ++i) TimedLookup();
  }

  std::deque<Lookup> lookups_;
  Rig rig_;
  std::map<std::string, Duration> delays_;
};

TEST_F(KeyHedge, AQuickHolderThatStallsIsSoonGoneRound) {
  Accustom(1ms);
  delays_["m1"] = 200ms;
  EXPECT_LT(TimedLookup(), 12ms);
  EXPECT_LT(TimedLookup(), 3ms);
}

TEST_F(KeyHedge, HoldersThatAreFarAwayAreAskedOnce) {
  Accustom(15ms);
  EXPECT_EQ(rig_.world.counter("deep.reads_hedged"), 0U);
}

TEST_F(KeyHedge, KeysThatWaitForADiskAreHedgedThoughTheirHolderAnswersLaterOnes) {
  Accustom(1ms);
  delays_["m1"] = 200ms;
  const Lookup& cold = Begin();
  rig_.world.RunFor(1ms);
  Accustom(1ms);
  EXPECT_LT(cold.took.value_or(1s), 12ms);
}

TEST_F(KeyHedge, OfTwoHoldersThatHaveStalledLatelyTheOneThatAnswersIsAsked) {
  Accustom(2ms);
  for (const char* name : {"m1", "b1"}) {
    delays_[name] = 30ms;
    TimedLookup();
    delays_[name] = 2ms;
    rig_.world.RunFor(30ms);
  }
  delays_["m1"] = 200ms;
  EXPECT_LT(TimedLookup(), 14ms);
  EXPECT_LT(TimedLookup(), 4ms);
}

}  // namespace
}  // namespace tercet::deep::key_hedge_test
