#include "node/node.h"

#include <fmt/core.h>

#include <optional>
#include <set>

#include "cluster/salvage_rank.h"
#include "deep/holder/holder.h"
#include "log/committed_log.h"
#include "log/wal/loss_note.h"
#include "node/bookkeeping.h"
#include "node/doorstep.h"
#include "node/guest_book.h"
#include "node/known_nodes.h"
#include "node/naming.h"
#include "node/neighbours.h"
#include "node/node_metrics.h"
#include "node/ready_latch.h"
#include "node/roles/backup_node.h"
#include "node/roles/merge_node.h"
#include "node/roles/write_node.h"
#include "node/room.h"
#include "node/self_check.h"
#include "node/self_probe.h"
#include "node/self_purge.h"
#include "resp/connection/server.h"
#include "runtime/damage.h"
#include "runtime/set_aside.h"
#include "shard/common/shard_clock.h"
#include "web/front_door.h"

namespace tercet {
namespace {

constexpr size_t kRememberedIncarnations = 1024;
constexpr size_t kMaxEarlyClients = 4096;
// A write in flight when the node stops gets no answer, and its client may send it again. So none begins this late.
constexpr Duration kLastWritesTake = 500ms;
constexpr Duration kLeaveTick = 20ms;
// A node that has no shard left stays until clients have sent it nothing for this long.
constexpr Duration kLeaveLinger = 500ms;
constexpr Duration kLongestFinish = 300ms;

Result<std::unique_ptr<RoleService>> MakeRole(Role role, NodeContext& context) {
  if (role == Role::kWrite) return MakeWriteNode(context);
  return role == Role::kMerge ? MakeMergeNode(context) : MakeBackupNode(context);
}

// The rest of `cache_bytes` is for blocks. A write node has only those of its tops, and a backup needs the indexes and
// filters of its deep levels too.
uint64_t RowCacheBytes(const NodeOptions& options) {
  if (options.role == Role::kMerge) return 0;
  return options.settings.cache_bytes / 4 * (options.role == Role::kWrite ? 3 : 2);
}

class RunningNode final : public Node, ControlLink::Host {
 public:
  RunningNode(Runtime& runtime, NodeOptions options, Identity identity)
      : runtime_(runtime),
        options_(std::move(options)),
        identity_(std::move(identity)),
        peers_(runtime, {Process{NodeIdOf(identity_.name), Incarnation{runtime.Random()},
                                 MachineIdOf(identity_.machine), ZoneIdOf(options_.zone)},
                         options_.secret, options_.settings.suspect_after, options_.build.versions}),
        control_(runtime, peers_,
                 {NodeInfo{peers_.self(), identity_.name, identity_.machine, options_.role, options_.advertise, true,
                           options_.zone},
                  options_.controllers, identity_.cluster_id, identity_.shard_count, identity_.founders,
                  Site{options_.kernel, options_.host_name, options_.machine, options_.zone},
                  TakesAnyName(runtime.log_disk(), options_), options_.build, identity_.version, options_.settings},
                 *this),
        neighbourhood_(control_.map(), peers_.self().node),
        clock_(
            runtime, peers_, control_, VersionLife(control_.settings()), [this] { return Neighbours(); },
            [this](Duration lead) { control_.OnClockLead(lead); }),
        self_probe_(runtime, peers_, control_.map()),
        context_{runtime,
                 control_.settings(),
                 peers_,
                 control_,
                 clock_,
                 identity_,
                 MakeBlockCache(options_.settings.cache_bytes - RowCacheBytes(options_)),
                 RowCacheBytes(options_)},
        http_(runtime, [this](std::string_view path) { return Page(path); }) {}

  Result<> Open() {
    if (auto opened = keyring_.Open(); !opened) return opened;
    peers_.SetAdmins(keyring_.admins(), Peers::Desk::kNode);
    // Until a controller has answered, the setting may be unknown or out of date.
    http_.Guard(keyring_, [this] { return !map().shards.empty() && control_.settings().open_metrics; });
    FrontDoor::Routes routes{Peers::IsPeerGreeting,
                             [this](std::unique_ptr<Stream> stream) { peers_.Accept(std::move(stream)); },
                             [this](std::unique_ptr<Stream> stream) { http_.Accept(std::move(stream)); }};
    routes.note_prefix = kNotePrefix;
    routes.note = [this](const Address& from, std::string_view text) {
      const bool known = options_.sources.is_local(from) || (clients_ && clients_->HasLinkFrom(from.host));
      return guest_book_.Take(from.host, known, text, identity_.cluster_id, runtime_.Now());
    };
    routes.open_clients = [this] { return early_clients_.size() + (clients_ ? clients_->connections() : 0); };
    routes.lend = [this](size_t files) {
      if (role_ && role_->holder() != nullptr)
        role_->holder()->BorrowDescriptors(runtime_.Chaos("store.few_descriptors") ? 0 : files);
    };
    if (options_.role != Role::kMerge)
      routes.client = [this](std::unique_ptr<Stream> stream) { Welcome(std::move(stream)); };
    auto door = FrontDoor::Open(runtime_, options_.listen, std::move(routes));
    if (!door) return Fail(door.error());
    door_ = std::move(*door);

    auto role = MakeRole(options_.role, context_);
    if (!role) return Fail(role.error());
    role_ = std::move(*role);
    role_->logs().seconds().Follow(control_, clock_);
    ServeCommitted(peers_, role_->logs());
    if (Backend* backend = role_->backend()) {
      clients_ = std::make_unique<RespServer>(
          runtime_, map(), *backend,
          RespServer::Options{.self = peers_.self().node,
                              .role = options_.role,
                              .users = keyring_.users(),
                              .tls = options_.tls,
                              .request_timeout = options_.settings.request_timeout,
                              .serves_direct_clients = [this] { return control_.settings().direct_clients; }});
    }
    room_watch_.emplace(context_, *role_);
    self_check_.emplace(context_, *role_);
    self_purge_.emplace(context_, *role_, known_nodes_);
    runtime_.Post(life_.Bind(
        [this] { runtime_.After(options_.settings.request_timeout, life_.Bind([this] { AdmitEarlyClients(); })); }));
    return RecoverLog().and_then([this] { return RecordIncarnation(); });
  }

  void Leave(Task done) override {
    if (std::exchange(context_.leaving, true)) return;
    control_.ReportSoon();
    const Instant began = runtime_.Now();
    leave_ticker_ = std::make_unique<Ticker>(
        runtime_, kLeaveTick, [this, began, needed = began, seen = uint64_t{0}, done = std::move(done)]() mutable {
          const Instant now = runtime_.Now();
          const uint64_t commands = clients_ ? clients_->commands() : 0;
          if (std::exchange(seen, commands) != commands || neighbourhood_.Votes()) needed = now;
          context_.closing = now - began > kLongestLeave - kLastWritesTake;
          const bool free =
              now - needed > kLeaveLinger && (!clients_ || (clients_->idle() && !clients_->has_fragile_client()));
          if (done && (free || now - began > kLongestLeave)) Finish(std::exchange(done, nullptr));
        });
  }

  const ClusterMap& map() const override { return control_.map(); }

  NodeReport Report() override { return ReportWith(role_->logs().Reports()); }

 private:
  NodeReport ReportNews(bool begins_round) override { return ReportWith(role_->logs().TakeNews(begins_round)); }

  NodeReport ReportWith(std::vector<ShardReport> shards) {
    NodeReport report{std::move(shards)};
    role_->Describe(report);
    report.doubted_leap_ms = clock_.Doubt() / 1ms;
    report.lacks_time = clock_.lacks_votes();
    report.archive.now = clock_.OfArchiveOrSteady();
    report.archive.era = clock_.era();
    role_->logs().store().HoldTrimmed(control_.archive().HoldFor(report.archive.now));
    report.keyring = keyring_.state();
    report.leaving = context_.leaving;
    report.gateways = guest_book_.Notes(runtime_.Now());
    report.load.log_bytes = role_->logs().store().wal().disk_bytes();
    report.load.set_aside_files = set_aside_files_;
    report.load.loss_notes = loss_notes_;
    if (clients_) {
      report.load.client_bytes = clients_->bytes();
      report.load.hot_read_tags = clients_->hot_read_tags();
      report.load.refused_writes += clients_->refused();
      if (clients_->refusing()) report.load.write_limit = std::max(report.load.write_limit, WriteLimit::kCpu);
    }
    if (const Holder* holder = role_->holder()) report.load.client_bytes += holder->answered_bytes();
    ChargeBookkeeping(context_, *role_, report.shards_kept);
    room_watch_->Complete(report);
    if (report.shards_kept > 0) counted_with_no_shard_ = false;
    report.load.vitals = self_probe_.vitals();
    keeps_no_shard_ = report.shards_kept == 0;
    // A node may be erased once it keeps nothing, so it says so only when it has counted what its last shard set aside.
    if (report.shards_kept == 0 && !counted_with_no_shard_) {
      report.shards_kept = 1;
      CountSetAside();
    }
    return report;
  }

  // Clients that remember a restarted node come back before it has a map. They wait for one, to get a redirect
  // rather than an error. The wait ends a request's timeout after the start, and is skipped if too many wait.
  void Welcome(std::unique_ptr<Stream> client) {
    if (!starting_ || early_clients_.size() == kMaxEarlyClients) return clients_->Accept(std::move(client));
    runtime_.Count("node.early_client");
    early_clients_.push_back(std::move(client));
  }

  void OnKeysChanged() {
    peers_.SetSecret(keyring_.secret());
    peers_.SetAdmins(keyring_.admins(), Peers::Desk::kNode);
    if (clients_) clients_->SetUsers(keyring_.users());
    control_.ReportSoon();
  }

  void OnKeyringJudged(const auth::KeyringVerdict& verdict) override {
    keyring_.Heed(verdict);
    peers_.SetClustersAdmins(verdict.admins);
  }

  void AdmitEarlyClients() {
    starting_ = false;
    for (auto& client : std::exchange(early_clients_, {})) clients_->Accept(std::move(client));
  }

  // See Identity::finished. A disk that is too slow for this costs only that.
  void Finish(Task done) {
    on_finished_ = std::move(done);
    runtime_.After(kLongestFinish, life_.Bind([this] { Exit(); }));
    role_->logs().store().wal().Close([this] {
      identity_.finished.push_back(peers_.self().incarnation);
      StoreIdentity([this](const Result<>&) { ExitOnceIdle(); });
    });
  }

  // A command may have come while the log was being closed.
  void ExitOnceIdle() {
    if (!clients_ || clients_->idle()) return Exit();
    runtime_.After(kLeaveTick, life_.Bind([this] { ExitOnceIdle(); }));
  }

  void Exit() {
    if (on_finished_) runtime_.Post(std::exchange(on_finished_, nullptr));
  }

  Result<> RecoverLog() {
    return role_->logs().Recover().map([this](bool damaged) {
      if (!damaged) return;
      runtime_.Count("log.damaged_at_start");
      ReportDamage(runtime_, "the log is damaged; this node will copy what it needs from others");
      identity_.incarnations.clear();
    });
  }

  Result<> RecordIncarnation() {
    NoteLogEnd(identity_, role_->logs().store().wal().recovered_position());
    std::vector<Incarnation>& incarnations = identity_.incarnations;
    if (incarnations.size() >= kRememberedIncarnations) {
      // A supervisor may start a node with a wrong flag for hours. That must not push out the process that has data.
      std::set<Incarnation> placed;
      for (const KnownEpoch& known : KnownEpochs()) {
        for (const Process& member : known.placement.members) placed.insert(member.incarnation);
        if (const Process* witness = known.placement.witness()) placed.insert(witness->incarnation);
      }
      const auto idle = std::ranges::find_if(incarnations, [&](Incarnation each) { return !placed.contains(each); });
      if (idle != incarnations.end()) incarnations.erase(idle);
    }
    std::erase_if(identity_.finished, [&](Incarnation each) { return !Contains(incarnations, each); });
    incarnations.push_back(peers_.self().incarnation);
    return SaveIdentity(runtime_.disk(), identity_);
  }

  std::vector<KnownEpoch> KnownEpochs() override { return role_->logs().KnownEpochs(); }

  std::vector<KnownEpoch> Traces() override {
    std::vector<KnownEpoch> traces = role_->logs().KnownProposals();
    std::erase_if(traces, [](const KnownEpoch& trace) { return !LeapsOver(trace.placement.epoch, 0); });
    if (const Holder* holder = role_->holder()) {
      for (const ShardId shard : holder->ShardsKept()) traces.push_back({shard, {holder->EpochOf(shard)}});
    }
    return traces;
  }

  // On the log's thread, which keeps the saves in order.
  void StoreIdentity(Callback<Result<>> done) {
    runtime_.Compute(
        Pool::kLog, [&disk = runtime_.disk(), identity = identity_] { return SaveIdentity(disk, identity); },
        life_.Bind(std::move(done)));
  }

  void OnJoined(uint64_t cluster_id, uint32_t shard_count, Task stored) override {
    identity_.cluster_id = cluster_id;
    identity_.shard_count = shard_count;
    StoreIdentity([this, stored = std::move(stored)](const Result<>& saved) mutable {
      saved ? stored() : runtime_.Halt("the data folder can't be written: " + saved.error().message);
    });
  }

  // OnJoined follows a list that is not empty. One that outlives the creation does no harm.
  void OnFounders(const std::vector<NodeInfo>& founders) override {
    identity_.founders = founders;
    if (founders.empty()) StoreIdentity([](const Result<>&) {});
  }

  // A folder that misses this still shuts an older program out, only later: its controllers do.
  void OnMachine(const std::string& machine) override {
    identity_.machine = machine;
    StoreIdentity([](const Result<>&) {});
  }

  void OnRenamed(const std::string& name) override {
    if (std::exchange(identity_.name, name) == name) return;
    runtime_.Log(Severity::kInfo,
                 fmt::format("a node of this name is listed already, so this one starts again as '{}'", name));
    StoreIdentity([this](const Result<>& saved) {
      saved ? options_.start_again() : runtime_.Halt("the data folder can't be written: " + saved.error().message);
    });
  }

  void OnMisplaced() override {
    if (std::exchange(misplaced_, true)) return;
    runtime_.Count("node.misplaced");
    runtime_.Log(Severity::kWarning, "other nodes show that this one's machine or zone is wrong, so it starts again");
    runtime_.Post(life_.Bind([this] { options_.start_again(); }));
  }

  std::vector<Incarnation> Kept() override { return identity_.incarnations; }

  void OnVersion(Version version) override {
    identity_.version = version;
    context_.OnVersion();
    StoreIdentity([](const Result<>&) {});
  }

  void OnMapChanged(const std::vector<ShardId>& changed) override {
    neighbourhood_.OnMapChanged(changed);
    clock_.OnMapChanged();
    context_.no_room_for_files = NoRoomForFiles(map());
    context_.no_room_for_log = NoRoomForLog(map(), peers_.self().machine);
    role_->logs().OnMapChanged(changed);
    role_->OnMapChanged(changed);
    ready_latch_.OnMapChanged();
    known_nodes_.OnMapChanged();
    AdmitEarlyClients();
  }

  std::vector<NodeId> Neighbours() override { return neighbourhood_.Nodes(); }

  void CountSetAside() {
    if (std::exchange(counting_, true)) return;
    runtime_.Compute(
        Pool::kCopy,
        [&disk = runtime_.disk(), &log_disk = runtime_.log_disk()] { return ListSetAside(disk, log_disk); },
        life_.Bind([this, no_shard = keeps_no_shard_](const Result<std::vector<std::string>>& names) {
          counting_ = false;
          if (!names) {
            set_aside_files_ = std::max<size_t>(set_aside_files_, 1);  // Nobody may take it for empty.
            return ReportDiskError(runtime_, names.error());
          }
          set_aside_files_ = names->size();
          loss_notes_ = std::ranges::count_if(*names, IsLossNote);
          counted_with_no_shard_ = no_shard;
        }));
  }

  HttpResponse Page(std::string_view path) {
    if (path == "/metrics")
      return NodeMetrics(runtime_, Report(), clients_ ? clients_->connections() : 0, options_.build, control_.version(),
                         map().lease, clients_ ? clients_->command_figures() : std::vector<CommandFigures>());
    if (path == "/ready") return Ready();
    if (path == "/health") return Health();
    return {.status = 404, .body = "a node serves /metrics, /health, /ready and /live\n"};
  }

  HttpResponse Ready() const {
    if (control_.removed()) return {.status = 503, .body = "this node has been removed from the cluster\n"};
    if (map().shards.empty()) return {.status = 503, .body = "no controller has answered yet\n"};
    if (context_.leaving) return {.status = 503, .body = "this node is stopping\n"};
    if (keyring_.outdated()) return {.status = 503, .body = fmt::format("{}\n", auth::kOutdatedUsers)};
    if (!ready_latch_.ready()) return {.status = 503, .body = "not ready yet: " + ready_latch_.why_not() + "\n"};
    return {.body = "ok\n"};
  }

  // It never passes while /ready fails, since scripts wait for it before they stop the next node.
  HttpResponse Health() {
    if (control_.removed() || map().shards.empty()) return Ready();
    if (map().lease.ending) return {.status = 503, .body = LeaseRanOut().message + "\n"};
    const NodeInfo* self = map().Find(peers_.self().node);
    const HealthFault judged = self != nullptr ? self->health_fault : HealthFault::kNone;
    const HealthFault own = context_.disk.full ? HealthFault::kFullDisk : DiskHealthFault(self_probe_.vitals());
    if (const HealthFault worst = std::max(own, judged); Disables(worst)) {
      return {.status = 503, .body = fmt::format("{}\n", TextOf(worst).cause)};
    }
    if (options_.role == Role::kWrite && context_.out_of_room()) {
      return {.status = 503, .body = (context_.no_room_for_files ? NoRoom() : NoRoomToLog()).message + "\n"};
    }
    if (HttpResponse ready = Ready(); ready.status != 200) return ready;
    return {.body = judged == HealthFault::kNone ? "ok\n" : fmt::format("ok, but {}\n", TextOf(judged).cause)};
  }

  Runtime& runtime_;
  const NodeOptions options_;
  Identity identity_;
  Peers peers_;
  ControlLink control_;
  Neighbourhood neighbourhood_;
  ClusterClock clock_;
  SelfProbe self_probe_;
  ReadyLatch ready_latch_{runtime_, peers_, control_.map()};
  KnownNodes known_nodes_{runtime_, peers_, control_.map()};
  GuestBook guest_book_;
  auth::Keyring keyring_{
      runtime_, {options_.secret, options_.password, options_.read_only_password}, options_.sources, [this] {
        OnKeysChanged();
      }};
  NodeContext context_;
  std::unique_ptr<RoleService> role_;
  std::unique_ptr<RespServer> clients_;
  bool starting_ = true;
  bool misplaced_ = false;
  std::vector<std::unique_ptr<Stream>> early_clients_;
  HttpServer http_;
  std::unique_ptr<FrontDoor> door_;
  std::optional<RoomWatch> room_watch_;
  std::optional<SelfCheck> self_check_;
  std::optional<SelfPurge> self_purge_;
  bool keeps_no_shard_ = true;
  bool counting_ = false;  // One count at a time, so that they do not pile up behind a disk that hangs.
  size_t set_aside_files_ = 0;
  size_t loss_notes_ = 0;
  bool counted_with_no_shard_ = identity_.cluster_id == 0;  // A new node has never had one.
  Ticker set_aside_ticker_{runtime_, 2s, [this] { CountSetAside(); }};
  Ticker neighbour_ticker_{runtime_, 1s, [this] { self_probe_.SetNeighbours(Neighbours()); }};
  std::unique_ptr<Ticker> leave_ticker_;
  Task on_finished_;
  Lifetime life_;
};

}  // namespace

Result<std::unique_ptr<Node>> Node::Start(Runtime& runtime, NodeOptions options) {
  auto identity = IdentityFor(runtime, options);
  if (!identity) return Fail(identity.error());
  if (identity->cluster_id == 0) identity->version = options.build.versions.oldest;
  if (identity->version < options.build.versions.oldest)
    return WaitOnDoorstep(runtime, std::move(options), std::move(*identity));
  if (!options.build.versions.Has(identity->version)) {
    return Fail(Code::kInvalid, Unspoken("the data folder", identity->version, options.build));
  }
  NoteMachine(options, *identity);
  if (auto usable = CheckDirectWrites(runtime.log_disk()); !usable) return Fail(usable.error());
  auto node = std::make_unique<RunningNode>(runtime, std::move(options), std::move(*identity));
  if (auto opened = node->Open(); !opened) return Fail(opened.error());
  return node;
}

}  // namespace tercet
