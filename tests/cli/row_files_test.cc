#include <gmock/gmock.h>
#include <sys/mman.h>

#include "tools/transfer/csv.h"
#include "tools/transfer/json_lines.h"

namespace tercet::transfer::row_files_test {
namespace {

using testing::HasSubstr;

enum class Format : uint8_t { kCsv, kJson };

// The rows as an export would give them, with any notices and the error.
std::string Read(Format format, std::string_view content) {
  const posix::Fd file(memfd_create("rows", MFD_CLOEXEC));
  EXPECT_EQ(write(file.get(), content.data(), content.size()), std::ssize(content));
  std::string out;
  const auto sink = [&out](const Row& row, uint64_t /*line*/) {
    AppendJsonLine(out, row);
    return Result<>();
  };
  const Result<> read = Input::Open("/proc/self/fd/" + std::to_string(file.get())).and_then([&](Input input) {
    EXPECT_TRUE(input.Next());
    input.Repeat();
    if (format == Format::kJson) return ReadJsonLines(input, sink, false);
    return ReadCsv(input, sink, [&out](std::string_view text) { out.append(text).append("\n"); });
  });
  return read ? out : out + read.error().message;
}

TEST(RowFiles, CsvMeansTheSameHoweverItWasSaved) {
  for (const std::string_view file : {
           "key,value,version\n{m1}:a,1.5,7\nb,,\n",
           "\xEF\xBB\xBFKey;Value;Version\r\n{m1}:a;1.5;7\r\n;;\r\nb;;",
           "version\tkey\tvalue\r7\t{m1}:a\t1.5\r\r\tb\t\r",
           "key, value, version\n{m1}:a , \"1.5\" , 7\nb,\n",
           ",key,value,version\n0,{m1}:a,1.5,7.0\n1,b,,\n",
           "\"key\",\"value\",\"version\",,\n{m1}:a,1.5,7,,\nb,\"\",,,\n",
       }) {
    EXPECT_EQ(Read(Format::kCsv, file),
              "{\"key\":\"{m1}:a\",\"value\":\"1.5\",\"version\":\"7\"}\n{\"key\":\"b\",\"value\":\"\"}\n")
        << file;
  }
}

TEST(RowFiles, QuotesKeepEveryByte) {
  EXPECT_EQ(Read(Format::kCsv, "key,value\n\" k\",\"a,\"\"b\"\"\r\n\nc\"\n"), R"({"key":" k","value":"a,\"b\"\r\n\nc"})"
                                                                              "\n");
}

TEST(RowFiles, OddRowsOfCsvAreKept) {
  EXPECT_THAT(Read(Format::kCsv, "KEY,VALUE\nkey,value\n"), HasSubstr(R"({"key":"key","value":"value"})"));
  EXPECT_THAT(Read(Format::kCsv, "key,value\n\" \",\" \"\n"), HasSubstr(R"({"key":" ","value":" "})"));
  EXPECT_THAT(Read(Format::kCsv, "key,value,\"town, street\"\na, b ,c\n"), HasSubstr(R"("value":" b ")"));
}

TEST(RowFiles, WhatIsLeftOutIsNamed) {
  const std::string read = Read(Format::kCsv, "Meters\n\nkey,verison,value\na,1,b\n");
  EXPECT_THAT(read, testing::AllOf(HasSubstr("header in line 3"), HasSubstr("'verison'"), HasSubstr(R"("value":"b")")));
}

TEST(RowFiles, ABadRowOfCsvNamesItsLineAndCause) {
  for (const auto& [file, message] : std::initializer_list<std::pair<const char*, const char*>>{
           {"a,b\n", "line 1: expected a JSON object on each line, or CSV under a header"},
           {"key,value\n\"a\n\",b\nc\n", "line 4: it ends before its value"},
           {"key,value\na,1,5\n", "line 2: it has more cells"},
           {"key,value\na,\"b\nc,d\n", "line 2: a quote that opens here"},
           {"key,value\na,\"b\"c\n", "line 2: text follows"},
           {"key,value\na ,b\n", "line 2: the key has a space"},
           {"key,value\na,caf\xE9\n", "line 2: it is not UTF-8"},
           {"key,value\nkey,value\n", "line 2: it equals the header"},
           {"key,value\n,b\n", "line 2: it has no key"},
           {"key,value,version\na,b,1.7E+09\n", "line 2: version must be a whole number"},
           {"key,value,version\na,b,9007199254740992.0\n", "line 2: version must be a whole number"},
           {"key,value,expires_at_ms\na,b,1800000000\n", "not a time in milliseconds"},
           {"\xFF\xFEk", "is UTF-16"},
       }) {
    EXPECT_THAT(Read(Format::kCsv, file), HasSubstr(message));
  }
}

TEST(RowFiles, AnExportReadsBackAsItWas) {
  std::string file;
  AppendJsonLine(file, {"\xFF\xFE", std::string_view("\0\"\n\xC3\xA9", 5), UINT64_MAX, 1'900'000'000'000});
  AppendJsonLine(file, {"", std::nullopt, 0});
  EXPECT_EQ(file, R"({"key_base64":"//4=","value":"\u0000\"\né","version":"18446744073709551615",)"
                  "\"expires_at_ms\":1900000000000}\n{\"key\":\"\",\"value\":null,\"version\":\"0\"}\n");
  AppendJsonLine(file, {"long", std::string(3 * kMiB, '\x80')});
  EXPECT_TRUE(Read(Format::kJson, file) == file);
}

TEST(RowFiles, ABadRowOfJsonNamesItsLineAndCause) {
  for (const auto& [line, message] : std::initializer_list<std::pair<std::string, std::string>>{
           {R"({"key":"a"})", "it has no value"},
           {R"({"key":"a","value":"b","value":"c"})", "it gives the value twice"},
           {R"({"key":"a","value":{"b":1}})", "value must be a string"},
           {R"({"key":"a","value":"b","ttl":5})", "'ttl' is none of"},
           {R"({"key":"a","value_base64":"YQ"})", "value_base64 is not base64"},
           {R"({"key":"a","value":"b","version":-1})", "version must be"},
           {R"({"key":"a","value":"b)", "it is not one JSON object"},
           {std::string(R"({"key":"a","value":"b"})") + '\0', "byte 24 is a zero"},
           {"7", "it is not a JSON object"},
       }) {
    EXPECT_THAT(Read(Format::kJson, "{\"key\":\"k\",\"value\":1}\n\n" + line), HasSubstr("line 3: " + message));
  }
}

}  // namespace
}  // namespace tercet::transfer::row_files_test
