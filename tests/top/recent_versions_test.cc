#include "top/recent_versions.h"

#include <gtest/gtest.h>

#include <map>

#include "base/hash.h"
#include "sim/random.h"
#include "store/batch.h"

namespace tercet::recent_versions_test {
namespace {

void Write(RecentVersions& versions, const std::string& key, uint64_t version) {
  std::string batch;
  AppendMutation(batch, {key, version % 7 == 0 ? std::nullopt : std::optional("v"), version}, kKiB);
  versions.Note(batch);
}

TEST(RecentVersions, BoundsEveryVersionThatItWasGiven) {
  sim::Random random(1);
  for (const uint64_t bytes : {0, 1000, 100'000}) {
    RecentVersions versions(bytes);
    std::map<std::string, uint64_t> highest;
    for (uint64_t i = 0; i < 50'000; ++i) {
      const std::string key = std::to_string(random.Below(3000));
      const uint64_t version = random.OneIn(1000) ? random.Next() : random.Below(i + 1);
      if (random.OneIn(50)) {
        ASSERT_GE(versions.BoundOf(Hash(key)), highest[key]);
      }
      Write(versions, key, version);
      highest[key] = std::max(highest[key], version);
    }
    for (const auto& [key, version] : highest) ASSERT_GE(versions.BoundOf(Hash(key)), version);
  }
}

TEST(RecentVersions, LetsThroughWhatIsNotLateThoughClocksDiffer) {
  sim::Random random(1);
  RecentVersions versions(kMiB);
  int stopped = 0;
  for (uint64_t now = 0; now < 500'000; ++now) {
    const uint64_t meter = random.Below(200'000);
    const uint64_t version = 1 + now + meter % 5000 + (meter % 1000 == 0 ? uint64_t{1} << 40 : 0);
    stopped += versions.BoundOf(Hash(std::to_string(meter))) >= version ? 1 : 0;
    Write(versions, std::to_string(meter), version);
  }
  EXPECT_LT(stopped, 100);
}

}  // namespace
}  // namespace tercet::recent_versions_test
