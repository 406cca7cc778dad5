#include "control/lease/lease_watch.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace tercet::control {
namespace {

constexpr Duration kConferEvery = 1s;
constexpr Duration kAnswerTimeout = 3s;
constexpr Duration kReportingWithin = 4 * kReportInterval;
// A node that has no leader gets a majority's votes more often than this.
constexpr Duration kStillRenewedWithin = 15s;
// Stands for the nodes that etcd has forgotten.
constexpr Process kUnlisted;

}  // namespace

LeaseWatch::LeaseWatch(Runtime& runtime, Peers& peers, Parts parts, Callback<const NodeInfo&> recalled)
    : runtime_(runtime), peers_(peers), parts_(parts), recalled_(std::move(recalled)), began_(runtime.Now()) {
  for (const auto& [id, node] : parts.roster.nodes()) {
    TakeSeat(node.info(), node.record.site);
    for (const Process& process : node.record.ended) ended_[process] = began_;
  }
}

void LeaseWatch::Open() {
  const ControllerState& own = parts_.lease_granter.controller_state();
  began_blank_ = own.cluster_id != parts_.cluster.cluster_id;
  if (began_blank_) return;
  remembers_ = true;
  Recall(own.nodes);
  TakeMarks(own.marks);
}

void LeaseWatch::NoteRemembered() {
  if (!std::exchange(remembers_, true)) confer_at_ = {};
}

bool LeaseWatch::KeepNew(uint64_t cluster_id) {
  if (parts_.lease_granter.controller_state().cluster_id != cluster_id)
    parts_.lease_granter.Keep({.cluster_id = cluster_id, .nodes = NodeList()});
  return parts_.lease_granter.stored();
}

void LeaseWatch::Recall(std::vector<NodeInfo> nodes) {
  for (NodeInfo& node : nodes) {
    recalled_at_[node.process.node] = std::exchange(node.address, {});
    recalled_(node);
  }
}

std::vector<NodeInfo> LeaseWatch::NodeList() const {
  std::vector<NodeInfo> nodes;
  for (const auto& [id, node] : parts_.roster.nodes()) {
    nodes.push_back(node.info());
    if (node.record.placeholder && recalled_at_.contains(id)) nodes.back().address = recalled_at_.at(id);
  }
  std::ranges::sort(nodes, {}, [](const NodeInfo& node) { return node.process.node; });
  return nodes;
}

bool LeaseWatch::AwaitsList() const {
  const auto tried = [](const auto& entry) { return entry.second.tried; };
  return began_blank_ && !std::ranges::all_of(colleagues_, tried);
}

std::vector<std::string> LeaseWatch::UnheardControllers() const {
  std::vector<std::string> addresses;
  for (const auto& [address, colleague] : colleagues_) {
    if (!colleague.ever_answered) addresses.push_back(address);
  }
  return addresses;
}

// No salvage has given up a node that has run on under an earlier leader's lease. But one may have been cut off and
// replaced, so it takes them all.
void LeaseWatch::WeighLease(const CheckIn& check_in) {
  if (!check_in.leased || check_in.lease_lapsed || check_in.map_version.term == 0 ||
      check_in.cluster_id != parts_.cluster.cluster_id)
    return;
  ran_on_.insert(check_in.node.process.node);
  const auto missing = [this](const auto& entry) {
    return entry.second.info().role == Role::kWrite && !ran_on_.contains(entry.first);
  };
  if (parts_.cluster.knows_all_nodes && std::ranges::none_of(parts_.roster.nodes(), missing)) NoteRemembered();
}

std::optional<Process> LeaseWatch::NoteProcess(const CheckIn& check_in) {
  if (!remembers_) WeighLease(check_in);
  // An etcd that was copied lists the original's controllers, so only nodes that report here say whom to ask.
  for (const Address& address : check_in.controllers) {
    if (colleagues_.try_emplace(ToString(address), Colleague{address}).second) confer_at_ = {};
  }
  return TakeSeat(check_in.node, check_in.site);
}

// A closed port or a new process under the same name proves nothing, since a cut can look like either. But only one
// process can have an address on one boot of one host.
std::optional<Process> LeaseWatch::TakeSeat(const NodeInfo& info, const std::optional<Site>& site) {
  const uint64_t kernel = site ? site->kernel : 0;
  if (kernel == 0) return {};
  const Seat former = std::exchange(seats_[ToString(info.address)], {kernel, info.process});
  if (former.kernel != kernel || former.process == info.process) return {};
  ended_[former.process] = runtime_.Now();
  ended_.erase(info.process);
  return former.process;
}

std::optional<LeaseGrant> LeaseWatch::Grant(const CheckIn& check_in) {
  const Instant now = runtime_.Now();
  if (!remembers_ || check_in.node.role != Role::kWrite || now - parts_.election.renewed_at() > kLongestLeaderOverlap)
    return {};
  if (parts_.lease_granter.controller_state().cluster_id != parts_.cluster.cluster_id || confer_at_ == Instant{})
    Tick();
  renewals_[check_in.node.process] = {now, check_in.marks_seen};
  return parts_.lease_granter.GrantFor(check_in.marks_seen);
}

void LeaseWatch::Mark(const std::vector<ShardId>& ids) {
  ControllerState news{parts_.cluster.cluster_id};
  for (const ShardId id : ids) news.marks.Raise(id, parts_.shards.GiveUpEpochs(id));
  parts_.lease_granter.Keep(news);
  confer_at_ = runtime_.Now();
}

void LeaseWatch::TakeMarks(const EpochFloors& marks) {
  const size_t count = std::min(marks.by_shard.size(), parts_.shards.all().size());
  for (ShardId id = 0; id < count; ++id) parts_.shards.NoteGivenUp(id, marks.Of(id));
}

// Controller states

const OrderBook& LeaseWatch::KeptOrders() const {
  static const OrderBook kNone;
  const ControllerState& kept = parts_.lease_granter.controller_state();
  return kept.cluster_id == parts_.cluster.cluster_id ? kept.orders : kNone;
}

bool LeaseWatch::SharesOrders() const {
  if (!remembers_) return false;
  if (KeptOrders() != parts_.roster.orders()) return true;
  const auto behind = [this](const auto& entry) {
    const Colleague& colleague = entry.second;
    return !colleague.tried || (colleague.last && colleague.last->stamp != parts_.lease_granter.stamp());
  };
  return runtime_.Now() - orders_changed_at_ < kAnswerTimeout &&
         (!Stored() || std::ranges::any_of(colleagues_, behind));
}

void LeaseWatch::Tick() {
  const Instant now = runtime_.Now();
  if (remembers_ && KeptOrders() != parts_.roster.orders()) confer_at_ = orders_changed_at_ = now;
  if (now < confer_at_) return;
  confer_at_ = now + kConferEvery;
  std::erase_if(renewals_, [now](const auto& entry) { return now - entry.second.at > kOwnerLeaseWait; });
  std::erase_if(ended_, [now](const auto& entry) { return now - entry.second > kOwnerLeaseWait; });
  if (remembers_) KeepNodeList();
  for (auto& [name, colleague] : colleagues_) ConferWith(colleague);
}

void LeaseWatch::KeepNodeList() {
  const ControllerState& kept = parts_.lease_granter.controller_state();
  ControllerState news{parts_.cluster.cluster_id};
  bool more_marks = false;
  for (const Shard& shard : parts_.shards.all()) {
    news.marks.Raise(shard.record.shard, shard.record.given_up);
    more_marks |= shard.record.given_up > kept.marks.Of(shard.record.shard);
  }
  news.nodes = NodeList();
  news.orders = parts_.roster.orders();
  const auto same = [](const NodeInfo& a, const NodeInfo& b) {
    return a.process.node == b.process.node && a.address == b.address;
  };
  if (more_marks || news.orders != kept.orders || kept.cluster_id != news.cluster_id ||
      !std::ranges::equal(news.nodes, kept.nodes, same))
    parts_.lease_granter.Keep(news);
}

void LeaseWatch::ConferWith(Colleague& colleague) {
  if (std::exchange(colleague.asking, true)) return;
  Confer confer = parts_.lease_granter.Greeting();
  if (remembers_ && (!colleague.last || colleague.last->stamp != confer.stamp))
    confer.news = parts_.lease_granter.controller_state();
  peers_.Call(
      peers_.Alias(colleague.address), confer, kAnswerTimeout,
      life_.Bind([this, &colleague](Result<Confer::Reply> reply) { OnConferred(colleague, std::move(reply)); }));
}

void LeaseWatch::OnConferred(Colleague& colleague, Result<Confer::Reply> reply) {
  colleague.asking = false;
  colleague.tried = true;
  colleague.last.reset();
  colleague.voted_at.clear();
  if (!reply) return;
  const bool first = !std::exchange(colleague.ever_answered, true);
  if (std::optional<ControllerState> had = std::exchange(reply->had, {});
      had && had->cluster_id == parts_.cluster.cluster_id) {
    // It may have been away for long, so its list counts only for a leader that had none, or after a rebuild.
    if (first && (began_blank_ || parts_.cluster.lacks_lists)) Recall(had->nodes);
    NoteRemembered();
    had->nodes.clear();
    parts_.lease_granter.Keep(*had);
    TakeMarks(had->marks);
  }
  colleague.answered_at = runtime_.Now();
  for (const LastVote& vote : reply->votes) colleague.voted_at[vote.holder] = colleague.answered_at - vote.age;
  colleague.last = std::move(*reply);
}

std::vector<LeaseWatch::LeaseGranters> LeaseWatch::KnownLeaseGranters() const {
  std::vector<LeaseGranters> known;
  for (const auto& [id, node] : parts_.roster.nodes()) {
    if (!node.record.lease_granters.empty() && !Contains(known, node.record.lease_granters))
      known.push_back(node.record.lease_granters);
  }
  return known;
}

// The wait

LeaseWait LeaseWatch::WaitFor(const std::vector<ShardId>& ids) const {
  LeaseWait wait;
  const std::vector<LeaseGranters> known = KnownLeaseGranters();
  for (const auto& [process, name] : Candidates(ids)) {
    if (ended_.contains(process)) continue;
    const auto renewal = renewals_.find(process);
    if (renewal == renewals_.end() || !parts_.model.Runs(process) ||
        runtime_.Now() - renewal->second.at > kReportingWithin) {
      AddSilent(process, name, known, wait);
    } else if (renewal->second.marks_seen != parts_.lease_granter.marks_stamp()) {
      wait.left = std::max(wait.left, kReportInterval);  // It gets them with the answer to its next report.
    }
  }
  return wait;
}

bool LeaseWatch::MarksAreStored() const {
  bool any = parts_.lease_granter.stored();
  for (const auto& [address, colleague] : colleagues_) {
    if (!colleague.last) continue;
    if (colleague.last->marks_stamp != parts_.lease_granter.marks_stamp()) return false;
    any = true;
  }
  return any;
}

void LeaseWatch::SeekSurvivors(Callback<std::vector<Survivor>> done) {
  std::vector<NodeInfo> silent = NodeList();
  std::erase_if(silent, [this](const NodeInfo& node) {
    return node.role == Role::kMerge || node.address.port == 0 || parts_.model.Runs(node.process);
  });
  FindSurvivors(peers_, std::move(silent), parts_.election.term(), std::move(done));
}

// Any write node may own an epoch that this leader does not know of. So may a process that is no longer listed, but
// only with the help of a member of the last epoch that it does know.
std::map<Process, std::string> LeaseWatch::Candidates(const std::vector<ShardId>& ids) const {
  std::map<Process, std::string> candidates;
  const auto add = [&](const Process& process) { candidates[process] = parts_.roster.NameOf(process.node); };
  for (const auto& [id, node] : parts_.roster.nodes()) {
    if (node.info().role == Role::kWrite) add(node.info().process);
  }
  for (const auto& [process, renewal] : renewals_) add(process);
  bool unlisted = !parts_.cluster.knows_all_nodes;
  for (const ShardId id : ids) {
    const Shard& shard = parts_.shards.all()[id];
    unlisted |= !shard.record.active;
    for (const std::optional<Placement>& placement : {shard.record.active, shard.unsettled}) {
      for (const Process& member : placement.value_or(Placement{}).members) {
        unlisted |= member == kUnlisted;
        if (member != kUnlisted && !parts_.model.Runs(member)) add(member);
      }
    }
  }
  for (const auto& [address, colleague] : colleagues_) {
    if (!colleague.last) continue;
    for (const LastVote& vote : colleague.last->votes) candidates[vote.holder] = vote.name;
  }
  if (unlisted) candidates[kUnlisted] = "any node that etcd has forgotten";
  return candidates;
}

void LeaseWatch::AddSilent(const Process& process, const std::string& name, const std::vector<LeaseGranters>& known,
                           LeaseWait& wait) const {
  const Instant now = runtime_.Now();
  const Node* node = parts_.roster.Find(process.node);
  const bool listed = node != nullptr && node->info().process == process && !node->record.build.release.empty();
  const bool names_lease_granters = listed && !node->record.lease_granters.empty();
  const auto renewal = renewals_.find(process);
  Instant renewed = renewal != renewals_.end() ? renewal->second.at : began_;
  std::string obstacle;
  if (listed && !names_lease_granters && node->info().role == Role::kWrite)
    obstacle = fmt::format("{} has been silent since before the cluster had leases, so no lease binds it", name);
  for (const LeaseGranters& lease_granters :
       names_lease_granters ? std::vector<LeaseGranters>{node->record.lease_granters} : known) {
    const std::optional<Instant> voted = LastMajority(process, lease_granters);
    renewed = std::max(renewed, voted.value_or(now));
    const auto votes = [&](const auto& entry) { return entry.second.voted_at.contains(process); };
    if (!voted) {
      obstacle = fmt::format("the controllers that the leader can't reach are enough to renew the lease of {}", name);
    } else if (now - *voted < kStillRenewedWithin && std::ranges::any_of(colleagues_, votes)) {
      obstacle = fmt::format("{} still runs, and other controllers renew its lease", name);
      wait.running = name;
    }
  }
  if (obstacle.empty() && now - renewed >= kOwnerLeaseWait) return;
  wait.left = std::max<Duration>(wait.left, kOwnerLeaseWait - (now - renewed));
  wait.holders.insert(name);
  if (!obstacle.empty()) wait.obstacle = std::move(obstacle);
}

// A controller that lacks the marks may be voting right now.
std::optional<Instant> LeaseWatch::LastMajority(const Process& process, const LeaseGranters& lease_granters) const {
  std::vector<Instant> times;
  for (const Address& address : lease_granters) {
    const auto found = colleagues_.find(ToString(address));
    const Colleague* colleague = found != colleagues_.end() ? &found->second : nullptr;
    if (colleague == nullptr || !colleague->last ||
        colleague->last->marks_stamp != parts_.lease_granter.marks_stamp()) {
      times.push_back(Instant::max());
    } else if (const auto vote = colleague->voted_at.find(process); vote != colleague->voted_at.end()) {
      times.push_back(vote->second);
    } else {
      times.push_back(colleague->answered_at - colleague->last->running_for);
    }
  }
  const Instant last = ReachedByMajority(std::move(times));
  return last == Instant::max() ? std::nullopt : std::optional(last);
}

}  // namespace tercet::control
