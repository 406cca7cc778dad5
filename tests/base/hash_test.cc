#include "base/hash.h"

#include <gtest/gtest.h>

#include <string>

namespace tercet::hash_test {
namespace {

// This file is compiled without AVX2, so it checks one build of XXH3 against the other.
TEST(Hash, IsTheSameWhateverTheProcessor) {
  std::string bytes;
  for (uint64_t size = 0; size < 20'000; size += size < 1100 ? 1 : 997) {
    while (bytes.size() <= size) bytes.push_back(static_cast<char>(Hash(std::to_string(bytes.size()))));
    const std::string_view part = std::string_view(bytes).substr(1, size);
    for (const uint64_t seed : {uint64_t{0}, size}) {
      ASSERT_EQ(Hash(part, seed), XXH3_64bits_withSeed(part.data(), size, seed)) << size;
    }
    XXH3_state_t state{};
    XXH3_64bits_reset(&state);
    HashMore(state, part.substr(0, size / 3));
    HashMore(state, part.substr(size / 3));
    ASSERT_EQ(XXH3_64bits_digest(&state), Hash(part)) << size;
  }
}

}  // namespace
}  // namespace tercet::hash_test
