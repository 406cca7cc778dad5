#include "feed/cache.h"

namespace tercet::feed {
namespace {

constexpr size_t kBytesForAnItem = 512;

}  // namespace

Cache::Loading::Loading(Cache& cache, std::string name) : cache_(cache), name_(std::move(name)) {
  std::unique_lock lock(cache_.mutex_);
  cache_.loaded_.wait(lock, [this] { return cache_.loading_.insert(name_).second; });
}

Cache::Loading::~Loading() {
  const std::lock_guard lock(cache_.mutex_);
  cache_.loading_.erase(name_);
  cache_.loaded_.notify_all();
}

Cache::Item Cache::Find(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto found = places_.find(name);
  if (found == places_.end()) return {};
  items_.splice(items_.end(), items_, found->second);
  return found->second->second;
}

void Cache::Put(const std::string& name, Item item) {
  const std::lock_guard lock(mutex_);
  if (const auto found = places_.find(name); found != places_.end()) Drop(found->second);
  item.bytes += kBytesForAnItem;
  bytes_ += item.bytes;
  while (bytes_ > most_bytes_ && !items_.empty()) Drop(items_.begin());
  const auto place = items_.emplace(items_.end(), name, std::move(item));
  places_.emplace(place->first, place);
}

size_t Cache::bytes() const {
  const std::lock_guard lock(mutex_);
  return bytes_;
}

void Cache::Drop(Items::iterator item) {
  bytes_ -= item->second.bytes;
  places_.erase(item->first);
  items_.erase(item);
}

}  // namespace tercet::feed
