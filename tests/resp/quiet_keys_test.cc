#include "api/quiet_keys.h"

#include <gtest/gtest.h>

#include "base/hash.h"

namespace tercet::quiet_keys_test {
namespace {

// Tracks the keys behind record 10, and then moves on to record 20.
void Track(QuietKeys& quiet, const std::vector<std::string>& keys) {
  quiet.SetPlace(1, 10);
  for (const std::string& key : keys) EXPECT_FALSE(quiet.IsUnwrittenAfter(key, 10));
  quiet.SetPlace(1, 20);
}

TEST(QuietKeys, KnowOnlyTheLogSinceTheFirstQuestionInThisEpoch) {
  QuietKeys quiet;
  Track(quiet, {"k"});
  EXPECT_TRUE(quiet.MayHave(Checksum("k")));
  for (const LogIndex index : {9, 10, 11, 20, 21})
    EXPECT_EQ(quiet.IsUnwrittenAfter("k", index), index == 11 || index == 20) << index;
  quiet.SetPlace(2, 30);
  EXPECT_FALSE(quiet.IsUnwrittenAfter("k", 20));
  quiet.SetPlace(2, 40);
  EXPECT_TRUE(quiet.IsUnwrittenAfter("k", 31));
}

TEST(QuietKeys, AWriteEndsExactlyTheKeysThatItNames) {
  QuietKeys quiet;
  const std::vector<std::string> keys{"{t}a", "{t}aa", "{t}b", "{t}bb", "{t}c"};
  Track(quiet, keys);
  quiet.OnWritten({"{t}a"});
  quiet.OnWritten({"{t}b", "{t}c"});
  for (const std::string& key : keys)
    EXPECT_EQ(quiet.IsUnwrittenAfter(key, 20), key == "{t}aa" || key == "{t}c") << key;
}

TEST(QuietKeys, APatternEndsExactlyTheKeysOfItsSlotThatFitIt) {
  QuietKeys quiet;
  const std::vector<std::string> keys{"a{t}x", "b{t}1", "b{t}2x", "b{t}3", "b{t}x", "b{u}x", "c{t}x"};
  Track(quiet, keys);
  quiet.OnWritten({NoOp::KeyOfPattern(SlotOf("t"), "b*x"), NoOp::kEndOfPattern});
  for (const std::string& key : keys)
    EXPECT_EQ(quiet.IsUnwrittenAfter(key, 20), key != "b{t}2x" && key != "b{t}x") << key;
}

TEST(QuietKeys, OnlyTheEarliestDeadlineOfAnEpochMustBeInTheLogThatWasRead) {
  QuietKeys quiet;
  const auto give = [&quiet](uint64_t epoch, LogIndex last, UnixMs deadline) {
    quiet.SetPlace(epoch, last);
    quiet.OnWritten({std::string(RawBytes(deadline)) + "k", NoOp::kEndOfDeadline});
    quiet.SetPlace(epoch, last + 1);
    return quiet.IsUnwrittenAfter("k", last);
  };
  Track(quiet, {"k"});
  EXPECT_FALSE(give(1, 20, 5000));
  EXPECT_TRUE(give(1, 21, 5000));
  EXPECT_TRUE(give(1, 22, 6000));
  EXPECT_FALSE(give(1, 23, 4000));
  quiet.SetPlace(2, 30);
  EXPECT_FALSE(quiet.IsUnwrittenAfter("k", 30));
  EXPECT_FALSE(give(2, 31, 4500));
}

TEST(QuietKeys, WhenFullOnlyOldOnesMakeRoom) {
  QuietKeys quiet;
  std::vector<std::string> keys;
  for (size_t i = 0; i <= QuietKeys::kMostBytes / 4000; ++i) keys.push_back(std::to_string(i) + std::string(4000, 'x'));
  Track(quiet, keys);
  EXPECT_TRUE(quiet.IsUnwrittenAfter(keys.front(), 20));
  EXPECT_FALSE(quiet.IsUnwrittenAfter(keys.back(), 20));
  quiet.Tick(Instant() + QuietKeys::kShortest);
  Track(quiet, {keys.back()});
  EXPECT_TRUE(quiet.IsUnwrittenAfter(keys.back(), 20));
  quiet.Tick(Instant() + QuietKeys::kShortest + QuietKeys::kLongest);
  EXPECT_TRUE(quiet.empty());
}

}  // namespace
}  // namespace tercet::quiet_keys_test
