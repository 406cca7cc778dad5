#pragma once

// A history in the form that the checks work on. Only the checker uses it.

#include <cstdint>
#include <deque>
#include <limits>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "tools/check/checker.h"

namespace tercet::check {

using StepId = uint32_t;
using AccessId = uint32_t;
using KeyId = uint32_t;

inline constexpr uint32_t kNone = std::numeric_limits<uint32_t>::max();
inline constexpr int64_t kDawn = std::numeric_limits<int64_t>::min();
inline constexpr int64_t kNever = std::numeric_limits<int64_t>::max();

// Stands for a value: a whole number as itself, and other text as its hash.
struct Token {
  enum class Type : uint8_t { kAbsent, kInteger, kText };
  Type type = Type::kAbsent;
  int64_t number = 0;

  static Token Of(const Value& value);
  static Token Integer(int64_t number) { return {Type::kInteger, number}; }

  friend auto operator<=>(const Token&, const Token&) = default;
};

// Something that takes effect at one instant in [earliest, latest]. Most operations are one step.
struct Step {
  const Operation* operation = nullptr;  // Null for step 0, which makes every key absent at the dawn of time.
  int64_t earliest = kDawn;
  int64_t latest = kDawn;
  bool happened = true;   // False for an uncertain write, until a read proves it.
  uint32_t lane = kNone;  // Steps of one connection and slot share a lane, and are numbered in the order sent.
  AccessId first_access = 0;
  AccessId end_access = 0;
};

// What one step requires of one key, and does to it.
struct Access {
  enum class Test : uint8_t { kAny, kEquals, kDiffers, kZeroOrAbsent };
  enum class Age : uint8_t { kAny, kNewer, kNotNewer, kSame, kNoneStored };  // `version`, against the stored one.
  enum class Effect : uint8_t { kKeep, kPut, kAdd };

  StepId step = 0;
  KeyId key = 0;
  Test test = Test::kAny;
  Age age = Age::kAny;
  Effect effect = Effect::kKeep;
  bool clears_version = false;
  AccessId source = kNone;  // The one write that it can have read, if that is known.
  Token tested;
  Token operand;
  uint64_t version = 0;

  bool writes() const { return effect != Effect::kKeep; }
};

struct Timeline {
  std::vector<std::string_view> keys;  // Sorted.
  std::deque<Operation> expiries;      // What the steps point at that no client sent.
  std::vector<Step> steps;
  std::vector<Access> accesses;               // By step, and then by key.
  std::vector<std::vector<AccessId>> by_key;  // Each starts with step 0's.
  // Steps of one connection, the earlier first, of which one is a scan across slots.
  std::vector<std::pair<StepId, StepId>> barrier_orders;
  // A write that was refused with a code that clients retry, and one that was accepted behind it.
  std::vector<std::pair<const Operation*, const Operation*>> overtakings;

  const Step& StepOf(AccessId access) const { return steps[accesses[access].step]; }
  // kNone if the step does not touch the key.
  AccessId Find(StepId step, KeyId key) const;
};

// Collects violations, up to a limit.
class Findings {
 public:
  Findings(std::vector<Violation>& violations, size_t limit) : violations_(violations), limit_(limit) {}

  size_t room() const { return limit_ - violations_.size(); }
  // Nulls and repeats in `operations` are dropped.
  void Add(Breach breach, std::string summary, std::vector<const Operation*> operations);

 private:
  std::vector<Violation>& violations_;
  size_t limit_;
};

// Empty for a scan across slots.
std::optional<Slot> SlotOf(const Operation& operation);

// The expiry of a write's value, as a deletion that may happen at any time from the deadline on, if the key still has
// the value. Nothing if the value does not expire, or surely was not written.
std::optional<Operation> ExpiryOf(const Operation& write, const Options& options);

// The stages, in order. Each reports what it finds, and those after the second need the earlier ones to have found
// nothing.

// Leaves out what had no effect and showed nothing. `history` must outlive the result.
Timeline BuildTimeline(const History& history, const Options& options, Findings& findings);
void CheckOverdueValues(const History& history, const Options& options, Findings& findings);
// Fills in Access::source, and marks the uncertain writes that were seen.
void TraceSources(const History& history, Timeline& timeline, Findings& findings);
// Derives which steps must precede which, across keys, and narrows the steps' times to fit.
void CheckPrecedence(Timeline& timeline, Findings& findings);
// Demands one instant for those of a step's reads that have no known source.
void CheckUntracedReads(const Timeline& timeline, Findings& findings);
// Looks for a change between a WATCH and its transaction.
void CheckWatches(const Timeline& timeline, const Options& options, Findings& findings);
// Searches for an order of one key's accesses. Returns false if it gave up.
bool SearchOrder(const Timeline& timeline, KeyId key, const Options& options, Findings& findings);
// Demands for each write that a gateway has fenced that a writer of its key had just lost a connection.
void CheckFences(const History& history, const Options& options, Findings& findings);

}  // namespace tercet::check
