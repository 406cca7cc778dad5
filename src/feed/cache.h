#pragma once

#include <condition_variable>
#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>
#include <unordered_set>

#include "base/units.h"

namespace tercet::feed {

// Immutable values, by name. Those that were used longest ago make room. Thread-safe.
class Cache {
 public:
  struct Item {
    std::shared_ptr<const void> value;
    size_t bytes = 0;
    Instant made;
  };

  // The sole right to load a name, so that readers who miss it together fetch it once. It waits for any other holder.
  class Loading {
   public:
    Loading(Cache& cache, std::string name);
    Loading(const Loading&) = delete;
    Loading& operator=(const Loading&) = delete;
    ~Loading();

   private:
    Cache& cache_;
    const std::string name_;
  };

  // It holds more only while one item alone is larger.
  explicit Cache(size_t most_bytes) : most_bytes_(most_bytes) {}

  // The item has no value if there is none.
  Item Find(const std::string& name);
  void Put(const std::string& name, Item item);
  size_t bytes() const;
  size_t most_bytes() const { return most_bytes_; }

 private:
  using Items = std::list<std::pair<std::string, Item>>;

  void Drop(Items::iterator item);

  const size_t most_bytes_;
  mutable std::mutex mutex_;
  Items items_;  // The last used is last.
  std::unordered_map<std::string_view, Items::iterator> places_;
  size_t bytes_ = 0;
  std::unordered_set<std::string> loading_;
  std::condition_variable loaded_;
};

}  // namespace tercet::feed
