#include "node/self_check.h"

#include <algorithm>

#include "deep/holder/holder.h"
#include "log/wal/segment_list.h"

namespace tercet {
namespace {

constexpr size_t kRememberedIds = 64;
constexpr const char* kIdentityPath = "node/identity";
constexpr const char* kSegmentsPath = "node/segments";

// With --wal-dir, these two begin with the same line. The second lies beside the log.
constexpr const char* kLogNotePath = "log";
constexpr const char* kPairPath = "pair";

// Blocks. Empty if it can't be read.
std::string FirstLineOf(Disk& disk, const char* path) {
  const auto file = disk.Open(path, OpenMode::kRead);
  if (!file) return "";
  (*file)->DropCache();
  std::string text(std::min<uint64_t>((*file)->Size().value_or(0), kDiskBlockBytes), '\0');
  return (*file)->Read(0, text) ? text.substr(0, text.find('\n') + 1) : "";
}

// Blocks. No file is written again here: whatever took it may have taken more.
std::string FindLostFile(Disk& disk, Disk& log_disk, Incarnation self) {
  if (&log_disk != &disk) {
    const std::string pairing = FirstLineOf(disk, kLogNotePath);
    if (pairing.empty()) return kLogNotePath;
    if (pairing != FirstLineOf(log_disk, kPairPath)) return std::string(kPairPath) + " in --wal-dir";
  }
  for (const char* path : {kIdentityPath, kSegmentsPath}) {
    if (const auto file = disk.Open(path, OpenMode::kRead)) (*file)->DropCache();
  }
  if (const auto identity = LoadIdentity(disk); !identity || !Contains(identity->incarnations, self))
    return kIdentityPath;
  return LoadSegmentList(disk) ? "" : kSegmentsPath;
}

// A change of epoch stays unfinished for as long as a machine that it needs is dead. Its opening takes over all that
// has committed, unless it is a salvage's. Nobody may know any more how much that is, so only all of it counts.
void CountTakenOver(const LogStore& store, const Opening& opening, ShardCopy& copy) {
  if (opening.checkpoint.salvaged == opening.placement.epoch) return;
  copy.covered = opening.checkpoint.covered;
  const LogIndex end = opening.index() - 1;
  if (store.Reach(copy.shard, opening.lineage, copy.covered, true) >= end) copy.log_upto = end;
}

}  // namespace

SelfCheck::SelfCheck(NodeContext& node, RoleService& role) : node_(node), role_(role) {
  node.peers.Serve<VerifyFiles>(life_.Bind(
      [this](const Process&, const VerifyFiles& ask, Responder<VerifyFiles> respond) { respond(Answer(ask.id)); }));
  node.peers.Serve<AskPresence>(life_.Bind([this](const Process&, AskPresence, Responder<AskPresence> respond) {
    role_.logs().store().scrubber().Glance(
        [self = node_.peers.self(), respond = std::move(respond)](bool missing) mutable {
          respond(AskPresence::Reply{self, missing});
        });
  }));
}

Result<VerifyProgress> SelfCheck::Answer(uint64_t id) {
  const std::vector<ShardEntry>& shards = node_.map().shards;
  if (shards.empty()) return Fail(Code::kUnavailable, "no controller has answered this node yet");
  if (id != VerifyFiles::kOnlyLook && std::ranges::count(begun_, id) == 0) {
    begun_.push_back(id);
    if (begun_.size() > kRememberedIds) begun_.pop_front();
    Begin();
  }
  VerifyProgress progress = role_.holder() != nullptr ? role_.holder()->verification() : VerifyProgress{};
  progress.name = node_.identity.name;
  progress.log_left = looks_under_way_ > 0 || !role_.logs().store().scrubber().verified();
  if (looks_under_way_ == 0) progress.lost_file = lost_file_;
  for (ShardId shard = 0; shard < shards.size(); ++shard) {
    if (shards[shard].active) AddCopy(shard, *shards[shard].active, progress);
  }
  return progress;
}

void SelfCheck::Begin() {
  if (Holder* holder = role_.holder()) holder->Verify();
  role_.logs().store().scrubber().Demand();
  ++looks_under_way_;
  node_.runtime.Compute(
      Pool::kCopy,
      [&disk = node_.runtime.disk(), &log_disk = node_.runtime.log_disk(), self = node_.peers.self().incarnation] {
        return FindLostFile(disk, log_disk, self);
      },
      life_.Bind([this](std::string lost_file) {
        --looks_under_way_;
        lost_file_ = std::move(lost_file);
      }));
}

// A place that the map gives to an earlier process of this node counts as one that it has yet to fill.
void SelfCheck::AddCopy(ShardId shard, const Placement& active, VerifyProgress& progress) {
  const NodeId self = node_.peers.self().node;
  ShardCopy copy{.shard = shard, .member = Names(active.members, self), .holder = Names(active.Holders(), self)};
  if (!copy.member && !copy.holder) return;
  if (const Holder* holder = role_.holder()) copy.files_upto = holder->Covered(shard).value_or(0);
  const Follower* follower = copy.member ? role_.logs().Of(shard).follower() : nullptr;
  if (follower != nullptr && follower->epoch() >= active.epoch) {
    copy.commit = follower->commit();
    if (follower->votes() && copy.commit != 0) {
      copy.covered = follower->covered();
      copy.log_upto = follower->whole();
    } else {
      CountTakenOver(role_.logs().store(), follower->opening(), copy);
    }
    progress.shards_stuck += follower->starved() ? 1 : 0;
  }
  progress.copies.push_back(copy);
}

}  // namespace tercet
