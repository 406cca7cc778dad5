#pragma once

#include <deque>
#include <map>
#include <string>

namespace tercet::posix {

// A queue in which hosts take turns, so that a crowd from one does not keep out another.
template <class Item>
class HostQueue {
 public:
  bool empty() const { return waiting_.empty(); }
  void Push(const std::string& host, Item item) { waiting_[host].push_back(std::move(item)); }
  // Ahead of that host's others.
  void PushFront(const std::string& host, Item item) { waiting_[host].push_front(std::move(item)); }
  // Requires: it is not empty.
  Item Pop() {
    auto next = waiting_.upper_bound(last_host_);
    if (next == waiting_.end()) next = waiting_.begin();
    last_host_ = next->first;
    Item item = std::move(next->second.front());
    next->second.pop_front();
    if (next->second.empty()) waiting_.erase(next);
    return item;
  }

 private:
  std::map<std::string, std::deque<Item>> waiting_;  // No queue is empty.
  std::string last_host_;
};

}  // namespace tercet::posix
