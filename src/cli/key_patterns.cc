#include "cli/key_patterns.h"

#include <fmt/core.h>

#include "base/glob.h"
#include "base/spelling.h"
#include "base/text.h"
#include "store/paging.h"

namespace tercet::cli {
namespace {

Result<> CheckPattern(std::string_view pattern) {
  if (pattern.empty()) return Fail(Code::kInvalid, "it is empty, as a shell's variable is if it is not set");
  if (pattern.size() > kMaxKeyBytes) return Fail(Code::kInvalid, "a pattern may be at most 4 KiB");
  if (const std::string_view flaw = FlawOfGlob(pattern); !flaw.empty())
    return Fail(Code::kInvalid, fmt::format("'{}' {}", Printable(pattern), flaw));
  return {};
}

}  // namespace

Value KeyPattern(std::string& into) {
  const auto take = [&into](std::string_view text) { return CheckPattern(text).map([&] { into = text; }); };
  return {.kind = "PATTERN", .take = take, .verbatim = true};
}

Value KeyPatterns(std::vector<std::string>& into) {
  const auto take = [&into](std::string_view text) { return CheckPattern(text).map([&] { into.emplace_back(text); }); };
  return {.kind = "PATTERN", .take = take, .repeats = true, .verbatim = true};
}

Result<std::string> PatternOf(std::string_view prefix, const std::string& match) {
  if (!prefix.empty() && !match.empty()) return Fail(Code::kUsage, "--prefix and --match exclude each other");
  if (!match.empty()) return match;
  std::string pattern;
  for (const char byte : prefix) {
    if (std::string_view("*?[\\").find(byte) != std::string_view::npos) pattern += '\\';
    pattern += byte;
  }
  return pattern + '*';
}

archive::Selection SelectionOf(std::vector<std::string> patterns, Slots slots) {
  std::string_view shared = GlobPrefix(patterns.front());
  for (const std::string& pattern : patterns) {
    while (!GlobPrefix(pattern).starts_with(shared)) shared.remove_suffix(1);
  }
  archive::Selection selection{RangeOfPrefix(shared), slots};
  if (TagOf(shared) && slots.Has(shared)) selection.slots = {SlotOf(shared), SlotOf(shared)};
  if (std::ranges::count(patterns, std::string(shared) + '*') > 0) return selection;
  selection.matches = [patterns = std::move(patterns)](std::string_view key) {
    return std::ranges::any_of(patterns, [key](const std::string& each) { return GlobMatches(each, key); });
  };
  return selection;
}

std::string ExplainMismatch(std::string_view pattern) {
  const auto has = [pattern](std::string_view part) { return pattern.find(part) != std::string_view::npos; };
  std::string hint = "A pattern must fit the whole key, in the same case.";
  if (const std::string oddity = Oddity(pattern); !oddity.empty()) {
    hint = fmt::format("It has {}.", oddity);
  } else if (Tidy(pattern) != pattern) {
    hint = "Its quotes or spaces count as part of the key.";
  } else if (pattern.starts_with('^') || pattern.ends_with('$') || has(".*") || has(".+") || has("|") || has("\\d")) {
    hint = "It is a glob, and no regular expression: * is any text, and ? any byte.";
  } else if (has(",")) {
    hint = "Commas and braces stand for themselves, and make no list.";
  } else if (!pattern.ends_with('*')) {
    hint += " For keys that start so, add a *.";
  }
  return fmt::format("'{}'. {}", Printable(pattern), hint);
}

}  // namespace tercet::cli
