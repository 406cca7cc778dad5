// Input: the words of an XREAD, with spaces between them.

#include "feed/xread.h"

#include <ranges>

#include "archive/format.h"
#include "base/check.h"
#include "fuzz/targets.h"

namespace tercet::fuzz {
namespace {

bool Run(std::string_view input) {
  std::vector<std::string_view> words;
  for (const auto word : std::views::split(input, ' ')) words.emplace_back(word.begin(), word.end());
  const auto xread = feed::ParseXread(words);
  if (!xread) return false;
  TERCET_CHECK(xread->count > 0 && xread->block >= 0s && xread->block < Duration::max() / 2);
  TERCET_CHECK(!xread->streams.empty() && xread->streams.size() <= feed::Xread::kMostStreams);
  for (const feed::Xread::Stream& stream : xread->streams) {
    const UnixMs second = stream.cursor.at.point.second;
    const Slots slots = stream.slots;
    TERCET_CHECK(slots.first <= slots.last && slots.last < kSlotCount);
    TERCET_CHECK(second % kSecondMs == 0 && archive::MinuteOf(second) >= archive::MinuteOf(second / 2));
  }
  return true;
}

Seeds MakeSeeds() {
  return {"XREAD STREAMS changes $",
          "xread count 10 block 0 streams changes:0-99 changes:7/out:[a-c]* 1799420645250 0-0",
          "XREAD BLOCK 9223372036854775807 STREAMS changes 1001799420645000-18446744073709551615"};
}

}  // namespace

Target XreadTarget() { return {"xread", Run, MakeSeeds}; }

}  // namespace tercet::fuzz
