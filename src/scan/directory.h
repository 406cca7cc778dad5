#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "runtime/runtime.h"
#include "scan/listing_pace.h"
#include "scan/print_set.h"
#include "scan/reader.h"
#include "scan/stem_set.h"

namespace tercet::scan {

// Which of an owner's shards have keys where, so that a scan reads only those, and only by tag.
//
// It holds stems, as store/stem_list.h defines them.
// Invariant: every committed, live key of a listed shard has its stem here. Stems of keys that have gone may stay.
// A listing outlives an epoch, so the owner must tell of every write that may commit, or else forget the shard.
//
// It costs nothing until a scan asks. It then notes the stem of every write, and lists each shard once, from its
// top and the lists in its deep runs. A shard that is not listed, or whose stems do not fit in memory, is searched by
// every scan.
class Directory {
 public:
  Directory(Runtime& runtime, ScanSource& source, uint64_t most_bytes, Duration longest_wait);

  // A search of many whole shards costs about as much as their listing, and slows it. So once that has begun, `scan`
  // waits until few are left, though only in the listing's first `longest_wait`. Otherwise it runs at once.
  void AfterListing(Task scan);

  struct Found {
    std::vector<Piece> pieces;  // Disjoint. They hold all that the shards have in the range.
    bool by_tag = true;         // Each is within one tag.
  };
  // Requires: the node serves these shards, which are sorted.
  Found Find(const KeyRange& range, std::span<const ShardId> shards);

  // The answer to Locate::tags_wanted. Call it after Find. Nothing unless the shards are listed and those stems are
  // tagged.
  std::optional<std::vector<std::string>> FirstTags(const Locate& locate);

  // Begins to list the shard, if scans are asking.
  void OnServing(ShardId shard);
  // The batch has committed, or may yet.
  void OnWritten(ShardId shard, std::string_view batch);
  // Unlists the shard. The room of its stems is free at once, and their memory once many have gone.
  void Forget(ShardId shard);

 private:
  using Stem = std::pair<std::string, ShardId>;
  enum class State : uint8_t { kUnlisted, kQueued, kListed, kTooLarge };

  // The stem of a write, while the memory that tells whether it is new is being fetched.
  struct Seen {
    PrintSet::Print print;
    ShardId shard = 0;
    uint32_t bytes = 0;
  };

  struct Part {
    State state = State::kUnlisted;
    std::optional<StemSet::Id> id;  // Of its stems. It gets another after it is forgotten.
    // Some of its stems, and with room to spare all. It saves a write the search of the sorted set.
    PrintSet known;
  };
  struct IdUse {
    std::optional<ShardId> shard;  // Empty once forgotten. The id is free when its stems are swept too.
    size_t stems = 0;
  };
  struct Listing {
    std::vector<PrintSet::Print> prints;
    Lifetime life;
  };

  struct Content {
    // One set for all shards, since a scan would otherwise search hundreds.
    StemSet stems;
    std::vector<Part> parts;  // By shard.
    std::vector<IdUse> ids;
    size_t unswept = 0;  // Stems of shards that were forgotten.
    uint64_t print_bytes = 0;
    std::array<Seen, 32> seen;
    size_t seen_count = 0;
    Buffer seen_stems;
    std::deque<ShardId> queue;
    std::map<ShardId, Listing> listing;
    bool sweeping = false;
    bool warned = false;
  };

  void Open();
  void CloseIfStale();
  // The stems under which `range` may have keys. Nothing if they are very many.
  std::optional<std::vector<Stem>> StemsIn(const KeyRange& range) const;
  uint64_t stem_bytes() const;  // Without those that were forgotten.
  void Note(ShardId shard, std::string_view stem);
  void AddSeen();
  void Store(ShardId shard, std::string_view stem);
  // Gives the shard an empty set of prints, unless there is no room for it.
  void ResizePrints(Part& part, size_t capacity);
  void Sweep();
  size_t unlisted() const;
  void Enqueue(ShardId shard);
  void EndWaitAfter(Duration delay);
  void StopListing(ShardId shard);
  void ListMore();
  Duration RestBeforePage();
  void ListFrom(ShardId shard, std::string start);
  void StoreNextTurn();
  void OnListed(ShardId shard, Result<Answer> page);
  void EndListing(ShardId shard, State outcome);

  Runtime& runtime_;
  ScanSource& source_;
  const uint64_t most_bytes_;
  const Duration longest_wait_;
  const uint64_t seed_;
  ListingPace pace_;
  std::unique_ptr<Content> content_;  // Null while no scan needs it.
  Instant asked_at_;
  size_t listing_width_ = 1;
  std::optional<std::vector<Task>> waiting_;  // While scans wait.
  Lifetime wait_;
  Lifetime sweep_;
  std::deque<std::pair<size_t, Task>> unstored_;  // With their rows. One at most for each listing.
  Lifetime life_;
};

}  // namespace tercet::scan
