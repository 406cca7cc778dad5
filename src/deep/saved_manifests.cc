#include "deep/saved_manifests.h"

#include <charconv>
#include <string>
#include <utility>

#include "base/codec.h"
#include "runtime/damage.h"
#include "runtime/small_file.h"

namespace tercet::deep {
namespace {

constexpr const char* kFolder = "manifests";
constexpr Duration kWriteDelay = 1s;

Result<> Remove(Disk& disk, const std::string& name) {
  auto removed = disk.Remove(std::string(kFolder) + "/" + name);
  return !removed && removed.error().code == Code::kNotFound ? Result<>{} : removed;
}

}  // namespace

std::map<ShardId, SavedManifest> SavedManifests::Load() {
  std::map<ShardId, SavedManifest> loaded;
  for (const std::string& name : runtime_.disk().List(kFolder).value_or(std::vector<std::string>{})) {
    ShardId shard = 0;
    std::from_chars(name.data(), name.data() + name.size(), shard);
    if (name != std::to_string(shard) || shard >= kSlotCount) continue;
    auto saved = ReadSmallFile(runtime_.disk(), kFolder, name, kFormatVersion).and_then(Decode<SavedManifest>);
    if (saved && !saved->manifest.WellFormed()) saved = Fail(Code::kCorrupt, "its runs make no sense");
    if (saved) {
      loaded.emplace(shard, std::move(*saved));
    } else if (saved.error().code == Code::kInvalid) {
      runtime_.Halt(saved.error().message);
    } else {
      runtime_.Count("deep.saved_manifests_damaged");
      ReportDamage(runtime_, "the saved manifest of shard " + name +
                                 " is lost, and will be fetched again: " + saved.error().message);
    }
  }
  return loaded;
}

void SavedManifests::Set(ShardId shard, std::optional<SavedManifest> saved) {
  unwritten_[shard] = std::move(saved);
  WriteSoon();
}

void SavedManifests::WriteSoon() {
  if (writing_ || unwritten_.empty()) return;
  writing_ = true;
  runtime_.After(kWriteDelay, life_.Bind([this] {
    runtime_.Compute(
        Pool::kCopy,
        [&disk = runtime_.disk(), changes = std::exchange(unwritten_, {})]() mutable {
          return Write(disk, std::move(changes));
        },
        life_.Bind([this](Changes failed) {
          if (!failed.empty()) runtime_.Count("deep.manifest_saves_failed");
          unwritten_.merge(failed);
          writing_ = false;
          WriteSoon();
        }));
  }));
}

SavedManifests::Changes SavedManifests::Write(Disk& disk, Changes changes) {
  if (!disk.MakeFolder(kFolder)) return changes;
  std::erase_if(changes, [&disk](const auto& change) {
    const std::string name = std::to_string(change.first);
    const std::optional<SavedManifest>& saved = change.second;
    return (saved ? WriteSmallFile(disk, kFolder, name, kFormatVersion, Encode(*saved)) : Remove(disk, name))
        .has_value();
  });
  return changes;
}

}  // namespace tercet::deep
