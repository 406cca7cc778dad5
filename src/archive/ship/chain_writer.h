#pragma once

#include <deque>

#include "archive/repository.h"

namespace tercet::archive {

// The end of a chain that is being written: the records that wait for the next log object, and how far the place has
// them. It does no I/O.
//
// Invariant (chains): each section begins where the last one ended, and the epochs of its records never fall. A reader
// replays sections with no other account of the log, so a gap or a record of a deposed owner would pass unseen.
class ChainWriter {
 public:
  // A new chain, with no base yet.
  ChainWriter(ShardId shard, const Chain& chain, UnixMs now);
  // Goes on from `end`, the last section of the chain of `base`.
  ChainWriter(const BaseInfo& base, const Piece& end);

  const Chain& chain() const { return chain_; }
  LogIndex next() const { return taken_.index + 1; }
  const Position& archived() const { return archived_; }
  const LogName& archived_in() const { return archived_in_; }
  const std::optional<BaseInfo>& base() const { return base_; }
  uint64_t waiting_bytes() const { return body_.size(); }
  // Whether this goes on from all that the place has, of which `found` is the end.
  bool Leads(const std::optional<ChainWriter>& found) const;

  // Returns false, and does not take the record, if it shows that the seconds before it can't be told apart, or if
  // it is of another era or an earlier epoch.
  // Requires: its index is next().
  bool Take(const Record& record);
  // Over records that a salvage gave up.
  void PassOver(LogIndex last) { taken_.index = last; }

  bool has_section() const { return taken_.index > cut_.index; }
  // For the next object's name, which follows that of the last, and precedes none of its seconds.
  UnixMs least_object_time() const { return std::max(last_object_.time + 1, taken_.second); }
  // Hands over all that waits, for the object `name`.
  std::pair<Section, std::string> Cut(const LogName& name);
  // Of any chain. An object of the one before this may have been on its way when that broke.
  void OnArchived(const Section& section, const LogName& object);

  bool BaseDue(uint64_t every_ms) const {
    return !base_ || (every_ms != 0 && archived_.second >= base_->from + every_ms);
  }
  bool PurgedSinceBase(const Manifest& manifest) const {
    const Erasure& erasure = manifest.erasure;
    return base_ && base_->version < manifest.version &&
           (base_->covered < erasure.cut || base_->version < erasure.done_at);
  }
  // Whether a manifest can become a base of this chain.
  bool Accepts(const Manifest& manifest) const;
  // Fills in the rest of `info`, if the chain is archived far enough for it.
  std::optional<BaseInfo> Complete(BaseInfo info, uint64_t every_ms) const;
  void OnBase(const BaseInfo& info);

  // A switch of sites waits for the round, so that is reported only once a reader is known to get there.
  bool awaits_audit() const { return base_ && archived_.round_at_second > audited_round_; }
  void OnAudited(const Position& end) { audited_round_ = end.round_at_second; }
  // The seconds from `from` on can't be read.
  void OnFlawed(UnixMs from) { flawed_from_ = from; }

  // Makes `next` name the last chain that can be read.
  void Precede(Chain& next) const;
  ArchivedShard Describe() const;

 private:
  // The objects from `time` on have every record after `after`, whichever backups have written them.
  struct Waypoint {
    LogIndex after = 0;
    UnixMs time = 0;
  };

  const ShardId shard_;
  Chain chain_;
  Position taken_;
  Position cut_;  // Where `body_` begins.
  Position archived_;
  LogName archived_in_;
  std::string body_;
  LogName last_object_;
  std::deque<Waypoint> waypoints_;  // Never empty.
  std::optional<BaseInfo> base_;    // The latest.
  uint64_t audited_round_ = 0;
  UnixMs flawed_from_ = 0;
};

}  // namespace tercet::archive
