#include "deep/holder/saved_manifests.h"

#include <algorithm>
#include <charconv>
#include <string>
#include <utility>

#include "base/codec.h"
#include "base/raw.h"
#include "runtime/bad_parts.h"
#include "runtime/damage.h"
#include "runtime/small_file.h"

namespace tercet::deep {
namespace {

constexpr const char* kFolder = "manifests";
constexpr const char* kBacklog = "backlog";
constexpr Duration kWriteDelay = 1s;
constexpr Duration kBacklogDelay = 200ms;
constexpr Duration kCrampedDelay = 100ms;
constexpr uint64_t kCrampedUnderBytes = kGiB;
constexpr size_t kFilesPerRound = 4;
constexpr size_t kFilesPerHurriedRound = 32;
// To write more than this again in each round would cost more than the files that it saves.
constexpr uint64_t kLargeBacklogBytes = 2 * kMiB;

std::string PathOf(const std::string& name) { return std::string(kFolder) + "/" + name; }

Result<> Remove(Disk& disk, const std::string& name) {
  auto removed = disk.Remove(PathOf(name));
  return !removed && removed.error().code == Code::kNotFound ? Result<>{} : removed;
}

Result<SavedManifest> Parse(const Bytes& bytes) {
  auto saved = Decode<SavedManifest>(bytes);
  if (saved && !(saved->manifest.WellFormed() && (!saved->whole || saved->whole->WellFormed())))
    return Fail(Code::kCorrupt, "its runs make no sense");
  return saved;
}

void ReportUnreadable(Runtime& runtime, const std::string& what, const Error& error) {
  if (error.code == Code::kInvalid) return runtime.Halt(error.message);
  runtime.Count("deep.saved_manifests_damaged");
  ReportDamage(runtime, what + " is lost, and will be fetched again: " + error.message);
}

std::optional<ShardId> ShardOf(const std::string& name) {
  ShardId shard = 0;
  std::from_chars(name.data(), name.data() + name.size(), shard);
  return name == std::to_string(shard) && shard < kSlotCount ? std::optional(shard) : std::nullopt;
}

using Files = std::map<std::string, Result<Bytes>>;

// A file's own error means that it is damaged. The call fails if the disk does not answer.
Result<Files> ReadFiles(Disk& disk) {
  auto names = disk.List(kFolder);
  if (!names) return names.error().code == Code::kNotFound ? Result<Files>(Files()) : Fail(names.error());
  std::erase_if(*names, [](const std::string& name) { return name != kBacklog && !ShardOf(name); });
  Files files;
  const auto read = [&](const std::string& name) -> Result<> {
    const Result<Bytes>& file = files[name] = ReadSmallFile(disk, kFolder, name, SavedManifests::kFormatVersion);
    if (file || file.error().code == Code::kCorrupt || file.error().code == Code::kInvalid) return {};
    return Fail(file.error());
  };
  if (std::ranges::all_of(*names, [&](const std::string& name) { return read(name).has_value(); })) return files;
  const auto bad = FindBadParts(names->size(), [&](size_t number) {
    const std::string& name = names->at(number);
    if (const auto file = disk.Open(PathOf(name), OpenMode::kRead)) (*file)->DropCache();
    return read(name);
  });
  return bad.map([&](const auto&) { return std::move(files); });
}

}  // namespace

// Each entry is a shard and a length, as varints, and a SavedManifest.
std::vector<std::pair<ShardId, SavedManifest>> ParseBacklog(std::string_view backlog) {
  std::vector<std::pair<ShardId, SavedManifest>> entries;
  uint64_t number = 0;
  uint64_t size = 0;
  while (GetVarint(backlog, number) && GetVarint(backlog, size) && number < kSlotCount && size <= backlog.size()) {
    if (auto saved = Parse(Bytes::Copy(backlog.substr(0, size))))
      entries.emplace_back(static_cast<ShardId>(number), std::move(*saved));
    backlog.remove_prefix(size);
  }
  return entries;
}

std::map<ShardId, SavedManifest> SavedManifests::Load() {
  const Result<Files> files = ReadFiles(runtime_.disk());
  if (!files) {
    runtime_.Halt(Unreadable(files.error()).message);
    return {};
  }
  std::map<ShardId, SavedManifest> loaded;
  for (const auto& [name, file] : *files) {
    const std::optional<ShardId> shard = ShardOf(name);
    if (!shard) continue;
    if (auto saved = file.and_then(Parse)) {
      loaded.emplace(*shard, std::move(*saved));
    } else {
      ReportUnreadable(runtime_, "the saved manifest of shard " + name, saved.error());
    }
  }
  if (files->contains(kBacklog)) LoadBacklog(files->at(kBacklog), loaded);
  for (const auto& [shard, saved] : loaded) written_[shard] = std::make_shared<const Change>(Change{saved});
  return loaded;
}

void SavedManifests::LoadBacklog(const Result<Bytes>& file, std::map<ShardId, SavedManifest>& loaded) {
  if (!file) return ReportUnreadable(runtime_, "the backlog of saved manifests", file.error());
  const auto age = [](const SavedManifest& saved) { return std::pair(saved.epoch, saved.manifest.version); };
  for (const auto& [shard, saved] : ParseBacklog(file->view())) {
    if (loaded.contains(shard) && age(loaded.at(shard)) >= age(saved)) continue;
    loaded.insert_or_assign(shard, saved);
    Set(shard, saved);
  }
}

void SavedManifests::Set(ShardId shard, std::optional<SavedManifest> saved) {
  unwritten_[shard] = saved ? std::make_shared<const Change>(Change{std::move(*saved)}) : nullptr;
  backlog_has_all_ = false;
  WriteSoon(kWriteDelay);
}

void SavedManifests::AddRunsTo(ShardId shard, std::vector<const RunInfo*>& runs) const {
  const auto add = [&runs](const Manifest& manifest) {
    for (const RunInfo& run : manifest.runs) runs.push_back(&run);
  };
  for (const Changes* changes : {&written_, &in_flight_->own_files, &in_flight_->rest}) {
    const auto found = changes->find(shard);
    if (found == changes->end() || !found->second) continue;
    add(found->second->manifest);
    if (found->second->whole) add(*found->second->whole);
  }
}

std::optional<LogIndex> SavedManifests::Covered(ShardId shard) const {
  const auto found = written_.find(shard);
  if (found == written_.end() || !found->second) return std::nullopt;
  return found->second->whole ? found->second->whole->covered : found->second->manifest.covered;
}

void SavedManifests::WriteSoon(Duration delay) {
  if (writing_ || unwritten_.empty()) return;
  writing_ = true;
  runtime_.After(cramped_ ? kCrampedDelay : delay, life_.Bind([this] { BeginRound(); }));
}

const std::string& SavedManifests::Change::Encoded() const {
  if (encoded.empty()) encoded = Encode<SavedManifest>(*this);
  return encoded;
}

bool SavedManifests::Hurried() const { return backlog_bytes_ > kLargeBacklogBytes; }

void SavedManifests::BeginRound() {
  Round round{.hurried = Hurried()};
  // The backlog can't say that a shard has gone.
  for (auto& change : std::exchange(unwritten_, {})) {
    Changes& changes = change.second ? round.rest : round.own_files;
    changes.insert(changes.end(), std::move(change));
  }
  const size_t files = round.own_files.size() + (round.hurried ? kFilesPerHurriedRound : kFilesPerRound);
  // In turn, so that every shard gets its own file however often the others change.
  while (!round.rest.empty() && round.own_files.size() < files) {
    const auto next = round.rest.lower_bound(next_own_file_);
    next_own_file_ = round.own_files.insert(round.rest.extract(next != round.rest.end() ? next : round.rest.begin()))
                         .position->first +
                     1;
  }
  round.writes_backlog = !round.rest.empty() && !std::exchange(backlog_has_all_, true);
  in_flight_ = std::make_shared<const Round>(std::move(round));
  runtime_.Compute(
      Pool::kCopy,
      [&disk = runtime_.disk(), round = in_flight_] {
        return std::pair{Write(disk, *round), disk.Space()};
      },
      life_.Bind([this](const std::pair<Failures, Result<DiskSpace>>& outcome) {
        const auto& [failed, space] = outcome;
        cramped_ = failed.empty() && space && space->free_bytes < kCrampedUnderBytes;
        OnWritten(failed);
      }));
}

void SavedManifests::OnWritten(const Failures& failed) {
  if (!failed.empty()) {
    runtime_.Count("deep.manifest_saves_failed");
    ReportDiskError(runtime_, failed.begin()->second);
    backlog_has_all_ = false;
  }
  const std::shared_ptr<const Round> round = std::exchange(in_flight_, std::make_shared<Round>());
  for (const Changes* changes : {&round->own_files, &round->rest}) {
    for (const auto& [shard, saved] : *changes) {
      if (failed.contains(shard) || changes == &round->rest) unwritten_.try_emplace(shard, saved);
      const auto kept = failed.contains(shard) ? nullptr : saved;
      if (std::exchange(written_[shard], kept) != kept || kept != saved) on_written_(shard);
    }
  }
  backlog_bytes_ = 0;
  for (const auto& [shard, saved] : round->rest) backlog_bytes_ += saved->encoded.size();
  writing_ = false;
  WriteSoon(failed.empty() && round->hurried && Hurried() ? kBacklogDelay : kWriteDelay);
}

SavedManifests::Failures SavedManifests::Write(Disk& disk, const Round& round) {
  const Result<> folder = disk.MakeFolder(kFolder);
  Failures failed;
  if (round.writes_backlog) {
    std::string backlog;
    for (const Changes* changes : {&round.own_files, &round.rest}) {
      for (const auto& [shard, saved] : *changes) {
        if (!saved) continue;
        const std::string& entry = saved->Encoded();
        PutVarint(backlog, shard);
        PutVarint(backlog, entry.size());
        backlog += entry;
      }
    }
    const auto written = folder ? WriteSmallFile(disk, kFolder, kBacklog, kFormatVersion, backlog) : folder;
    if (!written) {
      for (const auto& [shard, saved] : round.rest) failed.emplace(shard, written.error());
    }
  }
  for (const auto& [shard, saved] : round.own_files) {
    const std::string name = std::to_string(shard);
    const auto written = !folder ? folder
                         : saved ? WriteSmallFile(disk, kFolder, name, kFormatVersion, saved->Encoded())
                                 : Remove(disk, name);
    if (!written) failed.emplace(shard, written.error());
  }
  // If it stays, it only holds older manifests.
  if (round.rest.empty() && failed.empty()) std::ignore = Remove(disk, kBacklog);
  return failed;
}

}  // namespace tercet::deep
