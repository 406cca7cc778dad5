#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/slot.h"
#include "base/v1/records.h"

namespace tercet::codec_test {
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

TEST(Codec, IsProtobufsWireFormat) {
  struct Inner {
    uint32_t a = 0;
  };
  struct Outer {
    uint32_t zero = 0;
    std::string text;
    Inner inner;
    std::vector<uint32_t> packed;
  };
  EXPECT_EQ(Encode(Outer{0, "hi", {150}, {3, 270}}), "\x12\x02hi\x1a\x03\x08\x96\x01\x22\x03\x03\x8e\x02");
}

TEST(Codec, RefusesACutInsideAFieldAndAFieldOfAnotherType) {
  const std::string encoded = Encode(Sample{.error = Error{Code::kStale, "late"}});
  for (size_t size = 1; size < encoded.size(); ++size) EXPECT_FALSE(Decode<Sample>(Bytes(encoded.substr(0, size))));
  EXPECT_FALSE(Decode<Sample>(Bytes(encoded + "x")));
  EXPECT_FALSE(Decode<Sample>(Bytes(Encode(std::string("no number")))));
}

// Protobuf has no mark for the end of a message, so what carries one has a length or a checksum.
template <class T>
size_t CutsThatDecode(const T& whole) {
  const std::string encoded = Encode(whole);
  size_t cuts = 0;
  for (size_t size = 0; size < encoded.size(); ++size) {
    const auto decoded = Decode<T>(Bytes(encoded.substr(0, size)));
    if (!decoded) continue;
    ++cuts;
    EXPECT_EQ(Encode(*decoded), encoded.substr(0, size));
  }
  return cuts;
}

TEST(Codec, OnlyACutBetweenFieldsDecodesAndGivesTheFieldsBeforeIt) {
  EXPECT_EQ(CutsThatDecode(Filled()), 6U);  // Each of the two names is a field.
  const std::vector<std::string> items{"a", "", std::string(300, 'x'), "b"};
  EXPECT_EQ(CutsThatDecode(Decode<Strings>(Bytes(Encode(items))).value()), items.size());
}

TEST(Codec, AStructCanGainFields) {
  struct Old {
    uint32_t a = 0;
  };
  struct New {
    uint32_t a = 0;
    bool flag = true;
    double share = 0;
    std::vector<std::string> names;
  };
  const auto older = Decode<std::vector<Old>>(Bytes(Encode(std::vector<New>{{1, true, 0.5, {"x"}}, {2}})));
  ASSERT_EQ(older.value().size(), 2U);
  EXPECT_EQ(older->back().a, 2U);
  const New newer = Decode<std::vector<New>>(Bytes(Encode(*older))).value().at(0);
  EXPECT_EQ(newer.a, 1U);
  EXPECT_FALSE(newer.flag);
  EXPECT_TRUE(newer.names.empty());
}

TEST(Codec, EmptyItemsAndZeroesThatArePresentStay) {
  using Nested = std::vector<std::optional<std::vector<std::optional<uint32_t>>>>;
  using Inner = std::vector<std::optional<uint32_t>>;
  const Nested nested{std::nullopt, Inner{}, Inner{0, std::nullopt, 5}};
  EXPECT_EQ(Decode<Nested>(Bytes(Encode(nested))).value(), nested);
}

struct Grown {
  using V1 = v1::Checkpoint;
  uint64_t covered = 0;
  Bytes manifest;
  uint32_t added = 9;
};

TEST(Codec, ReadsWhatTheFirstReleaseStored) {
  const std::string stored = "\x80\x01\x03xyz";
  const Grown grown = Decode<Grown>(Bytes(stored)).value();
  EXPECT_EQ(grown.covered, 128U);
  EXPECT_EQ(grown.manifest.view(), "xyz");
  EXPECT_EQ(grown.added, 0U);
  for (size_t size = 0; size < stored.size(); ++size) EXPECT_FALSE(Decode<Grown>(Bytes(stored.substr(0, size))));
  EXPECT_FALSE(Decode<Grown>(Bytes(stored + "x")));
  EXPECT_EQ(Decode<Grown>(Bytes(Encode(Grown{.added = 4}))).value().added, 4U);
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
  EXPECT_FALSE(Decode<Strings>(Bytes(encoded.substr(0, encoded.size() - 1))));
  EXPECT_FALSE(Decode<Strings>(Bytes(Encode(UINT64_MAX))));
}

TEST(Slot, MatchesRedis) {
  EXPECT_EQ(SlotOf("123456789"), 0x31c3);
  EXPECT_EQ(SlotOf("{foo}:bar"), 12182);
  EXPECT_NE(SlotOf("{}{foo}"), 12182);
}

}  // namespace
}  // namespace tercet::codec_test
