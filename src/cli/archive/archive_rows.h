#pragma once

#include "archive/read/reader.h"
#include "tools/transfer/row.h"

namespace tercet::cli {

// It points into both arguments.
transfer::Row TransferRow(std::string_view key, const Row& row);

// Runs `work`, which reads `place`, with scratch files in a new folder inside `scratch_in`. That is removed afterwards,
// also after SIGINT or SIGTERM, which abandon the place. Another thread calls `tell_progress` every few seconds.
Result<> WorkOnArchive(archive::Repository& place, const std::string& scratch_in, std::string_view command,
                       const std::function<Result<>(const std::shared_ptr<FileStore>&)>& work,
                       const std::function<void()>& tell_progress);

// Runs archive::ReadAt in that way.
Result<> ReadArchivedRows(archive::Repository& place, const archive::ArchivedState& moment,
                          const archive::Selection& selection, const std::string& scratch_in,
                          const transfer::RowSink& sink);

}  // namespace tercet::cli
