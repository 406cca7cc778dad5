#pragma once

#include <map>
#include <set>

#include "archive/restore/messages.h"
#include "cluster/owner_lease.h"
#include "runtime/schedule.h"
#include "shard/common/role.h"

namespace tercet {

// What a write node knows of the fences that standbys have left in the archive's place. It keeps asking the backups.
// Their looks renew the source's lease: see cluster/source_lease.h.
class SiteFences {
 public:
  // `on_change` runs when it has found a fence, or has ceased to hold writes.
  SiteFences(NodeContext& node, Task on_change);

  const std::vector<std::string>& found() const { return found_; }
  // It knows of every fence that was there at this time.
  bool LookedAfter(Instant time) const { return look_ && look_->boot > time; }
  // Whether a backup has said that the place has this Restoration::round of the shard. If not, they are asked again.
  bool IsArchived(ShardId shard, uint64_t round);
  // After a start or a pause of the process, or a time out of touch with its site, writes wait for a first look, unless
  // no backup can make one.
  bool HoldsWrites() { return unsure_ && NoteHeld(); }
  // While no backup answers, a member that confirms one of its epochs shows that the site still works.
  bool wants_contact() const;
  void NoteContact(Instant asked) { contact_at_ = std::max(contact_at_, asked); }

  // Of a shard that it serves, or empty once it no longer does. The node obeys the shortest of these and the order's.
  void SetLease(ShardId shard, std::optional<SourceLease> logged);
  // What a shard that has logged this is to log.
  SourceLease NextLease(const SourceLease& logged) const;
  // Writes that have arrived by now must then be refused. With a lease it reads the clocks, so a pause can't deceive
  // it.
  bool LeaseLapsed() const { return Lapsed(look_); }
  // Whether one of those that it has found binds the shard.
  void SetFenced(ShardId shard, bool fenced);
  // A write may commit long after it was taken, so the lease must also last when its success is told. For a fenced
  // shard, only a look that found no fence counts.
  bool MayAcknowledge(ShardId shard) const;

 private:
  bool Lapsed(const std::optional<AskedAt>& look) const {
    return lease_ != 0s && (!look || look->Age(node_.runtime) >= lease_);
  }
  bool Watched() const;
  bool NoteHeld();
  void Tick();
  void FollowOrder();
  void OnAnswer(AskedAt asked, const restore::AskFences::Reply& reply);
  void Settle();

  NodeContext& node_;
  Task on_change_;
  std::vector<std::string> found_;
  uint64_t found_in_ = 0;        // The id of their place's label.
  std::optional<AskedAt> look_;  // The start of the last that succeeded,
  uint64_t label_id_ = 0;        // in the place with this label.
  std::optional<AskedAt> look_before_fences_;
  std::set<ShardId> fenced_;
  std::map<ShardId, uint64_t> archived_rounds_;  // Of the shards that it has been asked about, in their present epoch.
  std::set<ShardId> awaited_;                    // Since the backups were last asked.
  LeaseOrder lease_order_;
  Instant lease_order_heard_at_;
  std::map<ShardId, SourceLease> logged_leases_;
  Duration lease_{};  // Zero if there is none.
  bool unsure_ = true;
  std::optional<Instant> gives_up_at_;
  Instant ticked_at_ = node_.runtime.Now();
  Instant contact_at_ = ticked_at_;
  Instant next_ask_;
  Ticker ticker_;
  Lifetime life_;
};

inline Error SourceLeaseRanOut() {
  return {Code::kUnavailable,
          "the source's lease has run out, as no backup can read the archive's place, so a standby may take over; see "
          "`tercet status`"};
}

}  // namespace tercet
