#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/slot.h"

namespace tercet {
namespace {

struct Sample {
  int64_t number = 0;
  std::optional<Error> error;
  std::vector<std::string> names;
  Bytes body;
  Duration delay{};
};

Sample Filled() { return {-7, Error{Code::kStale, "late"}, {"a", ""}, Bytes::Copy("body"), 3ms}; }

TEST(Codec, RoundTrips) {
  const auto decoded = Decode<Sample>(Bytes(Encode(Filled())));
  ASSERT_TRUE(decoded);
  EXPECT_EQ(decoded->number, -7);
  EXPECT_EQ(decoded->error.value_or(Error{}).message, "late");
  EXPECT_EQ(decoded->names, Filled().names);
  EXPECT_EQ(decoded->body.view(), "body");
  EXPECT_EQ(decoded->delay, 3ms);
}

TEST(Codec, RefusesShortAndLongInput) {
  const std::string encoded = Encode(Filled());
  for (size_t size = 0; size < encoded.size(); ++size) EXPECT_FALSE(Decode<Sample>(Bytes(encoded.substr(0, size))));
  EXPECT_FALSE(Decode<Sample>(Bytes(encoded + "x")));
}

TEST(Codec, SharedPiecesMakeTheSameEncoding) {
  Sample sample = Filled();
  sample.body = Bytes(std::string(5000, 'x'));
  const std::vector<Bytes> pieces = EncodeSharing(sample);
  ASSERT_EQ(pieces.size(), 3U);
  EXPECT_EQ(pieces[1].data(), sample.body.data());
  EXPECT_EQ(std::string(pieces[0].view()).append(pieces[1].view()).append(pieces[2].view()), Encode(sample));
}

TEST(Codec, PackedStringsAreEncodedLikeAVectorOfThem) {
  const std::vector<std::string> items{"a", "", std::string(300, 'x'), "b"};
  const std::string encoded = Encode(items);
  const auto packed = Decode<Strings>(Bytes(encoded));
  ASSERT_TRUE(packed);
  EXPECT_TRUE(std::ranges::equal(*packed, items));
  EXPECT_EQ(Encode(*packed), encoded);
  for (size_t size = 0; size < encoded.size(); ++size) EXPECT_FALSE(Decode<Strings>(Bytes(encoded.substr(0, size))));
  EXPECT_FALSE(Decode<Strings>(Bytes(Encode(UINT64_MAX))));
}

TEST(Slot, MatchesRedis) {
  EXPECT_EQ(SlotOf("123456789"), 0x31c3);
  EXPECT_EQ(SlotOf("{foo}:bar"), 12182);
  EXPECT_NE(SlotOf("{}{foo}"), 12182);
}

}  // namespace
}  // namespace tercet
