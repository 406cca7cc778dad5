#pragma once

#include <memory>
#include <vector>

#include "cluster/archive_link.h"
#include "cluster/cluster_map.h"
#include "cluster/report.h"
#include "cluster/shared_settings.h"
#include "cluster/site.h"
#include "peer/peers.h"

namespace tercet {

// A node's side of the control plane: finds the leading controller, reports to it and keeps the cluster map current.
// It sets the directory, the cluster id and the watch list of `peers`.
class ControlLink {
 public:
  class Host {
   public:
    virtual ~Host() = default;

    // The link fills in `suspects`.
    virtual NodeReport Report() = 0;
    // The same, but it may leave out the shards whose phase has not changed since the last call. Once a round begins,
    // it must tell of those too, and may ask for a few more reports to do so.
    virtual NodeReport ReportNews(bool /*begins_round*/) { return Report(); }
    // The latest active placement that the node's disk remembers of each shard, for rebuilding etcd.
    virtual std::vector<KnownEpoch> KnownEpochs() = 0;
    // Other epochs that it has met, and that may be a salvage's or follow one: proposals that sealed it, and epochs
    // that published its files. The latter have no members.
    virtual std::vector<KnownEpoch> Traces() { return {}; }
    // The first contact of an empty data folder. The map waits until the node has stored both durably, and says so.
    virtual void OnJoined(uint64_t cluster_id, uint32_t shard_count, Task stored) = 0;
    // Options::founders has changed, and is to be stored.
    virtual void OnFounders(const std::vector<NodeInfo>& /*founders*/) {}
    // The leader has corrected the node's machine, which is to be stored.
    virtual void OnMachine(const std::string& /*machine*/) {}
    // The leader has another name for the empty folder, which is to be stored. Then the node must start again.
    virtual void OnRenamed(const std::string& /*name*/) {}
    // The node's machine or zone is wrong, and only a new process can be given another.
    virtual void OnMisplaced() {}
    // See CheckIn::kept.
    virtual std::vector<Incarnation> Kept() { return {}; }
    // The cluster's version has risen, and is to be stored.
    virtual void OnVersion(Version /*version*/) {}
    // With each answer of a leader, and so before its map.
    virtual void OnKeyringJudged(const auth::KeyringVerdict& /*verdict*/) {}
    // `changed` lists the shards whose entries changed. It may be empty when only nodes did.
    virtual void OnMapChanged(const std::vector<ShardId>& changed) = 0;
    // The nodes that share a log or files with this one, and so are watched. Asked after each change of the map.
    virtual std::vector<NodeId> Neighbours() = 0;
  };

  struct Options {
    NodeInfo self;
    std::vector<Address> controllers;
    uint64_t cluster_id = 0;  // From the data folder; zero if it is empty.
    uint32_t shard_count = 0;
    // The nodes that were creating the cluster when this one joined, until that is well over. If etcd is lost
    // meanwhile, they are whom to ask before a shard that nobody remembers may be created.
    std::vector<NodeInfo> founders;
    std::optional<Site> site;  // If set, the leader may correct the machine and zone of `self`, and so of the peers.
    bool any_name = false;     // As in CheckIn.
    Build build = ThisBuild();
    Version version = 0;  // The cluster's, from the data folder.
    Settings settings;    // The process's own.
  };

  ControlLink(Runtime& runtime, Peers& peers, Options options, Host& host);
  ~ControlLink();

  // The reference stays valid, and its content changes only just before OnMapChanged.
  const ClusterMap& map() const;
  // The cluster's version. A node may write what a version adds only once this has reached it.
  Version version() const;
  // The node's own settings, with the cluster's in their place. The reference stays valid, and the cluster's values
  // change only just before OnMapChanged.
  const Settings& settings() const;
  // The reference stays valid.
  const ArchiveLink& archive() const;
  // Whether the operator has removed this process. Its map then no longer changes, and does not list it.
  bool removed() const;
  // Reports in this turn of the loop, without waiting for the next regular report.
  void ReportSoon();
  // See LeaseKeeper::OnClockLead.
  void OnClockLead(Duration lead);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tercet
