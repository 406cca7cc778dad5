#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <string>
#include <vector>

#include "tools/transfer/client.h"

namespace tercet::transfer {

// Streams writes that reply 1 or 0. One that an outage refuses is sent again. One that may have run never is, since a
// client may have changed its key by then. So a write waits until the one before it of the same key is done, and one
// that stays in doubt ends the stream.
class Writes {
 public:
  explicit Writes(Client& client);

  // `mark` is the caller's name for the write, such as a line's number.
  Result<> Add(std::string_view key, std::string encoded, uint64_t mark = 0);
  Result<> Finish() { return Drain(0, 0); }

  uint64_t applied() const { return applied_; }
  uint64_t skipped() const { return skipped_; }
  // The mark of the first write that is not known to be done.
  std::optional<uint64_t> first_open() const {
    return open_.empty() ? std::nullopt : std::optional(open_.front().mark);
  }
  // The marks of those that may or may not have run.
  std::vector<uint64_t> InDoubt() const;
  // Lets a failure say how many those are.
  Result<> WithDoubts(Result<> outcome) const;
  // Which writes from the first open one on are done, as one bit each in hexadecimal. Empty if none is.
  std::string DoneOutOfTurn(bool or_in_doubt = false) const;
  // The same for those that may have been sent by the time that so many more have been added.
  std::string MaybeSentWithin(size_t more) const;
  // Takes those of an earlier run. They are passed over as they are added.
  Result<> PassOver(std::string_view done);

 private:
  enum class State : uint8_t { kUnsent, kInDoubt, kRefused, kDone };
  struct Write {
    std::string encoded;
    uint64_t mark = 0;
    size_t key_hash = 0;
    Write* next = nullptr;  // Of the same hash.
    State state = State::kUnsent;
  };

  void Send(Write& write);
  Result<> OnReply(Write& write, wire::Reply reply);
  Result<> Drain(size_t count, size_t bytes);

  Client& client_;
  std::deque<Write> open_;         // From the first that is not done.
  std::deque<bool> done_earlier_;  // Of the writes to come.
  size_t open_bytes_ = 0;
  size_t unanswered_ = 0;
  boost::unordered_flat_map<size_t, Write*> last_by_hash_;  // Unless it is done.
  std::optional<std::string> error_;                        // What the first refused write got.
  std::optional<Error> doubt_;                              // Of the first that the cluster could not settle.
  uint64_t applied_ = 0;
  uint64_t skipped_ = 0;
};

}  // namespace tercet::transfer
