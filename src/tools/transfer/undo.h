#pragma once

#include <span>
#include <vector>

#include "tools/transfer/client.h"
#include "tools/transfer/row.h"

namespace tercet::transfer {

// A key's rows before a mistake and after it.
struct Mistake {
  Row before;
  Row after;
};

// Puts keys back as they were before a mistake, unless they have been written since. Three tests tell that, and each
// covers the time that the one before it can't see:
//  1. The archive's log shows every write, even of the same bytes, but ends a few seconds ago.
//  2. A read shows another value, version or expiry, up to a moment ago.
//  3. The write itself has the conditions that the value is still the same, and the version no higher.
// A write that an outage refuses or leaves in doubt goes through all three again. Each keeps the key's version.
class Undoer {
 public:
  // Makes the first test, for each mistake of the batch.
  using WrittenSince = std::function<Result<std::vector<bool>>()>;

  // `on_left` gets the `before` of each key that is left.
  Undoer(Client& cluster, bool dry_run, RowSink on_left);

  Result<> Undo(std::span<const Mistake> batch, const WrittenSince& written_since);

  uint64_t put_back() const { return put_back_; }
  uint64_t left() const { return left_; }
  uint64_t back_already() const { return back_already_; }

 private:
  enum class State : uint8_t { kOpen, kPutBack, kLeft, kBackAlready };
  struct Errand;

  void Read(Errand& errand);
  void Decide(Errand& errand, bool written_since, UnixMs now);
  void Write(Errand& errand, UnixMs now);
  bool Refused(Errand& errand, wire::Reply reply);
  Result<> CountSettled(std::vector<Errand>& errands);

  Client& cluster_;
  const bool dry_run_;
  const RowSink on_left_;
  std::optional<std::string> error_;  // The first of this round.
  uint64_t put_back_ = 0;
  uint64_t left_ = 0;
  uint64_t back_already_ = 0;
};

// The id of the cluster behind a gateway.
Result<uint64_t> ClusterIdOf(Client& cluster);

UnixMs TimeOfDayNow();

}  // namespace tercet::transfer
