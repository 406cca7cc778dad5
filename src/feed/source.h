#pragma once

#include <set>

#include "archive/repository.h"
#include "base/slot.h"
#include "feed/cache.h"
#include "feed/id.h"
#include "feed/timeline.h"

namespace tercet::feed {

// How often the end of the archive is looked at while a reader waits.
inline constexpr Duration kPollEvery = 100ms;

template <class T>
using Shared = Result<std::shared_ptr<const T>>;
using Timelines = std::vector<std::shared_ptr<const Timeline>>;

struct ShardRange {
  ShardId first = 0;
  ShardId last = 0;

  size_t size() const { return last - first + 1; }
};

// Records have their own, so that a backlog of them does not push out what says where they lie.
struct Caches {
  explicit Caches(size_t bytes) : index(bytes / 4), records(bytes - bytes / 4) {}

  Cache index;
  Cache records;
};

// One worker's view of the archive, through the caches that all share. Calls block, and are thread-safe. What may
// change in the repository is read again if it is as old as `age`.
class Source {
 public:
  static constexpr Duration kAnyAge = Duration::max();

  struct Counted {
    Record record;
    uint64_t changes = 0;
  };

  // Pieces whose records are to be brought into the cache side by side. Errors are left to Records.
  class Batch {
   public:
    // Those that the cache holds count too, so that fetching the later ones does not push them out.
    Batch(const Source& source, size_t bytes);
    // Returns false once it is full.
    bool Add(const archive::Piece& piece);
    void Fetch() const;

   private:
    const Source& source_;
    size_t room_;
    std::set<std::pair<archive::LogName, uint64_t>> stretches_;
    std::vector<archive::Piece> lacking_;
  };

  Source(std::shared_ptr<const archive::Repository> repository, std::shared_ptr<Caches> caches, Instant now)
      : repository_(std::move(repository)), caches_(std::move(caches)), now_(now) {}

  const archive::Repository& repository() const { return *repository_; }
  size_t shard_count() const { return repository_->label().shard_count; }
  ShardRange ShardsOf(Slots slots) const {
    return {ShardOf(slots.first, shard_count()), ShardOf(slots.last, shard_count())};
  }
  uint64_t mark() const { return Id::MarkOf(repository_->label().cluster_id); }
  Cache& index() const { return caches_->index; }
  Instant now() const { return now_; }

  // The latest second that the archive has begun.
  Result<RestorePoint> Present() const;
  Shared<Timeline> TimelineOf(ShardId shard, Duration age) const;
  Result<Timelines> TimelinesOf(ShardRange shards, Duration age) const;
  // Both are oldest first.
  Shared<std::vector<std::string>> Minutes(Duration age) const;
  Shared<std::vector<archive::LogName>> Objects(const std::string& minute, Duration age) const;
  Shared<std::vector<archive::Piece>> Contents(const archive::LogName& object) const;
  // The section that this one goes on from.
  Result<archive::Piece> Before(const archive::Piece& piece) const;
  Shared<std::vector<Counted>> Records(const archive::Piece& piece) const;

  // Fills the cache with the heads of the first few, side by side. Errors are left to the calls above.
  void Prefetch(std::span<const archive::LogName> objects) const;
  bool Holds(const archive::LogName& object) const;
  bool Holds(const archive::Piece& piece) const;

 private:
  template <class T, class Load>
  Shared<T> Get(Cache& cache, const std::string& name, Duration age, const Load& load) const;

  std::shared_ptr<const archive::Repository> repository_;
  std::shared_ptr<Caches> caches_;
  Instant now_;
};

// Those of an object's pieces that are of these shards.
std::span<const archive::Piece> PiecesOf(std::span<const archive::Piece> pieces, ShardRange shards);

}  // namespace tercet::feed
