#pragma once

#include <boost/container/flat_map.hpp>

#include <array>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "cluster/cluster_map.h"
#include "control/placement/node_table.h"

namespace tercet::control {

// In order of worsening news. The last four are all down, and differ in how much copying that justifies.
enum class Presence : uint8_t {
  kUp,
  kSilent,   // Alive, but not in touch with the controller. It keeps its duties and gets no new ones.
  kAway,     // Expected back: its files stay where they are.
  kDown,     // Replaced as a merger, and as a backup where the shard can't wait for it. See absence.h.
  kAwaited,  // The same, but such a shard drops it even if no other node can take its place.
  kGone,
};

struct Condition {
  Process process;
  Role role = Role::kWrite;
  Presence presence = Presence::kGone;
  bool unheard = false;   // It has not reported in this term, so `process` is only what etcd or a map lists.
  bool draining = false;  // False while its drain is suspended.
  bool leaving = false;
  bool disk_full = false;
  bool newly_full = false;  // Not for longer than merges may need to give room back.
  bool shaky = false;       // It has come and gone of late.
  bool just_back = false;   // A merge node that has come up of late, and may yet get its shards back.
  bool throttling = false;  // Debt slows its writers, so it serves less than is asked of it.
  // Alive, but unable to do any duty: its disk takes no writes, or clients can't reach it. Its votes and copies can't
  // be counted on, so it loses every duty that another node can take.
  bool stalled = false;
  // How much it should do, from 0 to 1, where a sound node of its role does 1. Both change in steps, and seldom.
  double capacity = 1;       // Of what clients wait for: owning, voting, and answering a backup's reads.
  double file_capacity = 1;  // Of merging and holding files, which are dear to move.
  // What its disk has room for in deep files, counting those that it has now. Zero if that is not known. It changes
  // only by a tenth or more.
  uint64_t room_bytes = 0;
  uint64_t usual_room_bytes = 0;    // The most of late. Shares follow this, since a backup's tops take room by turns.
  std::vector<NodeId> unreachable;  // Nodes that are up, to which its link is broken.
  bool blameless = false;           // There are such nodes, and the fault seems to be theirs.
  std::vector<ShardId> files_left;  // See NodeReport.

  friend bool operator==(const Condition&, const Condition&) = default;
};

inline constexpr ptrdiff_t kFullLog = 3;
// A backup shares its shards with about this many others, which all send at once when it is lost. More would cost
// peers, and make more sets of machines fatal to lose together. See journal/spread.md.
inline constexpr size_t kSpread = 8;
// Among this many write nodes an heir takes over a third or more of a lost one's shards, so it should have their logs
// already. Each then has the others as standbys. See journal/one-standby.md.
inline constexpr size_t kFewWriters = 4;

// kMember is a place in the log other than the owner's, and kMerger includes standing in.
enum class Duty : uint8_t { kOwner, kMember, kMerger, kBackup };

inline bool HoldsFiles(Duty duty) { return duty >= Duty::kMerger; }

struct Worker : Condition {
  using Tally = boost::container::flat_map<NodeId, uint32_t>;

  std::array<std::set<ShardId>, 4> duties;
  // Its peers, with the shards that it has in common with each: where one of the two holds the files, and otherwise.
  Tally file_ties;
  Tally log_ties;
  Tally standbys;       // Of the shards that it owns.
  Tally fellows;        // The other backups of the shards that it backs up.
  size_t arriving = 0;  // The shards that it has taken from other owners, and is still fetching or replaying.

  NodeId id() const { return process.node; }
  const std::set<ShardId>& shards(Duty duty) const { return duties[static_cast<size_t>(duty)]; }
  bool alive() const { return presence <= Presence::kSilent; }
  bool awaited() const { return presence == Presence::kAwaited; }
  // Its disk takes what it is sent, as far as is known.
  bool syncs() const { return !disk_full && !stalled; }
  bool staying() const { return alive() && !draining && !leaving && syncs(); }
  bool available() const { return staying() && presence == Presence::kUp; }
  // Fit to have clients wait for it.
  bool quick() const { return capacity > 0; }
  // Fit to be given shards that could stay where they are.
  bool sound() const { return available() && !shaky && unreachable.empty(); }
  bool Reaches(NodeId other) const { return !Contains(unreachable, other); }
  // The ties that go with a duty. An owner's standbys are left out, since they are chosen to suit it.
  const Tally& ties(Duty duty) const { return duty == Duty::kMember ? log_ties : file_ties; }
  uint32_t TiesTo(NodeId other, Duty duty) const;
  uint32_t BackedBy(NodeId standby) const;
};

// What placement is decided from: the condition of each node, and where each shard is or is about to be.
class ClusterModel {
 public:
  explicit ClusterModel(size_t backup_copies, size_t least_zones = 2)
      : backup_copies_(backup_copies), least_zones_(least_zones) {}
  explicit ClusterModel(const ClusterModel& other);
  ClusterModel& operator=(const ClusterModel&) = delete;

  void Require(size_t backup_copies, size_t least_zones) {
    backup_copies_ = backup_copies;
    least_zones_ = least_zones;
    ++version_;
  }
  void SetShardCount(size_t count) { shards_.resize(count); }
  // Returns whether that is news.
  bool SetCondition(const Condition& condition);
  void Forget(NodeId node);
  void Assign(ShardId shard, const Placement& placement);
  // The shard's owner has replayed its log. See Worker::arriving.
  void NoteArrived(ShardId shard);
  // Takes the mean size of a shard's deep files. Merges make that swing, so only its peaks are followed closely,
  // and a fall that is `lasting`.
  void NoteShardBytes(uint64_t bytes, bool lasting = false);
  uint64_t shard_bytes() const { return shard_bytes_; }
  void NoteBytesOf(ShardId shard, uint64_t bytes);

  // What a shard's owner says of its files.
  struct Files {
    std::optional<std::vector<Process>> whole;  // The holders that are known to have them all. Unset if there are none.
    std::vector<Process> holders;
    std::vector<NodeId> unreleased;  // Former holders that must keep theirs.
    bool roll_called = false;        // So a holder that is not whole is not just slow to answer.

    friend bool operator==(const Files&, const Files&) = default;
  };
  // Returns whether that is news on which the choice of holders may depend.
  bool NoteFiles(ShardId shard, Files files);

  size_t backup_copies() const { return backup_copies_; }
  size_t least_zones() const { return least_zones_; }
  size_t shard_count() const { return shards_.size(); }
  // Rises with each change of a condition, and with the size of the shards once that matters.
  uint64_t version() const { return version_; }
  // An unknown node is kGone.
  const Worker& Of(NodeId node) const;
  // Whether this very process is alive.
  bool Runs(const Process& process) const;
  // Whether the placement is well formed, its members are alive, and each node has the duties of its role.
  bool MayPropose(const Placement& placement) const;
  // The nodes of a role that are alive, by id.
  const std::vector<const Worker*>& Alive(Role role) const { return alive_[static_cast<size_t>(role)]; }
  // Those of the other two roles: but for kMerge all that could keep a log, and but for kWrite all that could hold
  // files.
  std::vector<Process> AliveBut(Role role) const;
  // How many shards each node has for a duty when they are spread evenly, rounded up.
  size_t Quota(Role role, Duty duty) const;
  // Whether the backup has as many shards in common with one of `backups` as kSpread allows. Only those count that
  // stay, and are not `replaced`.
  bool Overlaps(const Worker& node, const std::vector<Process>& backups, NodeId replaced = {}) const;
  // Whether each owner is to have one standby for all its shards. Otherwise they are spread over several.
  bool one_standby() const { return may_gather_standbys_ && Alive(Role::kWrite).size() > kFewWriters; }
  // See features::kOneStandby.
  void AllowOneStandby(bool allowed) { version_ += std::exchange(may_gather_standbys_, allowed) != allowed ? 1 : 0; }
  // How much of a duty the node should have, from 0 to 1, against the others of its role. Every share follows this.
  double Capacity(const Worker& node, Duty duty) const;
  // Whether its disk has room for one more shard's files.
  bool HasSpace(const Worker& node) const;
  // The same, beside the files that it must still keep of shards that have left it. One of those needs no more room.
  bool HasSpaceNow(const Worker& node, ShardId shard) const;
  // Whether the files of the shards that it is given are more than its room.
  bool Overloaded(const Worker& node) const;
  // Whether it is full only by files that go without a move: the output of merges, and shards that have left it.
  bool FullInPassing(const Worker& node) const { return node.newly_full && !node.stalled && !Overloaded(node); }
  // How many shards' files its disk has room for in all, up to one copy of each.
  size_t RoomInShards(const Worker& node) const;
  // How many zones have a node that is alive.
  size_t zone_count() const { return zones_.size(); }
  // Whether the log, or with a duty that holds files those, must wait for a zone other than that of `process`, even if
  // no node there works. They must if other zones list two machines for them, so that no single fault makes them wait.
  bool NeedsZoneBesides(const Process& process, Duty duty) const;

  const std::optional<Placement>& placement(ShardId shard) const { return shards_[shard].placement; }
  // Whether the node was lately dropped as a holder of the shard, and so may still have its files.
  bool OnceHeld(ShardId shard, NodeId node) const { return Contains(shards_[shard].former_holders, node); }
  const std::vector<NodeId>& former_holders(ShardId shard) const { return shards_[shard].former_holders; }
  const std::vector<NodeId>& unreleased(ShardId shard) const { return shards_[shard].files.unreleased; }
  bool MayHaveFiles(ShardId shard, NodeId node) const {
    return OnceHeld(shard, node) || Contains(unreleased(shard), node);
  }
  bool HasFiles(ShardId shard) const { return shards_[shard].files.whole.has_value(); }
  // It lost the shard before this leader's time, has been seen down since, and has yet to be released.
  bool KeptWhileAway(ShardId shard, NodeId node) const { return Contains(shards_[shard].kept_while_away, node); }
  bool HeardOfFiles(ShardId shard) const { return !shards_[shard].files.holders.empty(); }  // From an owner.
  bool IsWhole(ShardId shard, const Process& holder) const;
  // Whether the holder is known not to be whole.
  bool Lacks(ShardId shard, const Process& holder) const;
  // Whether the node has been whole, as far as this leader can tell, and has not been released since.
  bool WasWhole(ShardId shard, NodeId node) const { return Contains(shards_[shard].once_whole, node); }
  // The node has started with no deep file, so what it once had no longer counts.
  void NoteEmptyDisk(NodeId node);
  // Whether it was whole once, but this process has had a place since and has lacked files there.
  bool FellShort(ShardId shard, const Process& holder) const { return Contains(shards_[shard].tried, holder); }

 private:
  struct Shard {
    std::optional<Placement> placement;
    std::vector<NodeId> former_holders;  // The latest last.
    std::vector<NodeId> kept_while_away;
    Files files;
    uint64_t bytes = 0;          // Of one copy of them.
    std::vector<Process> tried;  // See FellShort.
    std::vector<NodeId> once_whole;
    bool arriving = false;  // At its owner.
  };

  void Count(ShardId shard, const Placement& placement, bool add);
  void NoteKeepers(ShardId shard, const Files& next);
  bool HasSpaceBeside(const Worker& node, size_t other_shards) const;
  bool HasSpaceBesideFormerShards(const Worker& node) const;

  void List(const Worker& worker, bool add);
  void Enter(const Worker& worker);
  void Leave(const Worker& worker);
  // A disk with this much room is no reason for a smaller share.
  double AmpleRoom(Role role) const;

  using Listed = std::map<ZoneId, std::map<MachineId, size_t>>;

  size_t backup_copies_;
  size_t least_zones_;
  // The nodes of named zones that could keep a log, or files, and are not draining. Up or down.
  Listed listed_members_;
  Listed listed_holders_;
  uint64_t version_ = 1;
  uint64_t shard_bytes_ = 0;
  bool may_gather_standbys_ = true;
  std::map<uint64_t, size_t> zones_;  // The nodes that are alive in each.
  NodeTable<Worker> workers_;
  std::array<std::vector<const Worker*>, 3> alive_;
  std::vector<Shard> shards_;
  std::map<NodeId, std::set<ShardId>> kept_;  // The shards whose files each holder has or gets, as their owners say.
};

// Whether its owner and enough of its other members run and can sync.
// A disk that counts as full still commits deletions, and confirms reads.
bool CanCommit(const ClusterModel& model, const Placement& placement, bool on_full_disks = false);
bool OnMachine(const std::vector<Process>& processes, MachineId machine);
// The same for all processes of one zone, named or not.
uint64_t ZoneKey(const Process& process);
bool InZoneOf(const std::vector<Process>& processes, const Process& process);
size_t CountZones(const std::vector<Process>& processes);
// Whether the loss of one named zone could stop the shard or take its files, of which `holders` have all.
bool AtMercyOfOneZone(const Placement& placement, const std::vector<Process>& holders);
// Members, backups and mergers. A backup that is a member comes twice.
std::vector<Process> Everyone(const Placement& placement);

}  // namespace tercet::control
