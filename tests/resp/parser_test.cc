#include "resp/protocol/parser.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "resp/harness.h"

namespace tercet::resp::parser_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Each command as its words joined by '|', and each error as it is.
Lines ParseInChunks(std::string_view input, size_t chunk) {
  Parser parser;
  Words words;
  Lines found;
  std::string buffer;
  for (size_t offset = 0; offset < input.size(); offset += chunk) {
    buffer += input.substr(offset, chunk);
    while (!buffer.empty()) {
      const Parsed parsed = parser.Next(buffer, true, words);
      if (parsed.kind == Parsed::Kind::kIncomplete) break;
      if (!parsed.error.empty()) found.emplace_back(parsed.error);
      if (parsed.kind == Parsed::Kind::kBroken) return found;
      if (parsed.kind == Parsed::Kind::kCommand) {
        found.emplace_back();
        for (const std::string_view word : words.args) found.back().append(word).append("|");
      }
      buffer.erase(0, parsed.size);
    }
  }
  return found;
}

Lines Parse(std::string_view input) { return ParseInChunks(input, input.size()); }

TEST(Parser, ReadsArraysAndInlineCommands) {
  EXPECT_THAT(Parse("*2\r\n$3\r\nGET\r\n$0\r\n\r\n*0\r\n\r\n  PING \n"), ElementsAre("GET||", "PING|"));
  EXPECT_THAT(Parse(R"(SET "a b\x41\n\"" 'it\'s \n' "")"
                    "\r\n"),
              ElementsAre("SET|a bA\n\"|it's \\n||"));
}

TEST(Parser, ReadsLengthsOfAnyNumberOfDigits) {
  for (size_t length = 0; length < 11'000; ++length) {
    const std::string word(length, '7');
    ASSERT_THAT(Parse(EncodeCommand({word, "end"})), ElementsAre(word + "|end|"));
  }
  for (int byte = 0; byte < 256; ++byte) {
    const std::string input = std::string("*1\r\n$1") + static_cast<char>(byte) + "\r\n0123456789\r\n";
    EXPECT_EQ(Parse(input), ParseInChunks(input, 1)) << byte;
  }
}

TEST(Parser, PassesOverANullArray) {
  for (const size_t chunk : {1U, 100U}) EXPECT_THAT(ParseInChunks("*-1\r\nPING\r\n", chunk), ElementsAre("PING|"));
}

TEST(Parser, NamesWhatIsBroken) {
  for (const char* input : {"*x\r\n", "*-\r\n", "*99999999999999999999", "*1\r\n$-1\r\n", "*1\r\n$1\r\nab\r\n",
                            "*1\r\n+a\r\n", "GET \"a\n", "GET 'a'b\n"}) {
    EXPECT_THAT(Parse(input), ElementsAre(HasSubstr("Protocol error"))) << input;
  }
  EXPECT_THAT(Parse(std::string(100'000, 'a')), ElementsAre(HasSubstr("too big inline request")));
}

TEST(Parser, SkipsACommandThatIsTooLong) {
  const std::string value(kMaxValueBytes, 'v');
  EXPECT_THAT(ParseInChunks(EncodeCommand({"MSET", value, value, value, value, "x", "y"}) + "PING\n", kMiB),
              ElementsAre("ERR a command may be at most 64 MiB", "PING|"));
}

TEST(Parser, DamagedInputParsesTheSameHoweverItIsDivided) {
  const std::string valid = EncodeCommand({"SET", "key", "a\r\nvalue"}) + "GET \"k\\x20\" 'y'\r\n" +
                            EncodeCommand({"MGET", "", "b"}) + "*1\r\n$99999999\r\nskipped";
  constexpr std::string_view kAlphabet = "*$\r\n0129-\"'\\ x";
  std::mt19937_64 random(1);
  for (int round = 0; round < 20'000; ++round) {
    std::string input = valid;
    for (uint64_t edits = random() % 4; edits > 0; --edits) {
      const size_t at = random() % input.size();
      const size_t removed = random() % 2;
      input.replace(at, removed, 1, kAlphabet[random() % kAlphabet.size()]);
    }
    ASSERT_EQ(ParseInChunks(input, 1 + random() % 9), Parse(input)) << input;
  }
}

TEST(ShortCommand, TakesOnlyWhatTheParserWouldAndFindsTheSameWords) {
  std::mt19937 random(1);
  size_t taken = 0;
  for (int i = 0; i < 100000; ++i) {
    const size_t count = 1 + random() % 26;
    std::string text = "*" + std::to_string(count) + "\r\n";
    for (size_t word = 0; word < count; ++word) {
      const size_t length = random() % (random() % 8 == 0 ? 120 : 12);
      text += "$" + std::to_string(length) + "\r\n" + std::string(length, 'x') + "\r\n";
    }
    if (i % 2 == 0) text[random() % text.size()] = "*$\r\n09:/-x"[random() % 10];
    if (i % 5 == 0) text.resize(1 + random() % text.size());
    Words words;
    if (!words.short_command.Parse(text)) continue;
    ++taken;
    const Parsed parsed = Parser().Next(text, true, words);
    ASSERT_EQ(parsed.kind, Parsed::Kind::kCommand) << text;
    ASSERT_EQ(parsed.size, words.short_command.text().size());
    ASSERT_TRUE(std::ranges::equal(words.args, words.short_command.args()));
  }
  EXPECT_GT(taken, 30000);
}

}  // namespace
}  // namespace tercet::resp::parser_test
