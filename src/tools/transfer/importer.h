#pragma once

#include "tools/transfer/checkpoint.h"
#include "tools/transfer/input.h"
#include "tools/transfer/progress.h"
#include "tools/transfer/redis_state.h"
#include "tools/transfer/writes.h"

namespace tercet::transfer {

// Loads rows into a cluster with IMPORT.
class Importer {
 public:
  // `rule` is NEWER, MISSING or OVERWRITE. Rows of other slots are passed over.
  Importer(Client& cluster, std::string rule, Slots slots, Notice notice)
      : cluster_(cluster), writes_(cluster), rule_(std::move(rule)), slots_(slots), notice_(std::move(notice)) {}

  // JSON Lines or CSV. A failure names the line from which to go on, since all rows before it are loaded.
  // SIGINT and SIGTERM then end it as a failure does.
  Result<> LoadFile(Input input, const Start& start, bool may_be_part);
  // The strings of `database`, which the client has selected.
  Result<> LoadRedis(Client& redis, uint32_t database, RedisWatch& watch);

  uint64_t loaded() const { return writes_.applied(); }
  uint64_t skipped() const { return writes_.skipped(); }
  uint64_t expired() const { return expired_; }  // Of both kinds, by this machine's clock.
  // Whether a row that has expired deletes its key. One of CSV never does.
  bool may_delete() const { return may_delete_; }

 private:
  Result<Target> FindTarget();
  // Whether this run has surely changed no key.
  bool untouched() const { return loaded() == 0 && writes_.InDoubt().empty(); }
  Result<> ReadFile(Input& input, const LineSink& sink, bool may_be_part);
  // `next_line` is where the rows that have not been added begin.
  Checkpoint CheckpointAt(uint64_t next_line, const Start& start, std::string maybe_sent) const;
  std::string NameDoubts() const;
  Result<> Add(const Row& row, uint64_t line);

  Client& cluster_;
  Writes writes_;
  std::string rule_;
  Slots slots_;
  Notice notice_;
  Progress progress_;
  uint64_t expired_ = 0;
  bool may_delete_ = true;
};

}  // namespace tercet::transfer
