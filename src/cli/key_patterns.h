#pragma once

// The patterns of --match, which are those of SCAN.

#include <span>

#include "archive/read/selection.h"
#include "cli/flags/command.h"

namespace tercet::cli {

// These refuse a pattern that SCAN would take, but surely not as its author means it.
Value KeyPattern(std::string& into);
Value KeyPatterns(std::vector<std::string>& into);

// The pattern of a command that takes either --prefix or --match. With neither, it fits every key.
Result<std::string> PatternOf(std::string_view prefix, const std::string& match);

// The keys of `slots` that fit any of the patterns. Requires: there is one.
archive::Selection SelectionOf(std::vector<std::string> patterns, Slots slots);

// The pattern in quotes, and the likely reason why it fits nothing.
std::string ExplainMismatch(std::string_view pattern);

}  // namespace tercet::cli
