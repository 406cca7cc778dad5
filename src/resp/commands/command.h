#pragma once

// One row of the table of commands.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/result.h"
#include "resp/protocol/reply.h"
#include "resp/protocol/text.h"

namespace tercet {
class Watches;
}

namespace tercet::resp {

class Job;
struct Call;     // See cell.h.
struct Request;  // See keyless.h.

// Only the commands that connections treat in a way of their own have one.
// clang-format off
enum class Verb : uint8_t {
  kOther,
  kSet, kSetEx, kPsetEx, kMset, kGet, kMget,
  kPrefix, kCountPrefix, kRange, kScan, kDbsize, kScanFrom, kCountFrom, kExportFrom,
  kMulti, kExec, kDiscard, kWatch, kUnwatch, kCondition,
  kAuth, kHello, kQuit, kReset, kAsking, kInfo,
};
// clang-format on

enum class Group : uint8_t {
  kWrite,  // Changes keys of one slot.
  kRead,   // Reads keys of one slot.
  kScan,
  kTransaction,
  kLogin,  // Allowed before AUTH.
  kConnection,
  kServer,
};

// Which of the words after the name are keys.
enum class Keys : uint8_t { kNone, kFirst, kAll, kPairs };

// The keys that a scan, or a command with a `job`, may meet.
enum class Reach : uint8_t {
  kEveryKey,
  kPrefix,   // Those that begin with its first argument.
  kRange,    // Those from its first argument up to its second.
  kMatch,    // Those that fit a MATCH among the options, which follow two arguments.
  kPattern,  // Those that fit its second argument.
};

// What must be read of a command's keys before it runs.
enum class Needs : uint8_t {
  kNothing,
  kState,    // All but the value.
  kVersion,  // The same, to show it to the client. So the shard's time must be up to date.
  kValue,
};

// What a command has to do with expiry.
enum class Timing : uint8_t {
  kNone,
  kDeadlines,  // It shows or changes them.
  kFromNow,    // It sets one that counts from now, so the time must be known.
};

struct Plan {
  Needs needs = Needs::kNothing;
  std::optional<uint64_t> newer;  // All that matters is whether the key has a version as high as this.
  Timing timing = Timing::kNone;
  uint64_t deadline = 0;  // The time of day that it names as one, if any.
};

struct Mistake {
  std::string reply;
  // Redis may know what it means, so a MULTI is refused whole, and does not run without it.
  bool unsupported = false;
};

template <class T>
using Parse = tl::expected<T, Mistake>;

inline tl::unexpected<Mistake> Wrong(std::string_view reply) { return tl::unexpected(Mistake{std::string(reply)}); }
inline tl::unexpected<Mistake> Unsupported(std::string reply) {
  return tl::unexpected(Mistake{std::move(reply), true});
}

// The plan of a command whose needs are fixed, and whose words `Parser` must accept.
template <auto Parser, Needs Needed>
Parse<Plan> Checked(Args args) {
  return Parser(args).map([](const auto&) { return Plan{Needed}; });
}

struct Command {
  std::string_view name;
  int arity = 0;  // Words, with the name. Negative: at least that many.
  Group group{};
  Verb verb = Verb::kOther;
  // The table fills in these two. See Meter.
  uint8_t number = 0;
  uint8_t timed_from_words = 0;

  // For a command on keys.
  Keys keys = Keys::kNone;
  Reach reach = Reach::kEveryKey;
  Needs needs = Needs::kNothing;
  bool only_deletes = false;  // So it is taken even when there is no room for other writes.
  // If there is one, it checks the words before anything is read, and takes the place of `needs`.
  Parse<Plan> (*plan)(Args) = nullptr;
  void (*run)(const Call&, Reply&) = nullptr;
  // In place of `run`, for a step that only a gateway may send. It runs before the others and has no reply. If it
  // returns false, the transaction aborts.
  bool (*guard)(const Call&, Watches&) = nullptr;
  // In place of `run`, for a command that does not name the keys that it works on. No transaction may hold it.
  Parse<std::shared_ptr<Job>> (*job)(Args, Protocol) = nullptr;

  // For a command that the process which is asked answers at once.
  void (*answer)(const Request&, Reply&) = nullptr;
  bool in_multi = false;  // A transaction may hold it.

  std::string_view summary;

  bool Takes(size_t words) const {
    const auto count = static_cast<int64_t>(words);
    return arity < 0 ? count >= -arity : count == arity;
  }
  bool works_on_range() const { return group == Group::kScan || job != nullptr; }
  bool many_keys() const { return keys == Keys::kAll || keys == Keys::kPairs; }
  size_t key_step() const { return keys == Keys::kPairs ? 2 : static_cast<size_t>(keys != Keys::kNone); }
  // Keys are the words 1, 1 + key_step(), ... below this.
  size_t KeysEnd(size_t words) const { return many_keys() ? words : 1 + key_step(); }
};

}  // namespace tercet::resp
