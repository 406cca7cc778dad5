#include "control/cluster_memory.h"

#include <algorithm>

#include "runtime/small_file.h"

namespace tercet::control {
namespace {

constexpr const char* kFolder = "controller";
constexpr const char* kFile = "cluster";
constexpr uint32_t kVersion = 1;
constexpr Duration kAskEvery = 1s;

}  // namespace

ClusterMemory::ClusterMemory(Runtime& runtime, Registry& registry, bool durable)
    : runtime_(runtime), registry_(registry), durable_(durable) {}

Result<> ClusterMemory::Open() {
  if (durable_) {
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
  }
  AskEtcd();
  return {};
}

void ClusterMemory::AskEtcd() {
  registry_.List(std::string(kStatePrefix), life_.Bind([this](const Result<std::vector<Registry::Item>>& items) {
    const auto records = items.and_then(ParseRecords);
    const auto active = [](const ShardRecord& shard) { return shard.active.has_value(); };
    if (records && records->cluster && std::ranges::any_of(records->shards, active)) return Remember(*records->cluster);
    runtime_.After(kAskEvery, life_.Bind([this] { AskEtcd(); }));
  }));
}

void ClusterMemory::Remember(const ClusterRecord& cluster) {
  if (cluster_ && cluster_->cluster_id == cluster.cluster_id) return;
  cluster_ = cluster;
  if (!durable_) return;
  if (const auto saved = WriteSmallFile(runtime_.disk(), kFolder, kFile, kVersion, Encode(cluster)); !saved) {
    runtime_.Halt("the data folder can't be written: " + saved.error().message);
  }
}

}  // namespace tercet::control
