#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/lease/lease_granter.h"
#include "control/lease/survivors.h"
#include "control/nodes/roster.h"
#include "control/shards/shards.h"
#include "control/state/election.h"

namespace tercet::control {

// How long it is until no process can serve an epoch that this leader's marks give up, or that new marks would.
struct LeaseWait {
  Duration left{};
  std::set<std::string> holders;  // The silent nodes that it is for.
  std::string obstacle;           // Why the time does not run, if it does not.
  std::string running;            // One of the holders for whose lease other controllers have just voted, if any.

  bool over() const { return left == 0s && obstacle.empty(); }
};

// A leader's side of the owners' leases. It renews them, keeps every controller's controller state current, and works
// out from the controllers' votes and its own renewals who may still hold one. models/lease.pml checks the rules.
class LeaseWatch {
 public:
  struct Parts {
    LeaseGranter& lease_granter;
    const Election& election;
    const Roster& roster;
    const ClusterModel& model;
    Shards& shards;
    const ClusterRecord& cluster;
  };

  // `recalled` gets each node that a controller's folder lists, and that etcd may have forgotten.
  LeaseWatch(Runtime& runtime, Peers& peers, Parts parts, Callback<const NodeInfo&> recalled);

  // Once the cluster is known, and its shards are open.
  void Open();
  // With each report of a process that is admitted. Returns the process that this one shows to have ended.
  std::optional<Process> NoteProcess(const CheckIn& check_in);

  // Whether this leader came with no list of nodes, and another controller may yet give it one.
  bool AwaitsList() const;
  // Whether each controller that nodes name has answered this leader once.
  bool HasHeardAllControllers() const { return !colleagues_.empty() && UnheardControllers().empty(); }
  std::vector<std::string> UnheardControllers() const;

  // Whether anything but etcd, which may be empty or old, speaks for the cluster's past. Until then this leader renews
  // no lease and gives no controller a controller state, so that no later one takes its guess for a memory.
  bool remembers() const { return remembers_; }
  void NoteRemembered();
  // Makes the controller state of a cluster that is being created. Returns whether it is on this controller's disk.
  bool KeepNew(uint64_t cluster_id);
  // Whether this controller would remember the cluster after a power cut.
  bool Stored() const {
    return parts_.lease_granter.stored() &&
           parts_.lease_granter.controller_state().cluster_id == parts_.cluster.cluster_id;
  }

  // Those in the controllers' folders, as far as this leader has heard.
  const OrderBook& KeptOrders() const;
  // Whether the roster's orders have yet to be compared with a controller's, or to reach its disk. That ends after a
  // few seconds in any case, as a disk may hang and an older release keeps none.
  bool SharesOrders() const;

  // The rest is for a cluster that has leases.
  std::optional<LeaseGrant> Grant(const CheckIn& check_in);
  // To be called about ten times a second.
  void Tick();
  // Gives up every epoch of these shards so far, seen or unseen.
  void Mark(const std::vector<ShardId>& ids);
  LeaseWait WaitFor(const std::vector<ShardId>& ids) const;
  // Whether the marks are on the disks of all controllers that answer, and of one at least.
  bool MarksAreStored() const;
  // Calls the write nodes and backups that do not report.
  void SeekSurvivors(Callback<std::vector<Survivor>> done);

 private:
  using LeaseGranters = std::vector<Address>;
  struct Renewal {
    Instant at;
    uint64_t marks_seen = 0;
  };
  // The last process that listened at an address.
  struct Seat {
    uint64_t kernel = 0;
    Process process;
  };
  struct Colleague {
    Address address;
    bool asking = false;
    bool tried = false;
    bool ever_answered = false;
    std::optional<Confer::Reply> last;  // Empty if it has not answered the last request.
    Instant answered_at;
    std::map<Process, Instant> voted_at;
  };

  std::optional<Process> TakeSeat(const NodeInfo& info, const std::optional<Site>& site);
  void WeighLease(const CheckIn& check_in);
  void Recall(std::vector<NodeInfo> nodes);
  // The listed nodes by their ids, each with the last address that etcd or a controller state had.
  std::vector<NodeInfo> NodeList() const;
  void TakeMarks(const EpochFloors& marks);
  void KeepNodeList();
  void ConferWith(Colleague& colleague);
  void OnConferred(Colleague& colleague, Result<Confer::Reply> reply);
  // Each distinct list once.
  std::vector<LeaseGranters> KnownLeaseGranters() const;
  std::map<Process, std::string> Candidates(const std::vector<ShardId>& ids) const;
  void AddSilent(const Process& process, const std::string& name, const std::vector<LeaseGranters>& known,
                 LeaseWait& wait) const;
  // When a majority of them may last have voted for the process. Empty if too few have answered to tell.
  std::optional<Instant> LastMajority(const Process& process, const LeaseGranters& lease_granters) const;

  Runtime& runtime_;
  Peers& peers_;
  const Parts parts_;
  Callback<const NodeInfo&> recalled_;
  const Instant began_;      // An earlier leader may have renewed any lease until then.
  bool began_blank_ = true;  // This controller had no controller state of the cluster.
  bool remembers_ = false;
  std::set<NodeId> ran_on_;
  std::map<Process, Renewal> renewals_;
  std::map<std::string, Seat> seats_;
  std::map<Process, Instant> ended_;
  std::map<NodeId, Address> recalled_at_;
  std::map<std::string, Colleague> colleagues_;  // By address. This controller is among them.
  Instant confer_at_;
  Instant orders_changed_at_ = began_;
  Lifetime life_;
};

}  // namespace tercet::control
