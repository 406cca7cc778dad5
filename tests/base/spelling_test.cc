#include "base/spelling.h"

#include <gtest/gtest.h>

#include <random>

namespace tercet::spelling_test {
namespace {

using namespace std::string_literals;

TEST(Tidy, GivesWhatTheAuthorSaw) {
  for (const std::string& typed :
       {"hall-a"s, " hall-a\t"s, "hall-a\r\n"s, "\uFEFFhall-a"s, "hall-a\u00A0"s, "ha\u200Bll-a\u2060"s,
        "\u201Chall-a\u201D"s, "\"hall-a \""s, "'hall-a'"s, "hall\u2013a"s, "hall-\u00ADa\uFE0F"s, "hall-a\xA0"s,
        "\xFE\xFF\0h\0a\0l\0l\0-\0a"s, "h\0a\0l\0l\0-\0a\0\r\0\n\0"s}) {
    EXPECT_EQ(Tidy(typed), "hall-a") << testing::PrintToString(typed);
  }
  EXPECT_EQ(Tidy("Ko\u0308ln"), "K\u00F6ln");
  EXPECT_EQ(Tidy("K\xF6ln"), "K\u00F6ln");
  EXPECT_EQ(Tidy("it\u2019s\u00A0one"), "it's one");
  EXPECT_EQ(Tidy(" \u200B\"\" "), "");
}

TEST(Tidy, KeepsWhatCanBeSeen) {
  for (const char* typed : {"Hall A", "a  b", "\"", "'a\"", "\u6771\u4EAC", "x\u00B2", "p@$$ w0rd!"}) {
    EXPECT_EQ(Tidy(typed), typed);
  }
}

TEST(Likeness, IgnoresCaseAndWidthAndNothingThatTellsNamesApart) {
  EXPECT_EQ(Likeness("HALL  \uFF21 "), Likeness("hall a"));
  EXPECT_EQ(Likeness("Stra\u00DFe"), Likeness("STRASSE"));
  for (const char* other : {"hall-b", "hall a", "halla", "hall-\u00E4", "hall-a1"}) {
    EXPECT_NE(Likeness(other), Likeness("hall-a")) << other;
  }
}

TEST(Likeness, SeesThroughLeftoversOtherAlphabetsAndASecondEncoding) {
  for (const char* typed : {"hall-a,", "\"hall-a\",", "'hall-a", "`hall-a`;", "h\u0430ll-\u0430", "\u0397ALL-\u0391",
                            "hall-a\u2800", "\u00EF\u00BB\u00BFhall-a", "hall-a\u00C2\u00A0"}) {
    EXPECT_EQ(Likeness(typed), "hall-a") << typed;
  }
  EXPECT_EQ(Likeness("K\u00C3\u00B6ln"), Likeness("K\u00F6ln"));
  EXPECT_NE(Likeness("\u0437\u0430\u043B-\u0431"), Likeness("\u0437\u0430\u043B-\u0432"));
  EXPECT_NE(Likeness(","), Likeness(";"));
}

TEST(Oddity, NamesTheCharacter) {
  EXPECT_EQ(Oddity("K\u00F6ln\t\"a\"\n"), "");
  EXPECT_EQ(Oddity("a\r"), "the invisible character U+000D");
  EXPECT_EQ(Oddity("a\u00A0b"), "the special space U+00A0");
  EXPECT_EQ(Oddity("\u201Ca\u201D"), "the curly quote U+201C");
  EXPECT_EQ(Oddity("\u2013zone"), "the dash U+2013");
  EXPECT_NE(Oddity("K\xF6ln").find("not UTF-8"), std::string::npos);
}

// A stranger's password comes through here.
TEST(Tidy, TakesAnyBytesAndHasNothingMoreToDoASecondTime) {
  std::mt19937 random(1);
  for (int i = 0; i < 100'000; ++i) {
    std::string bytes(random() % 6, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random() % 2 == 0 ? random() : 0x80 + random() % 0x70);
    const std::string tidy = Tidy(bytes);
    ASSERT_TRUE(IsUtf8(tidy) && IsUtf8(Likeness(bytes)));
    ASSERT_EQ(Tidy(tidy), tidy) << testing::PrintToString(bytes);
  }
}

}  // namespace
}  // namespace tercet::spelling_test
