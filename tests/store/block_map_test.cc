#include "store/block_map.h"

#include <gtest/gtest.h>

#include <map>

#include "sim/world.h"

namespace tercet::block_map_test {
namespace {

// The hashes are few, and lie on both sides of the table's end, so that chains are long and wrap around.
TEST(BlockMap, AgreesWithAMapUnderCollisions) {
  const auto hash_of = [](uint64_t offset) { return offset % 23 - 11; };
  sim::Random random(1);
  BlockMap map;
  std::map<uint64_t, std::string> model;
  for (int step = 0; step < 20000; ++step) {
    const uint64_t offset = random.Below(1 + step / 100);
    BlockMap::Item* item = map.Find({1, offset}, hash_of(offset));
    ASSERT_EQ(item != nullptr, model.contains(offset));
    ASSERT_EQ(map.Find({2, offset}, hash_of(offset)), nullptr);
    if (item == nullptr) {
      map.Insert({1, offset}, hash_of(offset), Bytes(model[offset] = std::to_string(step)));
      continue;
    }
    ASSERT_EQ(item->block.view(), model.extract(offset).mapped());
    map.Erase(*item);
  }
}

}  // namespace
}  // namespace tercet::block_map_test
