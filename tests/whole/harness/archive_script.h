#pragma once

// What the tests of the archive share: its commands, a reader, and writers that know what it must hold at any time.

#include <list>
#include <map>

#include "archive/read/archived_state.h"
#include "store/file_store.h"
#include "store/query.h"
#include "whole/harness/client.h"

namespace tercet::whole {

template <class T>
std::string ErrorOf(const Result<T>& result) {
  return result ? "no error" : result.error().message;
}

// The operator's commands, on a host of their own.
class ArchiveOperator {
 public:
  using Rows = std::map<std::string, Row>;

  explicit ArchiveOperator(Cluster& cluster, std::string place = "/archive");

  sim::Drive& drive() { return cluster_.world().place(name_); }
  ObjectStore& store() { return *store_; }
  // Labels the place. The result is for Order.
  Result<uint64_t> Claim();
  Result<std::string> Order(uint64_t label_id, Duration keep_for = 24h, Duration base_every = 1h);
  Result<std::string> Start(Duration keep_for = 24h, Duration base_every = 1h);
  // Starts the archive too. Zero ends the lease.
  Result<std::string> Lease(Duration length);
  Result<std::string> Stop(bool no_standby = false);
  // Returns the id.
  Result<std::string> TakeSnapshot();
  Result<> DeleteSnapshot(const std::string& id);

  std::vector<TimeSpan> Times();
  // Runs the world until a second that has yet to begin can be read, and returns that.
  Result<UnixMs> AwaitPresent(Duration limit = 60s);
  Result<archive::ArchivedState> Find(const archive::Wish& wish);
  // With no time it takes the last second of all shards, however far some go on.
  Result<Rows> Export(std::optional<UnixMs> time, const KeyRange& keys = {});
  Result<Rows> ExportSnapshot(const std::string& id);
  // A line for each problem.
  std::string Verify();

 private:
  Result<Rows> RowsOf(const archive::Repository& place, const Result<archive::ArchivedState>& moment,
                      const KeyRange& keys);

  Cluster& cluster_;
  const std::string name_;
  Runtime& runtime_;
  const std::shared_ptr<ObjectStore> store_;
  const std::shared_ptr<FileStore> scratch_;
};

sim::DiskFaults AnyFaultOfARepository(sim::Random& random, const sim::Drive& place);

// Clients that set and delete a few keys in every shard, each write with a value of its own, and note when.
class Diary {
 public:
  struct Write {
    std::optional<std::string> value;
    Duration sent{};
    Duration acknowledged = Duration::max();
  };

  explicit Diary(Cluster& cluster, size_t value_bytes = 400);

  void Stop() { life_.Reset(); }
  const std::map<std::string, std::vector<Write>>& writes() const { return writes_; }
  uint64_t failures() const { return failures_; }
  // Whether `rows` have every write that was acknowledged `slack` before `time`, and none that was sent `slack` after.
  Result<> Check(const ArchiveOperator::Rows& rows, UnixMs time, Duration slack) const;
  // The same for every `step`th second that can be read, and for both ends of each span.
  Result<> CheckAll(ArchiveOperator& archive, uint64_t step = 1, Duration slack = 100ms) const;

 private:
  void WriteNext(Client& client, ShardId shard);

  Cluster& cluster_;
  const size_t value_bytes_;
  std::list<Client> clients_;
  std::map<std::string, std::vector<Write>> writes_;  // Each key's, from a first that stands for its absence.
  uint64_t failures_ = 0;
  Lifetime life_;
};

}  // namespace tercet::whole
