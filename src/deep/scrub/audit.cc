#include "deep/scrub/audit.h"

#include <algorithm>

#include "deep/common/files.h"
#include "deep/common/messages.h"

namespace tercet::deep {
namespace {

// A solid-state disk needs a few reads in flight, and a core hashes about as fast as one read brings bytes.
constexpr size_t kAuditReadsAtOnce = 4;
// So that shards with a single file keep all of those busy.
constexpr size_t kAuditsAtOnce = kAuditReadsAtOnce + 1;
constexpr Duration kBetweenTurns = 1ms;
constexpr Duration kListTimeout = 2s;

}  // namespace

Auditor::Auditor(Runtime& runtime, Peers& peers, std::shared_ptr<FileStore> store, Callback<ShardId> on_change,
                 Function<uint64_t()> bytes_per_second)
    : runtime_(runtime),
      peers_(peers),
      store_(std::move(store)),
      scrubber_(runtime, store_, std::move(on_change), std::move(bytes_per_second), kAuditReadsAtOnce) {}

std::shared_ptr<const Auditor::Turn> Auditor::AwaitTurn(Task on_begun) {
  auto turn = std::make_shared<Turn>(Turn{.on_begun = std::move(on_begun)});
  line_.push_back(turn);
  Advance();
  return turn;
}

void Auditor::Advance() {
  if (line_.empty() || std::exchange(advancing_, true)) return;
  runtime_.After(kBetweenTurns, life_.Bind([this] { BeginNext(); }));
}

void Auditor::BeginNext() {
  advancing_ = false;
  std::erase_if(begun_, [](const auto& turn) { return turn.expired(); });
  for (size_t free = kAuditsAtOnce - begun_.size(); free > 0 && !line_.empty();) {
    const std::shared_ptr<Turn> turn = line_.front().lock();
    line_.pop_front();
    if (!turn) continue;
    --free;
    begun_.push_back(turn);
    turn->begun = true;
    turn->on_begun();
  }
}

void Audit::Demand() {
  demanded_ = true;
  Abandon();
}

void Audit::OnManifest(const Placement& placement, const Manifest& manifest) {
  std::vector<NodeId> former = manifest.sources;
  for (const Process& holder : placement.Holders()) std::erase(former, holder.node);
  // One that is a holder again gives nothing up.
  std::erase_if(releasing_, [&](NodeId node) { return Names(placement.Holders(), node); });
  bool anew = !pending();
  for (const NodeId node : former) {
    if (Contains(former_, node)) continue;
    anew = true;
    if (!Contains(releasing_, node)) releasing_.push_back(node);
  }
  if (anew) Abandon();
  former_ = std::move(former);
}

void Audit::Advance(const Manifest& manifest, const std::vector<FileInfo>& uncommitted, bool whole) {
  if (!job_ && !turn_) turn_ = auditor_.AwaitTurn([this] { AskFormerHolders(); });
  if (!job_ && turn_->begun && answers_due_ == 0) BeginReading(manifest, uncommitted);
  const auto marked = [this](const FileInfo& file) {
    const auto stored = auditor_.store().Find(shard_, file.id);
    return stored && stored->damaged();
  };
  if (!job_ || !whole || !job_->files.empty() || std::ranges::any_of(uncommitted, marked)) return;
  demanded_ = false;
  releasing_.clear();
  Abandon();
}

void Audit::AskFormerHolders() {
  Peers& peers = auditor_.peers();
  if (demanded_ || std::ranges::any_of(releasing_, [&peers](NodeId node) { return peers.Suspected(node); }))
    return on_change_();
  at_stake_.emplace();
  answers_due_ = releasing_.size();
  for (const NodeId node : releasing_) {
    peers.Call(node, ListFiles{shard_}, kListTimeout, attempt_.Bind([this](const Result<std::vector<FileId>>& files) {
      if (!files) at_stake_.reset();
      if (at_stake_) at_stake_->insert(files->begin(), files->end());
      if (--answers_due_ == 0) on_change_();
    }));
  }
}

void Audit::BeginReading(const Manifest& manifest, const std::vector<FileInfo>& uncommitted) {
  std::vector<FileInfo> files = FilesOf(manifest);
  files.insert(files.end(), uncommitted.begin(), uncommitted.end());
  std::erase_if(files, [this](const FileInfo& file) {
    return (at_stake_ && !at_stake_->contains(file.id)) || !FindSound(auditor_.store(), shard_, file);
  });
  at_stake_.reset();
  job_ = auditor_.scrubber().Check(shard_, files, [this] {
    EndTurn();
    on_change_();
  });
}

void Audit::EndTurn() {
  if (std::exchange(turn_, nullptr)) auditor_.Advance();
}

void Audit::Abandon() {
  EndTurn();
  attempt_.Reset();
  answers_due_ = 0;
  at_stake_.reset();
  job_.reset();
}

void Audit::Reset() {
  demanded_ = false;
  former_.clear();
  releasing_.clear();
  Abandon();
}

}  // namespace tercet::deep
