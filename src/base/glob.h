#pragma once

#include <cstdint>
#include <string_view>

namespace tercet {

// Redis's patterns: *, ?, [a-z], [^a] and backslash. Takes at most pattern.size() * text.size() steps.
bool GlobMatches(std::string_view pattern, std::string_view text);
// The same, and adds the steps that it took.
bool GlobMatches(std::string_view pattern, std::string_view text, uint64_t& steps);

// Any text is a pattern to SCAN. This says what is wrong with one that is probably a slip, for callers to whom a slip
// would look like a finding. It is empty if nothing is.
std::string_view FlawOfGlob(std::string_view pattern);

// A prefix of every text that `pattern` matches.
std::string_view GlobPrefix(std::string_view pattern);

}  // namespace tercet
