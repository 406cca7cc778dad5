#pragma once

#include <map>
#include <memory>

#include "store/expiry_profile.h"
#include "store/lifetime_classes.h"
#include "store/local_run.h"
#include "store/local_store.h"
#include "store/table_writer.h"

namespace tercet {

// Writes a table, and value files if it meets large values. Keys come in order. Calls block.
class RunWriter {
 public:
  // Rough sizes of the new files, for the choice of spares.
  struct Forecast {
    uint64_t table_bytes = 0;
    std::map<Cohort, uint64_t> value_bytes;
    LifetimeClasses classes;  // The cohorts of the values that AddValue is given.
  };

  // Does no I/O.
  RunWriter(LocalStore& store, const WriteOptions& options, const Forecast& forecast);

  // Whether `state` surely goes in the table as it is, as nearly all do. The others must be parsed.
  bool Passes(std::string_view state) const {
    return FormOf(state) == Form::kPlain ? state.size() <= large_value_bytes_ && !HasPassed(ExpiryOf(state), info_.wall)
                                         : IsBareTombstone(state);
  }
  Result<> AddPassing(std::string_view key, std::string_view state) {
    info_.tombstones += IsTombstone(state) ? 1 : 0;
    return Add(key, state);
  }
  // For a state that points nowhere. Its value goes to a new value file if it is large, unless it has expired.
  Result<> AddValue(std::string_view key, State state);
  // Moves `stored` to the cohort's new value file, and points at it there.
  Result<> AddMoved(std::string_view key, State state, std::string_view stored, Cohort cohort);
  // For a state that points into `values`, which the new run then shares.
  Result<> AddPointer(std::string_view key, std::string_view state, const ValueFile& values, uint64_t stored_bytes);

  Result<std::shared_ptr<const Run>> Finish(LogIndex after, LogIndex upto);
  // Removes the files at once, after a failure. Destroying an unfinished writer removes them a little later.
  void Abandon();

 private:
  struct Use {
    ValueFile values;
    uint64_t live_bytes = 0;
    UnixMs expires_by = 0;

    void Add(uint64_t bytes, UnixMs expires_at) {
      expires_by = expires_at != 0 && (live_bytes == 0 || expires_by != 0) ? std::max(expires_by, expires_at) : 0;
      live_bytes += bytes;
    }
  };

  struct NewValueFile {
    explicit NewValueFile(std::shared_ptr<LocalFile> draft) : writer(std::move(draft)) {
      writer.pending().Room(kPieceBytes);
    }

    FileWriter writer;
    Use use;
  };

  // `value_bytes` are those that the state points at.
  Result<> Add(std::string_view key, std::string_view state, uint64_t value_bytes = 0) {
    entry_bytes_ += key.size() + state.size();
    if (const UnixMs expires_at = ExpiryOf(state); expires_at != 0) NoteExpiry(key, state, expires_at, value_bytes);
    if (const auto version = VersionOf(state)) ceiling_.Add(key, *version);
    return table_.Add(key, state);
  }
  void NoteExpiry(std::string_view key, std::string_view state, UnixMs expires_at, uint64_t value_bytes);
  Result<> AddEncoded(std::string_view key, const State& state);
  std::vector<FileWriter*> Outputs();

  FileWriter table_file_;
  std::map<Cohort, NewValueFile> value_files_;
  LocalStore& store_;
  const bool may_label_;
  const uint64_t large_value_bytes_;
  std::map<Cohort, uint64_t> expected_value_bytes_;
  const LifetimeClasses classes_;
  RunInfo info_;  // Its time and its counts of tombstones, so far.
  CeilingBuilder ceiling_;
  std::map<FileId, Use> uses_;
  ExpiryProfile expiries_;
  uint64_t entry_bytes_ = 0;           // Before compression.
  uint64_t expiring_entry_bytes_ = 0;  // Those of them that expiry frees.
  std::string encoded_;
  TableWriter table_;
};

}  // namespace tercet
