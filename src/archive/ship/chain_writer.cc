#include "archive/ship/chain_writer.h"

#include <algorithm>

#include "archive/history.h"
#include "base/check.h"
#include "log/wal/second.h"

namespace tercet::archive {
namespace {

constexpr UnixMs kWaypointEveryMs = 10 * kSecondMs;
// Writes of an unknown time count toward the last known second, which may be wrong by this much.
constexpr UnixMs kLongestUnknownMs = 2 * kSecondMs;
// A gap between two seconds is an outage, or else a leap of the clock, before which writes were given too early a time.
// The log can't tell which, so only a short one is believed.
constexpr UnixMs kLongestGapMs = 300 * kSecondMs;

UnixMs BeforeHole(const Chain& chain) { return chain.flawed_from != 0 ? chain.before_flaw : chain.previous_last; }

}  // namespace

ChainWriter::ChainWriter(ShardId shard, const Chain& chain, UnixMs now)
    : shard_(shard),
      chain_(chain),
      taken_{chain.after},
      cut_(taken_),
      archived_(taken_),
      last_object_{now},
      waypoints_{{chain.after, now}} {}

ChainWriter::ChainWriter(const BaseInfo& base, const Piece& end)
    : shard_(base.shard),
      chain_(base.chain),
      taken_(end.section.end),
      cut_(taken_),
      archived_(taken_),
      archived_in_(end.object),
      last_object_(end.object),
      waypoints_{{base.covered, base.log_from}},
      base_(base) {}

bool ChainWriter::Leads(const std::optional<ChainWriter>& found) const {
  if (!found) return !base_;
  if (base_) return found->chain_.id == chain_.id && found->next() <= next();
  return found->chain_.id == chain_.previous && found->archived_.second <= chain_.previous_last;
}

bool ChainWriter::Take(const Record& record) {
  TERCET_CHECK(record.index() == next());
  // It may have been fetched from a node with another history. With no body, `taken_` may be as the place had it.
  if (!body_.empty() && record.epoch() < taken_.epoch) return false;
  if (const std::optional<Manifest> manifest = ManifestIn(record)) {
    // A restore has changed the shard in a way that the log does not hold.
    if (manifest->restoration.loaded > chain_.after) return false;
    taken_.demoted = manifest->restoration.gave_way();
    taken_.standby = manifest->restoration.standby();
    taken_.round = manifest->restoration.round;
    taken_.term = manifest->restoration.term;
    taken_.overruled = DigestOf(manifest->restoration.overruled);
    taken_.lease_ms = manifest->restoration.lease.stated_ms;
  }
  if (const std::optional<UnixMs> second = SecondOf(record); second && record.index() > chain_.timed_after) {
    const bool known = *second != kUnknownSecond;
    // A clock that has been set back may be the wrong one, and leap forward again.
    const bool doubtful = taken_.time_unknown || taken_.second < chain_.previous_last;
    const bool vague = taken_.second != 0 && *second > taken_.second + (doubtful ? kLongestUnknownMs : kLongestGapMs);
    if (taken_.second == 0) chain_.era = EraOf(record);
    if (known && (vague || SetBack(taken_.second, *second) || EraOf(record) != chain_.era)) return false;
    if (*second > taken_.second) taken_.round_at_second = taken_.round;
    taken_.second = std::max(taken_.second, *second);
    taken_.time_unknown = !known;
  }
  taken_.index = record.index();
  if (record.index() > chain_.timed_after) taken_.epoch = record.epoch();
  body_ += record.bytes().view();
  return true;
}

std::pair<Section, std::string> ChainWriter::Cut(const LogName& name) {
  TERCET_CHECK(has_section());
  // A stand-in may be ahead, and this chain may go on from one of its objects. But none is older than its seconds.
  const UnixMs time = std::min(name.time, cut_.second);
  if (time >= waypoints_.back().time + kWaypointEveryMs) waypoints_.push_back({cut_.index, time});
  const Section section{
      shard_, chain_.id, std::exchange(cut_, taken_).index, taken_, std::exchange(last_object_, name), body_.size()};
  return {section, std::exchange(body_, {})};
}

void ChainWriter::OnArchived(const Section& section, const LogName& object) {
  if (section.chain == chain_.id) {
    archived_ = section.end;
    archived_in_ = object;
  } else if (section.chain == chain_.previous && !base_ && section.end.index > chain_.previous_end) {
    chain_.previous_last = section.end.second;
    chain_.previous_end = section.end.index;
  }
}

bool ChainWriter::Accepts(const Manifest& manifest) const {
  // A base serves every second after those that are archived.
  if (manifest.deleted_upto > std::max(manifest.covered, archived_.index)) return false;
  return !manifest.restoration.filling() && manifest.covered >= waypoints_.front().after &&
         (!base_ || manifest.version >= base_->version);
}

std::optional<BaseInfo> ChainWriter::Complete(BaseInfo info, uint64_t every_ms) const {
  if (archived_.index < info.covered || archived_.second == 0) return std::nullopt;
  info.from = archived_.second + kSecondMs;
  info.every_ms = every_ms;
  info.archived = archived_.index;
  info.epoch = archived_.epoch;
  info.chain = chain_;
  if (!base_) info.chain.first = info.from;
  if (SetBack(chain_.previous_last, info.chain.first)) info.chain.fell_from = chain_.previous_last;
  info.chain.highest_fall = std::max(chain_.highest_fall, info.chain.fell_from);
  // It takes in the object that has `archived`, since the next may never be written.
  info.log_from = waypoints_.front().time;
  for (const Waypoint& waypoint : waypoints_) {
    if (waypoint.after <= info.covered && waypoint.after < info.archived) info.log_from = waypoint.time;
  }
  return info;
}

void ChainWriter::OnBase(const BaseInfo& info) {
  base_ = info;
  chain_ = info.chain;
  while (waypoints_.size() > 1 && waypoints_[1].time <= info.log_from) waypoints_.pop_front();
}

void ChainWriter::Precede(Chain& next) const {
  next.previous = base_ ? chain_.id : chain_.previous;
  next.previous_last = base_ ? archived_.second : chain_.previous_last;
  next.previous_end = base_ ? archived_.index : chain_.previous_end;
  next.fell_from = chain_.fell_from;
  next.highest_fall = chain_.highest_fall;
  next.flawed_from = base_ ? flawed_from_ : chain_.flawed_from;
  const bool readable = base_ && (flawed_from_ == 0 || flawed_from_ > chain_.first);
  if (next.flawed_from != 0) next.before_flaw = readable ? flawed_from_ - kSecondMs : BeforeHole(chain_);
  next.era_before_hole = readable ? chain_.era : chain_.era_before_hole;
}

ArchivedShard ChainWriter::Describe() const {
  if (flawed_from_ != 0) {
    Chain next;
    Precede(next);
    return {.shard = shard_, .until = next.before_flaw, .era = next.era_before_hole};
  }
  if (!base_ || archived_.second < chain_.first)
    return {.shard = shard_, .until = BeforeHole(chain_), .era = chain_.era_before_hole};
  return {shard_,     archived_.second, chain_.first,          BeforeHole(chain_), audited_round_, chain_.flawed_from,
          chain_.run, chain_.era,       chain_.era_before_hole};
}

}  // namespace tercet::archive
