#include "shard/write/place_index.h"

#include <gtest/gtest.h>

#include <map>

#include "base/hash.h"
#include "sim/random.h"

namespace tercet::place_index_test {
namespace {

TEST(PlaceIndex, FindsTheNewestEntryAtEverySizeThoughHashesCollide) {
  sim::Random random(1);
  PlaceIndex index;
  for (const uint64_t hashes : {uint64_t{7}, uint64_t{1} << 32}) {
    index.Clear();
    std::string entries;
    std::map<std::string, std::optional<uint64_t>> newest;
    for (uint64_t version = 0; version < 5000; ++version) {
      const std::string key = std::to_string(random.Below(1 + version / 3));
      index.Add({static_cast<uint32_t>(Hash(key) % hashes), static_cast<uint32_t>(entries.size())});
      AppendMutation(entries, {key, "v", version}, kKiB);
      newest[key] = version;
      if (!random.OneIn(3)) continue;
      const std::string sought = std::to_string(random.Below(2 + version / 2));
      const std::optional<Entry> found = index.Find(entries, sought, Hash(sought) % hashes);
      ASSERT_EQ(found ? VersionOf(found->state) : std::nullopt, newest[sought]) << version;
    }
  }
}

}  // namespace
}  // namespace tercet::place_index_test
