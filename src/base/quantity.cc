#include "base/quantity.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cmath>
#include <span>

namespace tercet {
namespace {

struct Unit {
  std::string_view name;
  double factor = 1;
};

constexpr Unit kCounts[] = {{"", 1}, {"k", 1e3}, {"M", 1e6}, {"G", 1e9}};
constexpr Unit kSizes[] = {{"B", 1}, {"KiB", 0x1p10}, {"MiB", 0x1p20}, {"GiB", 0x1p30}, {"TiB", 0x1p40}};
constexpr Unit kOtherSizes[] = {{"", 1},     {"K", 0x1p10}, {"M", 0x1p20}, {"G", 0x1p30}, {"T", 0x1p40},
                                {"KB", 1e3}, {"MB", 1e6},   {"GB", 1e9},   {"TB", 1e12}};
constexpr Unit kTimes[] = {{"us", 1e3}, {"ms", 1e6}, {"s", 1e9}, {"min", 60e9}, {"h", 3600e9}};
constexpr Unit kOtherTimes[] = {{"sec", 1e9}, {"m", 60e9}, {"d", 86400e9}};

// Every result fits an int64_t.
constexpr double kLargest = 9e18;

bool SameIgnoringCase(std::string_view a, std::string_view b) {
  return std::ranges::equal(a, b, [](unsigned char x, unsigned char y) { return std::tolower(x) == std::tolower(y); });
}

Result<double> Parse(std::string_view text, std::string_view expected, std::span<const Unit> units,
                     std::span<const Unit> other_units = {}) {
  std::string plain(text);
  std::erase(plain, '_');
  double number = 0;
  const auto [rest, error] = std::from_chars(plain.data(), plain.data() + plain.size(), number);
  std::string_view name = rest;
  if (name.starts_with(' ')) name.remove_prefix(1);
  if (error == std::errc() && number >= 0) {
    if (number == 0 && name.empty()) return 0;
    for (const auto list : {units, other_units}) {
      for (const Unit& unit : list) {
        if (!SameIgnoringCase(name, unit.name)) continue;
        if (number * unit.factor > kLargest) return Fail(Code::kInvalid, fmt::format("'{}' is too large", text));
        return number * unit.factor;
      }
    }
  }
  return Fail(Code::kInvalid, fmt::format("'{}' is not {}", text, expected));
}

std::string Format(double amount, std::span<const Unit> units, std::string_view gap) {
  Unit unit = units.front();
  for (const Unit& larger : units) {
    if (amount >= larger.factor) unit = larger;
  }
  const double scaled = amount / unit.factor;
  return scaled >= 100 ? fmt::format("{:.0f}{}{}", scaled, gap, unit.name)
                       : fmt::format("{:.3g}{}{}", scaled, gap, unit.name);
}

}  // namespace

Result<double> ParseNumber(std::string_view text) { return Parse(text, "a number such as 0.5, 250 or 600k", kCounts); }

Result<uint64_t> ParseCount(std::string_view text) {
  const auto number = ParseNumber(text);
  if (!number) return Fail(Code::kInvalid, fmt::format("'{}' is not a whole number such as 3 or 600k", text));
  if (std::abs(*number - std::round(*number)) > 1e-6) {
    return Fail(Code::kInvalid, fmt::format("'{}' is not a whole number", text));
  }
  return std::llround(*number);
}

Result<uint64_t> ParseSize(std::string_view text) {
  return Parse(text, "a size such as 512KiB, 64MiB or 2GiB", kSizes, kOtherSizes).map([](double bytes) {
    return static_cast<uint64_t>(std::llround(bytes));
  });
}

Result<Duration> ParseDuration(std::string_view text) {
  if (text.ends_with('M')) {
    return Fail(Code::kInvalid, fmt::format("'{}' may mean minutes or months: give 'min', or days as 'd'", text));
  }
  return Parse(text, "a time with a unit, such as 400ms, 30s, 10m or 24h", kTimes, kOtherTimes).map([](double nanos) {
    return Duration(std::llround(nanos));
  });
}

std::string FormatCount(double count) { return Format(count, kCounts, ""); }
std::string FormatSize(double bytes) { return Format(bytes, kSizes, " "); }
std::string FormatDuration(Duration duration) { return Format(static_cast<double>(duration.count()), kTimes, " "); }

}  // namespace tercet
