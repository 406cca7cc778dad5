#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <map>

#include "peer/process.h"

namespace tercet::control {

// A map that is walked in order of id, and searched by hash. Each report looks up a dozen nodes, and among thousands a
// search of the tree is a chain of cache misses.
template <class T>
class NodeTable {
 public:
  using iterator = typename std::map<NodeId, T>::iterator;
  using const_iterator = typename std::map<NodeId, T>::const_iterator;

  NodeTable() = default;
  NodeTable(const NodeTable&) = delete;
  NodeTable& operator=(const NodeTable&) = delete;

  iterator begin() { return ordered_.begin(); }
  iterator end() { return ordered_.end(); }
  const_iterator begin() const { return ordered_.begin(); }
  const_iterator end() const { return ordered_.end(); }
  size_t size() const { return ordered_.size(); }
  bool empty() const { return ordered_.empty(); }

  bool contains(NodeId id) const { return index_.contains(id); }
  iterator find(NodeId id) { return Find(id, end()); }
  const_iterator find(NodeId id) const { return Find(id, end()); }
  T& at(NodeId id) { return index_.at(id)->second; }
  const T& at(NodeId id) const { return index_.at(id)->second; }

  T& operator[](NodeId id) {
    const auto [place, added] = index_.try_emplace(id);
    if (added) place->second = ordered_.try_emplace(id).first;
    return place->second->second;
  }

  void erase(NodeId id) {
    index_.erase(id);
    ordered_.erase(id);
  }

 private:
  template <class Iterator>
  Iterator Find(NodeId id, Iterator otherwise) const {
    const auto found = index_.find(id);
    return found == index_.end() ? otherwise : found->second;
  }

  std::map<NodeId, T> ordered_;
  boost::unordered_flat_map<NodeId, iterator> index_;
};

}  // namespace tercet::control
