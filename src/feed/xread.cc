#include "feed/xread.h"

#include <fmt/core.h>

#include "base/glob.h"
#include "cluster/archive_order.h"
#include "resp/commands/command_table.h"

namespace tercet::feed {
namespace {

using resp::Is;
using resp::Wrong;

constexpr std::string_view kWholeStream = "changes";
constexpr std::string_view kPartOfStream = "changes:";
constexpr Duration kForEver = 24h * 365 * 100;
// The last second of the year 9999. Later ones have no name in an archive.
constexpr UnixMs kLastSecond = 253'402'300'799'000;

std::optional<Slots> SlotsOf(std::string_view name) {
  if (name == kWholeStream) return Slots();
  return name.starts_with(kPartOfStream) ? ParseSlots(name.substr(kPartOfStream.size())) : std::nullopt;
}

// A time within a second stands for the start of that second, so that no later change is missed.
resp::Parse<Xread::Stream> WithId(Xread::Stream stream, std::string_view text) {
  const size_t dash = text.find('-');
  const auto time = resp::ParseUnsigned(text.substr(0, dash));
  const auto number = resp::ParseUnsigned(dash == std::string_view::npos ? "0" : text.substr(dash + 1));
  const UnixMs millisecond = time.value_or(0) % Id::kEraUnit;
  // Some libraries complete a time with the largest number that they have.
  const bool plain = number == 0 || number >= uint64_t{INT64_MAX};
  const uint64_t mark = millisecond % kSecondMs;
  if (!time || !number || millisecond > kLastSecond || (!plain && mark == 0)) {
    return Wrong(fmt::format("ERR Invalid stream ID '{}': give an entry's id, a time in milliseconds, or $",
                             resp::Excerpt(text)));
  }
  const RestorePoint point{static_cast<ClockEra>(*time / Id::kEraUnit), millisecond - mark};
  stream.start = plain ? Xread::Start::kTime : Xread::Start::kCursor;
  stream.cursor.at = Id::From(point, plain ? 0 : *number);
  stream.mark = plain ? 0 : mark;
  return stream;
}

resp::Parse<Xread::Stream> ParseStream(std::string_view name, std::string_view id) {
  const size_t slash = name.find('/');
  const std::optional<Slots> slots = SlotsOf(name.substr(0, slash));
  if (!slots) {
    return Wrong(
        fmt::format("ERR there is no stream '{}': name {}, or {}A-B for the slots from A to B, below {}. "
                    "Add /PATTERN for only some keys",
                    resp::Excerpt(name), kWholeStream, kPartOfStream, kSlotCount));
  }
  Xread::Stream stream{std::string(name), *slots};
  if (slash != std::string_view::npos) {
    stream.pattern = name.substr(slash + 1);
    const std::string_view flaw =
        stream.pattern.size() > Xread::kMostPatternBytes ? "is longer than 1 KiB" : FlawOfGlob(stream.pattern);
    if (!flaw.empty()) return Wrong(fmt::format("ERR the pattern of stream '{}' {}", resp::Excerpt(name), flaw));
  }
  return id == "$" ? stream : WithId(stream, id);
}

// `words` are the names, and then as many ids.
resp::Parse<Xread> WithStreams(Xread xread, resp::Args words) {
  const size_t count = words.size() / 2;
  if (words.size() % 2 != 0)
    return Wrong("ERR Unbalanced 'xread' list of streams: for each stream key an ID or '$' must be specified.");
  if (count > Xread::kMostStreams)
    return Wrong(fmt::format("ERR XREAD may name at most {} streams", Xread::kMostStreams));
  for (size_t i = 0; i < count; ++i) {
    auto stream = ParseStream(words[i], words[count + i]);
    if (!stream) return Wrong(stream.error().reply);
    xread.streams.push_back(std::move(*stream));
  }
  return xread;
}

}  // namespace

resp::Parse<Xread> ParseXread(resp::Args args) {
  if (args.size() < 4) return Wrong(resp::WrongArity("xread"));
  Xread xread;
  for (size_t i = 1; i + 1 < args.size(); i += 2) {
    if (Is(args[i], "streams")) return WithStreams(std::move(xread), args.subspan(i + 1));
    if (!Is(args[i], "count") && !Is(args[i], "block")) break;
    const std::optional<int64_t> number = resp::ParseInteger(args[i + 1]);
    if (!number) return Wrong(resp::kNotAnInteger);
    if (Is(args[i], "count")) {
      xread.count = *number > 0 ? static_cast<uint64_t>(*number) : UINT64_MAX;
    } else if (*number < 0) {
      return Wrong("ERR timeout is negative");
    } else {
      xread.block = *number == 0 || *number > kForEver / 1ms ? kForEver : *number * 1ms;
    }
  }
  return Wrong(resp::kSyntaxError);
}

resp::Parse<Xread> ParseXinfo(resp::Args args) {
  if (args.size() != 3 || !Is(args[1], "stream")) return Wrong("ERR a change feed has only XINFO STREAM name");
  return ParseStream(args[2], "$").map([](const Xread::Stream& stream) {
    return Xread{.streams = {stream}, .wanted = Xread::Wanted::kEnds};
  });
}

}  // namespace tercet::feed
