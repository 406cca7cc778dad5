// A command in the midst of a run gets the checks and the reply that it would get alone.

#include <fmt/core.h>

#include "whole/harness/keyrings_fixture.h"

namespace tercet::whole::gateway_runs_test {
namespace {

class GatewayRuns : public Keyrings {
 protected:
  void SetUp() override {
    Keyrings::SetUp();
    Spread(users, "user app on >old ~a* +@all -incr");
    for (int i = 0; i < 20; ++i) ASSERT_EQ(app.Call({"SET", Key(i), "old"}), "OK");
  }

  static std::string Key(int i) { return fmt::format("a{}", i); }

  // Returns the reply to `odd`, which is sent in one piece with others of the `usual` name around it.
  std::string Amid(const std::string& usual, const probe::Command& odd) {
    const bool writes = usual == "SET";
    for (int i = 0; i < 20; ++i) {
      if (i == 10) app.Send(odd);
      app.Send(writes ? probe::Command{usual, Key(i), "old"} : probe::Command{usual, Key(i)});
    }
    std::string reply;
    for (int i = 0; i < 20; ++i) {
      if (i == 10) reply = app.Next();
      EXPECT_EQ(app.Next(), writes ? "OK" : "old");
    }
    return reply;
  }
};

TEST_F(GatewayRuns, AnOddCommandIsAnsweredAsIfItCameAlone) {
  const std::string long_key(kMaxKeyBytes + 1, 'a');
  for (const probe::Command& odd : std::vector<probe::Command>{{"SET", "denied", "v"},
                                                               {"GET", "denied"},
                                                               {"INCR", "a-count"},
                                                               {"SET", "a"},
                                                               {"GET"},
                                                               {"SET", long_key, "v"},
                                                               {"MGET", "a{t}", long_key + "{t}"},
                                                               {"MSET", "a{1}", "v", "a{2}", "v"},
                                                               {"MGET", "a{1}", "a{2}"},
                                                               {"set", "a-large", std::string(20 * kKiB, 'v')},
                                                               {"GET", "a-large"},
                                                               {"GET", "a-absent"},
                                                               {"SET", "a1", "v", "NONSENSE"},
                                                               {"tercet.ifnewer", "a", "1"},
                                                               {"PING"},
                                                               {"NONSENSE", "a"}}) {
    const std::string alone = app.Call(odd);
    const uint64_t denied = gateway.counter("resp.denied");
    for (const char* usual : {"SET", "GET"}) EXPECT_EQ(Amid(usual, odd), alone) << odd[0] << " amid " << usual;
    // The node would deny it too, but must not have to.
    EXPECT_EQ(gateway.counter("resp.denied") - denied, alone.starts_with("-NOPERM") ? 2 : 0);
  }
}

TEST_F(GatewayRuns, WritesThatLoseTheirOwnerAreSentAgainWithTheirOwnTexts) {
  constexpr int kCount = 3000;
  const auto value = [](int i) { return std::string(static_cast<size_t>(i % 300), 'v') + std::to_string(i); };
  cluster.host(cluster.OwnerOf(Key(0))).Kill();
  for (int i = 0; i < kCount; ++i) app.Send({"SET", Key(i), value(i)});
  for (int i = 0; i < kCount; ++i) ASSERT_EQ(app.Next(), "OK");
  for (int i = 0; i < kCount; ++i) app.Send({"GET", Key(i)});
  for (int i = 0; i < kCount; ++i) ASSERT_EQ(app.Next(), value(i));
}

}  // namespace
}  // namespace tercet::whole::gateway_runs_test
