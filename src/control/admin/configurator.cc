#include "control/admin/configurator.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

namespace tercet::control {
namespace {

using Json = nlohmann::ordered_json;

// Below that of any change, so that an operator's word outlasts a first value that is chosen a second time.
constexpr uint64_t kFirstRevision = 1;

Error NoCluster() { return {Code::kInvalid, "there is no cluster yet: see `tercet status`"}; }

Json ToJson(const Setting& setting, uint64_t value) {
  if (setting.unit == Setting::Unit::kTruth) return value != 0;
  if (setting.unit == Setting::Unit::kCount) return value;
  return setting.Show(value);
}

uint64_t UsualValue(const Setting& setting, const std::vector<Opinion>& opinions) {
  std::map<uint64_t, size_t> nodes{{setting.Of(Settings()), 0}};
  for (const Opinion& opinion : opinions) {
    if (opinion.role) ++nodes[opinion.Of(setting)];
  }
  return std::ranges::max_element(nodes, {}, [](const auto& entry) { return entry.second; })->first;
}

// `decided` is null for a setting that each process has for itself, or that is not the cluster's yet.
Json Describe(const Setting& setting, const SharedSetting* decided, const std::vector<Opinion>& opinions) {
  const uint64_t value = decided != nullptr ? decided->value
                         : setting.shared   ? ChooseFirstValue(setting, Origin::kEarlierRelease, opinions).value
                                            : UsualValue(setting, opinions);
  Json differing = Json::array();
  for (const Opinion& opinion : opinions) {
    const bool goes_by_own = setting.shared ? decided == nullptr && opinion.role == Role::kWrite &&
                                                  setting.shared->former_source == Setting::Source::kWriteNodes
                                            : opinion.role.has_value();
    if (opinion.Of(setting) == value || !(goes_by_own || ValueIn(opinion.given, setting.name))) continue;
    differing.push_back({{"name", opinion.who}, {"value", ToJson(setting, opinion.Of(setting))}});
  }
  return {{"value", ToJson(setting, value)},
          {"scope", decided != nullptr ? "cluster"
                    : setting.shared   ? "cluster after upgrade"
                                       : "node"},
          {"differing", std::move(differing)}};
}

}  // namespace

Configurator::Configurator(Runtime& runtime, const Parts& parts, const Settings& own, ClusterRecord& cluster)
    : runtime_(runtime), parts_(parts), own_(own), cluster_(cluster) {}

// The record of a node that last ran an earlier release may not say what it was given.
std::vector<Opinion> Configurator::Opinions() const {
  std::vector<Opinion> opinions;
  for (const auto& [id, node] : parts_.members.roster().nodes()) {
    if (node.record.build.versions.newest >= ThisBuild().versions.oldest)
      opinions.push_back({node.info().name, node.info().role, node.record.given});
  }
  std::ranges::sort(opinions, {}, &Opinion::who);
  const GivenSettings own = Given(own_);
  bool listed = false;
  for (const auto& [address, given] : parts_.watch.settings()) {
    opinions.push_back({"the controller at " + address, std::nullopt, given});
    listed = listed || given == own;
  }
  if (!listed) opinions.push_back({"the leading controller", std::nullopt, own});
  return opinions;
}

std::string Configurator::Complete(ClusterRecord& cluster, Origin origin) const {
  const std::vector<Opinion> opinions = Opinions();
  std::string disputes;
  for (const Setting& setting : AllSettings()) {
    if (!setting.shared || Find(cluster.settings, setting.name) != nullptr) continue;
    const FirstValue first = ChooseFirstValue(setting, origin, opinions);
    Merge(cluster.settings, {{std::string(setting.name), first.value, kFirstRevision}});
    if (first.dispute.empty()) continue;
    runtime_.Log(Severity::kWarning, first.dispute);
    disputes += "\n" + first.dispute;
  }
  return disputes;
}

void Configurator::Store(const SharedSettings& changes) {
  if (Merge(cluster_.settings, changes)) parts_.metadata_store.Put(ClusterKey(), EncodeRecord(cluster_));
}

// What a node has was in force before, so it need not wait for etcd.
void Configurator::OnReport(const CheckIn& check_in) {
  if (check_in.cluster_id != cluster_.cluster_id) return;
  Store(check_in.settings);
  Enforce(check_in.settings);
}

void Configurator::EnforceStored() {
  if (in_force_ != cluster_.settings && parts_.metadata_store.Stored(ClusterKey())) Enforce(cluster_.settings);
}

void Configurator::Enforce(const SharedSettings& changes) {
  if (!Merge(in_force_, changes)) return;
  Settings settings = own_;
  Impose(in_force_, settings);
  parts_.model.Require(settings.backup_copies, settings.least_zones);
  parts_.publisher.SetSettings(in_force_);
  if (const std::string warning = Overruled(in_force_, Given(own_)); !warning.empty())
    runtime_.Log(Severity::kWarning, warning);
}

Result<AdminReply> Configurator::Handle(const GetSettings& /*request*/) const {
  if (cluster_.cluster_id == 0) return Fail(NoCluster());
  const std::vector<Opinion> opinions = Opinions();
  Json all = Json::object();
  for (const Setting& setting : AllSettings())
    all[std::string(setting.name)] = Describe(setting, Find(in_force_, setting.name), opinions);
  return AdminReply{.finished = true, .text = all.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

// Once the setting is lower, a new owner learns only from the manifest how long expired keys keep their versions.
std::optional<ShardId> Configurator::FindUnreadyForLowering(const ChangeSetting& request) const {
  const SharedSetting* known = Find(cluster_.settings, "keep_versions_for");
  if (known == nullptr || request.name != known->name || request.value >= known->value) return std::nullopt;
  for (ShardId shard = 0; shard < parts_.shards.all().size(); ++shard) {
    const ShardReport* report = parts_.shards.all()[shard].serving();
    if (report == nullptr || report->keeps_ms.value_or(UINT64_MAX) < known->value / Duration(1ms).count()) return shard;
  }
  return std::nullopt;
}

Result<AdminReply> Configurator::Handle(const ChangeSetting& request) {
  if (cluster_.cluster_id == 0) return Fail(NoCluster());
  const Setting* setting = FindSetting(request.name);
  if (setting == nullptr || request.value < setting->least || request.value > setting->most)
    return Fail(Code::kInvalid, "the controller does not know this setting or value: upgrade it");
  const std::string assignment = fmt::format("{}={}", request.name, setting->Show(request.value));
  if (!setting->shared) {
    return Fail(Code::kInvalid, fmt::format("each node has its own {}: restart the nodes one at a time with --set {}",
                                            request.name, assignment));
  }
  if (const std::optional<ShardId> shard = FindUnreadyForLowering(request))
    return AdminReply{.text = fmt::format("waiting for shard {} to serve, and to log the present value", *shard)};
  const SharedSetting* known = Find(cluster_.settings, request.name);
  if (known == nullptr || known->value != request.value || known->revision == kFirstRevision) {
    // The time of day puts this change after any that etcd has lost, and that only absent nodes know of.
    const auto now = static_cast<uint64_t>(std::max<Duration>(runtime_.WallClock(), 0s) / 1ms);
    runtime_.Count("control.setting_changed");
    runtime_.Log(Severity::kInfo, "setting " + assignment);
    Store({{request.name, request.value, std::max(now, (known != nullptr ? known->revision : kFirstRevision) + 1)}});
  }
  if (in_force_ != cluster_.settings) return AdminReply{.text = "waiting for etcd"};
  size_t absent = 0;
  for (const auto& [id, node] : parts_.members.roster().nodes()) {
    if (node.settings == in_force_) continue;
    if (parts_.members.detector().Of(id).health == Detector::Health::kUp)
      return AdminReply{.text = fmt::format("waiting for {} to take the value, which etcd has", node.info().name)};
    ++absent;
  }
  const std::string rest =
      absent == 0 ? "" : fmt::format(" Nodes that are out of touch ({}) take it as they return.", absent);
  return AdminReply{.finished = true, .text = fmt::format("The cluster has {}.{}", assignment, rest)};
}

}  // namespace tercet::control
