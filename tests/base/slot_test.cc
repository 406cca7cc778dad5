#include "base/slot.h"

#include <gtest/gtest.h>

#include <boost/crc.hpp>
#include <string>

namespace tercet {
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

}  // namespace
}  // namespace tercet
