#pragma once

#include <optional>
#include <string>

#include "control/state/records.h"
#include "runtime/runtime.h"

namespace tercet::control {

inline constexpr const char* kControllerFolder = "controller";

// Loading fails with kNotFound if the folder remembers no cluster.
Result<ClusterRecord> LoadClusterMemory(Disk& disk);
Result<> SaveClusterMemory(Disk& disk, const ClusterRecord& cluster);

// Which cluster this controller serves, kept on its disk, so that an emptied etcd and blank nodes can't pass for a new
// cluster. A cluster is remembered only once some node carries its id: before that it can't have taken a write.
// A controller that remembers none takes the cluster in etcd for its own only if that has its secret.
class ClusterMemory {
 public:
  // `judged` runs when `verdict` first says something of etcd.
  ClusterMemory(Runtime& runtime, Registry& registry, std::string secret, Task judged)
      : runtime_(runtime), registry_(registry), secret_(std::move(secret)), judged_(std::move(judged)) {}

  // Blocks. From then on it watches which cluster etcd holds, also while another controller leads.
  Result<> Open();

  const std::optional<ClusterRecord>& cluster() const { return cluster_; }
  // The latest that etcd has ever shown. They are kept in the folder, since etcd may go back.
  const SharedSettings& settings() const { return settings_; }
  // As etcd last showed them, if it has since this process started.
  const std::optional<SharedSettings>& shown_settings() const { return shown_settings_; }
  // The latest that nodes of the cluster have told this process or a leader, if any has since this process started.
  const std::optional<SharedSettings>& nodes_settings() const { return nodes_settings_; }
  void HearNode(uint64_t cluster_id, const SharedSettings& settings);
  void set_secret(std::string secret) { secret_ = std::move(secret); }
  // Whether this controller may take part in etcd's election, as of about a second ago.
  const Result<>& verdict() const { return verdict_; }
  // Whether etcd holds another cluster that has no active shard. That says no more than an empty etcd does.
  bool FindsFalseStart(const Records& records) const;
  // Fails if etcd holds another cluster.
  Result<> Check(const Records& records) const;
  // The record with a short hash of its id and this controller's secret.
  ClusterRecord Signed(ClusterRecord cluster) const;
  // Stores it in the background, the first time and when it comes to have served. It never changes its mind.
  void Remember(const ClusterRecord& cluster);

 private:
  // The cluster's key alone is enough while it names the remembered cluster.
  void AskEtcd(bool everything);
  void Judge(const Records& records);
  void KeepSettings();

  Runtime& runtime_;
  Registry& registry_;
  std::string secret_;
  Task judged_;
  std::optional<ClusterRecord> cluster_;
  SharedSettings settings_;
  std::optional<SharedSettings> shown_settings_;
  std::optional<SharedSettings> nodes_settings_;
  Result<> verdict_ = Fail(Code::kUnavailable, "the controller has yet to read etcd");
  Lifetime life_;
};

}  // namespace tercet::control
