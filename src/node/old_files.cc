#include "node/old_files.h"

#include "deep/holder/holder.h"
#include "runtime/move_note.h"
#include "runtime/set_aside.h"
#include "store/file_name.h"
#include "top/top.h"

namespace tercet {
namespace {

using Texts = std::vector<std::string>;

// Not every role has every folder.
Result<Texts> NamesIn(Disk& disk, const char* folder) {
  Result<Texts> names = disk.List(folder);
  return !names && names.error().code == Code::kNotFound ? Texts() : names;
}

bool DoneOrGone(const Result<>& result) { return result || result.error().code == Code::kNotFound; }

// Blocks. Without this a power cut could bring a removed file back, or the old content of one that a top has reused.
// Returns how many files are set aside.
Result<uint64_t> MakeFinal(Disk& disk, Disk& log_disk) {
  const Result<Texts> tops = NamesIn(disk, kTopFolder);
  if (!tops) return Fail(tops.error());
  const auto sync = [&disk](const std::string& name) {
    const auto file = disk.Open(std::string(kTopFolder) + "/" + name, OpenMode::kRead);
    return DoneOrGone(file.and_then([](const auto& opened) { return opened->Sync(); }));
  };
  const bool synced = std::ranges::all_of(*tops, sync) && DoneOrGone(disk.SyncFolder(kTopFolder)) &&
                      DoneOrGone(disk.SyncFolder(kDeepFolder)) && log_disk.SyncFolder(kLogFolder);
  if (!synced) return Fail(Code::kIo, "a sync has failed");
  return ListSetAside(disk, log_disk).map([](const std::vector<std::string>& names) { return names.size(); });
}

}  // namespace

OldFiles::OldFiles(Runtime& runtime, RoleService& role, Duration longest_hold)
    : runtime_(runtime), role_(role), last_old_segment_(role.logs().store().wal().ReplaceAllFiles(longest_hold)) {}

Result<OldFiles::Listing> OldFiles::List(Disk& disk, Disk& log_disk, SegmentId last_old) {
  const Result<Texts> segments = log_disk.List(kLogFolder);
  if (!segments) return Fail(segments.error());
  Listing listing{.has_old_segment = std::ranges::any_of(*segments, [last_old](const std::string& name) {
                    const std::optional<SegmentId> id = SegmentNamed(name);
                    return id && *id <= last_old;
                  })};
  const Result<bool> has_move_note = HasMoveNote(disk);
  if (!has_move_note) return Fail(has_move_note.error());
  listing.has_move_note = *has_move_note;
  if (listing.has_old_segment || listing.has_move_note) return listing;
  for (const char* folder : {kTopFolder, kDeepFolder}) {
    const Result<Texts> names = NamesIn(disk, folder);
    if (!names) return Fail(names.error());
    for (const std::string& text : *names) {
      const std::optional<FileName> file = FileName::Parse(text);
      if (!file) continue;
      const Name name{folder, file->shard, file->id, file->copy};
      listing.files.insert(name);
      if (name.folder == kDeepFolder && file->stage == Stage::kDraft) listing.drafts.insert(name);
    }
  }
  return listing;
}

// After a failure, the next Advance tries again.
template <class Work, class Done>
void OldFiles::OnWorker(Work work, Done done) {
  working_ = true;
  runtime_.Compute(
      Pool::kCopy, [&disk = runtime_.disk(), &log_disk = runtime_.log_disk(), work] { return work(disk, log_disk); },
      life_.Bind([this, done](std::invoke_result_t<Work, Disk&, Disk&> result) {
        working_ = false;
        if (result) done(std::move(*result));
      }));
}

PurgeStep OldFiles::Advance(const std::vector<ShardId>& shards) {
  if (listing_) Compare(*std::exchange(listing_, std::nullopt), shards);
  if (!working_ && step_ != PurgeStep::kDone) Look();
  return step_;
}

void OldFiles::Look() {
  if (passes_left_ > 0) {
    OnWorker([last = last_old_segment_](Disk& disk, Disk& log_disk) { return List(disk, log_disk, last); },
             [this](Listing listing) { listing_ = std::move(listing); });
  } else {
    OnWorker(MakeFinal, [this](uint64_t set_aside_files) {
      set_aside_files_ = set_aside_files;
      step_ = PurgeStep::kDone;
    });
  }
}

// With millions of files the sets would stop the loop for about a second, so it only says which files are clean now.
void OldFiles::Compare(Listing listing, const std::vector<ShardId>& shards) {
  awaits_wal_folder_ = listing.has_move_note;
  if (listing.has_old_segment || listing.has_move_note) return;
  step_ = PurgeStep::kFiles;
  working_ = true;
  runtime_.Compute(
      Pool::kCopy,
      [awaited = std::exchange(awaited_, {}), listing = std::move(listing), clean = CleanRuns(shards)]() mutable {
        return StillAwaited(std::move(awaited), std::move(listing), std::exchange(clean, {}));
      },
      life_.Bind([this](std::set<Name> awaited) {
        awaited_ = std::move(awaited);
        if (awaited_.empty()) --passes_left_;
        Look();
      }));
}

std::vector<OldFiles::Clean> OldFiles::CleanRuns(const std::vector<ShardId>& shards) const {
  std::vector<Clean> clean;
  for (const ShardId shard : shards) {
    const auto add = [&](std::string_view folder, const RunInfo& run) {
      const std::vector<FileInfo> files = run.Files();
      clean.push_back({folder, shard, std::vector<FileId>(files.size())});
      std::ranges::transform(files, clean.back().ids.begin(), &FileInfo::id);
    };
    if (const Manifest* manifest = role_.holder() != nullptr ? role_.holder()->FindManifest(shard) : nullptr) {
      for (const RunInfo& run : manifest->runs) add(kDeepFolder, run);
    }
    if (const Top* top = role_.FindTop(shard)) {
      for (const auto& run : *top->runs()) add(kTopFolder, run->info());
    }
  }
  return clean;
}

std::set<OldFiles::Name> OldFiles::StillAwaited(std::set<Name> awaited, Listing listing,
                                                const std::vector<Clean>& clean) {
  if (awaited.empty()) {
    awaited.swap(listing.files);
  } else {
    std::erase_if(awaited, [&](const Name& name) { return !listing.files.contains(name); });
  }
  for (const auto& [folder, shard, ids] : clean) {
    for (const FileId id : ids) {
      const auto end = awaited.upper_bound({folder, shard, id, UINT64_MAX});
      for (auto at = awaited.lower_bound({folder, shard, id}); at != end;)
        at = listing.drafts.contains(*at) ? std::next(at) : awaited.erase(at);
    }
  }
  return awaited;
}

}  // namespace tercet
