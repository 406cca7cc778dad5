#include "store/block_cache.h"

#include <algorithm>
#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <mutex>

#include "base/codec.h"
#include "base/hash.h"
#include "store/file_store.h"

namespace tercet {
namespace {

constexpr uint64_t kMaxStripes = 32;
constexpr uint64_t kMinStripeBytes = 4 * kMiB;  // Leaves room for the root of a very large table.
constexpr uint64_t kPaddingBytes = 128;         // Allocated with a block: its frame's header, alignment and owner.
constexpr uint64_t kEntryBytes = 160;           // Its place in the queue and the map.
constexpr uint64_t kGuideAgeFactor = 16;        // An unused guide stays this many times as long as unused data.
constexpr uint64_t kAdmitOneIn = 8;

// The allocator has four sizes for each doubling, and a data block is just over a power of two.
uint64_t Cost(const Bytes& block) {
  const uint64_t bytes = block.size() + kPaddingBytes;
  const uint64_t step = std::bit_floor(bytes) / 4;
  return (bytes + step - 1) / step * step + kEntryBytes;
}

struct KeyHash {
  using is_avalanching = void;
  size_t operator()(const BlockCache::Key& key) const { return Hash(RawBytes(key)); }
};

}  // namespace

class alignas(64) BlockCache::Stripe {
 public:
  explicit Stripe(uint64_t budget) : budget_(budget) {}

  std::optional<Bytes> Find(Key key) {
    const std::lock_guard lock(mutex_);
    const auto found = items_.find(key);
    if (found == items_.end()) return std::nullopt;
    Item& item = found->second;
    item.referenced = true;
    return item.block;
  }

  std::string_view Locate(Key key) {
    const std::lock_guard lock(mutex_);
    const auto found = items_.find(key);
    return found == items_.end() ? std::string_view() : found->second.block.view();
  }

  bool Admits(const Bytes& block) {
    const std::lock_guard lock(mutex_);
    return Fits(block) || ++offers_ % kAdmitOneIn == 0;
  }

  void Insert(Key key, Class kind, Bytes block) {
    if (Cost(block) > budget_) return;
    const std::lock_guard lock(mutex_);
    if (items_.contains(key)) return;
    while (!Fits(block)) EvictOne();
    Queue& queue = kind == Class::kData ? data_ : guides_;
    queue.places.push_back({key, ++inserts_});
    queue.bytes += Cost(block);
    items_.emplace(key, Item{std::move(block)});
  }

  uint64_t bytes() {
    const std::lock_guard lock(mutex_);
    return data_.bytes + guides_.bytes;
  }

 private:
  struct Item {
    Bytes block;
    bool referenced = false;  // A hit only sets this, and so touches no queue; eviction does the moving.
  };
  struct Place {
    Key key;
    uint64_t queued_at = 0;
  };
  struct Queue {
    std::deque<Place> places;  // Oldest first.
    uint64_t bytes = 0;
  };

  bool Fits(const Bytes& block) const { return data_.bytes + guides_.bytes + Cost(block) <= budget_; }
  uint64_t Age(const Queue& queue) const { return inserts_ - queue.places.front().queued_at + 1; }

  void EvictOne() {
    const bool guide =
        data_.places.empty() || (guides_.bytes > budget_ / 4 && Age(guides_) > kGuideAgeFactor * Age(data_));
    Queue& queue = guide ? guides_ : data_;
    const auto oldest = items_.find(queue.places.front().key);
    queue.places.pop_front();
    if (std::exchange(oldest->second.referenced, false)) {
      queue.places.push_back({oldest->first, inserts_});
      return;
    }
    queue.bytes -= Cost(oldest->second.block);
    items_.erase(oldest);
  }

  const uint64_t budget_;
  std::mutex mutex_;
  boost::unordered_flat_map<Key, Item, KeyHash> items_;
  Queue data_;
  Queue guides_;
  uint64_t inserts_ = 0;
  uint64_t offers_ = 0;
};

BlockCache::BlockCache(uint64_t budget_bytes) {
  const uint64_t count = std::bit_floor(std::clamp<uint64_t>(budget_bytes / kMinStripeBytes, 1, kMaxStripes));
  for (uint64_t i = 0; i < count; ++i) stripes_.push_back(std::make_unique<Stripe>(budget_bytes / count));
}

BlockCache::~BlockCache() = default;

BlockCache::Stripe& BlockCache::StripeOf(Key key) { return *stripes_[(KeyHash()(key) >> 24) & (stripes_.size() - 1)]; }

std::optional<Bytes> BlockCache::Find(Key key) { return StripeOf(key).Find(key); }

std::string_view BlockCache::Locate(Key key) { return StripeOf(key).Locate(key); }

void BlockCache::Insert(Key key, Class kind, Bytes block) { StripeOf(key).Insert(key, kind, std::move(block)); }

void BlockCache::Offer(Key key, const Bytes& block) {
  if (Stripe& stripe = StripeOf(key); stripe.Admits(block)) stripe.Insert(key, Class::kData, block);
}

uint64_t BlockCache::bytes() const {
  uint64_t total = 0;
  for (const auto& stripe : stripes_) total += stripe->bytes();
  return total;
}

std::shared_ptr<BlockCache> MakeBlockCache(uint64_t budget_bytes) { return std::make_shared<BlockCache>(budget_bytes); }

}  // namespace tercet
