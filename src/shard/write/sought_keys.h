#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

namespace tercet {

struct PendingWrite;

// The keys that one shard's lookups are for, so that a commit finds those that it changes without visiting the others.
// A hash is the low half of the key's Hash.
class SoughtKeys {
 public:
  struct Seeker {
    PendingWrite* write = nullptr;
    size_t key = 0;  // Its number in the write.
  };

  // Keeps one key listed for as long as it lives.
  class Listing {
   public:
    Listing() = default;
    Listing(Listing&& other) noexcept : owner_(std::exchange(other.owner_, nullptr)), place_(other.place_) {}
    Listing& operator=(Listing other) noexcept {
      std::swap(owner_, other.owner_);
      std::swap(place_, other.place_);
      return *this;
    }
    ~Listing() {
      if (owner_ != nullptr) owner_->seekers_.erase(place_);
    }
    explicit operator bool() const { return owner_ != nullptr; }

   private:
    friend SoughtKeys;

    SoughtKeys* owner_ = nullptr;
    std::multimap<uint32_t, Seeker>::iterator place_;
  };

  bool empty() const { return seekers_.empty(); }
  bool Has(uint32_t hash) const { return seekers_.contains(hash); }
  // A copy, so that the caller may end their listings.
  std::vector<Seeker> Find(uint32_t hash) const {
    std::vector<Seeker> found;
    for (auto [next, end] = seekers_.equal_range(hash); next != end; ++next) found.push_back(next->second);
    return found;
  }
  Listing Add(uint32_t hash, Seeker seeker) {
    Listing listing;
    listing.owner_ = this;
    listing.place_ = seekers_.emplace(hash, seeker);
    return listing;
  }

 private:
  std::multimap<uint32_t, Seeker> seekers_;
};

}  // namespace tercet
