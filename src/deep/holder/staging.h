#pragma once

#include <map>
#include <set>
#include <vector>

#include "deep/common/messages.h"

namespace tercet::deep {

// The files that a holder keeps for one epoch's first merger, because an install may name them at any moment.
//
// A file is let go only when a committed manifest shows what became of its install, never by age. The holder lets all
// of them go by discarding this object, which it does only for a later epoch's manifest or a release.
class Staging {
 public:
  // Ignores a message that is not the newest.
  void Apply(const Stage& stage) {
    if (stage.sequence <= sequence_) return;
    sequence_ = stage.sequence;
    for (const FileInfo& file : files_) dropped_[file] = stage.version;
    files_ = stage.files;
    guides_.clear();
    for (const ValueGuide& guide : stage.guides) guides_.emplace(guide.values, guide);
    hand_off_ = {stage.hand_off_files.begin(), stage.hand_off_files.end()};
    hand_off_need_ = stage.hand_off_need;
    for (const FileInfo& file : files_) dropped_.erase(file);
  }

  void OnCommitted(uint64_t version) {
    std::erase_if(dropped_, [version](const auto& entry) { return entry.second <= version; });
  }

  uint64_t sequence() const { return sequence_; }
  const std::vector<FileInfo>& files() const { return files_; }
  bool InHandOff(FileId file) const { return hand_off_.contains(file); }
  const MergeNeed& hand_off_need() const { return hand_off_need_; }
  std::optional<ValueGuide> GuideTo(FileId file) const {
    const auto found = guides_.find(file);
    return found == guides_.end() ? std::nullopt : std::optional(found->second);
  }

  void AddFilesTo(std::vector<FileInfo>& files) const {
    files.insert(files.end(), files_.begin(), files_.end());
    for (const auto& [file, version] : dropped_) files.push_back(file);
  }

 private:
  uint64_t sequence_ = 0;
  std::vector<FileInfo> files_;
  std::map<FileId, ValueGuide> guides_;
  std::set<FileId> hand_off_;
  MergeNeed hand_off_need_;
  std::map<FileInfo, uint64_t> dropped_;  // No longer staged, and kept until this manifest version is seen.
};

}  // namespace tercet::deep
