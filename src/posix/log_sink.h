#pragma once

#include <string_view>

namespace tercet::posix {

// Writes on a thread of its own, since a reader that hangs or a hung disk must not freeze the process. It waits a
// moment for that, unless earlier text is waiting too. Past a megabyte of such, text is dropped, and a later line says
// how much. Thread-safe.
void WriteToStderr(std::string_view text);
// Waits up to a second for all text to be written. Call it before the process exits.
void DrainStderr();

}  // namespace tercet::posix
