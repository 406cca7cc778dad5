#pragma once

#include <optional>
#include <string>

#include "runtime/network.h"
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

// What tells one import's rows from another's.
struct ImportSource {
  static ImportSource OfFile(const Input::Identity& file);
  // Nothing but its rows tells one pipe from the next, and a mending seldom changes the first key.
  static ImportSource OfPipe(std::string_view first_key);
  static ImportSource OfRedis(const Address& server, uint32_t database);

  enum class Kind : uint8_t { kFile, kPipe, kRedis } kind;
  std::string name;
  uint64_t fingerprint = 0;  // Of a file.
};

// The keys that an import may write.
struct Target {
  uint64_t cluster = 0;  // Zero if it has not told its id, and so may be any.
  Slots slots;

  bool MayOverlap(const Target& other) const;
};

// Keeps an import's checkpoint in a hidden file, so that no second run loads rows again unasked, however the first has
// ended. The file lies beside the input, or else among the temporary ones. Its name has the source and the target.
//
// Invariant: every row that has been sent is done or in doubt by the saved checkpoint. That needs no sync while the
// machine runs. After a restart of it, only the checkpoint's line is believed.
class CheckpointFile {
 public:
  // It fails if an earlier import of the source, whose target may overlap this one, has not finished, unless `start`
  // goes on from there. That holds for a changed file too, since the usual change is the mending of a bad row.
  // Nothing goes on with a walk of Redis, whose keys come in no lasting order.
  static Result<CheckpointFile> Open(ImportSource source, const Target& target, const Start& start, Notice notice);

  // Call it before the rows are sent. The last of a run is `final`.
  void Save(const Checkpoint& checkpoint, bool final);
  void Remove();
  // Whether this run goes on from an earlier one.
  bool inherited() const { return inherited_; }
  // What to append to an error. Empty if it has no file.
  std::string HowToBeginAgain() const;

 private:
  CheckpointFile(ImportSource source, Notice notice);
  Result<> Create(const Target& target);
  Result<> Inherit(const std::string& path, bool surely_same_cluster, const Start& start);
  Result<> Lock();
  // Why `start` does not go on from the saved checkpoint, and what would.
  std::optional<std::string> AdviceAgainst(const Start& start, const std::string& content) const;

  ImportSource source_;
  Notice notice_;
  std::string path_;
  posix::Fd file_;
  uint64_t kernel_ = 0;
  bool synced_ = false;
  bool inherited_ = false;
};

}  // namespace tercet::transfer
