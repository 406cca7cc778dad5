#include "base/slot.h"

#include <gtest/gtest.h>

#include <boost/crc.hpp>
#include <string>

namespace tercet::slot_test {
namespace {

TEST(Slot, IsTheCrcOfAKeyOfAnyLengthAndBytes) {
  std::string key;
  for (unsigned length = 0; length < 600; ++length) {
    boost::crc_xmodem_t crc;
    crc.process_bytes(key.data(), key.size());
    ASSERT_EQ(SlotOf(key), crc.checksum() % kSlotCount) << length;
    const auto next = static_cast<char>(length * 167 + 13);
    key.push_back(next == '{' ? '|' : next);
  }
}

TEST(Slot, FindsTheTagWhereverTheBracesAre) {
  constexpr size_t kLength = 19;
  for (size_t places = 0; places < kLength * kLength * kLength * kLength; ++places) {
    std::string key = "abcdefghijklmnopqrs";
    for (size_t i = 0, rest = places; i < 4; ++i, rest /= kLength) key[rest % kLength] = "{}{}"[i];
    const auto open = std::ranges::find(key, '{');
    const auto close = std::find(open, key.end(), '}');
    const bool tagged = close != key.end() && close != open + 1;
    ASSERT_EQ(TagOf(key), tagged ? std::optional(std::string_view(open + 1, close)) : std::nullopt) << key;
  }
}

}  // namespace
}  // namespace tercet::slot_test
