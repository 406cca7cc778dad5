#include "archive/ship/base_upload.h"

#include <fmt/core.h>

#include <map>
#include <set>

#include "deep/common/files.h"

namespace tercet::archive {
namespace {

constexpr uint64_t kPieceBytes = 2 * kMiB;

}  // namespace

std::shared_ptr<BaseUpload> BaseUpload::Begin(std::shared_ptr<const Repository> place, const FileStore& store,
                                              ShardId shard, uint64_t chain, Manifest manifest) {
  Base base{.info = {.shard = shard, .chain = {.id = chain}, .version = manifest.version, .covered = manifest.covered}};
  std::vector<std::shared_ptr<StoredFile>> sources;
  for (const FileInfo& file : deep::FilesOf(manifest)) {
    base.files.push_back({file, manifest.version});
    if (sources.emplace_back(deep::FindSound(store, shard, file)) == nullptr) return nullptr;
  }
  base.manifest = std::move(manifest);
  return std::make_shared<BaseUpload>(std::move(place), std::move(base), std::move(sources));
}

std::shared_ptr<FileUpload> BaseUpload::TakeFile() {
  while (next_ < sources_.size() && sources_[next_] == nullptr) ++next_;
  if (next_ == sources_.size()) return nullptr;
  return std::make_shared<FileUpload>(place_, shard(), base_.files[next_], std::move(sources_[next_]));
}

Result<> BaseUpload::Survey() {
  const ShardId shard = base_.info.shard;
  const auto latest = place_->CheckLabel().and_then([&] { return place_->LatestBase(shard); });
  if (!latest) return Fail(latest.error());
  const Base last = latest->value_or(Base{});
  std::set<std::string> kept;
  for (const ArchivedFile& file : last.files) kept.insert(file.Path(shard));

  const auto leaves = place_->List(FilesFolder(shard));
  if (!leaves) return Fail(leaves.error());
  const std::vector<Ban> bans = Ban::AllIn(*leaves);
  uint64_t unswept = last.info.version;
  for (const Ban& ban : bans) {
    unswept = std::max(unswept, ban.last + 1);
    for (const ArchivedFile& file : last.files) {
      if (ban.Covers(file.copied_for)) kept.erase(file.Path(shard));
    }
    // Its owner soon installs another.
    if (base_.info.version <= ban.last) {
      return Fail(Code::kStale,
                  fmt::format("shard {} has no later manifest than a deleted snapshot had. If that lasts, "
                              "the cluster went back to old disks, and needs a new place",
                              shard));
    }
  }
  std::map<FileId, uint64_t> usable;
  for (const std::string& leaf : *leaves) {
    const std::optional<ArchivedFile> file = ParseFileName(leaf);
    if (file && (file->copied_for >= unswept || kept.contains(file->Path(shard))))
      usable[file->info.id] = file->copied_for;
  }
  for (size_t i = 0; i < sources_.size(); ++i) {
    const auto found = usable.find(base_.files[i].info.id);
    if (found == usable.end()) continue;
    base_.files[i].copied_for = found->second;
    sources_[i] = nullptr;
  }
  return {};
}

Result<uint64_t> FileUpload::Step() {
  if (!writer_) {
    auto created = place_->Create(file_.Path(shard_));
    if (!created) return Fail(created.error());
    writer_ = std::move(*created);
  }
  const auto piece = source_->ReadRaw(hash_.bytes(), std::min(kPieceBytes, bytes() - hash_.bytes()));
  if (!piece) return Fail(piece.error());
  hash_.Add(piece->view());
  if (const Result<> written = writer_->Append(piece->view()); !written) return Fail(written.error());
  if (hash_.bytes() < bytes()) return piece->size();

  const std::shared_ptr<StoredFile> source = std::exchange(source_, nullptr);
  if (hash_.value() != file_.info.hash) {
    // This marks the file as damaged, so that the node fetches another copy.
    for (auto verify = source->Verifier(file_.info); verify(kPieceBytes) == false;) {
    }
    return Fail(Code::kCorrupt, fmt::format("a file of shard {} is damaged on this node", shard_));
  }
  return std::exchange(writer_, nullptr)->Finish().map([&] { return uint64_t{piece->size()}; });
}

Result<> Publish(const Repository& place, const Base& base) {
  const auto check = [&] {
    return place.LatestBase(base.info.shard).and_then([&](const std::optional<Base>& latest) -> Result<> {
      if (!latest || latest->info.version <= base.info.version) return place.CheckFilesOf(base);
      return Fail(Code::kStale, fmt::format("the place has a later base of shard {} than this node", base.info.shard));
    });
  };
  Result<> written = place.CheckLabel().and_then(check).and_then([&] { return place.WriteBase(base); });
  if (!written) return written;
  // The request may have been slow. If no later base and no ban is there even now, each sweep that goes by one will
  // see this too.
  written = check();
  if (!written && (written.error().code == Code::kStale || IsOfObject(written.error())))
    std::ignore = place.Remove(base.info.Path());
  return written && base.awaits_mark ? place.WriteMark(base.info.Path()) : written;
}

}  // namespace tercet::archive
