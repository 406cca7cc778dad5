#pragma once

#include <span>
#include <vector>

#include "base/ids.h"
#include "base/strings.h"
#include "tools/transfer/client.h"
#include "tools/transfer/row.h"

namespace tercet::transfer {

// A key's rows before a mistake and after it.
struct Mistake {
  Row before;
  Row after;
};

// Puts keys back as they were before a mistake, unless they have been written since. The archive's log shows every
// write up to some index, even of the same bytes. A key goes back on condition that it is unwritten after that index,
// which its owner knows only if it was asked about the key before that index. So no clock decides anything.
// A write that fails its condition, or that an outage refuses or leaves in doubt, is judged anew. A key ends with the
// higher of its two versions, so that neither the mistake's messages nor older ones can win again.
class Undoer {
 public:
  // What the log shows of a key after the mistake.
  struct Since {
    std::optional<LogIndex> unwritten_up_to;  // Unless it was written.
    // By the pattern of a deletion. That stands only for absent keys, since the deletion writes each live one.
    bool covered = false;
    // The earliest that it was given while it was absent. It comes back for no longer than that.
    std::optional<UnixMs> deadline;
  };
  // Reads the log past a time of day, and gives that for each mistake of the batch.
  using ReadLog = std::function<Result<std::vector<Since>>(UnixMs past)>;

  // `on_left` gets the `before` of each key that is left.
  Undoer(Client& cluster, bool dry_run, RowSink on_left);

  // Asks the owners about these keys, so that the batches that have them need only one wait for the archive.
  Result<> Track(const Strings& keys);
  Result<> Undo(std::span<const Mistake> batch, const ReadLog& read_log);

  uint64_t put_back() const { return put_back_; }
  uint64_t left() const { return left_; }
  uint64_t back_already() const { return back_already_; }

 private:
  enum class State : uint8_t { kOpen, kPutBack, kLeft, kBackAlready };
  struct Errand;

  void Read(Errand& errand);
  void NoteState(Errand& errand, size_t part, const wire::Token& reply);
  void Decide(Errand& errand, const Since& since, UnixMs now);
  void Write(Errand& errand, const Row& before, LogIndex unwritten_up_to);
  // Sends MULTI and the commands. If a right is withdrawn, MULTI may be refused, and they then run by themselves.
  void Queue(Errand& errand, std::span<const std::string> commands, bool writes);
  // Returns whether the reply is an error, and notes it if so.
  bool Failed(const wire::Token& reply);
  // Pauses after an error that may pass, and fails after any other.
  Result<> SitOutError();
  Result<> Settle(std::vector<Errand>& errands, const ReadLog& read_log);
  Result<> CountSettled(std::vector<Errand>& errands);

  Client& cluster_;
  const bool dry_run_;
  const RowSink on_left_;
  std::optional<std::string> error_;  // The first of this round, or one that will not pass.
  UnixMs tracked_at_ = 0;
  uint64_t put_back_ = 0;
  uint64_t left_ = 0;
  uint64_t back_already_ = 0;
};

// The id of the cluster behind a gateway.
Result<uint64_t> ClusterIdOf(Client& cluster);

}  // namespace tercet::transfer
