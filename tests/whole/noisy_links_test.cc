// How long a pipelined write takes on links such as a cloud's. Replies keep their order, so each write waits for the
// slowest of those just before it. The times are simulated, and so count waits, and not work.

#include <algorithm>

#include "whole/harness/gateway_host.h"
#include "whole/harness/script.h"

namespace tercet::whole::noisy_links_test {
namespace {

constexpr Duration kRoundTrip = 5ms;
constexpr int kWrites = 30'000;
constexpr int kWritesPerLateOne = 40;

class NoisyLinks : public Script {
 protected:
  static Settings Roomy() {
    Settings settings = TinySettings();
    settings.memtable_bytes = settings.top_bytes = settings.log_segment_bytes = 16 * kMiB;
    return settings;
  }
  NoisyLinks() : Script({.shards = 16, .writes = 3, .merges = 2, .backups = 3, .settings = Roomy()}) {}

  static std::string ColdKey(int number) { return "cold" + std::to_string(number); }

  // Each way takes 2.5 ms on average. One time in ten it takes up to twice as long as otherwise.
  void DrawDelays(const std::vector<sim::Host*>& hosts, const sim::Host* noisy) {
    for (size_t a = 0; a < hosts.size(); ++a) {
      for (size_t b = 0; b < a; ++b) {
        Duration delay =
            world.random().OneIn(10) ? world.random().Between(3ms, 6ms) : world.random().Between(1500us, 3ms);
        if (hosts[a] == noisy || hosts[b] == noisy) delay += world.random().Between(0ms, 8ms);
        world.SlowLink(*hosts[a], *hosts[b], {.delay = delay});
      }
    }
  }

  // Of a stream in which late messages must be looked up on the holders.
  Duration MedianWrite(const std::string& noisy, bool late_messages = true) {
    GatewayHost gateway(cluster);
    Client writer(cluster, check::Source::kOwner, &gateway);
    EXPECT_EQ(writer.Insist(Set("first", "v")).error, "");
    for (int i = 0; i < kWrites / kWritesPerLateOne; ++i)
      writer.Submit(SetIfNewer(ColdKey(i), "new", 1000), [](const check::Operation&) {});
    HandOver();
    std::vector<sim::Host*> hosts{&gateway.host()};
    for (const std::string& name : cluster.Nodes()) hosts.push_back(&cluster.host(name));

    std::vector<Duration> took;
    for (int i = 0; i < kWrites; ++i, world.RunFor(50us)) {
      if (i % 40 == 0) DrawDelays(hosts, noisy.empty() ? nullptr : &cluster.host(noisy));
      const bool late = late_messages && i % kWritesPerLateOne == 0;
      writer.Submit(late ? SetIfNewer(ColdKey(i / kWritesPerLateOne), "late", 1) : Set("k" + std::to_string(i), "v"),
                    [&, sent = world.Now()](const check::Operation& done) {
                      EXPECT_EQ(done.error, "");
                      took.push_back(world.Now() - sent);
                    });
    }
    world.RunFor(1s);
    EXPECT_EQ(took.size(), kWrites);
    if (late_messages) {
      EXPECT_GT(world.counter("write.lookups"), kWrites / kWritesPerLateOne / 2);
    }
    std::ranges::sort(took);
    std::cout << "p50 " << Seconds(took.at(took.size() / 2)) * 1e3 << " ms\n";
    return took.at(took.size() / 2);
  }
};

TEST_F(NoisyLinks, AFlushDoesNotWaitForTheLastOneToCrossThem) { EXPECT_LT(MedianWrite("", false), 18ms); }

// The way to the owner, the lookup and the commit take one each.
TEST_F(NoisyLinks, LookupsGoRoundANoisyHolder) { EXPECT_LT(MedianWrite("merge-1"), 4.5 * kRoundTrip); }

}  // namespace
}  // namespace tercet::whole::noisy_links_test
