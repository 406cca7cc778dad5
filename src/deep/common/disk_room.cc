#include "deep/common/disk_room.h"

#include <algorithm>
#include <numeric>

#include "deep/common/files.h"
#include "runtime/reserve.h"

namespace tercet::deep {
namespace {

constexpr Duration kMeasureEvery = 500ms;
constexpr Duration kAskAgainAfter = 1s;  // Margins change too.
constexpr Duration kStarvedAfter = 2s;
constexpr Duration kJammedAfter = 15s;
constexpr Duration kReserveStaysFreeFor = 20s;
constexpr DiskSpace kUnmeasured{1024 * kGiB, 1024 * kGiB};

uint64_t Less(uint64_t bytes, uint64_t taken) { return bytes - std::min(bytes, taken); }

// For the values that merges move.
uint64_t RoomForSlices(const DiskSpace& space) { return std::min(space.total_bytes / 16, kGiB); }

uint64_t Usable(const DiskSpace& space, const Holdings& held) {
  return Less(held.bytes + held.reserve_bytes + space.free_bytes, std::min(space.total_bytes / 8, 2 * kGiB));
}

}  // namespace

uint64_t RoomLeft(const DiskSpace& space, const Settings& settings, const Holdings& held) {
  return std::min(Less(RoomForFiles(space, settings, held), held.bytes - held.passing_bytes),
                  Less(Usable(space, held), held.bytes));
}

uint64_t RoomForFiles(const DiskSpace& space, const Settings& settings, const Holdings& held) {
  const uint64_t usable = Usable(space, held);
  // A deletion frees nothing until the writes before it have been handed over, and its shard has been merged.
  const uint64_t to_drain = 2 * settings.debt_limit_bytes + 2 * held.bytes / std::max(held.shards, 1U);
  const uint64_t at_least = held.working_bytes == 0 ? 0 : held.working_bytes + std::min(usable / 16, kGiB);
  return Less(usable, std::max(std::min(usable / 5, to_drain), at_least));
}

// The offer's own entries outlive its deletions, which may also be for keys that never left the owner.
MergeNeed NeedOf(const Manifest& manifest, const RunInfo& offer) {
  uint64_t entries = 0;
  uint64_t tombstones = offer.tombstones;
  uint64_t bytes = offer.LiveBytes();
  uint64_t expired = 0;  // Merges may drop these only once the offer has brought its time.
  for (const RunInfo& run : manifest.runs) {
    entries += run.entries - run.tombstones;
    tombstones += run.tombstones;
    bytes += run.LiveBytes();
    expired += Less(run.ExpiredBytes(offer.wall), run.ExpiredBytes(manifest.wall));
  }
  MergeNeed need{TableBytesOf(manifest) + offer.table.bytes};
  if (offer.tombstones > 0 && entries > 0) {
    const uint64_t all = entries + offer.entries - offer.tombstones;
    need.deleted = static_cast<double>(std::min(tombstones, entries)) / static_cast<double>(all);
  }
  if (expired > bytes / 10)
    need.deleted = std::max(need.deleted, static_cast<double>(expired) / static_cast<double>(bytes));
  return need;
}

DiskRoom::DiskRoom(Runtime& runtime, const Settings& settings, std::shared_ptr<FileStore> store,
                   Function<Holdings()> holdings, Callback<ShardId> on_turn)
    : runtime_(runtime),
      settings_(settings),
      store_(std::move(store)),
      count_holdings_(std::move(holdings)),
      on_turn_(std::move(on_turn)),
      holdings_{.bytes = store_->total_bytes(), .reserve_bytes = SizeMergeReserve(runtime.disk(), std::nullopt)},
      measured_(runtime.disk().Space().value_or(kUnmeasured)) {}

bool DiskRoom::Book(ShardId shard, Use use, uint64_t bytes, uint64_t leave, bool optional) {
  const Key key{shard, use};
  const auto old = bookings_.extract(key);
  const uint64_t had = old ? old.mapped() : 0;
  booked(use) -= had;
  if (bytes > had && !optional && holdings_.reserve_bytes > 0 &&
      bytes + leave <= FreeFor(use) + holdings_.reserve_bytes)
    needs_reserve_ |= bytes + std::max(leave, holdings_.reserve_bytes) > FreeFor(use);
  if (bytes > had && bytes + leave > FreeFor(use)) {
    const auto [waiter, fresh] = waiters_.try_emplace(key);
    if (fresh) {
      runtime_.Count("deep.pulls_out_of_space");
      needed_at_ = runtime_.Now();
    }
    waiter->second = {bytes, leave, optional, fresh ? runtime_.Now() : waiter->second.since, runtime_.Now()};
    return false;
  }
  waiters_.erase(key);
  if (bytes > 0) bookings_[key] = bytes;
  booked(use) += bytes;
  return true;
}

void DiskRoom::Revoke(ShardId shard) {
  for (const Use use : {Use::kHandOff, Use::kMerged, Use::kDeletions, Use::kMissing}) {
    if (const auto old = bookings_.extract({shard, use})) booked(use) -= old.mapped();
  }
}

void DiskRoom::Tick() {
  if (runtime_.Now() >= measure_at_ || (needs_reserve_ && measure_at_ != Instant::max())) Measure();
  uint64_t promised = 0;
  for (const auto& [key, waiter] : waiters_) {
    if (promised + waiter.bytes + waiter.leave > FreeFor(key.second)) continue;
    promised += waiter.bytes;
    on_turn_(ShardId{key.first});
  }
}

void DiskRoom::Measure() {
  measure_at_ = Instant::max();
  const std::optional<uint64_t> next = NextReserve();
  if (next && *next != holdings_.reserve_bytes) resized_at_ = Instant::max();
  struct Found {
    uint64_t reserve_bytes;
    Result<DiskSpace> space;
    uint64_t held_bytes;
  };
  runtime_.Compute(
      Pool::kRead,
      [&disk = runtime_.disk(), store = store_, reserve = holdings_.reserve_bytes, next] {
        return Found{next || reserve > 0 ? SizeMergeReserve(disk, next) : 0, disk.Space(), store->total_bytes()};
      },
      life_.Bind([this](const Found& found) {
        measure_at_ = runtime_.Now() + kMeasureEvery;
        resized_at_ = std::min(resized_at_, runtime_.Now());
        if (!found.space) return;
        measured_ = *found.space;
        measured_log_bytes_ = log_bytes_;
        holdings_ = count_holdings_();
        holdings_.passing_bytes = Less(found.held_bytes, holdings_.bytes);
        holdings_.bytes = found.held_bytes;
        holdings_.reserve_bytes = found.reserve_bytes;
        for (const auto& [key, waiter] : waiters_) {
          if (runtime_.Now() - waiter.asked >= kAskAgainAfter) on_turn_(ShardId{key.first});
        }
      }));
}

// It must also cover the log's room, which files stay out of. Where the files are few, deleting them would not free a
// disk that another program has filled, so there is none.
std::optional<uint64_t> DiskRoom::NextReserve() {
  const uint64_t for_log = RoomForLog(measured_, settings_.log_segment_bytes);
  const uint64_t wanted = for_log + holdings_.working_bytes + std::min(holdings_.bytes / 6, RoomForSlices(measured_));
  const uint64_t worth_from = std::min(measured_.total_bytes / 8, 8 * for_log);
  const uint64_t has = holdings_.reserve_bytes;
  if (needs_reserve_) needed_at_ = runtime_.Now();
  if (std::exchange(needs_reserve_, false) || has > 2 * wanted || (has > 0 && holdings_.bytes < worth_from / 2))
    return 0;
  const uint64_t next = std::min(wanted, (FreeFor(Use::kMissing) + has) / 2);
  // Where room is short, merges and the files that wait have their turn first.
  if ((next < wanted || !waiters_.empty()) && needed_at_ > runtime_.Now() - kReserveStaysFreeFor) return std::nullopt;
  const bool grows = holdings_.bytes >= worth_from && next > has + has / 16;
  return grows ? std::optional(next) : std::nullopt;
}

// Deletions must get through to a full disk, so they leave room only for what their own shard's merge will keep.
uint64_t DiskRoom::MarginFor(const MergeNeed& need) const {
  const auto own = static_cast<double>(need.table_bytes + MarginForMissing());
  const uint64_t margin = need.deleted > 0
                              ? static_cast<uint64_t>(own * (1 - std::min(1.0, need.deleted)))
                              : std::max(need.table_bytes, holdings_.working_bytes) + RoomForSlices(measured_);
  return Less(margin, log_bytes_);
}

uint64_t DiskRoom::MarginForMissing() const { return RoomForSlices(measured_) / 2; }

// They stop well short of making the disk full.
uint64_t DiskRoom::MarginForOptional() const {
  return Less(holdings_.bytes + holdings_.reserve_bytes + measured_.free_bytes,
              RoomForFiles(measured_, settings_, holdings_) / 4 * 3);
}

DiskSpace DiskRoom::space() const {
  const uint64_t log_growth = Less(log_bytes_, measured_log_bytes_);
  return {measured_.total_bytes, Less(measured_.free_bytes + holdings_.bytes, store_->total_bytes() + log_growth)};
}

uint64_t DiskRoom::FreeFor(Use use) const {
  const uint64_t taken = std::accumulate(booked_.begin(), booked_.end() - (use == Use::kMissing ? 0 : 1), uint64_t{0});
  const Claimant claimant = use == Use::kMerged || use == Use::kDeletions ? Claimant::kMergedFile : Claimant::kDeepFile;
  return Less(space().free_bytes, RoomKeptFrom(claimant, measured_, settings_.log_segment_bytes) + taken);
}

uint64_t DiskRoom::free_bytes() const {
  const uint64_t free = FreeFor(Use::kMerged);
  return free + (free >= holdings_.reserve_bytes / 2 ? holdings_.reserve_bytes : 0);
}

void DiskRoom::MakeRoom(uint64_t bytes) {
  const uint64_t free = FreeFor(Use::kMerged);
  needs_reserve_ |= std::min(bytes, free_bytes()) > free;
  if (bytes > free / 2) needed_at_ = runtime_.Now();
}

uint64_t DiskRoom::spare_bytes() const {
  return SpareBeside(holdings_, 0, Less(store_->total_bytes(), holdings_.bytes));
}

// What has been written since the measurement is mostly a merge's output too.
uint64_t DiskRoom::lasting_spare_bytes() const {
  Holdings lasting = holdings_;
  lasting.bytes -= std::exchange(lasting.passing_bytes, 0);
  return SpareBeside(lasting, holdings_.passing_bytes, 0);
}

uint64_t DiskRoom::SpareBeside(const Holdings& held, uint64_t freed, uint64_t written) const {
  const DiskSpace beside_log{measured_.total_bytes,
                             Less(measured_.free_bytes + freed + measured_log_bytes_, log_bytes_)};
  const uint64_t coming =
      std::accumulate(booked_.begin(), booked_.end(), written) - booked_[static_cast<size_t>(Use::kMerged)];
  return std::min(FreeFor(Use::kMerged) + held.reserve_bytes + freed,
                  Less(RoomLeft(beside_log, settings_, held), coming));
}

uint64_t DiskRoom::room_for_passing() const { return Less(Usable(measured_, holdings_), store_->total_bytes()); }

bool DiskRoom::starved() const {
  return bookings_.empty() && std::ranges::any_of(waiters_, [now = runtime_.Now()](const auto& entry) {
           return !entry.second.optional && now - entry.second.since >= kStarvedAfter;
         });
}

bool DiskRoom::jammed() const {
  return std::ranges::any_of(waiters_, [now = runtime_.Now()](const auto& entry) {
    return entry.first.second == Use::kHandOff && now - entry.second.since >= kJammedAfter;
  });
}

bool DiskRoom::idle() const {
  return bookings_.empty() && std::ranges::all_of(waiters_, [](const auto& entry) { return entry.second.optional; });
}

}  // namespace tercet::deep
