#include "control/state/cluster_memory.h"

#include <fmt/core.h>
#include <openssl/evp.h>

#include <algorithm>

#include "base/hmac.h"
#include "base/secrets.h"
#include "base/spelling.h"
#include "runtime/damage.h"
#include "runtime/small_file.h"

namespace tercet::control {
namespace {

constexpr const char* kFile = "cluster";
constexpr uint32_t kVersion = 2;
constexpr Duration kAskEvery = 1s;
constexpr Duration kSaveRetryDelay = 100ms;

bool HoldsActiveCluster(const Records& records) {
  const auto active = [](const ShardRecord& shard) { return shard.active.has_value(); };
  return records.cluster && std::ranges::any_of(records.shards, active);
}

uint64_t CheckOf(const ClusterRecord& cluster, const std::string& secret) {
  const std::string text = fmt::format("tercet cluster {:016x}", cluster.cluster_id);
  return LoadRaw<uint32_t>(Hmac(secret, text).data()) | 1;
}

}  // namespace

Result<ClusterRecord> LoadClusterMemory(Disk& disk) {
  return ReadSmallFile(disk, kControllerFolder, kFile, kVersion).and_then(Decode<ClusterRecord>);
}

Result<> SaveClusterMemory(Disk& disk, const ClusterRecord& cluster) {
  return WriteSmallFile(disk, kControllerFolder, kFile, kVersion, Encode(cluster));
}

Result<> ClusterMemory::Open() {
  Disk& disk = runtime_.disk();
  const auto stored = disk.MakeFolder(kControllerFolder).and_then([&disk] { return LoadClusterMemory(disk); });
  if (stored) {
    cluster_ = *stored;
    settings_ = stored->settings;
  } else if (stored.error().code != Code::kNotFound) {
    return Fail(stored.error().code,
                "the data folder can't be read; mend it, or empty it while etcd is whole: " + stored.error().message);
  }
  AskEtcd(!cluster_);
  return {};
}

void ClusterMemory::AskEtcd(bool everything) {
  const auto done = [this, everything](const Result<std::vector<Registry::Item>>& items) {
    if (items) {
      // Records that can't be read are for the elected controller to complain of.
      const Records records = ParseRecords(*items).value_or(Records{});
      if (!everything && !Check(records)) return AskEtcd(true);
      Judge(records);
    }
    runtime_.After(items ? kAskEvery : kSaveRetryDelay, life_.Bind([this] { AskEtcd(!cluster_); }));
  };
  registry_.List(everything ? std::string(kStatePrefix) : ClusterKey(), life_.Bind(done));
}

void ClusterMemory::Judge(const Records& records) {
  Result<> verdict = FindsFalseStart(records) ? Result<>() : Check(records);
  if (verdict && records.cluster && !FindsFalseStart(records)) {
    Merge(settings_, records.cluster->settings);
    shown_settings_ = records.cluster->settings;
  }
  // Until the cluster has left its earlier release, that program must still be able to read this folder.
  const bool used = HoldsActiveCluster(records) || (records.cluster && records.cluster->has_served);
  if (verdict && used && records.cluster->version >= ThisBuild().versions.oldest) Remember(*records.cluster);
  KeepSettings();
  if (!verdict && (verdict_ || verdict_.error().message != verdict.error().message)) {
    runtime_.Count("control.foreign_etcd");
    runtime_.Log(Severity::kError, verdict.error().message);
  }
  verdict_ = std::move(verdict);
  if (judged_) std::exchange(judged_, nullptr)();
}

void ClusterMemory::HearNode(uint64_t cluster_id, const SharedSettings& settings) {
  if (!cluster_ || cluster_->cluster_id != cluster_id) return;
  if (!nodes_settings_) nodes_settings_.emplace();
  if (*nodes_settings_ != settings) Merge(*nodes_settings_, settings);
}

// On the log's thread, which keeps the saves in order.
void ClusterMemory::KeepSettings() {
  if (!cluster_ || !Merge(cluster_->settings, settings_)) return;
  runtime_.Compute(
      Pool::kLog, [&disk = runtime_.disk(), cluster = *cluster_] { return SaveClusterMemory(disk, cluster); },
      life_.Bind([this](const Result<>& saved) {
        if (saved) return;
        ReportDiskError(runtime_, saved.error());
        cluster_->settings.clear();  // So that it is tried again.
      }));
}

bool ClusterMemory::FindsFalseStart(const Records& records) const {
  return cluster_ && !Check(records) && !HoldsActiveCluster(records);
}

Result<> ClusterMemory::Check(const Records& records) const {
  if (!records.cluster) return {};
  const ClusterRecord& found = *records.cluster;
  if (!cluster_) {
    // Release 0.3.0 signed with the secret's very bytes.
    const bool ours = std::ranges::any_of(SecretsIn(secret_), [&found](const std::string& secret) {
      return found.secret_check == CheckOf(found, Tidy(secret)) || found.secret_check == CheckOf(found, secret);
    });
    if (found.secret_check == 0 || ours) return {};
    return Fail(
        Code::kInvalid,
        fmt::format("etcd holds cluster {:016x}, which has another secret: give each cluster an etcd of its own, "
                    "or check --secret-file. After a change of secret, start a controller that has its data "
                    "folder, or else empty etcd",
                    found.cluster_id));
  }
  if (found.cluster_id == cluster_->cluster_id) return {};
  return Fail(Code::kInvalid, fmt::format("etcd holds cluster {:016x}, and this controller has served {:016x}: check "
                                          "--etcd, or start the controller on an empty data folder",
                                          found.cluster_id, cluster_->cluster_id));
}

ClusterRecord ClusterMemory::Signed(ClusterRecord cluster) const {
  cluster.secret_check = CheckOf(cluster, Tidy(SecretsIn(secret_).front()));
  return cluster;
}

void ClusterMemory::Remember(const ClusterRecord& cluster) {
  if (cluster_ && (cluster_->cluster_id != cluster.cluster_id || cluster_->has_served || !cluster.has_served)) return;
  cluster_ = cluster;
  runtime_.Compute(
      Pool::kLog, [&disk = runtime_.disk(), cluster] { return SaveClusterMemory(disk, cluster); },
      life_.Bind([this](const Result<>& saved) {
        if (!saved) runtime_.Halt("the data folder can't be written: " + saved.error().message);
      }));
}

}  // namespace tercet::control
