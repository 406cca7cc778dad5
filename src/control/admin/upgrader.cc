#include "control/admin/upgrader.h"

#include <fmt/format.h>

#include <algorithm>

namespace tercet::control {
namespace {

constexpr size_t kMostNamed = 10;
constexpr const char* kAwaitsOldFolder = "the cluster is from an earlier release: start the nodes that have its data";

}  // namespace

Upgrader::Upgrader(Runtime& runtime, MetadataStore& metadata_store, const Roster& roster, const ControlWatch& watch,
                   const Configurator& configurator, const Build& own, bool lacks_admins, ClusterRecord& cluster)
    : runtime_(runtime),
      metadata_store_(metadata_store),
      roster_(roster),
      watch_(watch),
      configurator_(configurator),
      cluster_(cluster),
      own_(own.versions),
      lacks_admins_(lacks_admins) {}

std::vector<std::pair<std::string, Build>> Upgrader::Builds() const {
  std::vector<std::pair<std::string, Build>> builds;
  for (const auto& [address, build] : watch_.builds()) builds.emplace_back("the controller at " + address, build);
  for (const auto& [id, node] : roster_.nodes()) builds.emplace_back(node.info().name, node.record.build);
  return builds;
}

Version Upgrader::Attainable() const {
  Version newest = own_.newest;
  for (const auto& [address, build] : watch_.builds()) newest = std::min(newest, build.versions.newest);
  for (const auto& [id, node] : roster_.nodes()) newest = std::min(newest, node.record.build.versions.newest);
  return std::max({newest, own_.oldest, cluster_.version});
}

void Upgrader::Open() {
  if (!Outdated()) settled_ = cluster_.version;
}

void Upgrader::CatchUp() {
  if (Outdated()) Raise(own_.oldest);
}

Version Upgrader::Settled() {
  if (settled_ != cluster_.version && !Outdated() && metadata_store_.Stored(ClusterKey())) settled_ = cluster_.version;
  return settled_;
}

void Upgrader::Raise(Version version) {
  runtime_.Count("control.version_raised");
  runtime_.Log(Severity::kInfo, fmt::format("raising the cluster's version to {}", version));
  cluster_.version = version;
  metadata_store_.Put(ClusterKey(), EncodeRecord(cluster_));
}

Result<> Upgrader::CheckSpoken(const Build& build) const {
  if (cluster_.version == 0 || build.versions.Has(cluster_.version)) return {};
  return Fail(Code::kInvalid, Unspoken("the cluster", cluster_.version, build));
}

std::optional<CheckInReply> Upgrader::Admit(const CheckIn& check_in) {
  if (cluster_.cluster_id != 0 && check_in.cluster_id == cluster_.cluster_id && check_in.version > cluster_.version &&
      check_in.version >= own_.oldest) {
    if (!own_.Has(check_in.version)) {
      return CheckInReply{
          .redirect =
              Redirect{.why = fmt::format(
                           "the cluster has been raised to version {}, and this controller speaks only {}: upgrade it",
                           check_in.version, ToString(own_))}};
    }
    Raise(check_in.version);
  }
  if (Outdated()) return CheckInReply{.redirect = Redirect{.why = kAwaitsOldFolder}};
  const Result<> spoken = CheckSpoken(check_in.build);
  if (spoken) return std::nullopt;
  runtime_.Count("control.version_refused");
  return CheckInReply{.verdict = CheckInReply::Verdict::kRefused, .why = spoken.error().message};
}

Result<Admittance> Upgrader::OnAskEntry(const AskEntry& ask) {
  if (Settled() == 0) return Admittance{.redirect = Redirect{.why = "it has yet to record the cluster in etcd"}};
  if (ask.cluster_id != cluster_.cluster_id) {
    return Fail(
        Code::kInvalid,
        fmt::format(
            "the data folder belongs to cluster {:016x}, and the controllers run cluster {:016x}: check --control",
            ask.cluster_id, cluster_.cluster_id));
  }
  return CheckSpoken(ask.build).map([this] { return Admittance{.version = Settled()}; });
}

Result<AdminReply> Upgrader::Upgrade() {
  if (cluster_.cluster_id == 0) return Fail(Code::kInvalid, "there is no cluster yet: see `tercet status`");
  if (Outdated()) return Fail(Code::kInvalid, kAwaitsOldFolder);
  if (Settled() != cluster_.version) return AdminReply{.text = "waiting for etcd"};
  if (const auto disputes = std::exchange(upgrading_, std::nullopt)) {
    return AdminReply{.finished = true,
                      .text = fmt::format("The cluster is now at version {}.{}", cluster_.version, *disputes)};
  }
  if (!watch_.surveyed()) return AdminReply{.text = "waiting to hear from every controller"};
  if (!cluster_.knows_all_nodes)
    return Fail(Code::kInvalid, "etcd is being rebuilt, and some nodes may not be listed yet: start every node first");
  ClusterRecord raised = cluster_;
  const Version target = raised.version = Attainable();
  if (target == cluster_.version) {
    if (const Result<> even = CheckNoneIsBehind(); !even) return Fail(even.error());
  }
  std::string disputes = configurator_.Complete(raised, Origin::kEarlierRelease);
  if (target == cluster_.version && raised.settings == cluster_.settings) {
    return AdminReply{
        .finished = true,
        .text = fmt::format("The cluster is at version {}, the newest that its programs speak.", cluster_.version)};
  }
  if (lacks_admins_) {
    return Fail(Code::kInvalid,
                "the cluster stays at its version, since any node's secret allows orders from its network. Restart the "
                "controllers and write nodes with --admins-file, or the controllers with --insecure");
  }
  upgrading_ = std::move(disputes);
  cluster_.settings = std::move(raised.settings);
  Raise(target);
  return AdminReply{.text = fmt::format("raising the cluster to version {}", target)};
}

Result<> Upgrader::CheckNoneIsBehind() const {
  std::vector<std::string> behind;
  const auto builds = Builds();
  for (const auto& [name, build] : builds) {
    if (build.versions.newest > cluster_.version) continue;
    behind.push_back(fmt::format("{} ({})", name, build.release.empty() ? "not heard from" : build.release));
  }
  if (behind.size() == builds.size()) return {};
  const size_t more = behind.size() - std::min(behind.size(), kMostNamed);
  behind.resize(behind.size() - more);
  return Fail(Code::kInvalid, fmt::format("the cluster stays at version {}, since these speak no later one: {}{}. "
                                          "Start each on the new program, or remove it",
                                          cluster_.version, fmt::join(behind, ", "),
                                          more > 0 ? fmt::format(" and {} more", more) : ""));
}

}  // namespace tercet::control
