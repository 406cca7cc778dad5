#include "whole/harness/disks.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/codec.h"
#include "deep/files.h"
#include "deep/saved_manifests.h"
#include "runtime/small_file.h"
#include "store/file_name.h"

namespace tercet::whole {
namespace {

// A manifest is saved about a second late, so a file that it lists may have been merged away.
constexpr Duration kSaveLag = 3s;

std::vector<std::string> RunningHolders(Cluster& cluster) {
  std::vector<std::string> names = cluster.Nodes();
  const std::vector<std::string> writers = cluster.Nodes(Role::kWrite);
  std::erase_if(names, [&](const std::string& name) { return Contains(writers, name) || !cluster.node(name); });
  return names;
}

// For each shard, the listed files that lie in fewer than two places.
template <class PlaceOf>
std::vector<std::set<FileId>> FilesInOnePlace(Cluster& cluster, PlaceOf place_of) {
  std::vector<std::set<FileId>> lone(cluster.shape().shards);
  for (ShardId shard = 0; shard < lone.size(); ++shard) {
    for (const FileId file : ListedFiles(cluster, shard)) {
      std::set<std::string> places;
      for (const std::string& node : NodesWith(cluster, shard, file)) places.insert(place_of(node));
      if (places.size() < 2) lone[shard].insert(file);
    }
  }
  return lone;
}

}  // namespace

std::set<FileId> FilesOnDisk(Cluster& cluster, const std::string& node, ShardId shard) {
  constexpr std::string_view kFolder = "deep/";
  std::set<FileId> files;
  for (const std::string& path : cluster.host(node).drive().Files()) {
    const auto name = path.starts_with(kFolder) ? FileName::Parse(path.substr(kFolder.size())) : std::nullopt;
    if (name && name->shard == shard && name->stage == Stage::kFinished) files.insert(name->id);
  }
  return files;
}

std::set<FileId> ListedFiles(Cluster& cluster, ShardId shard) {
  deep::SavedManifest newest;
  for (const std::string& node : RunningHolders(cluster)) {
    sim::Drive copy(0);
    copy.Restore(cluster.host(node).drive().Save());
    const auto saved = ReadSmallFile(copy, "manifests", std::to_string(shard), deep::SavedManifests::kFormatVersion)
                           .and_then(Decode<deep::SavedManifest>);
    if (saved && std::tie(saved->epoch, saved->manifest.version) > std::tie(newest.epoch, newest.manifest.version)) {
      newest = *saved;
    }
  }
  std::set<FileId> files;
  for (const FileInfo& file : deep::FilesOf(newest.manifest)) files.insert(file.id);
  return files;
}

std::vector<std::string> NodesWith(Cluster& cluster, ShardId shard, FileId file) {
  std::vector<std::string> nodes = RunningHolders(cluster);
  std::erase_if(nodes, [&](const std::string& node) { return !FilesOnDisk(cluster, node, shard).contains(file); });
  return nodes;
}

Result<> AuditStatus(Cluster& cluster) {
  const auto status = cluster.Status();
  if (!status) return Fail(status.error());
  // A node keeps the zone that it was started with.
  std::map<std::string, std::string> zones;
  for (const auto& node : status->at("nodes")) zones[node.at("name")] = node.at("zone");
  std::map<std::string, std::vector<std::set<FileId>>> lone;
  lone["single_copy"] = FilesInOnePlace(cluster, [&](const std::string& node) { return cluster.MachineOf(node); });
  if (status->at("zones") != 0) {
    lone["single_zone"] = FilesInOnePlace(cluster, [&](const std::string& node) { return zones[node]; });
  }
  cluster.world().RunFor(kSaveLag);
  for (const auto& [count, files] : lone) {
    size_t shards = 0;
    for (ShardId shard = 0; shard < files.size(); ++shard) {
      const std::set<FileId> listed = ListedFiles(cluster, shard);
      shards += std::ranges::any_of(files[shard], [&](FileId file) { return listed.contains(file); }) ? 1 : 0;
    }
    if (status->at("shards").at(count) >= shards) continue;
    return Fail(Code::kInvalid, fmt::format("the disks show {} shards as {}, and status has {}", shards, count,
                                            status->at("shards").dump()));
  }
  return {};
}

}  // namespace tercet::whole
