#include "deep/common/manifest.h"

#include <set>

#include "base/hash.h"
#include "base/raw.h"

namespace tercet {

uint64_t Manifest::Stamp() const {
  return restoration.loaded == 0 ? 0 : Hash(RawBytes(restoration.origin.time), restoration.origin.label_id) | 1;
}

bool Manifest::WellFormed() const {
  std::set<FileId> tables;
  LogIndex limit = covered;
  for (const RunInfo& run : runs) {
    if (!run.WellFormed() || run.upto > limit || !tables.insert(run.table.id).second) return false;
    limit = run.upto - 1;
  }
  return true;
}

}  // namespace tercet
