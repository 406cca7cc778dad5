#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "resp/commands/cell.h"
#include "resp/commands/command_table.h"
#include "resp/protocol/reply.h"
#include "store/batch.h"
#include "store/query.h"

namespace tercet::resp {

inline constexpr std::string_view kTooManyValues = "ERR the reply would pass 64 MiB: ask for fewer keys at once";

// Commands on keys that take effect as one step, each seeing the ones before it: a MULTI, or any single command.
// It owns copies of their words.
class Transaction {
 public:
  // Adds a command of Group::kRead or kWrite whose arity is right. As in Redis, a mistake in its arguments becomes its
  // reply. Returns an error instead, adding nothing, for an option that Redis has and we lack.
  [[nodiscard]] std::optional<std::string> Add(const Command& command, Args args);
  // Adds a command that touches no key, by its reply.
  void AddReply(const Reply& reply);

  // Ends the adding. Required before any call below.
  void Seal();

  size_t replies() const { return steps_.size() - guards_; }
  // What counts against kMaxRequestBytes. It is the sum over the commands, each in a transaction of its own.
  size_t step_bytes() const;
  size_t bytes() const { return step_bytes() + cells_.capacity() * sizeof(Cell); }
  bool has_keys() const { return !cells_.empty(); }
  // Whether it needs a place in the log.
  bool writes() const { return writes_; }
  bool only_deletes() const { return only_deletes_; }
  // Whether the outcome depends on what is stored.
  bool reads() const { return reads_; }

  Timing timing() const { return timing_; }
  const NamedDeadlines& deadlines() const { return deadlines_; }
  void SetTime(const TimeOfDay& now) { now_ = now; }

  // Names each key once.
  Query MakeQuery() const;
  // Runs the steps that have a `guard`, and returns whether the others may run.
  bool RunGuards(std::span<const Row> rows, Watches& watches);
  // Appends a reply for each other step, and returns the changes, which point into this. `rows` answer MakeQuery(), and
  // may be empty unless reads(). Fails if the replies, or the values that it makes, pass kMaxRequestBytes, or if it
  // would take too long.
  Parse<std::vector<Mutation>> Run(std::span<const Row> rows, Reply& reply);
  // Those that it has read or made, which would otherwise stay until its reply leaves. The changes then point into the
  // result too.
  std::vector<Bytes> TakeValues();

 private:
  struct Step {
    const Command* command = nullptr;  // Null: its one word is its reply.
    Needs needs = Needs::kNothing;
    uint32_t first_word = 0;
    uint32_t words = 0;  // Without the command's name.
    uint64_t newer = 0;  // As in Query, for each of its keys.

    bool UsesValues() const { return needs == Needs::kValue; }
  };

  void Push(Step step, Args words);
  std::string_view Word(const Step& step, size_t index) const;
  template <class Visit>
  void ForEachKey(const Step& step, Visit visit) const;
  std::vector<uint64_t> LeastVersionsThatMatter() const;
  void Load(std::span<const Row> rows);
  template <class Use>
  void WithCall(const Step& step, Use use);
  // Returns by how much it has lengthened a value.
  size_t RunStep(const Step& step, Reply& reply);

  boost::container::small_vector<Step, 1> steps_;
  boost::container::small_vector<char, 48> text_;
  boost::container::small_vector<uint32_t, 4> word_ends_;
  boost::container::small_vector<Cell, 1> cells_;  // Sorted by key.
  uint32_t guards_ = 0;
  uint32_t long_sums_ = 0;  // As in Call.
  TimeOfDay now_;
  NamedDeadlines deadlines_;
  Timing timing_ = Timing::kNone;
  bool only_deletes_ = true;
  bool writes_ = false;
  bool reads_ = false;
  bool shows_versions_ = false;
};

}  // namespace tercet::resp
