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
    if (saved && !(saved->manifest.WellFormed() && (!saved->whole || saved->whole->WellFormed())))
      saved = Fail(Code::kCorrupt, "its runs make no sense");
    if (saved) {
      written_[shard] = *saved;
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

void SavedManifests::AddRunsTo(ShardId shard, std::vector<const RunInfo*>& runs) const {
  const auto add = [&runs](const Manifest& manifest) {
    for (const RunInfo& run : manifest.runs) runs.push_back(&run);
  };
  for (const Changes* changes : {&written_, &std::as_const(*in_flight_)}) {
    const auto found = changes->find(shard);
    if (found == changes->end() || !found->second) continue;
    add(found->second->manifest);
    if (found->second->whole) add(*found->second->whole);
  }
}

void SavedManifests::WriteSoon() {
  if (writing_ || unwritten_.empty()) return;
  writing_ = true;
  runtime_.After(kWriteDelay, life_.Bind([this] {
    in_flight_->swap(unwritten_);
    runtime_.Compute(
        Pool::kCopy, [&disk = runtime_.disk(), changes = in_flight_] { return Write(disk, *changes); },
        life_.Bind([this](const std::set<ShardId>& failed) { OnWritten(failed); }));
  }));
}

void SavedManifests::OnWritten(const std::set<ShardId>& failed) {
  if (!failed.empty()) runtime_.Count("deep.manifest_saves_failed");
  for (auto& [shard, saved] : std::exchange(*in_flight_, {})) {
    written_.erase(shard);
    (failed.contains(shard) ? unwritten_ : written_).try_emplace(shard, std::move(saved));
    on_written_(shard);
  }
  writing_ = false;
  WriteSoon();
}

std::set<ShardId> SavedManifests::Write(Disk& disk, const Changes& changes) {
  const bool has_folder = disk.MakeFolder(kFolder).has_value();
  std::set<ShardId> failed;
  for (const auto& [shard, saved] : changes) {
    const std::string name = std::to_string(shard);
    if (!has_folder ||
        !(saved ? WriteSmallFile(disk, kFolder, name, kFormatVersion, Encode(*saved)) : Remove(disk, name)))
      failed.insert(shard);
  }
  return failed;
}

}  // namespace tercet::deep
