#include "deep/holder/remnants.h"

#include <fmt/core.h>

#include "base/codec.h"
#include "deep/common/files.h"
#include "runtime/damage.h"
#include "runtime/set_aside.h"
#include "runtime/small_file.h"

namespace tercet::deep {

void Remnants::Note(const Manifest& last) {
  if (!std::exchange(pending_, true)) last_ = last;
  for (const FileId id : parts_.store->List(shard_)) files_.insert(id);
}

void Remnants::Forget(const Manifest& manifest) {
  if (files_.empty()) return;
  for (const FileInfo& file : FilesOf(manifest)) files_.erase(file.id);
}

bool Remnants::Take(FileId id) {
  if (files_.erase(id) == 0) return false;
  if (auto path = parts_.store->Withdraw(shard_, id)) taken_.push_back(std::move(*path));
  return true;
}

void Remnants::Advance() {
  if (!pending_ || moving_) return;
  if (taken_.empty()) {
    std::erase_if(files_, [this](FileId id) { return !parts_.store->Find(shard_, id); });
    pending_ = !files_.empty();
    if (!pending_) on_done_();
    return;
  }
  moving_ = true;
  auto move = [&disk = parts_.runtime.disk(), paths = taken_,
               name = fmt::format("manifest-{}-{}", shard_, last_.version),
               manifest = Encode(SavedManifest{{}, last_})]() -> Result<> {
    for (const std::string& path : paths) {
      if (auto moved = MoveAside(disk, path); !moved) return moved;
    }
    // The tables can be read without it, so a full disk need not hold things up.
    std::ignore = WriteSmallFile(disk, kSetAsideFolder, name, SavedManifests::kFormatVersion, manifest);
    return {};
  };
  parts_.runtime.Compute(Pool::kCopy, std::move(move), life_.Bind([this, count = taken_.size()](const Result<>& moved) {
    moving_ = false;
    if (!moved) return ReportDiskError(parts_.runtime, moved.error());
    taken_.erase(taken_.begin(), taken_.begin() + static_cast<ptrdiff_t>(count));
    parts_.runtime.Count("deep.files_set_aside", count);
    parts_.runtime.Log(Severity::kWarning,
                       fmt::format("shard {}: a salvage went on without {} deep files that this node had. They may be "
                                   "the only copy, and are set aside in its folder {}/",
                                   shard_, count, kSetAsideFolder));
    Advance();
  }));
}

}  // namespace tercet::deep
