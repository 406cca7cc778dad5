#include "store/block_cache.h"

#include <algorithm>
#include <bit>
#include <deque>
#include <mutex>

#include "store/block_map.h"
#include "store/file_store.h"

namespace tercet {
namespace {

constexpr uint64_t kMaxStripes = 32;
constexpr uint64_t kMinStripeBytes = 4 * kMiB;  // Leaves room for the root of a very large table.
constexpr uint64_t kPaddingBytes = 128;         // Allocated with a block: its frame's header, alignment and owner.
constexpr uint64_t kEntryBytes = 224;           // Its place in the queue and the map.
constexpr uint64_t kGuideAgeFactor = 16;        // An unused guide stays this many times as long as unused data.
constexpr uint64_t kBytesPerOffer = 16 * kKiB;  // Offers are remembered for about a third as many blocks as fit.

// The allocator has four sizes for each doubling, and a data block is just over a power of two.
uint64_t Cost(const Bytes& block) {
  const uint64_t bytes = block.size() + kPaddingBytes;
  const uint64_t step = std::bit_floor(bytes) / 4;
  return (bytes + step - 1) / step * step + kEntryBytes;
}

uint64_t HashOf(BlockCache::Key key) {
  constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
  uint64_t hash = (key.file * kOdd + key.offset) * kOdd;
  hash = (hash ^ hash >> 32) * kOdd;
  return hash ^ hash >> 32;
}

}  // namespace

class alignas(64) BlockCache::Stripe {
 public:
  explicit Stripe(uint64_t budget) : whole_budget_(budget), budget_(budget), offers_(budget / kBytesPerOffer + 1) {}

  template <class Use>
  bool Find(Key key, Use use) {
    const std::lock_guard lock(mutex_);
    BlockMap::Item* item = items_.Find(key, HashOf(key));
    if (item == nullptr) return false;
    item->referenced = true;
    use(item->block);
    return true;
  }

  void Prefetch(Key key) const { items_.Prefetch(HashOf(key)); }

  bool Admits(Key key, const Bytes& block) {
    const uint64_t hash = HashOf(key);
    const auto mark = static_cast<uint16_t>(hash);
    const std::lock_guard lock(mutex_);
    return Fits(block) || std::exchange(offers_[(hash >> 32) * offers_.size() >> 32], mark) == mark;
  }

  void Insert(Key key, Class kind, Bytes block) {
    const std::lock_guard lock(mutex_);
    if (Cost(block) > budget_ || items_.Find(key, HashOf(key)) != nullptr) return;
    while (!Fits(block)) EvictOne();
    Queue& queue = kind == Class::kData ? data_ : guides_;
    queue.places.push_back({key, ++inserts_});
    queue.bytes += Cost(block);
    items_.Insert(key, HashOf(key), std::move(block));
  }

  void Lend(uint64_t bytes) {
    const std::lock_guard lock(mutex_);
    budget_ = whole_budget_ - std::min(bytes, whole_budget_ / 4 * 3);
    while (data_.bytes + guides_.bytes > budget_) EvictOne();
  }

  uint64_t bytes() {
    const std::lock_guard lock(mutex_);
    return data_.bytes + guides_.bytes;
  }

 private:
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
    const Key key = queue.places.front().key;
    BlockMap::Item& oldest = *items_.Find(key, HashOf(key));
    queue.places.pop_front();
    if (std::exchange(oldest.referenced, false)) {
      queue.places.push_back({key, inserts_});
      return;
    }
    queue.bytes -= Cost(oldest.block);
    items_.Erase(oldest);
  }

  const uint64_t whole_budget_;
  uint64_t budget_;
  std::mutex mutex_;
  BlockMap items_;
  Queue data_;
  Queue guides_;
  uint64_t inserts_ = 0;
  std::vector<uint16_t> offers_;  // Marks of blocks that were turned away.
};

BlockCache::BlockCache(uint64_t budget_bytes) {
  const uint64_t count = std::bit_floor(std::clamp<uint64_t>(budget_bytes / kMinStripeBytes, 1, kMaxStripes));
  for (uint64_t i = 0; i < count; ++i) stripes_.push_back(std::make_unique<Stripe>(budget_bytes / count));
}

BlockCache::~BlockCache() = default;

BlockCache::Stripe& BlockCache::StripeOf(Key key) const {
  return *stripes_[(HashOf(key) >> 24) & (stripes_.size() - 1)];
}

std::optional<Bytes> BlockCache::Find(Key key) {
  std::optional<Bytes> found;
  StripeOf(key).Find(key, [&found](const Bytes& block) { found = block; });
  return found;
}

bool BlockCache::Peek(Key key, absl::FunctionRef<void(std::string_view)> use) {
  return StripeOf(key).Find(key, [use](const Bytes& block) { use(block.view()); });
}

void BlockCache::Prefetch(Key key) const { StripeOf(key).Prefetch(key); }

std::string_view BlockCache::Locate(Key key) {
  std::string_view found;
  StripeOf(key).Find(key, [&found](const Bytes& block) { found = block.view(); });
  return found;
}

void BlockCache::Insert(Key key, Class kind, Bytes block) { StripeOf(key).Insert(key, kind, std::move(block)); }

void BlockCache::Offer(Key key, const Bytes& block) {
  if (Stripe& stripe = StripeOf(key); stripe.Admits(key, block)) stripe.Insert(key, Class::kData, block);
}

uint64_t BlockCache::bytes() const {
  uint64_t total = 0;
  for (const auto& stripe : stripes_) total += stripe->bytes();
  return total;
}

void BlockCache::Lend(uint64_t bytes) {
  for (const auto& stripe : stripes_) stripe->Lend(bytes / stripes_.size());
}

std::shared_ptr<BlockCache> MakeBlockCache(uint64_t budget_bytes) { return std::make_shared<BlockCache>(budget_bytes); }

}  // namespace tercet
