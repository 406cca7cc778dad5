#pragma once

#include "archive/read/reader.h"
#include "tools/transfer/row.h"

namespace tercet::cli {

// Runs archive::ReadAt with scratch files in a new folder inside `scratch_in`. That is removed afterwards, also after
// SIGINT or SIGTERM.
Result<> ReadArchivedRows(archive::Repository& place, const archive::ArchivedState& moment,
                          const archive::Selection& selection, const std::string& scratch_in,
                          const transfer::RowSink& sink);

}  // namespace tercet::cli
