#pragma once

// An export of no rows has no bytes, since its readers take every line for a row. So its mark is an extended attribute.
// A pipe, a plain copy and some file systems lose that, and the file then counts as cut short.

#include "posix/fd.h"

namespace tercet::transfer {

void MarkAsEmptyExport(const posix::Fd& file);
// False once the file has been written or truncated again.
bool IsEmptyExport(const posix::Fd& file);

}  // namespace tercet::transfer
