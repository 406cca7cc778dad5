#include "control/controller.h"

#include <fmt/core.h>

#include <limits>
#include <list>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/text.h"
#include "cluster/map_step.h"
#include "cluster/relay.h"
#include "control/control_leader.h"
#include "control/handover.h"
#include "control/nodes/reachability_poll.h"
#include "control/state/earlier_release_guard.h"
#include "control/state/election.h"
#include "control/status/page.h"
#include "control/status/troubles.h"
#include "web/front_door.h"
#include "web/metrics.h"

namespace tercet {
namespace control {
namespace {

constexpr Duration kReloadDelay = 100ms;
// After records that can't be read, which another controller may be new enough for.
constexpr Duration kAbstainFor = 5s;

// The process: its port, its place in the election, and a ControlLeader for as long as it is elected.
class Service : public Controller {
 public:
  Service(Runtime& runtime, std::unique_ptr<Registry> registry, ControllerOptions options)
      : runtime_(runtime),
        registry_(std::move(registry)),
        options_(std::move(options)),
        memory_(runtime, *registry_, options_.secret, [this] { election_.Observe(); }),
        peers_(runtime, {.self = {NodeId{runtime.Random()}, Incarnation{runtime.Random()}},
                         .secret = options_.secret,
                         .suspect_after = options_.settings.suspect_after,
                         .versions = options_.build.versions,
                         .hears_twins = true}),
        watch_(runtime, peers_, *registry_, options_.build, Given(options_.settings), keyring_),
        reachability_poll_(runtime, peers_, *registry_),
        lease_granter_(runtime, peers_, memory_),
        inherited_epochs_(runtime, *registry_),
        guard_(runtime, peers_, options_.build.versions.oldest,
               [this] { runtime_.Post(term_.Bind([this] { OnEarlierRelease(); })); }),
        http_(runtime, [this](std::string_view path) { return Get(path); }),
        election_(runtime, *registry_, options_.advertise.value_or(options_.listen),
                  {.elected = [this](const Registry::Expect& key) { Load(key); },
                   .deposed = [this] { Retire(); },
                   .audience = [this] { return Audience(); },
                   .deserted = [this](uint64_t term) { return reachability_poll_.Deserted(term); },
                   .eligible = [this] { return memory_.verdict(); },
                   .stalled_for = [this] { return watch_.builds().size() > 1 ? StalledFor() : Duration(); }}),
        handover_(runtime, peers_, watch_, options_, leader_, election_) {
    // The cluster id is left unset, so that a node of another cluster gets far enough to be told so.
    peers_.SetDirectory([this](NodeId node) { return leader_ ? leader_->AddressOf(node) : std::nullopt; });
    peers_.OnSuspicion([this](NodeId node, bool suspected) {
      if (leader_ && suspected) leader_->OnLinkBroken(node);
    });
    peers_.Serve<CheckIn>([this](const Process&, const CheckIn& check_in, Responder<CheckIn> respond) {
      guard_.Hear(check_in);
      // Such a node must not take this controller for its leader, even for a moment.
      if (const Result<> free = guard_.Objection(); !free && leader_ && leader_->version() == 0)
        return respond(CheckInReply{.redirect = Redirect{.why = free.error().message}});
      watch_.NoteControllers(check_in.controllers);
      memory_.HearNode(check_in.cluster_id, check_in.settings);
      if (check_in.leaderless || check_in.lost_leader) Plead(check_in.node, ReachabilityPoll::Plea::kUnanswered);
      if (!leader_) return respond(CheckInReply{.redirect = Elsewhere()});
      leader_->OnCheckIn(check_in, std::move(respond));
      JudgeOwnKeyring();
    });
    peers_.On<OutOfReach>([this](const Process&, const OutOfReach& message) {
      for (const NodeInfo& node : message.nodes) Plead(node, ReachabilityPoll::Plea::kUndialled);
    });
    peers_.Serve<AskEntry>([this](const Process& from, const AskEntry& ask, Responder<AskEntry> respond) {
      respond(leader_ ? leader_->OnAskEntry(from.node, ask)
                      : guard_.Objection().map([this] { return Admittance{Elsewhere()}; }));
    });
    peers_.Serve<AskReady>([this](const Process&, const AskReady& ask, Responder<AskReady> respond) {
      if (!leader_) return respond(Fail(Code::kUnavailable, Elsewhere().why));
      leader_->ready_check().OnAsk(ask.process, std::move(respond));
    });
    peers_.Serve<AskErased>([this](const Process&, AskErased ask, Responder<AskErased> respond) {
      std::erase_if(ask.nodes, [this](const KnownNode& node) { return !leader_ || !leader_->roster().IsErased(node); });
      respond(AskErased::Reply{std::move(ask.nodes)});
    });
    ServeRelayedQuestions(runtime, peers_);
    Operations::Serve(peers_, [this]() -> tl::expected<Operations*, Redirect> {
      if (leader_) return leader_->operations();
      return tl::unexpected(ForOperators(Elsewhere()));
    });
  }

  Result<> Open() {
    if (auto opened = keyring_.Open(); !opened) return opened;
    peers_.SetAdmins(keyring_.admins(), Peers::Desk::kController);
    http_.Guard(keyring_, [this] { return MetricsAreOpen(); });
    http_.ServeLater("/status.json", [this](Callback<HttpResponse> answer) { StatusJson(std::move(answer)); });
    auto door = FrontDoor::Open(runtime_, options_.listen,
                                {.is_peer = &Peers::IsPeerGreeting,
                                 .peer = [this](std::unique_ptr<Stream> stream) { peers_.Accept(std::move(stream)); },
                                 .http = [this](std::unique_ptr<Stream> stream) { http_.Accept(std::move(stream)); }});
    if (!door) return Fail(door.error());
    door_ = std::move(*door);
    return memory_.Open().map([this] { lease_granter_.Open(); });
  }

  bool leading() const override { return leader_ != nullptr; }
  void Leave(Task done) override { election_.Resign(std::move(done)); }

 private:
  // The leader's operations sign with the secret in the options.
  void OnKeysChanged() {
    options_.secret = keyring_.secret();
    peers_.SetSecret(options_.secret);
    peers_.SetAdmins(keyring_.admins(), Peers::Desk::kController);
    memory_.set_secret(options_.secret);
    if (leader_) leader_->SignCluster();
  }

  // Only a leader knows the others' files.
  void JudgeOwnKeyring() {
    const auth::KeyringState own = keyring_.state();
    auth::KeyringVerdict verdict{.vetted_under = own.vetted_under};
    stayed_up_ = stayed_up_ && leader_ != nullptr;
    if (leader_) verdict = leader_->key_vetting().Judge(own, /*serves_clients=*/false, stayed_up_);
    keyring_.Heed(verdict);
    peers_.SetClustersAdmins(std::move(verdict.admins));
  }

  // etcd and this folder may both be from before the metrics were closed, so a node must have had its say.
  bool MetricsAreOpen() const {
    const auto allow = [](const SharedSettings& settings) {
      const SharedSetting* open = Find(settings, "open_metrics");
      return open == nullptr || open->value != 0;  // A cluster that lacks the setting is older than it.
    };
    if (!memory_.shown_settings() || !allow(*memory_.shown_settings())) return false;
    SharedSettings latest = memory_.settings();
    // Leaders of a cluster that has no settings yet pass nothing on.
    if (!memory_.nodes_settings()) return latest.empty();
    Merge(latest, *memory_.nodes_settings());
    return allow(latest);
  }

  void Load(const Registry::Expect& election_key) {
    reachability_poll_.Stop();
    elected_ = true;
    if (!election_.resumed()) inherited_epochs_.Forfeit();
    registry_->List(std::string(kStatePrefix), term_.Bind([this, election_key](const auto& items) {
      unloaded_since_ = items ? std::nullopt : std::optional(unloaded_since_.value_or(runtime_.Now()));
      if (items) {
        Lead(election_key, *items);
      } else {
        runtime_.After(kReloadDelay, term_.Bind([this, election_key] { Load(election_key); }));
      }
    }));
  }

  void Lead(const Registry::Expect& election_key, const std::vector<Registry::Item>& items) {
    const Result<Records> records = ParseRecords(items);
    if (!records && memory_.cluster()) return DropUnreadable(election_key, items);
    if (!records) {
      election_.StepDown(records.error().message, kAbstainFor);
      return;
    }
    if (memory_.FindsFalseStart(*records)) return Clear(election_key, items);
    if (const Result<> same = memory_.Check(*records); !same) {
      election_.StepDown(same.error().message, kAbstainFor);
      return;
    }
    if (const Result<> spoken = CheckVersion(*records); !spoken) {
      election_.StepDown(spoken.error().message, kAbstainFor);
      return;
    }
    if (guard_.MustListen(*records)) {
      runtime_.After(EarlierReleaseGuard::kListenFor, term_.Bind([this, election_key] { Load(election_key); }));
      return;
    }
    if (const Result<> free = guard_.Objection(); !free) {
      election_.StepDown(free.error().message, EarlierReleaseGuard::kListenFor);
      return;
    }
    metadata_store_ = std::make_unique<MetadataStore>(runtime_, *registry_, election_key, items, [this] {
      election_.StepDown("etcd no longer has its election key");
    });
    leader_ = std::make_unique<ControlLeader>(runtime_, peers_, options_, memory_, watch_, lease_granter_,
                                              *metadata_store_, *records, election_);
    if (!records->cluster) return inherited_epochs_.Forfeit();
    inherited_epochs_.Claim(election_key, *records,
                            term_.Bind([this](const std::vector<OwnEpoch>& epochs) { leader_->Inherit(epochs); }));
  }

  void OnEarlierRelease() {
    if (!leader_) return;
    if (leader_->version() != 0) return guard_.Pass();
    if (const Result<> free = guard_.Objection(); !free)
      election_.StepDown(free.error().message, EarlierReleaseGuard::kListenFor);
  }

  Result<> CheckVersion(const Records& records) const {
    const Version version = records.cluster ? records.cluster->version : Version{0};
    if (version <= options_.build.versions.newest) return {};
    return Fail(Code::kInvalid, Unspoken("the cluster", version, options_.build));
  }

  // Such a key says no more than one that etcd has lost. A later release raises the cluster's version before it writes
  // anything that this one can't read.
  void DropUnreadable(const Registry::Expect& election_key, const std::vector<Registry::Item>& items) {
    std::vector<Registry::Item> readable;
    std::vector<Registry::Change> deletions;
    for (const Registry::Item& item : items) {
      if (ParseRecords({item})) {
        readable.push_back(item);
      } else if (deletions.size() < registry_->most_operations()) {
        deletions.push_back({item.key});
      }
    }
    const Result<> ours = ParseRecords(readable).and_then(
        [this](const Records& rest) { return memory_.Check(rest).and_then([&] { return CheckVersion(rest); }); });
    if (!ours) return election_.StepDown(ours.error().message, kAbstainFor);
    for (const Registry::Change& each : deletions)
      runtime_.Log(Severity::kError, fmt::format("etcd's key {} can't be read: rebuilding it", Printable(each.key)));
    Delete(election_key, std::move(deletions));
  }

  // Deletes some of the items, and starts over. The cluster's key goes last, as it alone says whose the others are.
  void Clear(const Registry::Expect& election_key, const std::vector<Registry::Item>& items) {
    std::vector<Registry::Change> deletions;
    for (const Registry::Item& item : items) {
      if (deletions.size() < registry_->most_operations() && (item.key != ClusterKey() || items.size() == 1)) {
        deletions.push_back({item.key});
      }
    }
    runtime_.Count("control.false_start_cleared");
    runtime_.Log(Severity::kWarning, "etcd holds the start of another cluster, with no active shard: deleting it");
    Delete(election_key, std::move(deletions));
  }

  void Delete(const Registry::Expect& election_key, std::vector<Registry::Change> deletions) {
    registry_->Commit({election_key}, std::move(deletions), term_.Bind([this, election_key](const auto& revision) {
      if (!revision) return election_.StepDown(revision.error().message);
      Load(election_key);
    }));
  }

  void Retire() {
    if (leader_ && leader_->version() != 0) guard_.Pass();
    elected_ = false;
    unloaded_since_.reset();
    term_.Reset();
    guard_.EndTerm();
    if (leader_ && leader_->acting()) inherited_epochs_.Leave(leader_->OwnEpochs(), election_.renewed_at());
    leader_.reset();
    JudgeOwnKeyring();
    metadata_store_.reset();
    for (auto& answer : std::exchange(await_status_, {})) answer(NoStatus());
  }

  Redirect Elsewhere() const { return elected_ ? Redirect{.why = "it is reading etcd"} : election_.redirect(); }

  Redirect ForOperators(Redirect redirect) const {
    if (const std::string leases = lease_granter_.Countdown(); !leases.empty()) redirect.why += ". " + leases;
    return redirect;
  }

  void Plead(const NodeInfo& node, ReachabilityPoll::Plea plea) {
    if (!elected_) reachability_poll_.Plead(node, plea);
  }

  Duration StalledFor() const {
    if (unloaded_since_) return runtime_.Now() - *unloaded_since_;
    return metadata_store_ ? metadata_store_->stalled_for() : Duration();
  }

  size_t Audience() const {
    if (!elected_) return reachability_poll_.reached();
    return leader_ ? leader_->audience() : std::numeric_limits<size_t>::max();
  }

  HttpResponse Get(std::string_view path) {
    if (path == "/") return {.content_type = "text/html; charset=utf-8", .body = std::string(kPage)};
    if (path == "/metrics") {
      Metrics metrics;
      metrics.Gauge("tercet_controller_leading", "1 if this controller leads.", leading() ? 1 : 0);
      metrics.Versions(options_.build, leader_ ? leader_->version() : 0);
      metrics.Event("tercet_controller_etcd_refusals_total", "Requests that etcd refused.", runtime_,
                    "control.etcd_refused");
      metrics.Certificates(runtime_.network());
      metrics.Events(runtime_);
      HttpResponse response = metrics.Response();
      if (leader_) response.body += leader_->status().Get(Format::kMetrics);
      return response;
    }
    if (path == "/health") return Health();
    if (path == "/ready") return Ready();
    return {.status = 404, .body = "not found; try /, /status.json, /metrics, /health, /ready or /live\n"};
  }

  // The next controller may be replaced once this one can lead, and its folder has what the others' have.
  HttpResponse Ready() {
    const bool kept = !memory_.cluster() || lease_granter_.stored();
    ready_ = ready_ || (kept && (leader_ || election_.following()));
    if (ready_) return {.body = "ok\n"};
    if (!kept) return {.status = 503, .body = "no leader has filled its folder yet. Is it in the nodes' --control?\n"};
    return {.status = 503, .body = Elsewhere().why + "\n"};
  }

  HttpResponse Health() {
    std::string problems = leader_ ? leader_->status().Get(Format::kHealth) : RenderHealth(ListTroubles(watch_));
    if (StalledFor() > Election::kLongestStall)
      problems += "Nothing can fail over, since etcd stores none of this leader's writes.\n";
    if (!problems.empty()) return {.status = 503, .body = problems};
    if (leader_) return {.body = "ok: leading\n"};
    if (!election_.following()) return {.status = 503, .body = Elsewhere().why + "\n"};
    // As on a node, scripts wait for this before they replace the next controller.
    if (HttpResponse ready = Ready(); ready.status != 200) return ready;
    return {.body = fmt::format("ok: {}\n", Elsewhere().why)};
  }

  void StatusJson(Callback<HttpResponse> answer) {
    if (!leader_) return answer(NoStatus());
    const auto waiting = await_status_.insert(await_status_.end(), std::move(answer));
    leader_->status().GetMustered(Format::kPublicJson, [this, waiting](const std::string& text) {
      (*waiting)({.content_type = "application/json", .body = text});
      await_status_.erase(waiting);
    });
  }

  HttpResponse NoStatus() const {
    const Redirect redirect = ForOperators(Elsewhere());
    nlohmann::json body = {{"error", redirect.why}};
    if (redirect.leader) body["leader"] = ToString(*redirect.leader);
    return {503, "application/json", body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
  }

  Runtime& runtime_;
  std::unique_ptr<Registry> registry_;
  ControllerOptions options_;
  auth::Keyring keyring_{runtime_, {options_.secret}, options_.sources, [this] { OnKeysChanged(); }};
  ClusterMemory memory_;
  Peers peers_;
  ControlWatch watch_;
  ReachabilityPoll reachability_poll_;
  LeaseGranter lease_granter_;
  InheritedEpochs inherited_epochs_;
  EarlierReleaseGuard guard_;
  HttpServer http_;
  std::list<Callback<HttpResponse>> await_status_;
  std::unique_ptr<FrontDoor> door_;
  bool stayed_up_ = false;                 // See KeyVetting.
  std::optional<Instant> unloaded_since_;  // It is elected, and has failed to read etcd.
  bool elected_ = false;
  bool ready_ = false;
  std::unique_ptr<MetadataStore> metadata_store_;
  std::unique_ptr<ControlLeader> leader_;
  Election election_;
  Handover handover_;
  Lifetime term_;
};

}  // namespace
}  // namespace control

Result<std::unique_ptr<Controller>> Controller::Start(Runtime& runtime, std::unique_ptr<Registry> registry,
                                                      ControllerOptions options) {
  if (!IsShardCount(options.shards)) {
    return Fail(Code::kInvalid, fmt::format("the number of shards must be a power of two from 1 to {}, not {}",
                                            kSlotCount, options.shards));
  }
  auto service = std::make_unique<control::Service>(runtime, std::move(registry), std::move(options));
  if (const Result<> opened = service->Open(); !opened) return Fail(opened.error());
  return service;
}

}  // namespace tercet
