#pragma once

#include <map>
#include <memory>
#include <optional>

#include "store/value_stock.h"

namespace tercet {

// Names the table that says which key's value lies where in a value file.
struct ValueGuide {
  FileId values;
  FileInfo table;
  uint64_t entries = 0;  // These three are the run's.
  LogIndex after = 0;
  LogIndex upto = 0;

  // For each value file of which `run` points at more than its table would cost to read.
  static std::map<FileId, ValueGuide> AllOf(const RunInfo& run);
};

// Makes a copy of another node's value file from values that this node has already. A value counts as found only if it
// has its pointer's checksum, and the file's hash is checked as after any copy, so a wrong stock costs only time.
// Calls block, and come from one thread at a time.
class ValueRebuild {
 public:
  // Does no I/O. `table` is the guide's. The stock's batches are searched only for values of `large_value_bytes`.
  static std::unique_ptr<ValueRebuild> Start(const ValueGuide& guide, StoredFile& table, ValueStock stock,
                                             uint64_t large_value_bytes);
  virtual ~ValueRebuild() = default;

  // Appends about `most_bytes` to `file`, from wherever that has got to. If it stops at bytes that it lacks, it returns
  // an offset up to which they must be fetched, which may be past the file's end. Otherwise it returns zero.
  virtual Result<uint64_t> Step(IncomingFile& file, uint64_t most_bytes) = 0;
};

}  // namespace tercet
