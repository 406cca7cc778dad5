#include "resp/protocol/parser.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/ids.h"
#include "base/prefetch.h"
#include "base/units.h"
#include "resp/protocol/bounds.h"
#include "resp/protocol/text.h"

namespace tercet::resp {
namespace {

using Kind = Parsed::Kind;

constexpr size_t kMaxArgs = 1 + 2 * kMaxKeys;
constexpr size_t kMaxInlineBytes = 64 * kKiB;
constexpr size_t kMaxUntrustedBytes = 16 * kKiB;
constexpr size_t kMaxLengthDigits = 10;
constexpr size_t kAheadBytes = 512;
constexpr std::string_view kExecWord = "$4\r\nexec\r\n";

constexpr Parsed kBadCount{Kind::kBroken, 0, "ERR Protocol error: invalid multibulk length"};
constexpr Parsed kBadLength{Kind::kBroken, 0, "ERR Protocol error: invalid bulk length"};
constexpr Parsed kUntrusted{Kind::kBroken, 0, "NOAUTH Authentication required before a command of this size."};

enum class Header : uint8_t { kRead, kIncomplete, kBad };

[[gnu::always_inline]] inline Header ReadAnyHeader(std::string_view input, char type, size_t& position,
                                                   size_t& number) {
  if (position == input.size()) return Header::kIncomplete;
  if (input[position] != type) return Header::kBad;
  const size_t first = position + 1;
  size_t end = first;
  number = 0;
  for (; end < input.size() && input[end] >= '0' && input[end] <= '9'; ++end) {
    if (end - first == kMaxLengthDigits) return Header::kBad;
    number = number * 10 + static_cast<size_t>(input[end] - '0');
  }
  if (end + 2 > input.size()) return Header::kIncomplete;
  if (end == first || input[end] != '\r' || input[end + 1] != '\n') return Header::kBad;
  position = end + 2;
  return Header::kRead;
}

// Reads a line such as "$12\r\n" at `position`, and steps over it.
[[gnu::always_inline]] inline Header ReadHeader(std::string_view input, char type, size_t& position, size_t& number) {
  const char* at = input.data() + position;
  if (!ReadShortHeader(at, input.data() + input.size(), type, number))
    return ReadAnyHeader(input, type, position, number);
  position = static_cast<size_t>(at - input.data());
  return Header::kRead;
}

bool IsSpace(char c) { return c == ' ' || (c >= '\t' && c <= '\r'); }

// Consumes what follows a backslash between double quotes.
char TakeEscape(std::string_view& line) {
  uint8_t byte = 0;
  if (line.size() >= 3 && line[0] == 'x' && std::from_chars(&line[1], &line[1] + 2, byte, 16).ptr == &line[1] + 2) {
    line.remove_prefix(3);
    return static_cast<char>(byte);
  }
  const char letter = line.front();
  line.remove_prefix(1);
  const size_t known = std::string_view("nrtba").find(letter);
  return known == std::string_view::npos ? letter : "\n\r\t\b\a"[known];
}

// Consumes one word, quoted as redis-cli quotes. Returns false if its quotes don't balance.
bool TakeWord(std::string_view& line, std::string& out) {
  char quote = 0;
  while (!line.empty()) {
    const char c = line.front();
    line.remove_prefix(1);
    if (quote == 0 && IsSpace(c)) return true;
    if (quote == 0 && (c == '"' || c == '\'')) {
      quote = c;
    } else if (quote != 0 && c == quote) {
      return line.empty() || IsSpace(line.front());
    } else if (c == '\\' && ((quote == '"' && !line.empty()) || (quote == '\'' && line.starts_with('\'')))) {
      out.push_back(TakeEscape(line));
    } else {
      out.push_back(c);
    }
  }
  return quote == 0;
}

}  // namespace

bool BeginsExec(std::string_view input) {
  size_t position = 0;
  size_t words = 0;
  return ReadAnyHeader(input, '*', position, words) == Header::kRead &&
         Is(input.substr(position, kExecWord.size()), kExecWord);
}

Parsed Parser::Next(std::string_view input, bool trusted, Words& words) {
  if (skip_bytes_ > 0 || skip_args_ > 0) return Skip(input);
  words.args.clear();
  return input.starts_with('*') ? NextArray(input, trusted, words) : NextInline(input, trusted, words);
}

size_t Parser::Abandon() {
  skip_args_ = std::exchange(args_left_, 0);
  return std::exchange(checked_, 0);
}

Parsed Parser::NextArray(std::string_view input, bool trusted, Words& words) {
  size_t position = std::exchange(checked_, 0);
  size_t left = std::exchange(args_left_, 0);
  const bool resumed = left > 0;
  const auto stop_at = [&](size_t offset) {
    checked_ = offset;
    args_left_ = left;
  };
  const auto refuse = [&](size_t offset, std::string_view error) {
    stop_at(offset);
    return trusted ? Parsed{Kind::kRefused, Abandon(), error} : kUntrusted;
  };

  if (!resumed) {
    const bool negative = input.starts_with("*-");  // A null array, which is passed over like an empty one.
    if (negative) ++position;
    const Header header = ReadHeader(input, negative ? '-' : '*', position, left);
    if (header == Header::kBad) return kBadCount;
    if (header == Header::kIncomplete) return {Kind::kIncomplete, input.size() + 1};
    if (left == 0 || negative) return {Kind::kNothing, position};
    if (left > kMaxArgs) {
      const bool lacks_name = trusted && input.size() < position + kExecWord.size();  // For BeginsExec.
      return lacks_name ? Parsed{Kind::kIncomplete, input.size() + 1} : refuse(position, kTooManyKeys);
    }
  }
  const size_t max_bytes = trusted ? kMaxRequestBytes : kMaxUntrustedBytes;
  for (; left > 0; --left) {
    const size_t start = position;
    size_t length = 0;
    const Header header = ReadHeader(input, '$', position, length);
    if (header == Header::kBad) return kBadLength;
    const size_t end = header == Header::kRead ? position + length + 2 : input.size() + 1;
    if (header == Header::kRead) {
      if (length > kMaxValueBytes) return refuse(start, "ERR a value may be at most 16 MiB");
      if (end > max_bytes) return refuse(start, "ERR a command may be at most 64 MiB");
    }
    if (end > input.size()) {
      stop_at(start);
      return {Kind::kIncomplete, end};
    }
    if (input[end - 2] != '\r' || input[end - 1] != '\n') return kBadLength;
    words.args.emplace_back(input.data() + position, length);
    position = end;
  }
  // Parsing leaps over values, which the processor can't foresee, and input that has waited is not in its cache.
  for (size_t ahead = kAheadBytes; ahead < 2 * kAheadBytes; ahead += kCacheLineBytes) {
    PrefetchLine(input.data() + std::min(position + ahead, input.size() - 1));
  }
  // The earlier words were not kept, as the buffer may have moved since.
  return resumed ? Next(input, trusted, words) : Parsed{Kind::kCommand, position};
}

Parsed Parser::NextInline(std::string_view input, bool trusted, Words& words) {
  const size_t end = input.find('\n', std::exchange(checked_, 0));
  const size_t length = std::min(end, input.size());
  if (!trusted && length > kMaxUntrustedBytes) return kUntrusted;
  if (length > kMaxInlineBytes) return {Kind::kBroken, 0, "ERR Protocol error: too big inline request"};
  if (end == std::string_view::npos) {
    checked_ = input.size();
    return {Kind::kIncomplete, input.size() + 1};
  }
  words.unquoted.clear();
  words.unquoted.reserve(length);  // So that the words don't move.
  for (std::string_view line = input.substr(0, length); !line.empty();) {
    if (IsSpace(line.front())) {
      line.remove_prefix(1);
      continue;
    }
    const size_t start = words.unquoted.size();
    if (!TakeWord(line, words.unquoted)) return {Kind::kBroken, 0, "ERR Protocol error: unbalanced quotes in request"};
    words.args.push_back(std::string_view(words.unquoted).substr(start));
  }
  return {words.args.empty() ? Kind::kNothing : Kind::kCommand, end + 1};
}

Parsed Parser::Skip(std::string_view input) {
  if (skip_bytes_ > 0) {
    const size_t skipped = std::min(skip_bytes_, input.size());
    skip_bytes_ -= skipped;
    return {Kind::kNothing, skipped};
  }
  size_t position = 0;
  size_t length = 0;
  const Header header = ReadHeader(input, '$', position, length);
  if (header == Header::kBad) return kBadLength;
  if (header == Header::kIncomplete) return {Kind::kIncomplete, input.size() + 1};
  --skip_args_;
  skip_bytes_ = length + 2;
  return {Kind::kNothing, position};
}

}  // namespace tercet::resp
