#pragma once

#include "posix/posix_runtime.h"
#include "store/file_store.h"

namespace tercet::cli {

// Gives `work` a runtime, and a store of scratch files in a new folder inside `parent`, which is removed afterwards.
// So are those that killed commands have left there.
// It is the loop that removes the files that are no longer used meanwhile.
Result<> WithScratch(const std::string& parent, PosixRuntime::Options options,
                     const std::function<Result<>(PosixRuntime&, const std::shared_ptr<FileStore>&)>& work);

}  // namespace tercet::cli
