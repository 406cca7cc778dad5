#include "deep/holder/orphan_files.h"

#include <fmt/core.h>

#include "base/codec.h"
#include "deep/common/files.h"
#include "runtime/damage.h"
#include "runtime/set_aside.h"
#include "runtime/small_file.h"
#include "store/run_label.h"

namespace tercet::deep {

void OrphanFiles::Note(const Manifest& last, LogIndex kept_log, uint64_t stamp) {
  stamp_ = stamp;
  kept_log_ = pending_ ? std::min(kept_log_, kept_log) : kept_log;
  if (!std::exchange(pending_, true)) last_ = std::make_unique<Manifest>(last);
  for (const FileId id : parts_.store->List(shard_)) {
    files_.insert(id);
    if (auto file = parts_.store->Find(shard_, id); file && kept_log_ != 0) unread_[id] = std::move(file);
  }
}

void OrphanFiles::Forget(const Manifest& manifest) {
  if (files_.empty()) return;
  for (const FileInfo& file : FilesOf(manifest)) {
    files_.erase(file.id);
    unread_.erase(file.id);
  }
}

bool OrphanFiles::Take(FileId id) {
  if (files_.erase(id) == 0) return false;
  if (auto path = parts_.store->Withdraw(shard_, id)) taken_.push_back(std::move(*path));
  return true;
}

// A file of values is of no use without a table.
void OrphanFiles::ReadLabels() {
  moving_ = true;
  auto read = [files = std::exchange(unread_, {}), kept_log = kept_log_, stamp = stamp_] {
    return std::ranges::all_of(files, [&](const auto& file) {
      const Result<RunLabel> label = ReadLabel(file.second);
      return label && (!label->is_table || (label->run && label->run->stamp == stamp && label->run->upto <= kept_log));
    });
  };
  parts_.runtime.Compute(Pool::kCopy, std::move(read), life_.Bind([this](bool all_kept) {
    moving_ = false;
    if (!all_kept) kept_log_ = 0;
    Advance();
  }));
}

void OrphanFiles::Advance() {
  if (!pending_ || moving_) return;
  if (!unread_.empty()) return ReadLabels();
  if (taken_.empty()) {
    std::erase_if(files_, [this](FileId id) { return !parts_.store->Find(shard_, id); });
    pending_ = !files_.empty();
    if (!pending_) on_done_();
    return;
  }
  moving_ = true;
  const bool needless = kept_log_ != 0;
  auto move = [&disk = parts_.runtime.disk(), needless, paths = taken_,
               name = fmt::format("manifest-{}-{}", shard_, last_->version),
               manifest = Encode(SavedManifest{{}, *last_})]() -> Result<> {
    for (const std::string& path : paths) {
      auto moved = needless ? disk.Remove(path) : MoveAside(disk, path);
      if (!moved && moved.error().code != Code::kNotFound) return moved;
    }
    if (needless) return {};
    // The tables can be read without it, so a full disk need not hold things up.
    std::ignore = WriteSmallFile(disk, kSetAsideFolder, name, SavedManifests::kFormatVersion, manifest);
    return {};
  };
  parts_.runtime.Compute(
      Pool::kCopy, std::move(move), life_.Bind([this, needless, count = taken_.size()](const Result<>& moved) {
        moving_ = false;
        if (!moved) return ReportDiskError(parts_.runtime, moved.error());
        taken_.erase(taken_.begin(), taken_.begin() + static_cast<ptrdiff_t>(count));
        if (needless) return Advance();
        parts_.runtime.Count("deep.files_set_aside", count);
        parts_.runtime.Log(
            Severity::kWarning,
            fmt::format("shard {}: a salvage went on without {} deep files that this node had. They may be "
                        "the only copy, and are set aside in its folder {}/",
                        shard_, count, kSetAsideFolder));
        Advance();
      }));
}

}  // namespace tercet::deep
