#include "top/row_cache.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/codec.h"
#include "base/hash.h"
#include "base/prefetch.h"
#include "store/local_run.h"
#include "store/room.h"
#include "store/state.h"
#include "top/top.h"

namespace tercet {
namespace {

// A row may take this share of the ring, within these bounds.
constexpr uint64_t kLeastRows = 1024;
constexpr uint64_t kUsualMostRowBytes = 4 * kKiB;
constexpr uint64_t kMostRowBytes = 36 * kKiB;
constexpr uint64_t kBytesPerBucket = 1 * kKiB;  // About five usual rows, in eight cells.
constexpr uint64_t kLeastBytes = 16 * kKiB;
constexpr uint64_t kShareOfChanges = 16;
constexpr unsigned kMarkBits = 8;
constexpr unsigned kPlaceShift = kMarkBits + 3;
constexpr size_t kMostLines = 8;

uint8_t MarkOf(uint64_t hash_or_cell) { return static_cast<uint8_t>(hash_or_cell); }

// Passes on the numbers of the undecided keys, a group at a time.
void InGroups(const Found& found, const auto& visit) {
  for (size_t i = 0; i < found.rows.size();) {
    KeyGroup<size_t> keys;
    for (; i < found.rows.size() && keys.size() < kKeysAtOnce; ++i) {
      if (!found.decided[i]) keys.push_back(i);
    }
    visit(keys);
  }
}

}  // namespace

// The key and its state follow it.
struct [[gnu::packed]] RowCache::Header {
  Era era = 0;
  uint16_t key_bytes = 0;
  uint16_t state_bytes = 0;
};

RowCache::Changes::Changes(std::shared_ptr<uint64_t> room, std::vector<std::string> filters)
    : room_(std::move(room)), filters_(std::move(filters)) {
  for (const std::string& filter : filters_) *room_ -= filter.size();
}

RowCache::Changes::~Changes() {
  for (const std::string& filter : filters_) *room_ += filter.size();
}

bool RowCache::Changes::MayHold(std::string_view key) const {
  return std::ranges::any_of(filters_,
                             [hash = Hash(key)](const std::string& filter) { return FilterMayHold(filter, hash); });
}

RowCache::RowCache(uint64_t budget_bytes)
    : bucket_count_(std::max(budget_bytes - budget_bytes / kShareOfChanges, kLeastBytes) / kBytesPerBucket),
      ring_bytes_(bucket_count_ * (kBytesPerBucket - sizeof(Bucket))),
      head_(ring_bytes_ + 1),
      room_for_changes_(std::make_shared<uint64_t>(budget_bytes / kShareOfChanges)) {}

std::unique_ptr<RowCache::Changes> RowCache::Succeed(Era& era, const Runs& runs) {
  uint64_t bytes = 0;
  for (const auto& run : runs) bytes += run->filter_bytes();
  const bool filtered = std::ranges::none_of(runs, [](const auto& run) { return run->filter_bytes() == 0; });
  if (!ring_ || !filtered || bytes > *room_for_changes_ || (era + 1) % (1U << kSuccessionBits) == 0) {
    era = NewEra();
    return nullptr;
  }
  ++era;
  std::vector<std::string> filters;
  for (const auto& run : runs) filters.emplace_back(LocalRun::Of(*run).filter());
  return std::make_unique<Changes>(room_for_changes_, std::move(filters));
}

uint64_t RowCache::HashOf(std::string_view key, Era era) { return Hash(key, era >> kSuccessionBits); }

RowCache::Bucket& RowCache::BucketOf(uint64_t hash) { return buckets_.get()[(hash >> 32) * bucket_count_ >> 32]; }

uint64_t RowCache::Age(uint64_t cell) const { return head_ - (cell >> kPlaceShift); }

char* RowCache::RowAt(uint64_t cell) const { return ring_.get() + (cell >> kPlaceShift) % ring_bytes_; }

void RowCache::FindCells(KeyGroup<Probe>& probes) {
  for (const Probe& probe : probes) PrefetchLine(&BucketOf(probe.hash));
  for (Probe& probe : probes) {
    // With no branch, as it would be guessed wrongly for every key.
    for (const uint64_t cell : BucketOf(probe.hash).cells)
      probe.cell |= cell & -static_cast<uint64_t>(MarkOf(cell) == MarkOf(probe.hash));
    if (Age(probe.cell) > ring_bytes_) probe.cell = 0;
  }
  // First one line of each, so that the searches for their pages overlap.
  for (const Probe& probe : probes) {
    if (probe.cell != 0) PrefetchLine(RowAt(probe.cell));
  }
  for (const Probe& probe : probes) {
    const size_t more = (probe.cell >> kMarkBits) % kMostLines;
    if (more > 0) PrefetchBytes(RowAt(probe.cell) + kCacheLineBytes, (more - 1) * kCacheLineBytes + 1);
  }
}

void RowCache::Find(std::span<Sought> group) {
  if (!ring_) return;
  Renew();
  List();
  KeyGroup<Probe> probes;
  for (Sought& sought : group) {
    if (sought.era != 0) probes.push_back({&sought, HashOf(sought.key, sought.era)});
  }
  FindCells(probes);
  for (const Probe& probe : probes) {
    if (probe.cell == 0) continue;
    char* const at = RowAt(probe.cell);
    auto header = LoadRaw<Header>(at);
    const std::string_view key(at + sizeof(Header), header.key_bytes);
    if (key != probe.sought->key) continue;
    if (header.era != probe.sought->era) {
      const Top* top = probe.sought->top;
      if (++header.era != probe.sought->era || top == nullptr || !top->KeptRow(key)) continue;
      std::memcpy(at, &header, sizeof(Header));
    }
    probe.sought->entry = {key, {key.data() + key.size(), header.state_bytes}};
    if (Age(probe.cell) > ring_bytes_ / 8 * 7) old_.push_back(probe);
  }
}

void RowCache::Renew() {
  for (const Probe& probe : old_) {
    if (Age(probe.cell) > ring_bytes_) continue;
    const char* const at = RowAt(probe.cell);
    const auto header = LoadRaw<Header>(at);
    const size_t bytes = sizeof(Header) + header.key_bytes + header.state_bytes;
    std::memmove(Allocate(probe.hash, bytes), at, bytes);
  }
  old_.clear();
}

void RowCache::Find(Era era, const Query& query, Found& found) {
  uint64_t room = RoomLeft(query, found.rows);
  InGroups(found, [&](const KeyGroup<size_t>& keys) {
    KeyGroup<Sought> group;
    for (const size_t key : keys) group.push_back({.key = query.keys[key], .era = era});
    Find({group.data(), group.size()});
    RowTaker taker(room);
    for (size_t i = 0; i < keys.size(); ++i) {
      const size_t key = keys[i];
      found.decided[key] = group[i].found() && taker.Take(group[i].entry.state, query.WantsValue(key), found.rows[key]);
    }
    taker.CopyValues();
  });
}

void RowCache::Add(Era era, const Query& query, const Found& found) {
  // A row that only had to be older than some version may have been left empty.
  if (!query.newer.empty()) return;
  for (size_t i = 0; i < found.rows.size(); ++i) {
    if (!found.decided[i]) Add(era, query.keys[i], found.rows[i]);
  }
}

void RowCache::Add(Era era, std::string_view key, const Row& row) {
  // A row without its value is kept as a compressed one, from which a search in memory takes all but the value.
  const Form form = row.value.size() == row.size ? Form::kPlain : Form::kCompressed;
  const State state{.form = row.live ? form : Form::kTombstone,
                    .version = row.version,
                    .forget_at = row.forget_at,
                    .size = row.size,
                    .expires_at = row.expires_at};
  std::array<char, kMostStateHeadBytes> buffer;
  Write(era, key, {buffer.data(), PutStateHead(buffer.data(), state)}, row.value.view());
}

void RowCache::Write(Era era, std::string_view key, std::string_view head, std::string_view value) {
  if (key.size() + head.size() + value.size() > std::clamp(ring_bytes_ / kLeastRows, kUsualMostRowBytes, kMostRowBytes))
    return;
  if (!ring_) {
    // Zeroing the buckets of a large cache here would stall the loop. The kernel does it page by page.
    buckets_.reset(static_cast<Bucket*>(std::calloc(bucket_count_, sizeof(Bucket))));
    TERCET_CHECK(buckets_ != nullptr);
    ring_ = std::make_unique_for_overwrite<char[]>(ring_bytes_ + kCacheLineBytes);
  }
  const Header header{era, static_cast<uint16_t>(key.size()), static_cast<uint16_t>(head.size() + value.size())};
  char* at = Allocate(HashOf(key, era), sizeof(Header) + header.key_bytes + header.state_bytes);
  std::memcpy(at, &header, sizeof(Header));
  at += sizeof(Header);
  for (const std::string_view part : {key, head, value}) at += part.copy(at, part.size());
}

char* RowCache::Allocate(uint64_t hash, size_t bytes) {
  if (const uint64_t room = ring_bytes_ - head_ % ring_bytes_; room < bytes) head_ += room;
  char* const at = ring_.get() + head_ % ring_bytes_;
  const size_t more_lines = (reinterpret_cast<uintptr_t>(at) % kCacheLineBytes + bytes - 1) / kCacheLineBytes;
  if (unlisted_.size() == kKeysAtOnce) List();
  unlisted_.push_back(
      {nullptr, hash, head_ << kPlaceShift | std::min(more_lines, kMostLines - 1) << kMarkBits | MarkOf(hash)});
  PrefetchLine(&BucketOf(hash));
  PrefetchAhead(at + bytes, bytes);
  head_ += bytes;
  return at;
}

void RowCache::List() {
  for (const Probe& row : unlisted_) {
    // A bucket has one cell at most for each mark.
    auto& cells = BucketOf(row.hash).cells;
    auto* cell = std::ranges::find(cells, MarkOf(row.hash), MarkOf);
    *(cell != cells.end() ? cell : std::ranges::min_element(cells)) = row.cell;
  }
  unlisted_.clear();
}

}  // namespace tercet
