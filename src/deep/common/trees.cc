#include "deep/common/trees.h"

#include <algorithm>

#include "deep/common/files.h"

namespace tercet::deep {
namespace {

constexpr Duration kKeepReplacedFor = 2s;  // Longer than a read of keys may wait.
// A tree that keeps a merge's inputs on the disk goes sooner, unless it is being read.
constexpr Duration kKeepUnreadFor = 200ms;
constexpr size_t kMaxReplaced = 32;

}  // namespace

bool Tree::damaged() const {
  return std::ranges::any_of(runs, [](const auto& run) { return run->damaged(); });
}

Manifest Tree::Outline() const {
  Manifest manifest{.version = mark.version, .covered = mark.covered};
  manifest.RaiseTimeTo(time);
  if (readable_from > mark.covered) manifest.deleted_upto = readable_from;
  for (const auto& run : runs) manifest.runs.push_back(run->info());
  return manifest;
}

Result<Answer> Tree::Read(const Query& query, Io io) const {
  auto found = Search({}, runs, query, false, io);
  if (!found) return Fail(std::move(found.error()));
  return Answer{std::move(found->rows), mark.covered};
}

void Trees::Adopt(const Manifest& manifest, Instant now) {
  if (newest_ && newest_->mark.version == manifest.version && sound_) return;
  auto tree = std::make_shared<Tree>();
  tree->mark = {manifest.version, manifest.covered};
  tree->time = manifest.logged();
  tree->readable_from = manifest.readable_from();
  for (const RunInfo& info : manifest.runs) {
    const auto held = Held(info);
    auto run = held ? held : Run::Open(store_, shard_, info);
    if (!run) return;
    tree->runs.push_back(std::move(*run));
  }
  // Trees for the same positions give the same answers, so the inputs of a merge can go at once.
  if (sound_ && (newest_->mark.covered != manifest.covered || newest_->readable_from != tree->readable_from))
    replaced_.push_front({newest_, now, now, std::exchange(scanned_, false)});
  if (replaced_.size() > kMaxReplaced) replaced_.pop_back();
  newest_ = std::move(tree);
  unopened_.reset();
  sound_ = true;
}

void Trees::Restore(const Manifest& manifest, Instant now) {
  const std::vector<FileInfo> files = FilesOf(manifest);
  if (!std::ranges::all_of(files, [this](const FileInfo& file) { return store_.Find(shard_, file.id) != nullptr; }))
    return;
  unopened_ = std::make_unique<Manifest>(manifest);
  if (AllSound(store_, shard_, files)) Adopt(manifest, now);
}

std::optional<Manifest> Trees::LastWhole() const {
  if (newest_) return newest_->Outline();
  return unopened_ ? std::optional(*unopened_) : std::nullopt;
}

std::optional<uint64_t> Trees::whole_version() const {
  if (newest_) return newest_->mark.version;
  return unopened_ ? std::optional(unopened_->version) : std::nullopt;
}

void Trees::DropDamaged() {
  if (const uint64_t damages = store_.damages(); std::exchange(damages_seen_, damages) == damages) return;
  sound_ = sound_ && !newest_->damaged();
  std::erase_if(replaced_, [](const Replaced& old) { return old.tree->damaged(); });
}

std::shared_ptr<const Run> Trees::Held(const RunInfo& info) const {
  if (!sound_) return nullptr;
  const auto found = std::ranges::find(newest_->runs, info.table, [](const auto& run) { return run->info().table; });
  // A restore that begins again may put a table at another place in the log.
  return found == newest_->runs.end() || (*found)->info().upto != info.upto ? nullptr : *found;
}

bool Trees::Expire(Instant now, Duration longest_scan) {
  for (Replaced& old : replaced_) {
    if (std::exchange(old.read, false)) old.read_at = now;
  }
  const auto in_newest = [this](const auto& run) { return Contains(newest_->runs, run); };
  return std::erase_if(replaced_, [&](const Replaced& old) {
           // A scan that needs it began before it was replaced, and may leave it unread while other pieces go first.
           if (old.scanned && now - old.since < longest_scan) return false;
           return now - old.since >= kKeepReplacedFor ||
                  (now - old.read_at >= kKeepUnreadFor && !std::ranges::all_of(old.tree->runs, in_newest));
         }) > 0;
}

void Trees::Clear() {
  newest_ = nullptr;
  unopened_.reset();
  sound_ = scanned_ = false;
  replaced_.clear();
}

Result<std::shared_ptr<const Tree>> Trees::Find(const DeepQuery& query) const {
  const auto descends = [&](const Tree& tree) { return !query.descent || query.descent->Includes(tree.mark.version); };
  const auto fits = [&](const Tree& tree) {
    return tree.mark.covered >= query.oldest && tree.readable_from <= query.newest && descends(tree);
  };
  if (!newest_ || !descends(*newest_))
    return Fail(Code::kUnavailable, "this node does not have all of the shard's files");
  const bool scans = query.query.step.has_value();
  if (sound_ && fits(*newest_)) {
    scanned_ |= scans;
    return newest_;
  }
  for (const Replaced& old : replaced_) {
    if (!fits(*old.tree)) continue;
    old.read = true;
    old.scanned |= scans;
    return old.tree;
  }
  if (newest_->readable_from > query.newest) return Fail(Code::kStale, "the deep levels have moved past this read");
  return Fail(Code::kUnavailable, "this node's files of the shard are behind or damaged");
}

void Trees::AddRunsTo(std::vector<const RunInfo*>& runs) const {
  const auto add = [&runs](const Tree& tree) {
    for (const auto& run : tree.runs) runs.push_back(&run->info());
  };
  if (newest_) add(*newest_);
  if (unopened_) {
    for (const RunInfo& run : unopened_->runs) runs.push_back(&run);
  }
  for (const Replaced& old : replaced_) add(*old.tree);
}

}  // namespace tercet::deep
