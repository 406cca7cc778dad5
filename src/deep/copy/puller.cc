#include "deep/copy/puller.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "runtime/damage.h"

namespace tercet::deep {
namespace {

constexpr size_t kLiveSlots = 24;
constexpr ptrdiff_t kLiveSlotsPerSource = 8;  // So that a frozen source can't take them all.
constexpr size_t kHistorySlots = 32;          // Fewer, if their files are large enough to fill the window.
constexpr uint64_t kLeastLoad = LinkWindow::kMostBytes / kHistorySlots;
constexpr size_t kShardsSearchedForASource = 256;
// Thousands of shards, or of one shard's files, can wait for a few sources, so only a tick looks at them all.
constexpr size_t kWaitersTriedAtOnce = 16;
constexpr ptrdiff_t kMostLiveFilesToldSingly = 32;  // More than a hand-off has.
constexpr Duration kRetryPause = 50ms;
constexpr Duration kLongestPause = 1s;

}  // namespace

Puller::Puller(Runtime& runtime, const Settings& settings, Peers& peers, std::shared_ptr<FileStore> store,
               CopyRate& rate, DiskRoom& room, StockSource stock, Callback<ShardId> on_change)
    : parts_{runtime, peers, std::move(store), settings,
             rate,    room,  std::move(stock), {runtime, peers, [this] { refill_.Request(); }}},
      on_change_(std::move(on_change)),
      pump_(runtime, [this] { Pump(); }),
      refill_(runtime, [this] { Refill(); }) {
  peers.OnSuspicion(life_.Bind([this](NodeId node, bool suspected) {
    for (const auto& [key, transfer] : transfers_) {
      if (suspected && transfer->source() == node) transfer->Stop();
    }
    if (suspected) return;
    // A file's next turn may be hours away, and until then it would pass for one that nobody can give.
    for (auto& [shard, queue] : queues_) {
      for (auto& [id, entry] : queue.entries) {
        if (Contains(entry.want.sources, node) && std::exchange(entry.failures, 0) > 0) untold_.insert(shard);
      }
    }
  }));
}

void Puller::Set(ShardId shard, std::map<FileId, Want> wants, uint32_t whole_holders) {
  for (const auto& [key, transfer] : transfers_) {
    if (key.first == shard && !wants.contains(key.second)) transfer->Stop();
  }
  if (const auto old = queues_.find(shard); old != queues_.end()) histories_.erase({old->second.whole_holders, shard});
  if (wants.empty()) {
    queues_.erase(shard);
    return;
  }
  Queue& queue = queues_[shard];
  std::erase_if(queue.entries, [&](const auto& entry) { return !wants.contains(entry.first); });
  queue.whole_holders = whole_holders;
  for (auto& [id, want] : wants) {
    want.live ? Enqueue(shard) : void(histories_.emplace(whole_holders, shard));
    Entry& entry = queue.entries[id];
    if (entry.want.sources != want.sources) entry = {};
    entry.want = std::move(want);
  }
  pump_.Request();
}

void Puller::Tick() {
  for (const ShardId shard : std::exchange(untold_, {})) on_change_(shard);
  ticked_ = true;
  if (!queues_.empty()) pump_.Request();
}

bool Puller::Unfindable(ShardId shard, FileId file) const {
  const auto queue = queues_.find(shard);
  if (queue == queues_.end()) return false;
  const auto entry = queue->second.entries.find(file);
  return entry != queue->second.entries.end() && entry->second.failures >= 2 * entry->second.want.sources.size();
}

void Puller::AddFilesTo(ShardId shard, std::set<FileId>& files) const {
  for (const auto& [key, transfer] : transfers_) {
    if (key.first == shard) files.insert(key.second);
  }
}

uint64_t Puller::arriving_bytes() const {
  uint64_t bytes = 0;
  for (const Transfer* transfer : history_transfers_) bytes += transfer->received_bytes();
  return bytes;
}

void Puller::Enqueue(ShardId shard) {
  if (in_line_.insert(shard).second) line_.push_back(shard);
}

// A shard's old files all come from one source, so only several shards at once keep several sources busy. A free slot
// goes to the source that has the fewest, but never at the cost of a shard with fewer copies.
void Puller::StartHistory() {
  for (auto first = histories_.begin(); first != histories_.end() && HasSlot(false);) {
    const auto end = histories_.lower_bound({first->first + 1, 0});
    for (uint64_t most_load = kLeastLoad; most_load <= LinkWindow::kMostBytes; most_load *= 2) {
      size_t left = most_load == LinkWindow::kMostBytes ? SIZE_MAX : kShardsSearchedForASource;
      for (auto next = first; next != end && left-- > 0 && HasSlot(false); ++next)
        StartSome(next->second, queues_.at(next->second), false, SIZE_MAX, most_load);
    }
    first = end;
  }
}

void Puller::NoteLoads() {
  loads_.clear();
  for (const Transfer* transfer : history_transfers_)
    loads_[transfer->source()] += std::max(kLeastLoad, transfer->most_unwritten_bytes());
  parts_.window.SetSourceCount(loads_.size());
}

void Puller::Pump() {
  StartHistory();
  const bool ticked = std::exchange(ticked_, false);
  size_t patience = ticked ? line_.size() : kWaitersTriedAtOnce;
  for (size_t left = line_.size(); left > 0 && patience > 0 && HasSlot(true); --left) {
    const ShardId shard = line_.front();
    line_.pop_front();
    const auto queue = queues_.find(shard);
    if (queue != queues_.end() && StartSome(shard, queue->second, true, ticked ? SIZE_MAX : kWaitersTriedAtOnce)) {
      line_.push_back(shard);
      --patience;
    } else {
      in_line_.erase(shard);
    }
  }
}

// The oldest first, so that shards become whole in their order.
void Puller::Refill() {
  for (Transfer* transfer : history_transfers_) transfer->RequestChunks();
}

bool Puller::StartSome(ShardId shard, Queue& queue, bool live, size_t patience, uint64_t most_load) {
  const Instant now = parts_.runtime.Now();
  bool waits = false;
  for (auto& [id, entry] : queue.entries) {
    const Key key{shard, id};
    if (entry.want.live != live || transfers_.contains(key)) continue;
    if (!HasSlot(live)) return true;
    const std::optional<ValueGuide>& guide = entry.want.guide;
    const bool due = entry.not_before <= now && !(guide && AwaitsTable(queue, *guide));
    const std::optional<NodeId> source = due ? ChooseSource(entry) : std::nullopt;
    waits |= !source;
    if (due && !source && --patience == 0) return true;
    if (!source) continue;
    if (const auto load = loads_.find(*source); load != loads_.end() && load->second >= most_load) return true;
    const bool repair = parts_.store->Find(shard, id) != nullptr;
    transfers_[key] =
        std::make_unique<Transfer>(parts_, shard, entry.want.file, entry.want.claimant, *source, live,
                                   repair || entry.failures > 0 ? std::nullopt : guide,
                                   [this, key, repair](Transfer::Outcome outcome) { OnEnd(key, repair, outcome); });
    if (live) {
      ++live_slots_[*source];
      continue;
    }
    history_transfers_.push_back(transfers_[key].get());
    NoteLoads();
  }
  return waits;
}

bool Puller::AwaitsTable(const Queue& queue, const ValueGuide& guide) {
  const auto table = queue.entries.find(guide.table.id);
  return table != queue.entries.end() && !table->second.want.guide && table->second.failures == 0;
}

std::optional<NodeId> Puller::ChooseSource(Entry& entry) const {
  const std::vector<NodeId>& sources = entry.want.sources;
  if (sources.empty()) return std::nullopt;
  // A suspected source is tried only after the others have failed; trying is also what clears a wrong suspicion.
  for (size_t i = 0; i < sources.size() && entry.failures < sources.size(); ++i, ++entry.turn) {
    if (!parts_.peers.Suspected(sources[entry.turn % sources.size()])) break;
  }
  const NodeId source = sources[entry.turn % sources.size()];
  if (!entry.want.live) return source;
  const auto in_use = live_slots_.find(source);
  if (in_use != live_slots_.end() && in_use->second >= kLiveSlotsPerSource) return std::nullopt;
  return source;
}

void Puller::OnEnd(Key key, bool repair, Transfer::Outcome outcome) {
  if (std::erase(history_transfers_, transfers_.at(key).get()) > 0) NoteLoads();
  const bool live = transfers_.at(key)->live();
  if (live) --live_slots_[transfers_.at(key)->source()];
  transfers_.erase(key);
  bool tell_later = false;
  const bool done = outcome == Transfer::Outcome::kDone;
  if (done && repair) {
    ++files_repaired_;
    parts_.runtime.Count("deep.files_repaired");
    ReportDamage(
        parts_.runtime,
        fmt::format("a deep file of shard {} was damaged, and has been replaced by another node's copy", key.first));
  }
  if (const auto queue = queues_.find(key.first); queue != queues_.end()) {
    auto& entries = queue->second.entries;
    if (done) entries.erase(key.second);
    const auto is_live = [](const auto& each) { return each.second.want.live; };
    auto some_live = entries | std::views::filter(is_live) | std::views::take(kMostLiveFilesToldSingly + 1);
    tell_later = live ? std::ranges::distance(some_live) > kMostLiveFilesToldSingly : !entries.empty();
    if (const auto entry = entries.find(key.second); entry != entries.end()) {
      Postpone(entry->second, outcome);
      if (entry->second.want.live) Enqueue(key.first);
    }
  }
  // A look at the shard costs time for each of its files, which is too much to pay after each old file, or after
  // each of the thousands in a restored run.
  if (tell_later) {
    untold_.insert(key.first);
  } else {
    on_change_(key.first);
  }
  pump_.Request();
}

void Puller::Postpone(Entry& entry, Transfer::Outcome outcome) const {
  Duration pause = kLongestPause;
  if (outcome == Transfer::Outcome::kSourceFailed) {
    parts_.runtime.Count("deep.pulls_source_failed");
    ++entry.turn;
    const auto rounds = static_cast<int64_t>(++entry.failures / std::max<size_t>(entry.want.sources.size(), 1));
    pause = std::min(kLongestPause, kRetryPause * rounds);
  } else if (outcome == Transfer::Outcome::kInterrupted) {
    ++entry.turn;
    entry.failures = 0;
    pause = kRetryPause;
  }
  entry.not_before = parts_.runtime.Now() + pause;
}

bool Puller::HasSlot(bool live) const {
  if (live) return transfers_.size() - history_transfers_.size() < kLiveSlots;
  uint64_t bytes = 0;
  for (const Transfer* transfer : history_transfers_) bytes += transfer->most_unwritten_bytes();
  return history_transfers_.size() < kHistorySlots && bytes < LinkWindow::kMostBytes;
}

}  // namespace tercet::deep
