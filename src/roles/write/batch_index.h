#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <string_view>

#include "base/hash.h"
#include "store/batch.h"

namespace tercet {

// Finds the last state of a key in one batch, which may still grow and move. It does no work until it is asked.
class BatchIndex {
 public:
  // `batch` starts with the bytes that it had at the last call.
  std::optional<std::string_view> Find(std::string_view batch, std::string_view key) {
    if (batch.size() <= kMostUnindexedBytes) return Scan(batch, key);
    if (batch.data() != indexed_.data() || batch.size() != indexed_.size()) Index(batch);
    const auto found = states_.find(key);
    return found == states_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  static constexpr size_t kMostUnindexedBytes = 512;
  static constexpr size_t kUsualEntries = 200;

  struct Hasher {
    using is_avalanching = void;
    size_t operator()(std::string_view key) const { return Hash(key); }
  };

  static std::optional<std::string_view> Scan(std::string_view batch, std::string_view key) {
    std::optional<std::string_view> state;
    while (const auto entry = TakeEntry(batch)) {
      if (entry->key == key) state = entry->state;
    }
    return state;
  }

  void Index(std::string_view batch) {
    if (batch.data() != indexed_.data()) {
      indexed_ = {};
      states_.clear();
      states_.reserve(kUsualEntries);
    }
    std::string_view rest = batch.substr(indexed_.size());
    while (const auto entry = TakeEntry(rest)) states_.insert_or_assign(entry->key, entry->state);
    indexed_ = batch;
  }

  std::string_view indexed_;
  boost::unordered_flat_map<std::string_view, std::string_view, Hasher> states_;
};

}  // namespace tercet
