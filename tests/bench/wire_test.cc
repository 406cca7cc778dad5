#include "tools/wire/resp2.h"

#include <gtest/gtest.h>

#include "tools/bench/client/slot_map.h"

namespace tercet::bench::wire_test {
namespace {

constexpr std::string_view kSlots =
    "*1\r\n*5\r\n:0\r\n:16383\r\n"
    "*4\r\n$1\r\na\r\n:1\r\n$2\r\nid\r\n*2\r\n+x\r\n$-1\r\n"
    "*2\r\n$1\r\nb\r\n:2\r\n"
    "*2\r\n$1\r\nb\r\n:2\r\n";

TEST(Wire, WaitsForAWholeReply) {
  std::vector<wire::Token> tokens;
  for (size_t size = 0; size < kSlots.size(); ++size) {
    const auto parsed = wire::ParseReply(kSlots.substr(0, size), tokens);
    ASSERT_TRUE(parsed && !parsed->complete);
    EXPECT_GT(parsed->bytes, size);
    EXPECT_LE(parsed->bytes, kSlots.size());
  }
  ASSERT_EQ(wire::ParseReply(kSlots, tokens)->bytes, kSlots.size());
  EXPECT_EQ(ParseSlotMap(tokens), (SlotMap{{0, 16383, {"a", 1}, {{"b", 2}}}}));
}

TEST(Wire, RefusesWhatIsNotResp) {
  std::vector<wire::Token> tokens;
  for (const char* bad :
       {"HTTP/1.1 400\r\n", "HTTP", "\r\n", "+OK\n", "$-2\r\n", "$1\r\nabc", ":1x\r\n", "*99999999999\r\n"}) {
    EXPECT_FALSE(wire::ParseReply(bad, tokens)) << bad;
  }
}

TEST(Wire, RefusesASlotMapThatIsPartialOrMalformed) {
  std::vector<wire::Token> tokens;
  for (const char* bad : {"*0\r\n", "+OK\r\n", "*1\r\n*3\r\n:0\r\n:16384\r\n*2\r\n$1\r\na\r\n:1\r\n",
                          "*1\r\n*3\r\n:0\r\n:16383\r\n*0\r\n"}) {
    ASSERT_TRUE(wire::ParseReply(bad, tokens)->complete);
    EXPECT_FALSE(ParseSlotMap(tokens)) << bad;
  }
}

}  // namespace
}  // namespace tercet::bench::wire_test
