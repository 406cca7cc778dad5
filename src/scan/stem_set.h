#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace tercet::scan {

// A sorted set of pairs of a stem and a small number. It is a B-tree whose leaves store each stem as its difference
// from the one before, so a meter's tag takes about nine bytes.
class StemSet {
 public:
  using Id = uint32_t;
  // The view lasts only for the call.
  using Test = absl::FunctionRef<bool(std::string_view stem, Id id)>;

  StemSet();

  size_t size() const { return size_; }
  uint64_t bytes() const { return bytes_; }

  // Returns whether the pair is new.
  bool Insert(std::string_view stem, Id id);
  // These two go on for as long as `visit` returns true. An empty `end` is no bound.
  void VisitFrom(std::string_view start, Test visit) const;
  void VisitBackFrom(std::string_view end, Test visit) const;
  // Takes out the pairs that `drops` in the next few leaves. Calls go round and round the set.
  void Sweep(size_t leaves, Test drops);

 private:
  using Bound = std::pair<std::string, Id>;
  using BoundView = std::pair<std::string_view, Id>;
  struct Less {
    using is_transparent = void;
    bool operator()(const BoundView& a, const BoundView& b) const { return a < b; }
  };
  // By a bound that none of a leaf's pairs is below, and from which the first differs. One has the least bound.
  using Leaves = absl::btree_map<Bound, std::string, Less>;

  Leaves::iterator AddLeaf(Bound bound, std::string_view entries);
  void SetEntries(std::string& leaf, std::string_view entries, size_t spare_bytes = 0);
  void Split(Leaves::iterator leaf);

  Leaves leaves_;
  Bound sweep_at_;
  std::string scratch_;
  size_t size_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace tercet::scan
