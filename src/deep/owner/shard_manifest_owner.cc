#include "deep/owner/shard_manifest_owner.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "cluster/copies.h"
#include "deep/common/files.h"
#include "deep/common/install_check.h"

namespace tercet::deep {
namespace {

// A node that is in touch asks for its release once a second.
constexpr Duration kVerificationHoldsFor = 10s;

}  // namespace

ShardManifestOwner::ShardManifestOwner(ManifestOwnerParts& parts, ShardId shard, Placement placement, Epoch follows,
                                       Manifest committed, ManifestOwners::Hooks hooks)
    : parts_(parts),
      shard_(shard),
      placement_(std::move(placement)),
      hooks_(std::move(hooks)),
      latest_(std::move(committed)),
      publisher_(parts.runtime, parts.peers, shard, placement_, follows, latest_),
      deep_bytes_(BytesOf(latest_)),
      advance_(parts.runtime, [this] { Advance(); }),
      notify_(parts.runtime, [this] { hooks_.on_readable(); }) {
  parts_.manifest_owners[shard_] = this;
  OnKnowledgeChanged();
}

ShardManifestOwner::~ShardManifestOwner() {
  const auto entry = parts_.manifest_owners.find(shard_);
  if (entry != parts_.manifest_owners.end() && entry->second == this) parts_.manifest_owners.erase(entry);
}

void ShardManifestOwner::OnCommitted(const Manifest& manifest) {
  const Manifest& before = publisher_.committed();
  TERCET_CHECK(before.version <= manifest.version && manifest.version <= latest_.version);
  TERCET_CHECK(before.covered <= manifest.covered && manifest.covered <= latest_.covered);
  TERCET_CHECK(manifest.version < latest_.version || FilesOf(manifest) == FilesOf(latest_));
  publisher_.SetCommitted(manifest);
  deep_bytes_ = BytesOf(manifest);
  if (offer_ && offer_->info().upto <= manifest.covered) offer_ = nullptr;
  if (deletions_ && deletions_->info().upto <= manifest.covered) deletions_ = nullptr;
  OnKnowledgeChanged();
}

void ShardManifestOwner::Offer(std::shared_ptr<const Run> run) {
  if (!run || run == offer_ || run->info().upto <= publisher_.committed().covered) return;
  TERCET_CHECK(run->info().WellFormed() && run->info().after <= latest_.covered);
  offer_ = std::move(run);
  offer_resend_.Reset();
  advance_.Request();
}

void ShardManifestOwner::Load(RunInfo run, NodeId lender, Restoration then) {
  TERCET_CHECK(!loading());
  loan_ = std::make_unique<Loan>(Loan{std::move(run), lender, std::move(then)});
  offer_resend_.Reset();
  advance_.Request();
}

void ShardManifestOwner::SkipTo(LogIndex upto, const ShardTime& time) {
  if (upto <= latest_.covered) return;
  Manifest next = latest_;
  next.covered = upto;
  next.RaiseTimeTo(time);
  Append(std::move(next));
}

LogIndex ShardManifestOwner::readable() const {
  const Manifest& committed = publisher_.committed();
  return committed.runs.empty() ? committed.covered : publisher_.readable();
}

void ShardManifestOwner::Describe(ShardReport& report) const {
  report.files_copied = FilesCopied();
  report.whole_holders.clear();
  for (const Process& holder : publisher_.WholeHolders()) report.whole_holders.push_back(holder.node);
  report.former_holders = publisher_.committed().sources;
  for (const Process& holder : placement_.Holders()) std::erase(report.former_holders, holder.node);
  if (report.gaps) report.gaps->files = publisher_.FileGaps();
  report.deep_bytes = deep_bytes_;
  report.keeps_ms = publisher_.committed().keeps_ms;
  if (const uint64_t bytes = publisher_.UnfindableBytes(); bytes > 0) {
    report.waiting_for = fmt::format("{} bytes of deep files, some of which no node that is up can give", bytes);
  }
}

void ShardManifestOwner::OnHolderState(const Process& from, const HolderState& state) {
  if (publisher_.OnState(from, state)) OnKnowledgeChanged();
}

Verdict ShardManifestOwner::OnInstall(const Process& from, const Install& install) {
  const Verdict verdict = CheckInstall(placement_, latest_, from, install);
  if (verdict != Verdict::kAccepted) return verdict;
  if (!install.edit.new_files.empty()) publisher_.ExpectFiles(latest_.version + 1, install.synced_by);
  Manifest next = ApplyEdit(latest_, install.edit);
  if (install.edit.IsHandOff()) next.handed_over = next.covered;
  if (loan_ && install.edit.IsHandOff() && install.edit.output == loan_->run) next.restoration = loan_->then;
  AdvanceErasure(next, install.edit);
  // The merger lets go of its files on this.
  TERCET_CHECK(Settled(next, install.edit));
  TERCET_CHECK((next.covered > latest_.covered) == install.edit.IsHandOff());
  Append(std::move(next));
  return verdict;
}

// The holders that replaced the node may have lost their files since, so it goes only on what they have now.
bool ShardManifestOwner::OnAskRelease(const Process& from, const AskRelease& ask) {
  if (ask.outgrown) return OnOutgrown(from);
  // A controller that has lost etcd may not have heard of the node yet.
  if (Contains(WithHolders({}), from.node) || parts_.map.Find(from.node) == nullptr) return false;
  // This epoch may have ended unknown to us, and the node's last process may have been a holder in the next. A commit
  // from now on proves that there was no next epoch while that process ran.
  const auto probation = probations_.find(from.node);
  if (ask.restarted && (probation == probations_.end() || probation->second.incarnation != from.incarnation)) {
    probations_[from.node] = {from.incarnation, latest_.version + 1};
    AppendWithSource(from.node);
    return false;
  }
  if (Contains(publisher_.committed().sources, from.node) || Contains(latest_.sources, from.node)) return false;
  if (publisher_.UnfindableBytes() > 0 || !JustDropped(from.node)) {
    AppendWithSource(from.node);
    return false;
  }
  return CanSpare(from.node, publisher_.HeardHoldersOf(ask.restarted ? probation->second.version : 0));
}

// The commit that carries the demand also proves that this epoch still stood when the holder asked.
bool ShardManifestOwner::OnOutgrown(const Process& holder) {
  if (!placement_.HasHolder(holder) || !CanSpare(holder.node, publisher_.HeardHoldersOf(0))) {
    pleas_.erase(holder.node);
    return false;
  }
  const Instant now = parts_.runtime.Now();
  Plea& plea = pleas_[holder.node];
  if (now - std::exchange(plea.repeated_at, now) >= kVerificationHoldsFor || plea.version == 0) {
    plea.version = latest_.version + 1;
    publisher_.DemandVerification(plea.version);
    Append(latest_);
    return false;
  }
  std::vector<Process> sound = publisher_.HeardHoldersOf(plea.version);
  std::erase_if(sound, [&](const Process& other) { return !publisher_.VerifiedOnDemand(other, plea.version); });
  if (!CanSpare(holder.node, std::move(sound))) return false;
  pleas_.erase(holder.node);
  return true;
}

// The holders verify their copies when they see a new former holder, so what they said before no longer counts.
void ShardManifestOwner::AppendWithSource(NodeId node) {
  Manifest next = latest_;
  if (!Contains(next.sources, node)) {
    next.sources.push_back(node);
    verify_from_ = latest_.version + 1;
  }
  Append(std::move(next));
}

void ShardManifestOwner::Advance() {
  publisher_.Advance();
  SendOffer();
  if (offer_ && offer_->info().entries == 0 && offer_->info().upto > latest_.covered) {
    SkipTo(offer_->info().upto, offer_->info().logged());
    return;
  }
  std::vector<NodeId> sources = latest_.sources;
  std::erase_if(sources, [this, successors = Successors()](NodeId node) { return CanSpare(node, successors); });
  sources = WithHolders(std::move(sources));
  if (std::ranges::is_permutation(sources, latest_.sources)) return;
  for (const NodeId node : latest_.sources) {
    if (!Contains(sources, node)) dropped_at_[node] = parts_.runtime.Now();
  }
  Manifest next = latest_;
  next.sources = std::move(sources);
  Append(std::move(next));
}

void ShardManifestOwner::SendOffer() {
  if (!loading() && (!offer_ || offer_->info().entries == 0 || offer_->info().upto <= latest_.covered)) return;
  if (placement_.mergers.empty()) return;
  const NodeId merger = placement_.mergers.front().node;
  if (!offer_resend_.Due(parts_.runtime.Now(), parts_.peers.Suspected(merger))) return;
  deep::Offer offer{shard_, placement_.epoch, loading() ? loan_->run : offer_->info()};
  if (loading()) {
    offer.lender = loan_->lender;
  } else if (deletions_) {
    offer.deletions = deletions_->info();
  }
  parts_.peers.Send(merger, offer);
}

// A holder whose disk can't work is not waited for.
std::vector<Process> ShardManifestOwner::Successors() const {
  if (!NamesEveryHolder()) return {};
  const std::vector<Process> holders = placement_.Holders();
  const std::vector<Process> whole = publisher_.WholeHolders();
  std::vector<Process> sound;
  for (const Process& holder : holders) {
    if (Contains(whole, holder) && publisher_.Verified(holder, verify_from_)) {
      sound.push_back(holder);
    } else if (const NodeInfo* info = parts_.map.Find(holder.node); info == nullptr || !Disables(info->health_fault)) {
      return {};
    }
  }
  return sound;
}

bool ShardManifestOwner::JustDropped(NodeId former_holder) const {
  const auto dropped = dropped_at_.find(former_holder);
  return dropped != dropped_at_.end() && parts_.runtime.Now() - dropped->second < kVerificationHoldsFor;
}

// Holders in one zone don't replace a copy in another, however old it has grown, unless an operator removes its node.
bool ShardManifestOwner::CanSpare(NodeId node, std::vector<Process> sound) const {
  std::erase_if(sound, [node](const Process& holder) { return holder.node == node; });
  if (!SpanTwoMachines(sound)) return false;
  if (SpanTwoZones(sound)) return true;
  if (SpanTwoZones(placement_.Holders())) return false;
  const NodeInfo* info = parts_.map.Find(node);
  return info == nullptr || !info->keeps_last_copies || SameZone(info->process, sound.front());
}

bool ShardManifestOwner::FilesCopied() const {
  return NamesEveryHolder() &&
         publisher_.WholeHolders().size() == placement_.mergers.size() + placement_.backups.size();
}

// A holder that no committed manifest names could be released by the next epoch, as if it held nothing.
bool ShardManifestOwner::NamesEveryHolder() const {
  const std::vector<NodeId>& sources = publisher_.committed().sources;
  return WithHolders(sources).size() == sources.size();
}

std::vector<NodeId> ShardManifestOwner::WithHolders(std::vector<NodeId> sources) const {
  for (const Process& holder : placement_.Holders()) {
    if (!Contains(sources, holder.node)) sources.push_back(holder.node);
  }
  return sources;
}

void ShardManifestOwner::OnKnowledgeChanged() {
  parts_.reader.SetRoute(shard_, publisher_.Route());
  advance_.Request();
  notify_.Request();
}

void ShardManifestOwner::Append(Manifest manifest) {
  TERCET_CHECK(manifest.WellFormed() && manifest.covered >= latest_.covered);
  TERCET_CHECK(manifest.time >= latest_.time && manifest.salvaged == latest_.salvaged);
  manifest.version = latest_.version + 1;
  manifest.sources = WithHolders(std::move(manifest.sources));
  latest_ = manifest;
  hooks_.append(manifest);
}

}  // namespace tercet::deep
