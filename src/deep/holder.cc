#include "deep/holder.h"

#include "base/by_shard.h"
#include "deep/file_server.h"
#include "deep/files.h"
#include "deep/mirror.h"
#include "deep/read_server.h"

namespace tercet {

class Holder::Impl {
 public:
  Impl(Runtime& runtime, const Settings& settings, Peers& peers, const ClusterMap& map,
       const std::shared_ptr<FileStore>& store, Callback<ShardId> on_tree)
      : settings_(settings),
        copy_rate_(settings.copy_bytes_per_second),
        scrubber_(runtime, store, Refresher()),
        file_server_(runtime, peers, store, copy_rate_, scrubber_),
        puller_(runtime, settings_, peers, store, copy_rate_, Refresher()),
        merges_(runtime, settings_, [this](ShardId shard) { MirrorOf(shard).OnMergeEnded(); }),
        intake_(Refresher()),
        remote_(runtime, peers, map, settings.request_timeout),
        reads_(runtime, peers, remote_,
               {[this](const deep::DeepQuery& query) { return FindTree(query); }, Refresher()}),
        saved_(runtime, Refresher()),
        parts_{runtime, settings_,          peers, map, store, puller_, merges_, intake_, remote_,
               saved_,  std::move(on_tree), {}},
        ticker_(runtime, deep::kTick, [this] { Tick(); }) {
    for (const ShardId shard : store->Shards()) MirrorOf(shard).Restore(std::nullopt);
    for (auto& [shard, saved] : saved_.Load()) MirrorOf(shard).Restore(std::move(saved));
    // At a random phase, so that nodes neither scrub together nor put it off for ever by restarting.
    const auto period = static_cast<uint64_t>(std::max<Duration>(settings.scrub_every, 1ns).count());
    next_scrub_ = runtime.Now() + Duration(runtime.Random() % period);
    Listen(peers);
  }

  const deep::Mirror* Find(ShardId shard) const { return mirrors_.Find(shard); }

  deep::ReadServer& reads() { return reads_; }
  deep::CopyRate& copy_rate() { return copy_rate_; }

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

  std::vector<ShardId> ShardsKept() const {
    std::vector<ShardId> shards = mirrors_.ids();
    std::erase_if(shards, [this](ShardId shard) { return !Find(shard)->kept(); });
    return shards;
  }

 private:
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

  Result<std::shared_ptr<const deep::Tree>> FindTree(const deep::DeepQuery& query) const {
    const deep::Mirror* mirror = Find(query.shard);
    if (mirror == nullptr) return Fail(Code::kUnavailable, "this node does not hold the shard");
    return mirror->trees().Find(query);
  }

  void Tick() {
    copy_rate_.Adjust();
    puller_.Tick();
    merges_.Tick();
    const std::set<ShardId> restless = std::exchange(parts_.restless, {});
    for (const ShardId shard : restless) MirrorOf(shard).Tick();
    mirrors_.ForEachInTurn([&restless](ShardId shard, deep::Mirror& mirror) {
      if (!restless.contains(shard)) mirror.Tick();
    });
    // With no merge to wait for, holding hand-offs back would gain nothing.
    intake_.Tick(merges_.idle() ? 0 : deep::Strain(merges_.bulk(), settings_.top_bytes), merges_.TakeProgress());
    if (!scrubber_.sweeping()) ContinueScrub();
  }

  // A shard at a time, since to list all the files would hold up the loop.
  void ContinueScrub() {
    if (unscrubbed_.empty() && parts_.runtime.Now() >= next_scrub_) {
      next_scrub_ = parts_.runtime.Now() + settings_.scrub_every;
      unscrubbed_ = ShardsKept();
    }
    if (unscrubbed_.empty()) return;
    std::deque<deep::Scrubber::Item> items;
    for (; !unscrubbed_.empty() && items.size() < kScrubbedAtOnce; unscrubbed_.pop_back()) {
      const Manifest* manifest = MirrorOf(unscrubbed_.back()).manifest();
      if (manifest == nullptr) continue;
      for (const FileInfo& file : deep::FilesOf(*manifest)) items.push_back({unscrubbed_.back(), file});
    }
    if (!items.empty()) scrubber_.Sweep(std::move(items), settings_.scrub_every / 2);
  }

  static constexpr size_t kScrubbedAtOnce = 1000;

  Settings settings_;
  deep::CopyRate copy_rate_;
  deep::Scrubber scrubber_;
  deep::FileServer file_server_;
  deep::Puller puller_;
  deep::MergePool merges_;
  deep::Intake intake_;
  deep::RemoteReader remote_;
  deep::ReadServer reads_;
  deep::SavedManifests saved_;
  deep::HolderParts parts_;
  ByShard<deep::Mirror> mirrors_;
  Instant next_scrub_;
  std::vector<ShardId> unscrubbed_;
  Ticker ticker_;
  Lifetime life_;
};

Holder::Holder(Runtime& runtime, const Settings& settings, Peers& peers, const ClusterMap& map,
               std::shared_ptr<FileStore> durable, Callback<ShardId> on_tree)
    : impl_(std::make_unique<Impl>(runtime, settings, peers, map, std::move(durable), std::move(on_tree))) {}

Holder::~Holder() = default;

std::optional<LogIndex> Holder::Covered(ShardId shard, const Descent& descent) const {
  const deep::Mirror* mirror = impl_->Find(shard);
  const deep::Tree* tree = mirror != nullptr ? mirror->trees().newest() : nullptr;
  if (tree == nullptr || !descent.Includes(tree->mark.version)) return std::nullopt;
  return tree->mark.covered;
}

UnixMs Holder::TimeCovered(ShardId shard) const {
  return Covered(shard) ? impl_->Find(shard)->trees().newest()->time : 0;
}

std::optional<Manifest> Holder::LastManifest(ShardId shard) const {
  const deep::Mirror* mirror = impl_->Find(shard);
  if (mirror == nullptr || mirror->manifest() == nullptr) return std::nullopt;
  return *mirror->manifest();
}

std::optional<Manifest> Holder::LastWholeManifest(ShardId shard) const {
  return Covered(shard) ? std::optional(impl_->Find(shard)->trees().newest()->Outline()) : std::nullopt;
}

DeepReader Holder::Reader(ShardId shard, const Descent& descent) {
  return [&reads = impl_->reads(), shard, descent = descent.since != 0 ? std::optional(descent) : std::nullopt](
             Query query, LogIndex oldest, LogIndex newest, AnswerCallback done) {
    reads.Read({shard, std::move(query), oldest, newest, descent}, std::move(done));
  };
}

void Holder::SetLiveLatency(Duration latency) { impl_->copy_rate().SetLatency(latency); }

DeepLoad Holder::load() const { return impl_->Load(); }

std::vector<ShardId> Holder::ShardsKept() const { return impl_->ShardsKept(); }

}  // namespace tercet
