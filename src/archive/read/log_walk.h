#pragma once

#include <map>
#include <set>

#include "archive/history.h"
#include "archive/read/selection.h"
#include "archive/repository.h"

namespace tercet::archive {

// Reads the logs of many shards in one pass over the objects, from their bases on and for as long as the archive grows.
// It goes by the records' indexes, and so from one chain into the next. No record is passed over or given twice.
class LogWalk {
 public:
  // `batch` has the record's no-ops and entries that may name selected keys.
  using OnRecord = std::function<Result<>(const Record&, std::string_view batch)>;

  // Objects before `any_chain_from` may also have chains that lead nowhere, so there only `chains` count.
  LogWalk(const Repository& place, Selection selection, std::set<uint64_t> chains, UnixMs any_chain_from)
      : place_(place), selection_(std::move(selection)), chains_(std::move(chains)), any_chain_from_(any_chain_from) {}

  void Add(const BaseInfo& base);
  void Remove(ShardId shard) { cursors_.erase(shard); }
  // Reads on to the end of the archive, or until each shard has begun the second `goal`. Blocks. It is of no more use
  // after a failure.
  Result<> Advance(const OnRecord& on_record, UnixMs goal = UINT64_MAX);
  // The last second that has begun in what it has read of the shard.
  UnixMs SecondReached(ShardId shard) const { return cursors_.at(shard).second; }

 private:
  struct Cursor {
    LogIndex timed_after = 0;
    LogIndex chosen = 0;  // Sections have been chosen up to here, and `second` and `object_time` are of the last.
    UnixMs second = 0;
    UnixMs object_time = 0;
    LogIndex given = 0;
    History history;
    std::optional<LogName> lacking;  // The object that a section beyond `chosen` follows.
    int walks_lacking = 0;
  };
  struct Sifted {
    Record record;
    std::string batch;
  };

  bool Choose(const Piece& piece);
  Result<std::vector<Sifted>> Sift(const std::vector<Piece>& pieces) const;
  Result<> Give(const std::vector<Sifted>& records, const OnRecord& on_record);
  Result<> CheckNothingIsLacking();

  const Repository& place_;
  const Selection selection_;
  const std::set<uint64_t> chains_;
  const UnixMs any_chain_from_;
  std::map<ShardId, Cursor> cursors_;
};

}  // namespace tercet::archive
