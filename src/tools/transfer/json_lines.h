#pragma once

#include <string>

#include "tools/transfer/input.h"

namespace tercet::transfer {

// An export's first line has the one behind its object, and its last line ends in the other. To JSON they are only
// space, so every line is a row to other programs, and yet an import can tell that an export lacks its end.
inline constexpr std::string_view kExportBegins = "\t \t ";
inline constexpr std::string_view kExportEnds = "\t\t\t ";

void AppendJsonLine(std::string& out, const Row& row);
// Unless `may_be_part`, it fails after the last row if an export lacks its beginning or its end.
Result<> ReadJsonLines(Input& input, const LineSink& sink, bool may_be_part);

}  // namespace tercet::transfer
