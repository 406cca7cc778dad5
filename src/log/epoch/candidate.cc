#include "log/epoch/candidate.h"

#include <fmt/format.h>

#include <algorithm>

#include "log/epoch/watermark_gossip.h"

namespace tercet {
namespace {

// A seal waits for a sync, which may be slow. So it is repeated in case it was lost, but any answer counts.
constexpr Duration kRepeatSealAfter = 500ms;
constexpr Duration kSealTimeout = 30s;
constexpr Duration kRelayAfter = 2s;
constexpr Duration kUsefulAnswerWait = 1s;
// A member that comes back has log and top that others would have to copy and replay. The controller gets this long to
// give it its place again.
constexpr Duration kRecallWait = 200ms;
constexpr Duration kStuckAfter = 1500ms;
constexpr Duration kSalvageWait = 2s;
// A seal names so many of the latest abandoned proposals unasked, which saves the parties a second sync.
constexpr ptrdiff_t kAbandonedPerSeal = 4;

bool HasLog(const SealedEpoch& sealed) {
  return std::ranges::any_of(sealed.replies, [](const auto& reply) { return reply.second.holding.end != 0; });
}

}  // namespace

Candidate::Candidate(LogContext& context, ShardId shard, const std::optional<Placement>& active, Proposal proposal,
                     Hooks hooks, std::set<Epoch> abandoned, WatermarkCheck::Words marks)
    : context_(context),
      shard_(shard),
      proposal_(std::move(proposal)),
      hooks_(std::move(hooks)),
      began_(context.runtime.Now()),
      abandoned_(std::move(abandoned)),
      watermark_check_(std::move(marks)) {
  if (active) Learn(*active, true);
  if (const auto& remembered = context_.store.memory(shard).active) Learn(*remembered, true);
  if (proposal_.unsettled) Learn(*proposal_.unsettled, false);
  preparing_ = hooks_.prepare_move && IsPlannedMove();
  context_.runtime.Post(life_.Bind([this] {
    if (!preparing_) return Tick();
    hooks_.prepare_move(parent()->second.placement.owner().node, life_.Bind([this] { StopPreparing(); }));
  }));
}

// Whether the shard serves well on another node, so that a wait costs its clients nothing.
bool Candidate::IsPlannedMove() const {
  if (!proposal_.await_owner || proposal_.waiver != Waiver::kNone || parent() == epochs_.end()) return false;
  const Placement& active = parent()->second.placement;
  const auto well = [this](const Process& process) {
    const NodeInfo* node = context_.map.Find(process.node);
    return node != nullptr && node->up && node->process == process && node->health_fault == HealthFault::kNone &&
           !context_.peers.Suspected(process.node);
  };
  // An earlier proposal may have sealed it.
  const bool first_try = proposal_.next.epoch.number == active.epoch.number + 1;
  return first_try && active.owner().node != context_.peers.self().node && std::ranges::all_of(active.members, well) &&
         !active.mergers.empty() && well(active.mergers.front());
}

void Candidate::StopPreparing() {
  if (!std::exchange(preparing_, false)) return;
  began_ = context_.runtime.Now();
  Tick();
}

void Candidate::Learn(const Placement& placement, bool activated) {
  if (placement.epoch == proposal_.next.epoch && !activated) return;
  if (placement.epoch >= proposal_.next.epoch) outbid_by_ = std::max(outbid_by_, placement.epoch.number);
  if (placement.members.empty() || (!activated && abandoned_.contains(placement.epoch))) return;
  SealedEpoch& sealed = epochs_.try_emplace(placement.epoch, SealedEpoch{placement}).first->second;
  sealed.activated |= activated;
  sealed.assurance = proposal_.assurance;
}

void Candidate::Tick() {
  if (preparing_) return IsPlannedMove() ? void() : StopPreparing();
  SendSeals();
  Decide();
  TellOfAbandoned();
}

void Candidate::SendSeals() {
  if (decided_ || outbid_by_ != 0) return;
  for (auto it = salvages() ? epochs_.cbegin() : parent(); it != epochs_.end(); ++it) {
    for (const Process& party : PartiesTo(it->second.placement)) SendSeal(it->first, party);
    if (!salvages()) continue;
    for (const auto& [id, node] : context_.map.nodes) {
      if (node.up && node.role != Role::kMerge) SendSeal(it->first, Process{id});
    }
  }
}

void Candidate::SendSeal(Epoch epoch, const Process& member) {
  Instant& ask_at = ask_at_[{epoch, member.node}];
  const Instant now = context_.runtime.Now();
  if (epochs_.at(epoch).replies.contains(member.node) || now < ask_at) return;
  if (ask_at != Instant() && context_.peers.LongReplyArriving(member.node)) return;
  ask_at = now + kRepeatSealAfter;
  context_.runtime.Count("log.seals_sent");
  Seal seal{shard_, epoch, member.incarnation, proposal_.next, salvages()};
  seal.parties = IncarnationsIn(epochs_.at(epoch).placement);
  for (const Epoch old : abandoned_ | std::views::reverse | std::views::take(kAbandonedPerSeal))
    seal.abandoned.push_back(old);
  const NodeId node = member.node;
  context_.peers.Call(node, seal, kSealTimeout, life_.Bind([this, epoch, node](Result<SealReply> reply) {
    ask_at_.erase({epoch, node});
    if (reply) OnReply(epoch, node, std::move(*reply));
  }));
  Instant& relay_at = relay_at_.try_emplace({epoch, node}, now + kRelayAfter).first->second;
  Relays& relays = context_.fetcher.relays();
  if (now < relay_at || !MayRelaySeals() || !relays.WorthTrying(node)) return;
  relay_at = now + kRelayAfter;
  relays.Call(node, seal, kSealTimeout, life_.Bind([this, epoch, node](Result<SealReply> reply) {
    if (reply) OnReply(epoch, node, std::move(*reply));
  }));
}

// An owner that reaches too few nodes to serve must not end an epoch that still can, unless an operator has given it
// up.
bool Candidate::MayRelaySeals() const {
  if (salvages()) return true;
  const SealedEpoch& active = parent()->second;
  const auto takes_part = [&](const Process& process) {
    const NodeInfo* node = context_.map.Find(process.node);
    return node != nullptr && node->up && node->process == process && !active.replies.contains(process.node);
  };
  return !takes_part(active.placement.owner()) || std::ranges::count_if(active.placement.members, takes_part) < 2;
}

void Candidate::OnReply(Epoch epoch, NodeId node, SealReply reply) {
  if (!epochs_.contains(epoch) || epochs_.at(epoch).replies.contains(node)) return;
  if (reply.promised > proposal_.next.epoch) outbid_by_ = std::max(outbid_by_, reply.promised.number);
  const size_t known = epochs_.size();
  if (reply.memory.active) Learn(*reply.memory.active, true);
  std::vector<Epoch>& remembered = remembered_[node] = {};
  for (const Placement& proposal : reply.memory.proposals) {
    Learn(proposal, false);
    remembered.push_back(proposal.epoch);
  }
  if (reply.holding.opening && !reply.holding.opening->well_formed()) return;
  SealedEpoch& sealed = epochs_.at(epoch);
  if (reply.holding.activated && !std::exchange(sealed.activated, true))
    context_.runtime.Count("log.found_later_epoch");
  const bool left_out = !Names(proposal_.next.members, node) ||
                        (node == sealed.placement.owner().node && node != context_.peers.self().node);
  if (left_out && Names(sealed.placement.members, node) && reply.same_disk && !reply.same_process &&
      context_.runtime.Now() - began_ > kRecallWait) {
    not_before_ = context_.runtime.Now() + kRecallWait;
  }
  // This node may have missed that record, and may serve before it has fetched it.
  UnixMs& second = context_.tracks[shard_].second;
  second = std::max(second, reply.second);
  const std::vector<SyncWatermark> marks = std::move(reply.marks);
  sealed.replies[node] = std::move(reply);
  HearMarks(node, marks);
  const bool learned = epochs_.size() != known;
  DropAbandoned();
  if (learned) SendSeals();
  Decide();
}

// A party that is contradicted is told so, and then knows it even when the keeper is away.
void Candidate::HearMarks(NodeId keeper, const std::vector<SyncWatermark>& marks) {
  if (const NodeInfo* info = context_.map.Find(keeper)) watermark_check_.Hear(info->process, marks);
  for (auto& [epoch, sealed] : epochs_) {
    for (const SyncWatermark& proof : watermark_check_.Contradict(sealed)) {
      context_.runtime.Count("log.party_contradicted");
      context_.peers.Call(proof.node, TellMarks{{proof}}, kSealTimeout, [](const Result<TellMarks::Reply>&) {});
    }
  }
}

void Candidate::DropAbandoned() {
  const auto from = parent();
  if (from == epochs_.end()) return;
  const SealedEpoch* only_parent = &from->second;
  for (auto it = std::next(from); it != epochs_.end();) {
    if (IsAbandoned(it->second, only_parent)) {
      context_.runtime.Count("log.proposal_abandoned");
      abandoned_.insert(it->first);
      it = epochs_.erase(it);
      continue;
    }
    // It may yet prove to have been active, and so the parent of the later ones.
    if (!IsFenced(it->second)) only_parent = nullptr;
    ++it;
  }
}

// While a shard waits, its proposals would otherwise pile up, and each new one would have to seal them all.
void Candidate::TellOfAbandoned() {
  if (decided_ || remembered_.empty() || parent() == epochs_.end()) return;
  for (auto& [node, remembered] : remembered_) {
    Seal seal{.shard = shard_, .epoch = parent()->first, .proposal = proposal_.next};
    std::erase_if(remembered, [&](Epoch epoch) {
      if (abandoned_.contains(epoch)) seal.abandoned.push_back(epoch);
      return abandoned_.contains(epoch);
    });
    if (!seal.abandoned.empty()) context_.peers.Call(node, seal, kSealTimeout, [](const Result<SealReply>&) {});
  }
}

bool Candidate::CertainToBeFound() const {
  return std::all_of(parent(), epochs_.cend(), [](const auto& entry) { return IsCertainToBeFound(entry.second); });
}

// Without the old owner's seal its writes in flight end as uncertain. And a broken tail can be copied or left out only
// with the last member's answer. One machine's word is the last resort.
bool Candidate::AwaitsUsefulAnswer(const SealedEpoch& parent) const {
  if (context_.runtime.Now() - began_ >= kUsefulAnswerWait) return false;
  if (HolderOfBrokenTail(parent) && !Silent(parent).empty()) return true;
  const auto awaited = [&](const Process& member) {
    const NodeInfo* node = context_.map.Find(member.node);
    // One that is being replaced may be the very cause of the change.
    const bool worth_it = parent.placement.OnTwoMachines() || Contains(proposal_.next.members, member);
    return worth_it && !parent.replies.contains(member.node) && node != nullptr && node->up &&
           !context_.peers.Suspected(member.node);
  };
  if (!IsCertainToBeFound(parent) && std::ranges::any_of(parent.placement.members, awaited)) return true;
  const Process& owner = parent.placement.owner();
  const bool alive = owner == context_.peers.self() || (proposal_.await_owner && !context_.peers.Suspected(owner.node));
  return alive && !parent.replies.contains(owner.node);
}

void Candidate::Decide() {
  if (decided_) return;
  if (outbid_by_ != 0) {
    decided_ = true;
    context_.runtime.Count("log.outbid");
    return hooks_.on_outbid();
  }
  if (!salvages()) AskBystanders();
  std::optional<Opening> opening = salvages() ? DecideSalvage() : MayOpen(Facts()).opening;
  if (!opening) return;
  if (const auto from = parent(); !salvages() && from != epochs_.end()) {
    if (AwaitsUsefulAnswer(from->second) || context_.runtime.Now() < not_before_) return;
  }
  opening->salvaged = salvages();
  decided_ = true;
  hooks_.on_decided(std::move(*opening));
}

OpeningFacts Candidate::Facts() const {
  OpeningFacts facts{.epochs = epochs_,
                     .proposal = proposal_,
                     .marks = watermark_check_,
                     .reached = commit_probe_.reached(),
                     .trusts_disks = TrustsDisks(context_.map.settings),
                     .silent_but_up = SilentButUp()};
  for (const Placement* placement : EpochsInDoubt(epochs_)) {
    for (const NodeId holder : commit_probe_.Awaited(*placement)) {
      if (!Contains(facts.bystanders, holder)) facts.bystanders.push_back(holder);
      facts.bystander_in_reach |= !context_.peers.Suspected(holder);
    }
  }
  return facts;
}

void Candidate::AskBystanders() {
  for (const Placement* placement : EpochsInDoubt(epochs_)) {
    for (const NodeId holder : commit_probe_.Awaited(*placement)) commit_probe_.Ask(holder, *placement);
  }
}

std::vector<NodeId> Candidate::SilentButUp() const {
  std::vector<NodeId> nodes;
  for (auto it = parent(); it != epochs_.end(); ++it) {
    for (const NodeId id : Silent(it->second)) {
      const NodeInfo* node = context_.map.Find(id);
      if (node != nullptr && node->up && !Contains(nodes, id)) nodes.push_back(id);
    }
  }
  return nodes;
}

// If every node is back on a copy that is older than etcd, the latest epoch has no log anywhere, but an earlier one
// has.
const SealedEpoch& Candidate::LatestWithLog() const {
  static const SealedEpoch kNone;
  for (auto it = epochs_.rbegin(); it != epochs_.rend(); ++it) {
    if (it->second.activated && HasLog(it->second)) return it->second;
  }
  return parent() != epochs_.end() ? parent()->second : kNone;
}

// Any node may have records of earlier epochs, so each must answer for every one back to the latest with a log.
std::vector<NodeId> Candidate::UnheardLogs() const {
  std::vector<NodeId> nodes = SilentButUp();
  for (auto it = epochs_.rbegin(); it != epochs_.rend(); ++it) {
    const SealedEpoch& asked = it->second;
    if (!asked.activated) continue;
    for (const auto& [id, node] : context_.map.nodes) {
      const bool able = node.up && node.role != Role::kMerge && !Disables(node.health_fault);
      if (able && !asked.replies.contains(id) && !Contains(nodes, id)) nodes.push_back(id);
    }
    if (HasLog(asked)) break;
  }
  return nodes;
}

std::optional<Opening> Candidate::DecideSalvage() {
  if (context_.runtime.Now() - began_ < kSalvageWait || !UnheardLogs().empty()) return std::nullopt;
  const SealedEpoch& parent = LatestWithLog();
  // A recall that began before a holder came up has not asked it.
  std::vector<Process> holders;
  for (const auto& [id, node] : context_.map.nodes) {
    if (node.up && node.role != Role::kWrite) holders.push_back(node.process);
  }
  const bool all_asked =
      std::ranges::all_of(holders, [this](const Process& one) { return Contains(recalled_from_, one); });
  recalled_from_ = std::move(holders);
  if (std::exchange(recalled_for_, parent.placement.epoch) != parent.placement.epoch || !all_asked) {
    recalled_.reset();
    recall_.Reset();
    recall_at_ = {};
  }
  if (!recalled_ && context_.runtime.Now() >= recall_at_) {
    recall_at_ = context_.runtime.Now() + kSalvageWait;
    hooks_.recall_checkpoint(LastCheckpoint(parent), IndexesLeft(parent),
                             recall_.Bind([this](Checkpoint checkpoint) { recalled_ = std::move(checkpoint); }));
  }
  if (!recalled_) return std::nullopt;
  context_.runtime.Count("log.salvaged");
  return Salvage(parent, *recalled_, proposal_.next);
}

std::string Candidate::NamesOf(const std::vector<NodeId>& nodes) const {
  std::vector<std::string> names;
  for (const NodeId id : nodes) {
    const NodeInfo* node = context_.map.Find(id);
    names.push_back(node != nullptr ? node->name : "a node that is no longer listed");
  }
  return fmt::to_string(fmt::join(names, " and "));
}

void Candidate::Describe(ShardReport& report) const {
  if (decided_ || context_.runtime.Now() - began_ < kStuckAfter) return;
  const OpeningVerdict verdict = MayOpen(Facts());
  if (verdict.opening) return;
  report.needs = verdict.needs;
  report.needs_no_operator = verdict.needs_no_operator;
  report.waiting_for = WordsFor(verdict);
  if (!watermark_check_.contradicted().empty()) {
    report.waiting_for +=
        fmt::format(". Peers know that {} had synced more of the log than is there now, as on old images",
                    NamesOf(watermark_check_.contradicted()));
  }
  if (salvages()) report.waiting_for = WhatSalvageAwaits();
  if (proposal_.waiver == Waiver::kSilence && !SilentButUp().empty()) report.waiting_for = AnswersOf(SilentButUp());
}

std::string Candidate::WhatSalvageAwaits() const {
  std::vector<NodeId> nodes = UnheardLogs();
  for (const auto& [id, node] : context_.map.nodes) {
    if (node.up && node.role != Role::kWrite && context_.peers.Suspected(id) && !Contains(nodes, id))
      nodes.push_back(id);
  }
  if (nodes.empty()) return "its salvage, which asks every merge node and backup that is up";
  return AnswersOf(nodes);
}

std::string Candidate::AnswersOf(const std::vector<NodeId>& nodes) const {
  std::string health_faults;
  for (const NodeId id : nodes) {
    if (const NodeInfo* node = context_.map.Find(id); node != nullptr && Disables(node->health_fault))
      health_faults += fmt::format("{} can't work: {}. ", node->name, TextOf(node->health_fault).cause);
  }
  return fmt::format(
      "{} to answer {}, as a salvage gives up nothing that a node that is up may have. {}Mend {}, or stop the node "
      "and salvage again",
      NamesOf(nodes), NamesOf({context_.peers.self().node}), health_faults,
      health_faults.empty() ? "the link" : "that");
}

std::string Candidate::WordsFor(const OpeningVerdict& verdict) const {
  const std::string names = NamesOf(verdict.nodes);
  switch (verdict.obstacle) {
    using enum OpeningVerdict::Obstacle;
    case kSilentParties:
      return verdict.needs == Waiver::kSilence
                 ? fmt::format("{} to come back. If it is gone for good, {}", names, kPlainSalvage)
                 : fmt::format("{} to come back, as the latest writes may be known only there", names);
    case kLostDisk:
      return fmt::format(
          "a member's lost disk ({}), since another has restarted and can't prove that it kept all that the two "
          "shared. "
          "If the disk is gone for good, {}",
          names, kPlainSalvage);
    case kSilentBystanders:
      return fmt::format(
          "{} to answer, as it may know of later writes than the restarted members have. If it stays out of reach, {}",
          names, kPlainSalvage);
    case kOldImages:
      return "a disk with the end of its log: it is known to have committed more than its members now have, as if they "
             "ran on old images";
    case kLostLog:
      return "a disk with the end of its log: too many of its members have lost theirs" +
             (names.empty() ? "" : " (" + names + ")");
    case kNone:
      break;
  }
  return "";
}

}  // namespace tercet
