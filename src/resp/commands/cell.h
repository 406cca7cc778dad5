#pragma once

// What the function of a command on keys works on.

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "resp/commands/expiry.h"
#include "resp/protocol/reply.h"
#include "resp/protocol/text.h"

namespace tercet::resp {

// A key's state as the commands of a transaction run. Each change keeps the version.
struct Cell {
  std::string_view key;
  bool live = false;
  bool changed = false;
  bool no_op = false;  // A write has found it as it wanted it.
  uint64_t size = 0;
  std::optional<uint64_t> version;
  Bytes value;                          // Only for a command that has Needs::kValue.
  UnixMs expires_at = 0;                // Zero if it has no deadline, or no value.
  std::shared_ptr<std::string> edited;  // What `value` holds, if Overwrite made it.
  UnixMs missed_deadline = 0;           // The earliest that it was given while it was absent, unless zero.

  int64_t length() const { return live ? static_cast<int64_t>(size) : 0; }
  bool Equals(std::string_view other) const { return live && value.view() == other; }
  bool OlderThan(uint64_t other) const { return !version || *version < other; }

  // Stores a value that was made from the old one.
  void Amend(Bytes new_value) {
    live = changed = true;
    size = new_value.size();
    value = std::move(new_value);
    edited = nullptr;
  }
  // Puts `part` into the value, after padding it with zeros. However often that is done, the value is copied once.
  void Overwrite(size_t offset, std::string_view part) {
    const size_t new_size = std::max(value.size(), offset + part.size());
    if (!edited) {
      edited = std::make_shared<std::string>();
      edited->reserve(new_size);
      edited->assign(value.view());
    }
    edited->resize(new_size);
    edited->replace(offset, part.size(), part);
    std::shared_ptr<std::string> text = edited;
    Amend({text, *text});
    edited = std::move(text);
  }
  // Stores one that owes nothing to it.
  void Replace(Bytes new_value) {
    Delete();
    Amend(std::move(new_value));
  }
  void Delete() { *this = {.key = key, .changed = true, .version = version}; }
  // Returns whether it was live.
  bool DeleteIfLive() {
    no_op |= !live;
    if (!live) return false;
    Delete();
    return true;
  }
  // These two require the value. Requires: the deadline does not overflow.
  // An absent key stays so, but a rollback must not bring it back for longer.
  void Expire(const Expiry& expiry, const TimeOfDay& now) {
    const auto deadline = static_cast<UnixMs>(expiry.Deadline(now).value());
    if (expiry.IsOver(now)) {
      DeleteIfLive();
    } else if (live) {
      changed = true;
      expires_at = deadline;
    } else if (missed_deadline == 0 || deadline < missed_deadline) {
      missed_deadline = deadline;
    }
  }
  // Returns whether it had a deadline.
  bool Persist() {
    changed |= expires_at != 0;
    no_op |= live;
    return std::exchange(expires_at, 0) != 0;
  }

  void Get(Reply& reply) const {
    if (!live) return reply.Null();
    // A reply outlives the transaction, so it may share only what came from the store.
    changed ? reply.Bulk(value.view()) : reply.Bulk(value);
  }
};

// Requires: `cells` are sorted, and one has the key.
inline size_t PlaceOf(std::span<const Cell> cells, std::string_view key) {
  return cells.size() == 1 ? 0 : std::ranges::lower_bound(cells, key, {}, &Cell::key) - cells.begin();
}

struct Call {
  Args args;
  std::span<Cell> cells;  // Of the whole transaction.
  TimeOfDay now;          // Only for a command whose plan has a Timing. It is the same for all of a transaction.
  uint32_t& long_sums;    // Counts the transaction's steps on numbers that take up to a millisecond each.

  // The state of the key that this word names.
  Cell& key(size_t word = 1) const { return cells[PlaceOf(cells, args[word])]; }
  // A word as a value, with no copy. The transaction's text outlives its cells.
  Bytes Word(size_t word) const { return {nullptr, args[word]}; }
};

// A version may not fit an integer of RESP, which has a sign.
inline void ReplyVersion(std::optional<uint64_t> version, Reply& reply) {
  version ? reply.Bulk(std::string_view(std::to_string(*version))) : reply.Null();
}

}  // namespace tercet::resp
