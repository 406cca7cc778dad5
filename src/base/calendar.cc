#include "base/calendar.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <ctime>

namespace tercet {

std::string FormatTime(UnixMs time) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}Z", fmt::gmtime(static_cast<std::time_t>(time / 1000)));
}

Result<UnixMs> ParseTime(std::string_view text) {
  const auto wrong = [text](std::string_view why) {
    return Fail(Code::kInvalid, fmt::format("'{}' {}; a time looks like 2027-01-08T15:04:05Z", text, why));
  };
  std::string plain(text);
  std::ranges::transform(plain, plain.begin(), [](unsigned char c) { return static_cast<char>(std::toupper(c)); });
  if (plain.ends_with("UTC")) plain.replace(plain.size() - 3, 3, "Z");
  std::ranges::replace(plain, 'T', ' ');

  std::tm parts{};
  const char* zone = strptime(plain.c_str(), "%Y-%m-%d %H:%M:%S", &parts);
  if (zone == nullptr) zone = strptime(plain.c_str(), "%Y-%m-%d %H:%M", &parts);
  if (zone == nullptr) return wrong("is not a time");
  if (*zone == '.') {
    do ++zone;
    while (*zone == '0');
    if (std::isdigit(static_cast<unsigned char>(*zone)) != 0) return wrong("is not a whole second");
  }
  const char* end = strptime(zone, " %z", &parts);
  if (end == nullptr || *end != '\0') return wrong("does not end in a zone, such as Z or +01:00");
  const int64_t offset = parts.tm_gmtoff;
  const int day = parts.tm_mday;
  const int64_t seconds = timegm(&parts) - offset;
  if (parts.tm_mday != day) return wrong("is on a day that the month does not have");
  if (seconds < 0) return wrong("is before 1970");
  return static_cast<UnixMs>(seconds) * 1000;
}

}  // namespace tercet
