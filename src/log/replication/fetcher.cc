#include "log/replication/fetcher.h"

#include <ranges>

#include "log/wal/stretch.h"

namespace tercet {
namespace {

// For the source to read its disk. One that misses it gets twice as long next time, in case it is only slow.
constexpr Duration kTimeout = 2s;
constexpr Duration kLongestTimeout = 16s;
// Long enough for an epoch change whose messages were queued behind that answer.
constexpr Duration kKeepSlowAnswerFor = 10s;
// A replay takes a place for each such part of its log, up to what one fetch can bring. A fetch takes a turn of the
// loop however little it brings, so with a fixed number at a time, thousands of small shards would take thousands of
// turns.
constexpr uint64_t kBytesPerPlace = 128 * kKiB;
constexpr int kPlacesOfFullFetch = 8;
// When an owner dies, the others lack the last few records of each of its shards, and writes and reads wait for those.
// Such a scrap takes only this fraction of a place.
constexpr int kScrapsPerPlace = 8;
constexpr size_t kLeastShardsToSweep = 16;
// All the heirs of an owner turn to the same few nodes at once. What they have asked for queues on those nodes' links,
// ahead of commits and reads. So the askers share this many bytes for each fetch that one has under way.
constexpr uint64_t kSharedReplyBytes = 2 * kMiB;
constexpr uint64_t kLeastReplyBytes = 128 * kKiB;
constexpr Duration kAskerCountsFor = 250ms;

std::vector<Record> ParseReply(const FetchRecords& request, const std::vector<Bytes>& reply) {
  std::vector<Record> records;
  for (const Bytes& bytes : reply) {
    auto record = Record::Parse(bytes);
    if (!record || record->shard() != request.shard || record->epoch() != request.wanted.epoch ||
        record->index() != request.wanted.first + records.size() || record->index() > request.wanted.last) {
      break;
    }
    records.push_back(std::move(*record));
  }
  return records;
}

}  // namespace

Fetcher::Fetcher(Runtime& runtime, Peers& peers, LogStore& store, const ClusterMap& map)
    : runtime_(runtime), peers_(peers), store_(store), map_(map) {
  queues_[Purpose::kTail].free_places = 64 * kScrapsPerPlace;
  queues_[Purpose::kReplay].free_places = 3 * kPlacesOfFullFetch * kScrapsPerPlace;
  queues_[Purpose::kBackfill].free_places = 1;
  peers_.Serve<FetchRecords>([this](const Process& from, const FetchRecords& request, Responder<FetchRecords> respond) {
    Serve(from.node, request, std::move(respond));
  });
}

uint64_t Fetcher::ShareOf(NodeId asker) {
  const Instant now = askers_[asker] = runtime_.Now();
  std::erase_if(askers_, [now](const auto& entry) { return now - entry.second > kAskerCountsFor; });
  return std::max(kSharedReplyBytes / askers_.size(), kLeastReplyBytes);
}

void Fetcher::Serve(NodeId asker, const FetchRecords& request, Responder<FetchRecords> respond) {
  runtime_.Count("log.fetches_served");
  auto on_read = [&runtime = runtime_, respond = std::move(respond)](const std::vector<Record>& records) mutable {
    runtime.Count("log.records_served", records.size());
    std::vector<Bytes> reply;
    reply.reserve(records.size());
    for (const Record& record : records) reply.push_back(record.bytes());
    respond(std::move(reply));
  };
  store_.Read(request.shard, request.wanted, std::move(on_read), ShareOf(asker));
}

void Fetcher::Fetch(ShardId shard, const Extent& wanted, std::vector<Keeper> sources, Purpose purpose, Done done) {
  auto job = std::make_unique<Job>(Job{{shard, wanted}, std::move(sources), purpose, std::move(done)});
  if (PlaceToSweep(*job) == nullptr) return Enqueue(std::move(job));
  to_sweep_.push_back(std::move(job));
  sweep_.Request();
}

const Location* Fetcher::PlaceToSweep(const Job& job) const {
  const auto& [shard, wanted] = job.request;
  if (job.purpose != Purpose::kReplay || PlacesFor(job) < kScrapsPerPlace) return nullptr;
  return store_.wal().HasOverdueRead() ? nullptr : store_.FindReadable(shard, wanted.epoch, wanted.first);
}

void Fetcher::Sweep() {
  if (in_stretch_) return;
  const auto fits = [this](const std::unique_ptr<Job>& job) { return PlaceToSweep(*job) != nullptr; };
  auto& waiting = queues_[Purpose::kReplay].waiting;
  const size_t crowd = std::ranges::count_if(to_sweep_, fits) + std::ranges::count_if(waiting, fits);
  const bool sweeps = crowd >= kLeastShardsToSweep || (crowd > 0 && runtime_.Chaos("log.sweep_for_few"));
  std::vector<std::unique_ptr<Job>> jobs = std::exchange(to_sweep_, {});
  for (std::unique_ptr<Job>& job : waiting) {
    if (sweeps && fits(job)) jobs.push_back(std::move(job));
  }
  std::erase(waiting, nullptr);
  std::vector<std::pair<Location, std::unique_ptr<Job>>> placed;
  for (std::unique_ptr<Job>& job : jobs) {
    if (const Location* place = sweeps ? PlaceToSweep(*job) : nullptr) {
      placed.emplace_back(*place, std::move(job));
    } else {
      Enqueue(std::move(job));
    }
  }
  if (placed.empty()) return;

  runtime_.Count("log.stretches_swept");
  in_stretch_ = true;
  const Place shared(nullptr, [end = std::make_shared<Task>(life_.Bind([this] {
                                 in_stretch_ = false;
                                 sweep_.Request();
                               }))](void*) { (*end)(); });
  Stretch stretch(store_, std::ranges::min(placed | std::views::keys));
  for (auto& [place, job] : placed) {
    if (!stretch.Has(place)) {
      to_sweep_.push_back(std::move(job));
      continue;
    }
    job->stretch = shared;
    const FetchRecords request = job->request;
    stretch.Add(request.shard, request.wanted, AwaitOwnDisk(std::move(job), true));
  }
  std::move(stretch).Read();
}

void Fetcher::Enqueue(std::unique_ptr<Job> job) {
  const ShardId shard = job->request.shard;
  const Purpose purpose = job->purpose;
  auto& waiting = queues_[purpose].waiting;
  // A replay chases a growing log. On a slow disk a few at a time still catch up, where all together never would.
  // Shards that get nothing go last, in turn. Otherwise a few with silent sources would hold every place for good.
  const bool ranked = purpose == Purpose::kReplay && !starved_.contains(shard);
  const auto before = std::ranges::find_if(waiting, [&](const auto& other) {
    return ranked && (other->request.shard > shard || starved_.contains(other->request.shard));
  });
  waiting.insert(before, std::move(job));
  StartWaiting(purpose);
}

int Fetcher::PlacesFor(const Job& job) const {
  const Extent& wanted = job.request.wanted;
  if (wanted.last - wanted.first < kBytesPerPlace / kScrapsPerPlace / record_bytes_.value_or(kMiB)) return 1;
  if (job.purpose != Purpose::kReplay) return kScrapsPerPlace;
  // The log may be on other nodes, and then only the number of its records is known.
  constexpr uint64_t kSmallRecordBytes = 256;
  const uint64_t bytes = std::max(store_.bytes(job.request.shard), (wanted.last - wanted.first) * kSmallRecordBytes);
  return kScrapsPerPlace * static_cast<int>(std::min<uint64_t>(1 + bytes / kBytesPerPlace, kPlacesOfFullFetch));
}

void Fetcher::StartWaiting(Purpose purpose) {
  Queue& queue = queues_[purpose];
  while (queue.free_places > 0 && !queue.waiting.empty()) {
    std::unique_ptr<Job> job = std::move(queue.waiting.front());
    queue.waiting.pop_front();
    queue.free_places -= job->places = PlacesFor(*job);
    job->asks_own_disk_last = store_.wal().HasOverdueRead();
    job->asks_own_disk_last ? TryNextSource(std::move(job)) : TryOwnDisk(std::move(job), true);
  }
}

void Fetcher::TryOwnDisk(std::unique_ptr<Job> job, bool first) {
  const FetchRecords request = job->request;
  store_.Read(request.shard, request.wanted, AwaitOwnDisk(std::move(job), first));
}

// The disk may only be slow, so one that misses its first turn gets a longer one if no other node has the records.
Callback<std::vector<Record>> Fetcher::AwaitOwnDisk(std::unique_ptr<Job> job, bool first) {
  const auto waiting = std::make_shared<std::unique_ptr<Job>>(std::move(job));
  runtime_.After(first ? kReadOverdueAfter : kLongestTimeout, life_.Bind([this, waiting, first] {
    if (!*waiting) return;
    runtime_.Count("log.own_read_overdue");
    (*waiting)->asks_own_disk_last = first;
    TryNextSource(std::move(*waiting));
  }));
  return life_.Bind([this, waiting](std::vector<Record> records) {
    if (!*waiting) return;
    if (records.empty()) return TryNextSource(std::move(*waiting));
    Finish(std::move(*waiting), std::move(records));
  });
}

// Asking a node that is frozen would hold the job up, and so would a flooded link, over which no call times out, or a
// disk that hangs. Asking a new member would cost a round trip in vain.
//
// All of an owner's log is on its one standby, whose link and disk carry commits. The same log is spread over several
// backups, for which no commit waits. So old log comes from the backup, unless fetches pile up there. See
// journal/heirs-fetch-the-log.md.
std::vector<Keeper>::const_iterator Fetcher::BestSource(const Job& job) const {
  return std::ranges::min_element(job.sources, {}, [&](const Keeper& source) {
    const NodeInfo* node = map_.Find(source.node);
    const HealthFault health_fault = node != nullptr ? node->health_fault : HealthFault::kNone;
    const bool silent = peers_.Suspected(source.node) || (node != nullptr && !node->up);
    const bool slow = health_fault == HealthFault::kSlowLink || health_fault == HealthFault::kHungDisk;
    std::pair<ptrdiff_t, bool> burden;
    if (job.purpose != Purpose::kTail) {
      const bool backup = node != nullptr && node->role == Role::kBackup;
      const auto there = [&](const auto& call) { return std::get<NodeId>(call.first) == source.node; };
      burden = {std::ranges::count_if(calls_, there) + (backup ? 0 : 1), !backup};
    }
    return std::tuple(silent, slow, !source.voted, burden);
  });
}

void Fetcher::TryNextSource(std::unique_ptr<Job> job) {
  job->stretch.reset();
  std::erase_if(job->sources, [this](const Keeper& source) { return source.node == peers_.self().node; });
  const auto source = BestSource(*job);
  if (source == job->sources.end()) {
    if (std::exchange(job->asks_own_disk_last, false)) return TryOwnDisk(std::move(job), false);
    return Finish(std::move(job), {});
  }
  const NodeId node = source->node;
  job->sources.erase(source);
  Ask(node, std::move(job));
}

// On a thin link one record may take longer than the proposal that asked for it lasts. The next proposal then takes
// over the call or its answer, since another copy would take as long again.
void Fetcher::Ask(NodeId node, std::unique_ptr<Job> job) {
  const FetchRecords request = job->request;
  const Lane lane = job->purpose == Purpose::kTail ? Lane::kLive : Lane::kBulk;
  const auto [call, first] = calls_.try_emplace({node, lane, Encode(request)});
  if (!call->second.answer.empty()) {
    return runtime_.Post(life_.Bind([this, job = std::move(job), records = call->second.answer]() mutable {
      Finish(std::move(job), std::move(records));
    }));
  }
  call->second.waiting.push_back(std::move(job));
  if (!first) return;
  const bool relayed = relays_.Works(node);
  const Duration timeout = relayed                  ? kLongestTimeout
                           : peers_.Suspected(node) ? kTimeout / 10
                                                    : std::max(kTimeout, patience_[node]);
  auto on_reply = [this, node, lane, timeout, request, at = call,
                   asked = runtime_.Now()](const Result<std::vector<Bytes>>& reply) {
    patience_[node] = reply || peers_.Suspected(node) ? Duration() : std::min(2 * timeout, kLongestTimeout);
    const std::vector<Record> records = reply ? ParseReply(request, *reply) : std::vector<Record>();
    auto jobs = std::move(at->second.waiting);
    if (lane == Lane::kLive && !records.empty() && runtime_.Now() - asked > kTimeout) {
      at->second.answer = records;
      runtime_.After(kKeepSlowAnswerFor, life_.Bind([this, at] { calls_.erase(at); }));
    } else {
      calls_.erase(at);
    }
    for (std::unique_ptr<Job>& each : jobs)
      records.empty() ? TryNextSource(std::move(each)) : Finish(std::move(each), records);
  };
  if (relayed) return relays_.Call(node, request, timeout, life_.Bind(std::move(on_reply)));
  peers_.Call(node, request, timeout, life_.Bind(std::move(on_reply)), lane);
}

void Fetcher::Finish(std::unique_ptr<Job> job, std::vector<Record> records) {
  if (job->purpose == Purpose::kReplay) {
    starved_.erase(job->request.shard);
    if (records.empty()) starved_.insert(job->request.shard);
  }
  if (!records.empty())
    record_bytes_ = std::max<uint64_t>(records.back().bytes().size(), record_bytes_.value_or(0) * 15 / 16);
  job->done(std::move(records), Place(nullptr, [this, purpose = job->purpose, places = job->places,
                                                stretch = std::move(job->stretch)](void*) {
              queues_[purpose].free_places += places;
              StartWaiting(purpose);
            }));
}

}  // namespace tercet
