#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "store/batch.h"
#include "store/file_store.h"
#include "store/query.h"

namespace tercet {

// A readable run. Immutable and thread-safe; it keeps its files on disk for as long as it lives. It holds little more
// than 1 KiB itself: its index and filters live in the block cache.
class Run {
 public:
  // Does no I/O. Fails with kNotFound if the store lacks one of the files, and kCorrupt if one has the wrong size.
  static Result<std::shared_ptr<const Run>> Open(FileStore& store, ShardId shard, RunInfo info);
  virtual ~Run() = default;

  virtual const RunInfo& info() const = 0;
  virtual bool damaged() const = 0;           // Whether any of its files is.
  virtual uint64_t filter_bytes() const = 0;  // See WriteOptions::keep_filter.
};

// Newest first: a key's state is the one in the first run that has it.
using Runs = std::vector<std::shared_ptr<const Run>>;

struct WriteOptions {
  ShardId shard = 0;
  uint64_t large_value_bytes = 0;
  bool compress = true;
  // A point read expands one block, and reads one partition of the filter and of the index. journal/table-format.md
  // has the measurements.
  uint32_t block_bytes = 4096;
  uint32_t partition_keys = 4096;
  // A logged time that the shard has reached for all who will read the run. Values that have expired by
  // then are written as tombstones.
  ShardTime time;
  // The Run that is returned keeps one filter of all its keys in memory, unless they are very many. A read then passes
  // it by with one cache miss.
  bool keep_filter = false;
  uint64_t stamp = 0;  // See RunInfo.
  // Only the tombstones of a merge's inputs. The table gets no label, so no salvage takes it for all of their writes.
  bool only_tombstones = false;
  // This machine's time of day, which only decides what values share a file. The logged one stands still until a value
  // expires.
  UnixMs local_wall = 0;

  UnixMs RoughWall() const { return std::max(time.wall, local_wall); }
};

// Blocks. `entries` are sorted by key and distinct, and may be none. A failure leaves no file behind.
Result<std::shared_ptr<const Run>> WriteRun(FileStore& store, const WriteOptions& options,
                                            std::span<const Entry> entries, LogIndex after, LogIndex upto);

// The values of one cohort are expected to live about as long, and move to one new file. A file that is not listed is
// in cohort 0.
using Cohort = size_t;
using Cohorts = std::map<FileId, Cohort>;

// Merges runs that are adjacent in the log into one, in steps, so that the caller can pace or abandon it. Destroying
// an unfinished merge removes its output. Calls block, and come from one thread at a time.
class RunMerge {
 public:
  struct Options {
    WriteOptions write;
    // Right only if nothing is older than the inputs. Those that still remember a version at `write.time` stay.
    bool drop_tombstones = false;
    std::set<FileId> reclaim;  // Value files whose live values move to new ones. Other values are not touched.
    // The first so many inputs stay as they are. The output takes the place of the others, without what these hide.
    size_t masks = 0;
    Cohorts cohorts;
  };

  // Does no I/O.
  static std::unique_ptr<RunMerge> Start(std::shared_ptr<FileStore> store, Runs inputs, Options options);
  virtual ~RunMerge() = default;

  // Works through about `input_bytes`. Returns the output when it is complete, and null before.
  virtual Result<std::shared_ptr<const Run>> Step(uint64_t input_bytes) = 0;
  // By how much the last step passed its `input_bytes`. A step ends with a whole entry, however large.
  virtual uint64_t overrun() const = 0;
};

class Misses;

// How a search may reach the disk.
struct Io {
  // For the event loop: fails with kWouldBlock rather than wait for a disk or work for long.
  static const Io kMemoryOnly;
  static const Io kBlocking;

  bool blocking = false;
  // If set, the search reads what this has fetched. One that may not block notes here all that it can tell it needs.
  Misses* misses = nullptr;

  friend bool operator==(const Io&, const Io&) = default;
};
inline constexpr Io Io::kMemoryOnly{.blocking = false};
inline constexpr Io Io::kBlocking{.blocking = true};

// Runs `query` on `newest`, which is sorted, distinct and newer than every run, and then on `runs`.
//
// With `keep_tombstones`, the caller has older data to look at. A range then also yields its tombstones, as rows that
// are not live and do not count toward the limit; and for keys, `decided[i]` says whether key i was found at all.
struct Found {
  static constexpr size_t kMaxTombstones = 4096;
  static constexpr size_t kMarkedGap = 256;  // What Query::marks_gaps calls many.

  std::vector<Row> rows;
  std::vector<bool> decided;
  // A range stopped early, after its last row, because it met kMaxTombstones. Only with `keep_tombstones`.
  bool cut_short = false;
};
Result<Found> Search(std::span<const Entry> newest, const Runs& runs, const Query& query, bool keep_tombstones, Io io);

// Blocks. Up to `count` keys, in order, each of which stands for an equal share of the run's LiveBytes. So a key with a
// very large value may be there several times. It reads the whole table if that is small, or points at much.
Result<Strings> SampleKeys(const Run& run, size_t count);

// The row for a state that came from a batch. `row.key` is left empty.
Result<Row> RowOf(std::string_view state, bool keys_only);

}  // namespace tercet
