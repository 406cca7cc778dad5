#pragma once

#include <optional>
#include <vector>

#include "store/batch.h"
#include "store/query.h"

namespace tercet {

// Finds the latest entry of a key, and the entries of one tag, by hashing. It points into the batches that it is given.
class EntryIndex {
 public:
  void Add(std::string_view batch);
  std::optional<Entry> Find(std::string_view key) const;
  void Prefetch(std::string_view key) const;

  // The start of every key in `range`, through the end of a complete {tag}, if they all have the same.
  static std::optional<std::string_view> GroupOf(const KeyRange& range);
  // The entries whose keys start with `group`, and rarely others, unsorted. Nothing if there are more than `most`.
  std::optional<std::vector<Entry>> FindGroup(std::string_view group, size_t most);

  uint64_t bytes() const { return nodes_.capacity() * sizeof(Node) + keys_.bytes() + groups_.bytes(); }

 private:
  static constexpr uint32_t kNone = UINT32_MAX;

  struct Node {
    const char* key;
    const char* state;
    uint32_t key_size;
    uint32_t state_size;
    uint32_t group;  // Its hash.
    uint32_t next_in_group;

    Entry entry() const { return {{key, key_size}, {state, state_size}}; }
  };

  // Open addressing. A cell keeps its hash, so that neither a miss nor growth touches a key.
  class Table {
   public:
    struct Cell {
      uint32_t hash = 0;
      uint32_t node = kNone;
    };

    // Makes room for `more` calls of Put.
    void Reserve(size_t more);
    void Prefetch(uint32_t hash) const {
      if (!cells_.empty()) __builtin_prefetch(&cells_[hash & (cells_.size() - 1)]);
    }
    // The node that has `hash` and `matches`, or kNone.
    template <class Matches>
    uint32_t Get(uint32_t hash, Matches matches) const;
    // The place of that node, which the caller fills if it holds kNone.
    template <class Matches>
    uint32_t& Put(uint32_t hash, Matches matches);
    uint64_t bytes() const { return cells_.capacity() * sizeof(Cell); }

   private:
    template <class Matches>
    size_t Probe(uint32_t hash, Matches matches) const;

    std::vector<Cell> cells_;
    size_t used_ = 0;
  };

  void Insert(const Entry& entry, uint32_t hash);
  void LinkGroups();

  std::vector<Node> nodes_;  // One for each distinct key.
  Table keys_;
  Table groups_;       // The head of each group's list. Built only once a tag is scanned.
  size_t linked_ = 0;  // Nodes before this one are in their group's list.
};

}  // namespace tercet
