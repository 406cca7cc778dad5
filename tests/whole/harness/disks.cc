#include "whole/harness/disks.h"

#include <fmt/format.h>

#include <array>
#include <nlohmann/json.hpp>

#include "base/codec.h"
#include "cluster/copies.h"
#include "deep/common/files.h"
#include "deep/holder/saved_manifests.h"
#include "runtime/set_aside.h"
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

// Whether only some nodes of a machine have restarted with its new zone, so that it has no true one.
bool HalfRenamed(Cluster& cluster) {
  std::map<std::string, std::string> zones;
  return std::ranges::any_of(cluster.Nodes(), [&](const std::string& node) {
    const std::string& zone = cluster.PlacesOf(node).back();
    return zones.try_emplace(cluster.MachineOf(node), zone).first->second != zone;
  });
}

// A node whose disk has hung again and again gets no duties for up to a minute after that has ended.
std::set<std::string> OnProbation(Cluster& cluster) {
  std::set<std::string> names;
  const auto status = cluster.Status();
  if (!status) return names;
  for (const auto& node : status->at("nodes")) {
    if (node.at("ailment") == "hung-disk" || node.at("ailment") == "failing-disk") names.emplace(node.at("name"));
  }
  return names;
}

// Whether the other nodes have no merge node, or only one machine for the files or, if this one keeps it, for the log.
bool IsNeededHolder(Cluster& cluster, const std::string& node, const std::set<std::string>& left_out) {
  const auto machines_of = [&](std::initializer_list<Role> roles) {
    std::set<std::string> machines;
    for (const Role role : roles) {
      for (const std::string& other : cluster.Nodes(role)) {
        if (other != node && !left_out.contains(other)) machines.insert(cluster.MachineOf(other));
      }
    }
    return machines.size();
  };
  if (machines_of({Role::kMerge, Role::kBackup}) < 2) return true;
  return node.starts_with("merge") ? machines_of({Role::kMerge}) == 0 : machines_of({Role::kWrite, Role::kBackup}) < 2;
}

// How many shards have one of `files` listed still.
size_t CountListing(Cluster& cluster, const std::vector<std::set<FileId>>& files) {
  size_t shards = 0;
  for (ShardId shard = 0; shard < files.size(); ++shard) {
    const std::set<FileId> listed = ListedFiles(cluster, shard);
    shards += std::ranges::any_of(files[shard], [&](FileId file) { return listed.contains(file); }) ? 1 : 0;
  }
  return shards;
}

// Whether it lists a backup that does not run, though one that does could take that place.
bool WaitsByChoice(Cluster& cluster, ShardId shard, const std::set<std::string>& unable) {
  std::set<std::string> used;
  bool waits = false;
  for (const Process& backup : cluster.PlacementOf(cluster.TagIn(shard)).backups) {
    const std::string name = cluster.NameOf(backup);
    cluster.node(name) != nullptr ? void(used.insert(cluster.MachineOf(name))) : void(waits = true);
  }
  return waits && std::ranges::any_of(cluster.Nodes(Role::kBackup), [&](const std::string& name) {
           return cluster.node(name) != nullptr && !used.contains(cluster.MachineOf(name)) && !unable.contains(name);
         });
}

}  // namespace

std::set<FileId> FilesOnDisk(Cluster& cluster, const std::string& node, ShardId shard) {
  constexpr std::string_view kFolder = "deep/";
  std::set<FileId> files;
  for (const std::string& path : cluster.host(node).drive().Files()) {
    const auto name = path.starts_with(kFolder) ? FileName::Parse(path.substr(kFolder.size())) : std::nullopt;
    if (name && name->shard == shard && name->stage == tercet::Stage::kFinished) files.insert(name->id);
  }
  return files;
}

Manifest NewestManifest(Cluster& cluster, ShardId shard) {
  deep::SavedManifest newest;
  const auto consider = [&newest](const deep::SavedManifest& saved) {
    if (std::tie(saved.epoch, saved.manifest.version) > std::tie(newest.epoch, newest.manifest.version)) newest = saved;
  };
  for (const std::string& node : RunningHolders(cluster)) {
    sim::Drive copy(0);
    copy.Restore(cluster.host(node).drive().Save());
    const auto read = [&copy](const std::string& name) {
      return ReadSmallFile(copy, "manifests", name, deep::SavedManifests::kFormatVersion);
    };
    if (const auto saved = read(std::to_string(shard)).and_then(Decode<deep::SavedManifest>)) consider(*saved);
    // A shard's own file may be many seconds older.
    const Bytes backlog = read("backlog").value_or(Bytes());
    for (const auto& [each, saved] : deep::ParseBacklog(backlog.view())) {
      if (each == shard) consider(saved);
    }
  }
  return newest.manifest;
}

std::set<FileId> ListedFiles(Cluster& cluster, ShardId shard) {
  std::set<FileId> files;
  for (const FileInfo& file : deep::FilesOf(NewestManifest(cluster, shard))) files.insert(file.id);
  return files;
}

std::vector<std::string> NodesWith(Cluster& cluster, ShardId shard, FileId file) {
  std::vector<std::string> nodes = RunningHolders(cluster);
  std::erase_if(nodes, [&](const std::string& node) { return !FilesOnDisk(cluster, node, shard).contains(file); });
  return nodes;
}

bool HasFileOutOfReach(Cluster& cluster, ShardId shard) {
  std::set<FileId> within;
  std::set<FileId> beyond;
  for (const std::string& node : cluster.Nodes()) {
    (cluster.host(node).running() ? within : beyond).merge(FilesOnDisk(cluster, node, shard));
  }
  return !std::ranges::includes(within, beyond);
}

void DeleteSetAside(Cluster& cluster, const std::string& node) {
  sim::Drive& drive = cluster.host(node).drive();
  for (const std::string& path : drive.Files()) {
    if (path.starts_with(kSetAsideFolder)) std::ignore = drive.Remove(path);
  }
}

bool IsLastOfSecondZone(Cluster& cluster, const std::string& node, const std::set<std::string>& left_out) {
  if (HalfRenamed(cluster)) return true;
  return std::ranges::any_of(std::array{Role::kWrite, Role::kMerge}, [&](Role role) {
    if (node.starts_with(role == Role::kWrite ? "merge" : "write")) return false;
    std::set<std::string> zones;
    for (const Role keeper : {role, Role::kBackup}) {
      for (const std::string& other : cluster.Nodes(keeper)) {
        if (other != node && !left_out.contains(other)) zones.insert(cluster.PlacesOf(other).back());
      }
    }
    // A node that is gone may never have reported from its last zone.
    const auto elsewhere = [&zones](const std::string& zone) { return !zones.contains(zone); };
    return zones.size() == 1 && std::ranges::any_of(cluster.PlacesOf(node), elsewhere);
  });
}

Result<> AuditRemoval(Cluster& cluster, const std::string& node, Duration limit, bool salvaged) {
  const auto zone_of = [&cluster](const std::string& name) { return cluster.PlacesOf(name).back(); };
  std::set<std::string> zones;
  for (const std::string& holder : RunningHolders(cluster)) zones.insert(zone_of(holder));
  if (zones.size() < 2 || HalfRenamed(cluster)) return {};
  const auto ask = [&](auto done) { cluster.admin().Remove(node, done); };
  const auto placement_of = [&cluster](ShardId shard) { return cluster.PlacementOf(cluster.TagIn(shard)); };
  // A node on probation may have been the second zone. Placements from while that held the drain up are not its work.
  std::set<Epoch> from_before;
  for (const Instant deadline = cluster.world().Now() + limit;; cluster.world().RunFor(20ms)) {
    const std::set<std::string> unable = OnProbation(cluster);
    const auto removal = cluster.Await<AdminClient::Removal>(ask);
    const std::string& text = removal ? removal->progress : removal.error().message;
    if (salvaged && text.find(kSetAsideFolder) != std::string::npos && cluster.world().Now() <= deadline) {
      DeleteSetAside(cluster, node);
      if (!removal) continue;
    }
    if (!removal && removal.error().code == Code::kInvalid) {
      const auto says = [&](std::string_view words) {
        return removal.error().message.find(words) != std::string::npos;
      };
      const auto is_needed = says("least_zones") ? IsLastOfSecondZone : IsNeededHolder;
      if (is_needed(cluster, node, {})) return {};
      if (cluster.world().Now() > deadline || !is_needed(cluster, node, unable)) return Fail(removal.error());
      for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) from_before.insert(placement_of(shard).epoch);
      continue;
    }
    if (removal && removal->finished) break;
    if (cluster.world().Now() > deadline) return Fail(Code::kTimeout, "the removal of " + node + " never ends");
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard) {
      const Placement placement = placement_of(shard);
      if (SpanTwoZones(placement.Holders()) || from_before.contains(placement.epoch)) continue;
      return Fail(Code::kInvalid, fmt::format("shard {} has its holders in one zone while {} drains", shard, node));
    }
  }
  cluster.Retire(node);
  const auto lone = FilesInOnePlace(cluster, zone_of);
  cluster.world().RunFor(kSaveLag);
  if (CountListing(cluster, lone) == 0) return {};
  return Fail(Code::kInvalid, "the removal of " + node + " left files in one zone");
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
    const size_t shards = CountListing(cluster, files);
    if (status->at("shards").at(count) >= shards) continue;
    return Fail(Code::kInvalid, fmt::format("the disks show {} shards as {}, and status has {}", shards, count,
                                            status->at("shards").dump()));
  }
  return {};
}

Result<> AuditWaits(Cluster& cluster) {
  constexpr Duration kTimeToAct = 10s;
  cluster.world().RunFor(kTimeToAct);
  const auto status = cluster.Status();
  if (!status) return Fail(status.error());
  if (status->at("shards").at("serving") == cluster.shape().shards) {
    const std::set<std::string> unable = OnProbation(cluster);
    auto lone = FilesInOnePlace(cluster, [&](const std::string& node) { return cluster.MachineOf(node); });
    cluster.world().RunFor(kSaveLag);
    for (ShardId shard = 0; shard < lone.size(); ++shard) {
      if (!WaitsByChoice(cluster, shard, unable)) lone[shard].clear();
    }
    if (CountListing(cluster, lone) > 0) return Fail(Code::kInvalid, "a shard waits for it with a file on one machine");
  }
  return AuditStatus(cluster);
}

}  // namespace tercet::whole
