#include "deep/holder/holder.h"

#include "base/by_shard.h"
#include "deep/common/files.h"
#include "deep/copy/file_server.h"
#include "deep/holder/mirror.h"
#include "deep/holder/recollection.h"
#include "deep/read/read_server.h"
#include "deep/scrub/doubts.h"
#include "deep/scrub/scrub_rounds.h"

namespace tercet {
namespace {

std::set<FileId> FilesOnceWhole(const std::map<ShardId, deep::SavedManifest>& loaded) {
  std::set<FileId> ids;
  for (const auto& [shard, saved] : loaded) {
    if (!saved.whole && !saved.was_whole) continue;
    for (const FileInfo& file : deep::FilesOf(saved.whole ? *saved.whole : saved.manifest)) ids.insert(file.id);
  }
  return ids;
}

}  // namespace

class Holder::Impl {
 public:
  Impl(Runtime& runtime, const Settings& settings, Peers& peers, const ClusterMap& map,
       const std::shared_ptr<FileStore>& store, Callback<ShardId> on_tree)
      : settings_(settings),
        copy_rate_(settings.copy_bytes_per_second),
        scrubber_(runtime, store, Refresher()),
        auditor_(runtime, peers, store, Refresher(),
                 [this] {
                   copy_rate_.NoteCopying();
                   return copy_rate_.bytes_per_second();
                 }),
        file_server_(runtime, peers, store, copy_rate_, scrubber_),
        room_(
            runtime, settings_, store, [this] { return CountHoldings(); }, Refresher()),
        puller_(runtime, settings_, peers, store, copy_rate_, room_, std::bind_front(&Impl::TakeStock, this),
                Refresher()),
        merges_(runtime, settings_, room_, [this](ShardId shard) { MirrorOf(shard).OnMergeEnded(); }),
        intake_(Refresher()),
        remote_(runtime, peers, map, settings.request_timeout),
        reads_(runtime, peers, remote_, settings.request_timeout,
               {[this](const deep::DeepQuery& query) { return FindTree(query); }, Refresher()}),
        saved_(runtime, Refresher()),
        parts_{runtime,  settings_,          peers, map, store, room_, puller_, merges_, intake_, remote_, saved_,
               auditor_, std::move(on_tree), {}},
        doubts_(runtime, store, scrubber_, [this](ShardId shard) { return ManifestOf(shard); }),
        rounds_(runtime, store, settings.scrub_every,
                {[this](ShardId shard) { return BeginScrub(shard); }, Refresher()}),
        ticker_(runtime, deep::kTick, [this] { Tick(); }) {
    std::map<ShardId, deep::SavedManifest> loaded = saved_.Load();
    if (const auto secured = store->SecureNames(FilesOnceWhole(loaded)); !secured)
      runtime.Halt("can't make sure of the names of the deep files: " + secured.error().message);
    for (const ShardId shard : store->Shards()) MirrorOf(shard).Restore(std::nullopt);
    for (auto& [shard, saved] : loaded) MirrorOf(shard).Restore(std::move(saved));
    Listen(peers);
  }

  const deep::Mirror* Find(ShardId shard) const { return mirrors_.Find(shard); }

  void SetTopSource(TopSource tops) { tops_ = std::move(tops); }
  FileStore& store() const { return *parts_.store; }
  const deep::SavedManifests& saved() const { return saved_; }
  deep::ReadServer& reads() { return reads_; }
  deep::DiskRoom& room() { return room_; }
  deep::CopyRate& copy_rate() { return copy_rate_; }

  void Recollect(ShardId shard, std::optional<Manifest> last, Callback<std::optional<Manifest>> done) {
    parts_.runtime.Compute(
        Pool::kRead,
        [store = parts_.store, shard, last = std::move(last)] { return deep::Recollect(*store, shard, last); },
        life_.Bind(std::move(done)));
  }

  DeepLoad Load() const {
    DeepLoad load = parts_.totals;
    load.deep_bytes = parts_.store->total_bytes();
    load.copied_bytes = puller_.history_bytes();
    load.files_repaired = puller_.files_repaired();
    load.merge_busy = merges_.busy();
    mirrors_.ForEach([&load](ShardId, deep::Mirror& mirror) {
      load.missing_bytes += mirror.missing_bytes();
      if (const deep::Merger* merger = mirror.merger()) {
        load.merge_debt_bytes += merger->debt_bytes();
        load.refusing_hand_offs |= merger->holding_back();
      }
    });
    // The last byte of a file counts as missing until the file is synced.
    if (load.missing_bytes > 0) load.missing_bytes -= std::min(load.missing_bytes - 1, puller_.arriving_bytes());
    return load;
  }

  uint64_t MemoryBytes() const {
    uint64_t bytes = 0;
    mirrors_.ForEach([&bytes](ShardId, deep::Mirror& mirror) {
      if (const deep::Merger* merger = mirror.merger()) bytes += merger->sample_bytes();
      if (mirror.manifest() == nullptr) return;
      for (const RunInfo& run : mirror.manifest()->runs) {
        bytes += kMemoryPerRun + run.values.size() * kMemoryPerValueFile +
                 kCopiesOfRunInfo * run.ceiling.outliers.size() * sizeof(Ceiling::Outlier);
      }
    });
    return bytes;
  }

  Epoch EpochOf(ShardId shard) const { return Find(shard) != nullptr ? Find(shard)->manifest_epoch() : Epoch{}; }

  std::vector<ShardId> ShardsKept() const {
    std::vector<ShardId> shards = mirrors_.ids();
    std::erase_if(shards, [this](ShardId shard) { return !Find(shard)->kept(); });
    return shards;
  }

  void Verify() {
    mirrors_.ForEach([](ShardId, deep::Mirror& mirror) { mirror.DemandAudit(); });
    BeginAudits(mirrors_.ids());
  }

  VerifyProgress Verification() const {
    const ClusterMap& map = parts_.map;
    VerifyProgress progress;
    for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
      const std::optional<Placement>& active = map.shards[shard].active;
      if (!active || !deep::HasHolderNode(*active, parts_.peers.self().node)) continue;
      const deep::Mirror* mirror = Find(shard);
      if (mirror != nullptr && mirror->verified()) {
        progress.sound.push_back(shard);
      } else {
        ++progress.shards_left;
      }
      progress.shards_stuck += mirror == nullptr || mirror->stuck() ? 1 : 0;
      progress.lacks_room |= mirror != nullptr && mirror->refuses_missing() && room_.idle();
    }
    return progress;
  }

 private:
  // A few shards in each turn of the loop, since each costs time for all of its files.
  void BeginAudits(std::vector<ShardId> shards) {
    for (size_t left = kAuditsBegunInATurn; left > 0 && !shards.empty(); --left, shards.pop_back())
      MirrorOf(shards.back()).BeginAudit();
    if (shards.empty()) return;
    parts_.runtime.After(1ms,
                         life_.Bind([this, shards = std::move(shards)]() mutable { BeginAudits(std::move(shards)); }));
  }

  void Listen(Peers& peers) {
    peers.On<deep::Publish>(life_.Bind([this](const Process&, deep::Publish publish) {
      if (const ShardId shard = publish.shard; shard < kSlotCount) MirrorOf(shard).OnPublish(std::move(publish));
    }));
    peers.On<deep::Stage>(life_.Bind([this](const Process& from, const deep::Stage& stage) {
      if (stage.shard < kSlotCount) MirrorOf(stage.shard).OnStage(from, stage);
    }));
    peers.On<deep::Offer>(life_.Bind([this](const Process&, const deep::Offer& offer) {
      if (deep::Merger* merger = MergerOf(offer.shard)) merger->OnOffer(offer);
    }));
    peers.On<deep::Staged>(life_.Bind([this](const Process& from, const deep::Staged& staged) {
      if (deep::Merger* merger = MergerOf(staged.shard)) merger->OnStaged(from, staged);
    }));
  }

  // A mirror stays once it is made, even when released: it remembers the highest epoch that it has seen.
  deep::Mirror& MirrorOf(ShardId shard) { return mirrors_.Get(shard, parts_, shard); }

  deep::Merger* MergerOf(ShardId shard) { return Find(shard) != nullptr ? MirrorOf(shard).merger() : nullptr; }

  Callback<ShardId> Refresher() {
    return [this](ShardId shard) {
      if (deep::Mirror* mirror = mirrors_.Find(shard)) mirror->Refresh();
    };
  }

  void TakeStock(ShardId shard, LogIndex upto, Callback<ValueStock> done) {
    const deep::Tree* tree = MirrorOf(shard).trees().newest();
    if (tree != nullptr && tree->mark.covered >= upto) return done({.runs = tree->runs});
    tops_ ? tops_(shard, upto, std::move(done)) : done({});
  }

  Result<std::shared_ptr<const deep::Tree>> FindTree(const deep::DeepQuery& query) const {
    const deep::Mirror* mirror = Find(query.shard);
    if (mirror == nullptr) return Fail(Code::kUnavailable, "this node does not hold the shard");
    return mirror->trees().Find(query);
  }

  // A merge of all of a shard's runs writes its table whole.
  deep::Holdings CountHoldings() const {
    deep::Holdings held;
    mirrors_.ForEach([&held](ShardId, deep::Mirror& mirror) {
      held.shards += mirror.kept() ? 1 : 0;
      held.bytes += mirror.lasting_bytes();
      if (const Manifest* manifest = mirror.manifest())
        held.working_bytes = std::max(held.working_bytes, deep::TableBytesOf(*manifest));
    });
    return held;
  }

  void Tick() {
    copy_rate_.Adjust();
    room_.Tick();
    puller_.Tick();
    merges_.Tick(intake_.bytes_per_second());
    const std::set<ShardId> restless = std::exchange(parts_.restless, {});
    for (const ShardId shard : restless) MirrorOf(shard).Tick();
    mirrors_.ForEachInTurn([&restless](ShardId shard, deep::Mirror& mirror) {
      if (!restless.contains(shard)) mirror.Tick();
    });
    // With no merge to wait for, holding hand-offs back would gain nothing.
    intake_.Tick(merges_.idle() ? 0 : deep::Strain(merges_.bulk(), settings_.top_bytes), merges_.TakeProgress());
    doubts_.Tick();
    rounds_.Tick();
  }

  const Manifest* ManifestOf(ShardId shard) const { return Find(shard) != nullptr ? Find(shard)->manifest() : nullptr; }

  // Writing the saved manifest again is as cheap as checking it.
  const Manifest* BeginScrub(ShardId shard) {
    if (ManifestOf(shard) != nullptr) MirrorOf(shard).Save();
    return ManifestOf(shard);
  }

  // From heap profiles, with the allocator's slack. A run is described in the manifest, its saved copy and the tree.
  static constexpr uint64_t kMemoryPerRun = 2 * kKiB;
  static constexpr uint64_t kMemoryPerValueFile = 768;
  static constexpr uint64_t kCopiesOfRunInfo = 3;
  static constexpr size_t kAuditsBegunInATurn = 8;

  Settings settings_;
  TopSource tops_;
  deep::CopyRate copy_rate_;
  deep::Scrubber scrubber_;  // For files in doubt.
  deep::Auditor auditor_;
  deep::FileServer file_server_;
  deep::DiskRoom room_;
  deep::Puller puller_;
  deep::MergePool merges_;
  deep::HandOffThrottle intake_;
  deep::RemoteReader remote_;
  deep::ReadServer reads_;
  deep::SavedManifests saved_;
  deep::HolderParts parts_;
  ByShard<deep::Mirror> mirrors_;
  deep::Doubts doubts_;
  deep::ScrubRounds rounds_;
  Ticker ticker_;
  Lifetime life_;
};

Holder::Holder(Runtime& runtime, const Settings& settings, Peers& peers, const ClusterMap& map,
               std::shared_ptr<FileStore> durable, Callback<ShardId> on_tree)
    : impl_(std::make_unique<Impl>(runtime, settings, peers, map, std::move(durable), std::move(on_tree))) {}

Holder::~Holder() = default;

void Holder::SetTopSource(TopSource tops) { impl_->SetTopSource(std::move(tops)); }

std::optional<LogIndex> Holder::Covered(ShardId shard, const Descent& descent) const {
  const deep::Mirror* mirror = impl_->Find(shard);
  const deep::Tree* tree = mirror != nullptr ? mirror->trees().newest() : nullptr;
  if (tree == nullptr || !descent.Includes(tree->mark.version)) return std::nullopt;
  return tree->mark.covered;
}

ShardTime Holder::TimeCovered(ShardId shard) const {
  return Covered(shard) ? impl_->Find(shard)->trees().newest()->time : ShardTime();
}

const Manifest* Holder::FindManifest(ShardId shard) const {
  const deep::Mirror* mirror = impl_->Find(shard);
  return mirror != nullptr ? mirror->manifest() : nullptr;
}

std::optional<Manifest> Holder::LastManifest(ShardId shard) const {
  const Manifest* manifest = FindManifest(shard);
  return manifest != nullptr ? std::optional(*manifest) : std::nullopt;
}

std::optional<LogIndex> Holder::SavedCovered(ShardId shard) const { return impl_->saved().Covered(shard); }

uint64_t Holder::answered_bytes() const { return impl_->reads().answered_bytes(); }

std::optional<Manifest> Holder::LastWholeManifest(ShardId shard) const {
  const deep::Mirror* mirror = impl_->Find(shard);
  return mirror != nullptr ? mirror->trees().LastWhole() : std::nullopt;
}

void Holder::Recall(ShardId shard, bool whole, Callback<std::optional<Manifest>> done) const {
  const deep::Mirror* mirror = impl_->Find(shard);
  if (mirror == nullptr) return done(std::nullopt);
  std::optional<Manifest> last = whole ? LastWholeManifest(shard) : LastManifest(shard);
  if (last && mirror->manifest() != nullptr) last->restoration = mirror->manifest()->restoration;
  // Orphan files are of another history.
  if (mirror->has_orphan_files() || (whole && !last && mirror->manifest() != nullptr)) return done(std::move(last));
  impl_->Recollect(shard, std::move(last), std::move(done));
}

DeepReader Holder::Reader(ShardId shard, const Descent& descent) {
  return [&reads = impl_->reads(), shard, descent = descent.since != 0 ? std::optional(descent) : std::nullopt](
             Query query, LogIndex oldest, LogIndex newest, AnswerCallback done) {
    reads.Read({shard, std::move(query), oldest, newest, descent}, std::move(done));
  };
}

void Holder::Read(std::span<deep::KeyAsker* const> askers) { impl_->reads().Read(askers); }

void Holder::SetLiveLatency(Duration latency) { impl_->copy_rate().SetLatency(latency); }

void Holder::BorrowDescriptors(size_t files) { impl_->store().BorrowDescriptors(files); }

void Holder::Verify() { impl_->Verify(); }

VerifyProgress Holder::verification() const { return impl_->Verification(); }

DeepLoad Holder::load() const { return impl_->Load(); }

uint64_t Holder::memory_bytes() const { return impl_->MemoryBytes(); }

const deep::DiskRoom& Holder::room() const { return impl_->room(); }
deep::DiskRoom& Holder::room() { return impl_->room(); }

std::vector<ShardId> Holder::ShardsKept() const { return impl_->ShardsKept(); }

Epoch Holder::EpochOf(ShardId shard) const { return impl_->EpochOf(shard); }

}  // namespace tercet
