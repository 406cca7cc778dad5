#pragma once

// A table's label is its run's entry for a manifest. So a file that no manifest on its disk names still tells which
// records of the log it stands for.

#include <optional>

#include "store/file_store.h"

namespace tercet {

struct RunLabel {
  bool is_table = false;
  std::optional<RunInfo> run;  // Without the table's hash. Tables from before version 4 have none.
};

// These block.
Result<RunLabel> ReadLabel(const std::shared_ptr<StoredFile>& file);
Result<uint64_t> HashOf(const StoredFile& file);

}  // namespace tercet
