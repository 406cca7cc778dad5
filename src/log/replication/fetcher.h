#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <tuple>

#include "cluster/cluster_map.h"
#include "log/protocol/messages.h"
#include "log/replication/relays.h"
#include "peer/peers.h"

namespace tercet {

// Gets records from whichever node has them, and serves this node's. Filling a gap, copying a tail into a new epoch,
// restoring the copies of older log and replaying it are all this one operation.
class Fetcher {
 public:
  enum class Purpose : uint8_t {
    kTail,      // A commit or an epoch change waits for it.
    kReplay,    // A few long logs at a time, or more short ones. Lowest shards first. See also Sweep.
    kBackfill,  // Fewer still: they compete with live records for the log's disk.
  };

  // Only so many fetches of one purpose run at a time. Each keeps its place until its caller drops this, so that
  // records arrive no faster than they are used. It must not outlive the fetcher.
  using Place = std::shared_ptr<void>;
  using Done = Callback<std::vector<Record>, Place>;

  Fetcher(Runtime& runtime, Peers& peers, LogStore& store, const ClusterMap& map);

  // Gives consecutive records from the start of `wanted`, or none if neither this node nor any of `sources` did.
  void Fetch(ShardId shard, const Extent& wanted, std::vector<Keeper> sources, Purpose purpose, Done done);
  Relays& relays() { return relays_; }

 private:
  struct Job {
    FetchRecords request;
    std::vector<Keeper> sources;
    Purpose purpose = Purpose::kTail;
    Done done;
    bool asks_own_disk_last = false;
    int places = 0;  // Those that it has taken.
    Place stretch;   // In their place, if it is part of a sweep.
  };
  // A request to one source, which several jobs may share.
  struct Call {
    std::vector<std::unique_ptr<Job>> waiting;
    std::vector<Record> answer;  // One that took long stays for a while.
  };
  struct Queue {
    int free_places = 0;  // In fractions of one. The last job may overdraw them.
    std::deque<std::unique_ptr<Job>> waiting;
  };

  void Serve(NodeId asker, const FetchRecords& request, Responder<FetchRecords> respond);
  // How much one reply may bring this node, which is asking now.
  uint64_t ShareOf(NodeId asker);
  int PlacesFor(const Job& job) const;
  void Enqueue(std::unique_ptr<Job> job);
  // Null unless a sweep could serve it.
  const Location* PlaceToSweep(const Job& job) const;
  // When many shards replay this node's own log, they all go through it together, a stretch at a time.
  void Sweep();
  Callback<std::vector<Record>> AwaitOwnDisk(std::unique_ptr<Job> job, bool first);
  void StartWaiting(Purpose purpose);
  void TryOwnDisk(std::unique_ptr<Job> job, bool first);
  // The end if none is left.
  std::vector<Keeper>::const_iterator BestSource(const Job& job) const;
  void TryNextSource(std::unique_ptr<Job> job);
  void Ask(NodeId node, std::unique_ptr<Job> job);
  void Finish(std::unique_ptr<Job> job, std::vector<Record> records);

  Runtime& runtime_;
  Peers& peers_;
  LogStore& store_;
  const ClusterMap& map_;
  std::map<Purpose, Queue> queues_;
  std::set<ShardId> starved_;             // Those whose last replay got nothing.
  std::optional<uint64_t> record_bytes_;  // About the largest that it has lately fetched.
  std::map<NodeId, Duration> patience_;
  std::map<NodeId, Instant> askers_;  // When each last asked this node for records.
  Relays relays_{runtime_, peers_, map_};
  std::map<std::tuple<NodeId, Lane, std::string>, Call> calls_;  // The string is the encoded request.
  std::vector<std::unique_ptr<Job>> to_sweep_;
  bool in_stretch_ = false;  // Until its records have been used.
  Deferred sweep_{runtime_, [this] { Sweep(); }};
  Lifetime life_;
};

}  // namespace tercet
