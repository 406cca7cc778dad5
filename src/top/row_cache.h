#pragma once

#include <array>
#include <cstdlib>
#include <memory>
#include <span>

#include "store/run.h"
#include "top/memory_search.h"

namespace tercet {

// The rows, present or absent, that a node's tops last got from the deep levels. Use it on the loop only.
//
// A top asks the deep levels only for keys with no write above its floor, so each answer is the key's state at that
// floor, which never changes. Rows are filed under an era, which stands for one top at one floor. Nothing is ever
// invalidated: a later write is found in the top first, and before the top forgets it, the top starts a new era.
//
// A hand-off changes few of the cached rows. So an era may succeed another, and take over each of its rows that is read
// again, unless the filters of the runs that the top forgot may hold the key.
//
// Rows lie in a ring, and the newest overwrite the oldest. One that is read when it is old is written again.
class RowCache {
 public:
  using Era = uint64_t;

  // The keys that may differ between an era and the one that it succeeds. It holds a share of the cache's budget.
  class Changes {
   public:
    Changes(std::shared_ptr<uint64_t> room, std::vector<std::string> filters);
    Changes(const Changes&) = delete;
    ~Changes();
    bool MayHold(std::string_view key) const;

   private:
    std::shared_ptr<uint64_t> room_;
    std::vector<std::string> filters_;
  };

  // Takes no memory until a row is added.
  explicit RowCache(uint64_t budget_bytes);

  Era NewEra() { return ++last_line_ << kSuccessionBits; }
  // Ends `era`, for a top that forgets `runs` and no other write. Null if the next one takes over nothing.
  std::unique_ptr<Changes> Succeed(Era& era, const Runs& runs);

  // Finds those of the group that have an era, and are here.
  void Find(std::span<Sought> group);
  // Decides those of the query's keys that `found` leaves undecided, and that are here.
  void Find(Era era, const Query& query, Found& found);
  // Adds the rows that `found` marks as undecided, and that have since been filled in from the deep levels.
  void Add(Era era, const Query& query, const Found& found);
  // Adds one, which may lack its value. As a state it is then the head of a compressed one.
  void Add(Era era, std::string_view key, const Row& row);
  void Add(Era era, std::string_view key, std::string_view state) { Write(era, key, state, {}); }

 private:
  // An era's low bits count the successions in its line, whose rows all hash alike.
  static constexpr unsigned kSuccessionBits = 16;
  static uint64_t HashOf(std::string_view key, Era era);

  struct Header;
  // A cell is a row's place, counted from the first byte ever written, how many cache lines to fetch for it, and
  // eight bits of its hash. Zero is no row.
  struct Bucket {
    std::array<uint64_t, 8> cells;
  };
  struct Probe {
    Sought* sought = nullptr;
    uint64_t hash = 0;
    uint64_t cell = 0;
  };

  void FindCells(KeyGroup<Probe>& probes);
  // Writes the old rows that the last search found again. Until now their finder may have been using them.
  void Renew();
  void List();
  Bucket& BucketOf(uint64_t hash);
  uint64_t Age(uint64_t cell) const;
  char* RowAt(uint64_t cell) const;
  void Write(Era era, std::string_view key, std::string_view head, std::string_view value);
  // Gives the place for a new row.
  char* Allocate(uint64_t hash, size_t bytes);

  const uint64_t bucket_count_;
  const uint64_t ring_bytes_;
  std::unique_ptr<Bucket, decltype(&std::free)> buckets_{nullptr, std::free};
  std::unique_ptr<char[]> ring_;
  uint64_t head_;  // Starts a lap on, which makes an empty cell too old.
  uint64_t last_line_ = 0;
  std::shared_ptr<uint64_t> room_for_changes_;
  KeyGroup<Probe> old_;
  KeyGroup<Probe> unlisted_;  // New rows, whose buckets are on their way from memory.
};

}  // namespace tercet
