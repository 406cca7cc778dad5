#include "control/state/cluster_memory.h"

#include <fmt/core.h>

#include <algorithm>

#include "runtime/small_file.h"

namespace tercet::control {
namespace {

constexpr const char* kFolder = "controller";
constexpr const char* kFile = "cluster";
constexpr uint32_t kVersion = 1;
constexpr Duration kAskEvery = 1s;

bool HoldsActiveCluster(const Records& records) {
  const auto active = [](const ShardRecord& shard) { return shard.active.has_value(); };
  return records.cluster && std::ranges::any_of(records.shards, active);
}

}  // namespace

Result<> ClusterMemory::Open() {
  const auto stored = runtime_.disk()
                          .MakeFolder(kFolder)
                          .and_then([this] { return ReadSmallFile(runtime_.disk(), kFolder, kFile, kVersion); })
                          .and_then(Decode<ClusterRecord>);
  if (stored) {
    cluster_ = *stored;
  } else if (stored.error().code != Code::kNotFound) {
    return Fail(stored.error().code,
                "the data folder can't be read; mend it, or empty it while etcd is whole: " + stored.error().message);
  }
  if (!cluster_) AskEtcd();
  return {};
}

void ClusterMemory::AskEtcd() {
  registry_.List(std::string(kStatePrefix), life_.Bind([this](const Result<std::vector<Registry::Item>>& items) {
    const auto records = items.and_then(ParseRecords);
    if (records && HoldsActiveCluster(*records)) return Remember(*records->cluster);
    runtime_.After(kAskEvery, life_.Bind([this] { AskEtcd(); }));
  }));
}

bool ClusterMemory::FindsFalseStart(const Records& records) const {
  return !Check(records) && !HoldsActiveCluster(records);
}

Result<> ClusterMemory::Check(const Records& records) const {
  if (!cluster_ || !records.cluster || records.cluster->cluster_id == cluster_->cluster_id) return {};
  return Fail(Code::kInvalid, fmt::format("etcd holds cluster {:016x}, and this controller has served {:016x}: check "
                                          "--etcd, or start the controller on an empty data folder",
                                          records.cluster->cluster_id, cluster_->cluster_id));
}

void ClusterMemory::Remember(const ClusterRecord& cluster) {
  if (cluster_) return;
  cluster_ = cluster;
  if (const auto saved = WriteSmallFile(runtime_.disk(), kFolder, kFile, kVersion, Encode(cluster)); !saved) {
    runtime_.Halt("the data folder can't be written: " + saved.error().message);
  }
}

}  // namespace tercet::control
