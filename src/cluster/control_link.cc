#include "cluster/control_link.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <utility>

#include "cluster/epoch_announcement.h"
#include "cluster/lease_keeper.h"
#include "cluster/map_step.h"
#include "cluster/reporter.h"
#include "cluster/saved_settings.h"

namespace tercet {
namespace {

// After etcd has made every shard active, their members have yet to remember that.
constexpr Duration kFoundersKeptFor = 1min;
// One that is dropped is sent again, like one that is lost.
constexpr size_t kMostHeldUpdates = 64;
constexpr Duration kLongestTellingGap = 10s;
// Outlasts the time in which a node finds that it has no leader.
constexpr Duration kOwnNewsLife = 8s;

template <class T>
void SortUnique(std::vector<T>& items) {
  std::ranges::sort(items);
  items.erase(std::unique(items.begin(), items.end()), items.end());
}

}  // namespace

class ControlLink::Impl {
 public:
  Impl(Runtime& runtime, Peers& peers, Options options, Host& host)
      : runtime_(runtime),
        peers_(peers),
        options_(std::move(options)),
        host_(host),
        given_(Given(options_.settings)),
        saved_settings_(runtime, options_.cluster_id),
        archive_(runtime, options_.cluster_id),
        lease_(runtime, peers, {options_.self.name, options_.controllers, options_.cluster_id}, map_.lease),
        reporter_(runtime, peers, options_.controllers,
                  {.compose = [this](const CheckInReply& last) { return Compose(last); },
                   .dismissed = [this](const CheckInReply& reply) { OnDismissed(reply); },
                   .leased =
                       [this](AskedAt asked, const LeaseGrant& grant) {
                         if (lease_.OnLeadersGrant(asked, grant)) ReportSoon();
                       },
                   .archive = [this](const ArchiveNews& news) { archive_.Hear(news); },
                   .keyring = [this](const auth::KeyringVerdict& verdict) { host_.OnKeyringJudged(verdict); }}) {
    if (options_.self.role == Role::kWrite) lease_.Bind();
    options_.self.process = peers.self();
    map_.cluster_id = options_.cluster_id;
    Merge(map_.settings, saved_settings_.settings());
    Impose(map_.settings, options_.settings);
    peers_.SetCluster(options_.cluster_id);
    peers_.SetDirectory([this](NodeId id) { return AddressOf(id); });
    peers_.On<MapUpdate>(life_.Bind([this](const Process& from, const MapUpdate& update) {
      if (update.term == reporter_.term()) map_.leader = from.node;
      OnUpdate(update);
    }));
    peers_.On<EpochAnnouncement>(life_.Bind([this](const Process&, const EpochAnnouncement& epoch_announcement) {
      OnEpochAnnouncement(epoch_announcement);
    }));
    peers_.OnSuspicion(life_.Bind([this](NodeId node, bool) {
      if (std::ranges::binary_search(watched_, node)) reporter_.Hurry();
    }));
  }

  ~Impl() {
    peers_.SetDirectory([](NodeId) { return std::optional<Address>(); });
  }

  const ClusterMap& map() const { return map_; }
  Version version() const { return options_.version; }
  const Settings& settings() const { return options_.settings; }
  const ArchiveLink& archive() const { return archive_; }
  bool removed() const { return reporter_.removed(); }
  void ReportSoon() { reporter_.ReportSoon(); }
  void OnClockLead(Duration lead) { lease_.OnClockLead(lead); }

 private:
  std::optional<Address> AddressOf(NodeId id) const {
    const NodeInfo* node = map_.Find(id);
    if (node == nullptr || node->address.port == 0) return std::nullopt;
    return node->address;
  }

  NodeReport HostsReport() {
    using enum Reporter::Scope;
    return reporter_.scope() == kAll ? host_.Report() : host_.ReportNews(reporter_.scope() == kRound);
  }

  CheckIn Compose(const CheckInReply& last) {
    TakeCorrections(last);
    if (std::exchange(map_.control, reporter_.control()) != reporter_.control()) ++map_.version;
    if (last.version > options_.version) host_.OnVersion(options_.version = last.version);
    CheckIn check_in{.node = options_.self,
                     .cluster_id = options_.cluster_id,
                     .shard_count = options_.shard_count,
                     .map_version = version_,
                     .missed_update = std::exchange(missed_update_, false),
                     .report = HostsReport(),
                     .kernel = options_.site && options_.site->machine.empty() ? options_.site->kernel : 0,
                     .build = options_.build,
                     .version = options_.version};
    check_in.given = given_;
    check_in.settings = map_.settings;
    saved_settings_.Save(options_.cluster_id, map_.settings);
    check_in.archive = archive_.Tell(options_.cluster_id);
    check_in.leased = map_.lease.binds;
    check_in.lease_lapsed = !map_.lease.Lasts(runtime_);
    check_in.marks_seen = lease_.marks_seen();
    check_in.site = options_.site;
    check_in.any_name = options_.any_name && options_.cluster_id == 0;
    if (last.wants_epochs || map_.shards.empty()) check_in.kept = host_.Kept();
    StandInForLeader(check_in.report.shards);
    check_in.report.suspects.clear();
    for (const NodeId node : watched_) {
      // After a start, a first link that waits for its handshake is neither broken nor working.
      if (peers_.AwaitsFirstLink(node)) continue;
      if (peers_.Suspected(node)) {
        check_in.report.suspects.push_back(node);
      } else if (AddressOf(node)) {
        check_in.hears.push_back(node);  // One with no address may only be too new to be suspected.
      }
    }
    if (last.wants_epochs) check_in.epochs = host_.KnownEpochs();
    if (last.wants_epochs) check_in.traces = host_.Traces();
    if (last.wants_epochs && last.rebuilding) check_in.founders = options_.founders;
    if (last.wants_map && !map_.shards.empty()) check_in.map = Bytes(Encode(MakeWholeStep(map_, version_)));
    return check_in;
  }

  // A move that the last leader began has stopped the old owner, so the new one must not wait for the next leader.
  // And the others may have missed that leader's last steps.
  void StandInForLeader(const std::vector<ShardReport>& reports) {
    const Instant now = runtime_.Now();
    if (!reporter_.Leaderless()) {
      telling_since_.reset();
      if (now - own_news_at_ > kOwnNewsLife) own_news_.clear();
      return;
    }
    for (KnownEpoch& ready : ReadyToEnact(map_, reports)) {
      own_news_[ready.shard] = std::move(ready.placement);
      telling_since_.reset();
    }
    if (!telling_since_) telling_since_ = tell_at_ = now;
    if (own_news_.empty() || now < tell_at_) return;
    tell_at_ = now + std::min<Duration>(now - *telling_since_, kLongestTellingGap);
    EpochAnnouncement epoch_announcement{options_.self};
    epoch_announcement.owner.up = true;
    for (const auto& [shard, placement] : own_news_) epoch_announcement.epochs.push_back({shard, placement});
    for (const auto& [id, node] : map_.nodes) peers_.Send(id, epoch_announcement);
  }

  void NoteOwnNews(const std::vector<ShardId>& changed) {
    for (const ShardId shard : changed) {
      const std::optional<Placement>& active = map_.shards[shard].active;
      if (!active || active->owner() != peers_.self()) continue;
      own_news_[shard] = *active;
      own_news_at_ = runtime_.Now();
    }
  }

  void OnEpochAnnouncement(const EpochAnnouncement& epoch_announcement) {
    if (!reporter_.Leaderless()) return;
    std::vector<ShardId> changed = Enact(epoch_announcement, map_);
    if (changed.empty()) return;
    runtime_.Count("link.enacted", changed.size());
    // No leader's steps follow from this map, so the next one sends its own whole.
    version_ = {.term = runtime_.Random() | 1};
    SortUnique(changed);
    host_.OnMapChanged(changed);
    WatchNeighbours();
  }

  void TakeCorrections(const CheckInReply& reply) {
    if (reply.start_again) host_.OnMisplaced();
    if (!reply.name.empty() && options_.cluster_id == 0) host_.OnRenamed(reply.name);
    NodeInfo& self = options_.self;
    const std::string zone = reply.zone.value_or(self.zone);
    if (reply.machine.empty() || !map_.shards.empty() || (reply.machine == self.machine && zone == self.zone)) return;
    runtime_.Count("link.machine_corrected");
    runtime_.Log(Severity::kInfo, fmt::format("this node counts as on the machine '{}'{}, as other nodes have it",
                                              reply.machine, zone.empty() ? "" : fmt::format(" in zone '{}'", zone)));
    peers_.SetPlace(MachineIdOf(reply.machine), ZoneIdOf(zone));
    self.process = peers_.self();
    self.machine = reply.machine;
    self.zone = zone;
    host_.OnMachine(reply.machine);
  }

  void OnDismissed(const CheckInReply& reply) {
    if (reply.verdict == CheckInReply::Verdict::kRefused) {
      runtime_.Halt(reply.why);
      return;
    }
    // Exiting would invite a supervisor to start it again, and a fresh start rejoins.
    runtime_.Log(Severity::kWarning, reply.why);
    map_.nodes.erase(peers_.self().node);
    ++map_.version;
    watched_.clear();
    peers_.Watch({});
  }

  void OnUpdate(const MapUpdate& update) {
    if (options_.cluster_id == 0 && update.term == reporter_.term() && !update.steps.empty()) {
      if (held_updates_.size() < kMostHeldUpdates) held_updates_.push_back(update);
      if (held_updates_.size() == 1) Join(update.steps.front());
      return;
    }
    const uint64_t before = map_.version;
    std::vector<ShardId> changed;
    // A deposed leader's updates can still arrive, and a new leader's can overtake its answer.
    const bool followed = update.term == reporter_.term() &&
                          std::ranges::all_of(update.steps, [&](const Bytes& step) { return Take(step, changed); });
    if (!followed) NoteMiss();
    if (map_.version == before) return;
    if (map_.settings != imposed_) TakeSettings();
    ForgetFoundersInTime();
    ForgetRemovedFounders();
    SortUnique(changed);
    NoteOwnNews(changed);
    host_.OnMapChanged(changed);
    WatchNeighbours();
  }

  void TakeSettings() {
    imposed_ = map_.settings;
    Impose(imposed_, options_.settings);
    saved_settings_.Save(options_.cluster_id, imposed_);
    if (const std::string warning = Overruled(imposed_, given_); !warning.empty())
      runtime_.Log(Severity::kWarning, warning);
  }

  void Join(const Bytes& first_step) {
    const auto step = DecodeStep(first_step);
    if (!step || step->base) {
      held_updates_.clear();
      return NoteMiss();
    }
    const auto active = [](const MapStep::Shard& shard) { return shard.active.has_value(); };
    if (!reporter_.rebuilding() && !std::ranges::all_of(step->shards, active)) SetFounders(step->nodes);
    host_.OnJoined(step->cluster_id, step->shard_count,
                   life_.Bind([this, id = step->cluster_id, count = step->shard_count] {
                     options_.cluster_id = id;
                     options_.shard_count = count;
                     peers_.SetCluster(id);
                     for (const MapUpdate& update : std::exchange(held_updates_, {})) OnUpdate(update);
                   }));
  }

  void NoteMiss() {
    runtime_.Count("link.update_missed");
    missed_update_ = true;
    ReportSoon();
  }

  // Returns false if the step does not follow from this map.
  bool Take(const Bytes& bytes, std::vector<ShardId>& changed) {
    const auto step = DecodeStep(bytes);
    if (!step) return false;
    if (step->version.term == version_.term && step->version.number <= version_.number) return true;
    if (step->base && *step->base != version_) return false;
    if (step->cluster_id != options_.cluster_id || step->shard_count != options_.shard_count) return false;
    ApplyStep(*step, map_, changed);
    for (const NodeInfo& node : step->nodes) runtime_.network().Anticipate(node.address);
    for (const Address& controller : options_.controllers) runtime_.network().Anticipate(controller);
    version_ = step->version;
    return true;
  }

  void SetFounders(std::vector<NodeInfo> founders) {
    options_.founders = std::move(founders);
    host_.OnFounders(options_.founders);
  }

  void ForgetFoundersInTime() {
    const auto active = [](const ShardEntry& entry) { return entry.active.has_value(); };
    if (options_.founders.empty() || forgetting_founders_ || !std::ranges::all_of(map_.shards, active)) return;
    forgetting_founders_ = true;
    runtime_.After(kFoundersKeptFor, life_.Bind([this] { SetFounders({}); }));
  }

  // A leader that rebuilds etcd would list them again.
  void ForgetRemovedFounders() {
    if (!forgetting_founders_ || reporter_.rebuilding()) return;
    const auto removed = [this](const NodeInfo& founder) { return map_.Find(founder.process.node) == nullptr; };
    if (std::erase_if(options_.founders, removed) > 0) host_.OnFounders(options_.founders);
  }

  void WatchNeighbours() {
    std::vector<NodeId> nodes = host_.Neighbours();
    // Once the leader has placed around a broken link, only this tells it when the link works again.
    for (const NodeId id : watched_) {
      const NodeInfo* node = map_.Find(id);
      if (node != nullptr && node->up && peers_.Suspected(id)) nodes.push_back(id);
    }
    std::erase(nodes, peers_.self().node);
    SortUnique(nodes);
    if (nodes == watched_) return;
    watched_ = nodes;
    peers_.Watch(std::move(nodes));
  }

  Runtime& runtime_;
  Peers& peers_;
  Options options_;
  Host& host_;
  const GivenSettings given_;
  SavedSettings saved_settings_;
  ArchiveLink archive_;
  SharedSettings imposed_;  // From the last map that a leader sent.
  ClusterMap map_;
  MapVersion version_;
  std::vector<MapUpdate> held_updates_;    // While the host stores its first contact.
  std::map<ShardId, Placement> own_news_;  // This node's epochs that others may not have heard of.
  Instant own_news_at_;
  std::optional<Instant> telling_since_;
  Instant tell_at_;
  bool missed_update_ = false;
  bool forgetting_founders_ = false;
  std::vector<NodeId> watched_;  // Sorted.
  LeaseKeeper lease_;
  Reporter reporter_;
  Lifetime life_;
};

ControlLink::ControlLink(Runtime& runtime, Peers& peers, Options options, Host& host)
    : impl_(std::make_unique<Impl>(runtime, peers, std::move(options), host)) {}

ControlLink::~ControlLink() = default;

const ClusterMap& ControlLink::map() const { return impl_->map(); }

Version ControlLink::version() const { return impl_->version(); }

const Settings& ControlLink::settings() const { return impl_->settings(); }

const ArchiveLink& ControlLink::archive() const { return impl_->archive(); }

bool ControlLink::removed() const { return impl_->removed(); }

void ControlLink::ReportSoon() { impl_->ReportSoon(); }

void ControlLink::OnClockLead(Duration lead) { impl_->OnClockLead(lead); }

}  // namespace tercet
