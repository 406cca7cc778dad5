#include "base/glob.h"

#include <algorithm>
#include <cstdint>
#include <optional>

namespace tercet {
namespace {

uint8_t Take(std::string_view& pattern) {
  const auto byte = static_cast<uint8_t>(pattern.front());
  pattern.remove_prefix(1);
  return byte;
}

// Consumes a class, from after its '['.
bool TakeClass(std::string_view& pattern, uint8_t byte, uint64_t& steps) {
  const bool negated = pattern.starts_with('^');
  if (negated) Take(pattern);
  bool found = false;
  for (; !pattern.empty(); ++steps) {
    const uint8_t first = Take(pattern);
    if (first == ']') break;
    if (first == '\\' && !pattern.empty()) {
      found |= Take(pattern) == byte;
    } else if (pattern.size() >= 2 && pattern.starts_with('-')) {
      Take(pattern);
      const uint8_t last = Take(pattern);
      found |= byte >= std::min(first, last) && byte <= std::max(first, last);
    } else {
      found |= first == byte;
    }
  }
  return found != negated;
}

// Consumes one element other than '*', and says whether it matches `byte`.
bool TakeElement(std::string_view& pattern, uint8_t byte, uint64_t& steps) {
  const uint8_t first = Take(pattern);
  if (first == '?') return true;
  if (first == '[') return TakeClass(pattern, byte, steps);
  return (first == '\\' && !pattern.empty() ? Take(pattern) : first) == byte;
}

}  // namespace

bool GlobMatches(std::string_view pattern, std::string_view text) {
  uint64_t steps = 0;
  return GlobMatches(pattern, text, steps);
}

bool GlobMatches(std::string_view pattern, std::string_view text, uint64_t& steps) {
  // Only the latest star ever needs to take more: whatever an earlier one could take, it can.
  std::optional<std::string_view> after_star;
  size_t star_end = 0;
  for (size_t next = 0; next < text.size(); ++steps) {
    if (pattern.starts_with('*')) {
      Take(pattern);
      if (pattern.empty()) return true;
      after_star = pattern;
      star_end = next;
    } else if (!pattern.empty() && TakeElement(pattern, static_cast<uint8_t>(text[next]), steps)) {
      ++next;
    } else if (after_star) {
      pattern = *after_star;
      next = ++star_end;
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('*') == std::string_view::npos;
}

std::string_view FlawOfGlob(std::string_view pattern) {
  if (pattern.empty()) return "is empty";
  bool in_class = false;
  for (size_t i = 0; i < pattern.size(); ++i) {
    const std::string_view rest = pattern.substr(i);
    if (rest == "\\") return "ends in a backslash; write \\\\ for one";
    if (rest.starts_with('\\')) {
      ++i;
    } else if (in_class) {
      // SCAN takes that bracket for the end of a range.
      if (rest.substr(1).starts_with("-]") && !rest.starts_with(']')) return "has -]; write \\- for a hyphen";
      in_class = !rest.starts_with(']');
    } else if (rest.starts_with("[!")) {
      return "has [!, which a shell takes for 'none of'; write [^ for that, or [\\! for the mark itself";
    } else if (rest.starts_with("[]") || rest.starts_with("[^]")) {
      return "has nothing between [ and ]; write \\[ and \\] for the brackets themselves";
    } else {
      in_class = rest.starts_with('[');
    }
  }
  return in_class ? "has a [ with no ]; write \\[ for the bracket itself" : "";
}

std::string_view GlobPrefix(std::string_view pattern) { return pattern.substr(0, pattern.find_first_of("*?[\\")); }

}  // namespace tercet
