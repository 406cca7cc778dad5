#pragma once

#include <optional>
#include <string>

#include "tools/transfer/input.h"

namespace tercet::transfer {

// Where an import begins: the flags --from-line and --done.
struct Start {
  uint64_t line = 1;
  std::string done;

  std::string Flags() const;
  friend bool operator==(const Start&, const Start&) = default;
};

// How far an import has come. The two differ by the rows that may or may not be loaded.
struct Checkpoint {
  Start without_doubts;
  Start with_doubts;  // It sends those again.

  bool has_doubts() const { return without_doubts != with_doubts; }
  // Sentences for the end of an error.
  std::string HowToGoOn() const;
};

// Keeps an import's checkpoint in a hidden file, so that no second run loads rows again unasked, however the first has
// ended. The file lies beside the input, or else among the temporary ones.
//
// Invariant: every row that has been sent is done or in doubt by the saved checkpoint. That needs no sync while the
// machine runs. After a restart of it, only the checkpoint's line is believed.
class CheckpointFile {
 public:
  // `task` tells imports of one file apart. A pipe gets none, since nothing would tell it from the next.
  // It fails if an earlier import has not finished, unless `start` goes on from there. That holds for a changed
  // file too, since the usual change is the mending of a bad row.
  static Result<CheckpointFile> Open(const Input& input, std::string_view task, const Start& start, Notice notice);

  // Call it before the rows are sent. The last of a run is `final`.
  void Save(const Checkpoint& checkpoint, bool final);
  void Remove();
  // Whether this run goes on from an earlier one.
  bool inherited() const { return inherited_; }

 private:
  explicit CheckpointFile(Notice notice) : notice_(std::move(notice)) {}
  Result<> CheckGoesOn(const Start& start) const;

  Notice notice_;
  std::string path_;
  posix::Fd file_;
  uint64_t fingerprint_ = 0;
  uint64_t kernel_ = 0;
  bool synced_ = false;
  bool inherited_ = false;
};

}  // namespace tercet::transfer
