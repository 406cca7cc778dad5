#include "deep/owner/publisher.h"

#include <algorithm>

#include "cluster/copies.h"
#include "deep/common/abridge.h"

namespace tercet::deep {
namespace {

// Past this, a holder's last miss stands for the later ones too.
constexpr size_t kMostMisses = 64;

}  // namespace

Publisher::Publisher(Runtime& runtime, Peers& peers, ShardId shard, Placement placement, Epoch follows,
                     Manifest committed)
    : runtime_(runtime),
      peers_(peers),
      message_{.shard = shard, .placement = std::move(placement), .manifest = std::move(committed), .follows = follows},
      first_version_(message_.manifest.version) {
  for (const Process& holder : message_.placement.Holders()) targets_.push_back({holder});
  NoteRuns();
}

void Publisher::ExpectFiles(uint64_t version, std::vector<Process> synced_by) {
  expected_[version] = std::move(synced_by);
}

void Publisher::SetCommitted(Manifest manifest) {
  message_.manifest = std::move(manifest);
  for (Target& target : targets_) target.resend.Reset();
  NoteRuns();
  NoteMisses();
}

void Publisher::NoteMisses() {
  while (!expected_.empty() && expected_.begin()->first <= committed().version) {
    const auto install = expected_.extract(expected_.begin());
    for (Target& target : targets_) {
      if (Contains(install.mapped(), target.process)) continue;
      if (target.misses.size() < kMostMisses) target.misses.push_back({.committed_at = runtime_.Now()});
      target.misses.back().version = install.key();
    }
  }
}

void Publisher::NoteRuns() {
  const std::map<FileId, uint64_t> before = std::exchange(listed_since_, {});
  for (const RunInfo& run : committed().runs) {
    const auto listed = before.find(run.table.id);
    listed_since_[run.table.id] = listed != before.end() ? listed->second : committed().version;
  }
}

// A holder's manifest is of this epoch, and no older than the one that it has reported. So it has every run that has
// been listed from then until now.
void Publisher::Send(const Target& target) {
  Publish publish{message_.shard, message_.placement, {}, static_cast<uint32_t>(WholeHolders().size())};
  publish.follows = message_.follows;
  if (verify_from_ <= committed().version) publish.verify_from = verify_from_;
  const auto known = [&](const RunInfo& run) {
    return target.state && listed_since_.at(run.table.id) <= target.state->seen_version;
  };
  Abridge(committed(), known, publish);
  peers_.Send(target.process.node, publish);
}

void Publisher::Advance() {
  const uint64_t version = committed().version;
  for (Target& target : targets_) {
    if (target.Holds(version)) continue;
    const bool informed = target.state && target.state->seen_version >= version;
    // A manifest can be long, and repeats must not pile up on a slow link.
    if (target.resend.sent() && peers_.Backlog(target.process.node) > 0) continue;
    if (!target.resend.Due(runtime_.Now(), informed || peers_.Suspected(target.process.node))) continue;
    Send(target);
  }
}

bool Publisher::settled() const {
  return std::ranges::all_of(targets_, [this](const Target& target) { return target.Holds(committed().version); });
}

bool Publisher::OnState(const Process& from, const HolderState& state) {
  const auto target = std::ranges::find(targets_, from, &Target::process);
  if (target == targets_.end() || (target->state && target->state->sequence >= state.sequence)) return false;
  const bool changed = !target->state || target->state->whole != state.whole || target->state->stuck != state.stuck ||
                       target->state->unverified != state.unverified;
  target->state = state;
  std::erase_if(target->misses, [&](const Miss& miss) { return target->Holds(miss.version); });
  if (state.whole) readable_ = std::max(readable_, std::min(state.whole->covered, committed().covered));
  return changed;
}

std::vector<Process> Publisher::WholeHolders() const {
  std::vector<Process> whole;
  for (const Target& target : targets_) {
    if (target.Holds(first_version_)) whole.push_back(target.process);
  }
  return whole;
}

std::vector<Process> Publisher::HeardHoldersOf(uint64_t version) const {
  std::vector<Process> heard;
  for (const Target& target : targets_) {
    if (target.Holds(std::max(version, first_version_)) && !peers_.Suspected(target.process.node))
      heard.push_back(target.process);
  }
  return heard;
}

bool Publisher::HandOffLacksRoom() const {
  const auto lacks_room = [](const Target& target) { return target.state && target.state->lacks_room; };
  if (std::ranges::none_of(targets_, lacks_room)) return false;
  const Target& merger = targets_.front();
  const auto takes_second_copy = [&, holders = message_.placement.Holders()](const Target& target) {
    return AreTwoCopies(merger.process, target.process, holders) && !lacks_room(target) &&
           !peers_.Suspected(target.process.node);
  };
  return lacks_room(merger) || std::ranges::none_of(targets_, takes_second_copy);
}

Gaps Publisher::FileGaps() const {
  Gaps gaps;
  for (const Target& target : targets_) {
    const bool behind = !target.misses.empty();
    if (!target.Holds(first_version_) || (behind && runtime_.Now() - target.misses[0].committed_at > kLongestTrail)) {
      gaps.lacking.push_back(target.process.node);
    } else if (behind) {
      gaps.trailing.push_back(target.process.node);
    }
  }
  return gaps;
}

bool Publisher::Verified(const Process& holder, uint64_t version) const {
  const auto target = std::ranges::find(targets_, holder, &Target::process);
  return target != targets_.end() && target->state && target->state->seen_version >= version &&
         !target->state->unverified;
}

bool Publisher::VerifiedOnDemand(const Process& holder, uint64_t version) const {
  return Verified(holder, version) &&
         std::ranges::find(targets_, holder, &Target::process)->state->verify_from >= version;
}

uint64_t Publisher::UnfindableBytes() const {
  uint64_t bytes = 0;
  for (const Target& target : targets_) {
    if (peers_.Suspected(target.process.node)) continue;
    if (target.Holds(first_version_) && target.misses.empty()) return 0;
    if (target.state && target.state->stuck) bytes = std::max(bytes, target.state->missing_bytes);
  }
  return bytes;
}

ReadRoute Publisher::Route() const {
  ReadRoute route;
  if (committed().runs.empty() && committed().deleted_upto <= committed().covered) route.empty_at = committed().covered;
  for (const Target& target : targets_) {
    const bool current = target.state && target.state->whole && target.state->whole->covered >= readable_;
    (current ? route.whole : route.others).push_back(target.process.node);
  }
  for (const NodeId source : committed().sources) {
    if (!Contains(route.whole, source) && !Contains(route.others, source)) route.others.push_back(source);
  }
  return route;
}

}  // namespace tercet::deep
