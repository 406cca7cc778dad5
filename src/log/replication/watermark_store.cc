#include "log/replication/watermark_store.h"

#include <set>

#include "base/codec.h"
#include "log/protocol/succession.h"
#include "runtime/damage.h"
#include "runtime/small_file.h"
#include "runtime/spare_file.h"

namespace tercet {
namespace {

constexpr FileWithSpare kFile{"node", "marks", 1};
constexpr Duration kSaveEvery = 500ms;
constexpr size_t kSpareMarks = 64;

// A node with a full disk may yet be given every shard, each with other peers.
uint64_t MostBytesFor(size_t shards) {
  constexpr size_t kMostEntryBytes = 32;
  constexpr size_t kMarksOfAShard = 6;  // The parties of its epoch and of a proposal.
  constexpr size_t kMostMarks = 4096;   // Four processes for each of 1,000 machines.
  return kMostEntryBytes * (shards + std::min(kMarksOfAShard * shards, kMostMarks) + kSpareMarks);
}

}  // namespace

WatermarkStore::WatermarkStore(Runtime& runtime, const ClusterMap& map, const Identity& identity,
                               Function<std::vector<ShardCommit>()> commits)
    : runtime_(runtime),
      map_(map),
      identity_(identity),
      commits_(std::move(commits)),
      save_(runtime, kSaveEvery, [this](bool) { return Save(); }),
      ticker_(runtime, kSaveEvery, [this] { save_.Request(); }) {}

std::vector<ShardCommit> WatermarkStore::Recover() {
  saved_ = kFile.Read(runtime_.disk()).and_then(Decode<SavedMarks>).value_or(SavedMarks());
  for (const SyncWatermark& mark : saved_.marks) marks_[mark.incarnation] = mark;
  forget_at_ = marks_.size() + kSpareMarks;
  return saved_.commits;
}

bool WatermarkStore::Note(const std::vector<SyncWatermark>& marks) {
  bool news = false;
  for (const SyncWatermark& mark : marks) {
    const auto known = marks_.find(mark.incarnation);
    if (known != marks_.end() && known->second.position >= mark.position) continue;
    // A mark that is old only weakens the check. One that is missing makes a shard wait.
    if (known == marks_.end()) save_.Hurry();
    const bool went_back = WentBack(mark.incarnation);
    marks_[mark.incarnation] = mark;
    news = true;
    if (went_back || !WentBack(mark.incarnation)) continue;
    runtime_.Count("log.went_back");
    ReportDamage(runtime_,
                 "this node's peers know that it had synced more of its log than its disk now has, as if that were an "
                 "old image; it will copy what it needs from others");
  }
  if (news) save_.Request();
  return news;
}

std::vector<SyncWatermark> WatermarkStore::Of(const std::vector<Incarnation>& incarnations) const {
  std::vector<SyncWatermark> marks;
  for (const Incarnation incarnation : incarnations) {
    if (const auto found = marks_.find(incarnation); found != marks_.end()) marks.push_back(found->second);
  }
  return marks;
}

std::vector<SyncWatermark> WatermarkStore::OfPredecessors(const Process& process) const {
  std::vector<SyncWatermark> marks;
  for (const auto& [incarnation, mark] : marks_) {
    if (mark.node == process.node && incarnation != process.incarnation) marks.push_back(mark);
  }
  return marks;
}

bool WatermarkStore::WentBack(Incarnation own) const {
  const auto mark = marks_.find(own);
  const auto end = std::ranges::find(identity_.log_ends, own, &SyncWatermark::incarnation);
  return mark != marks_.end() && end != identity_.log_ends.end() && end->position < mark->second.position;
}

// Only a process that a placement names is ever asked to vouch.
void WatermarkStore::ForgetUnplaced() {
  if (marks_.size() < forget_at_ || map_.shards.empty()) return;
  std::set<Incarnation> placed;
  for (const ShardEntry& entry : map_.shards) {
    if (entry.active) std::ranges::copy(IncarnationsIn(*entry.active), std::inserter(placed, placed.end()));
    if (entry.proposal) std::ranges::copy(IncarnationsIn(entry.proposal->next), std::inserter(placed, placed.end()));
  }
  for (const auto& [id, node] : map_.nodes) placed.insert(node.process.incarnation);
  std::erase_if(marks_, [&placed](const auto& entry) { return !placed.contains(entry.first); });
  forget_at_ = marks_.size() + kSpareMarks;
}

Duration WatermarkStore::Save() {
  if (saving_) return {};
  ForgetUnplaced();
  SavedMarks content{.commits = commits_()};
  for (const auto& [incarnation, mark] : marks_) content.marks.push_back(mark);
  if (content == saved_) return {};
  saving_ = true;
  std::string bytes = Encode(content);
  runtime_.Compute(
      Pool::kCopy,
      [&disk = runtime_.disk(), bytes = std::move(bytes), most = MostBytesFor(map_.shards.size())] {
        return kFile.Write(disk, bytes, most);
      },
      life_.Bind([this, content = std::move(content)](const Result<>& saved) mutable {
        saving_ = false;
        if (!saved) return ReportDiskError(runtime_, saved.error());
        saved_ = std::move(content);
        save_.Request();
      }));
  return kSaveEvery;
}

}  // namespace tercet
