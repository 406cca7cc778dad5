#include "tools/check/timeline.h"

#include <algorithm>
#include <map>
#include <optional>
#include <unordered_map>

#include "base/hash.h"
#include "base/slot.h"
#include "base/text.h"

namespace tercet::check {
namespace {

using Test = Access::Test;
using Age = Access::Age;
using Effect = Access::Effect;

bool Matters(const Operation& operation) {
  return operation.outcome == Outcome::kOk || (operation.outcome == Outcome::kUncertain && !operation.is_read());
}

const char* ScanFault(const Operation& scan) {
  const Range& range = scan.range;
  if (range.limit != 0 && scan.keys.size() > range.limit) return "a scan returned more than its limit";
  for (size_t i = 0; i < scan.keys.size(); ++i) {
    const std::string& key = scan.keys[i];
    if (!scan.found[i]) return "a scan returned a key without a value";
    if (key < range.from || (!range.to.empty() && key >= range.to)) return "a scan returned a key outside its range";
    if (i > 0 && (range.reverse ? key >= scan.keys[i - 1] : key <= scan.keys[i - 1])) {
      return "a scan returned keys out of order";
    }
  }
  return nullptr;
}

bool ConditionHolds(const Operation& write, const Value& found) {
  if (write.kind == Kind::kSetIfEqual) return Token::Of(found) == Token::Of(write.expected);
  return found.has_value() == (write.kind == Kind::kSetIfPresent);
}

// Null if the operation makes sense by itself.
const char* FaultOf(const Operation& operation) {
  const size_t keys = operation.keys.size();
  const bool ok = operation.outcome == Outcome::kOk;
  if (ok && operation.end_ns < operation.start_ns) return "an operation ends before it starts";
  if (operation.found.size() != keys && (operation.is_read() || !operation.found.empty())) {
    return "a reply has not one value for each key";
  }
  if (operation.kind == Kind::kScan) return ScanFault(operation);
  if (operation.kind == Kind::kDeleteRange)
    return operation.range.limit != 0 ? "a deletion of a range has a limit" : nullptr;
  if (keys == 0) return "an operation has no key";
  if (operation.kind == Kind::kRead) return nullptr;
  if (operation.kind != Kind::kWrite && keys != 1) return "an operation on one key has several";
  if (operation.kind == Kind::kReadVersion) {
    const Value& found = operation.found.front();
    return found && !ParseDecimal<uint64_t>(*found) ? "a version is not a number" : nullptr;
  }
  if (operation.kind == Kind::kIncrement) return ok && !operation.number ? "an increment has no result" : nullptr;
  if (operation.ttl_ms < 0 || (operation.ttl_ms > 0 && keys != 1))
    return "a time to live is negative, or is that of several keys";
  if (operation.values.size() != keys) return "a write has not one value for each key";
  if (operation.kind == Kind::kWrite) {
    return static_cast<uint64_t>(operation.number.value_or(0)) > keys ? "a count of deleted keys is impossible"
                                                                      : nullptr;
  }
  if (ok && operation.kind != Kind::kSetIfNewer && !operation.found.empty() &&
      operation.applied != ConditionHolds(operation, operation.found.front())) {
    return "a conditional write's outcome contradicts the value that it returned";
  }
  return nullptr;
}

// For a write that touches only this key, or keys[index] of several.
Access AccessOfWrite(const Operation& write, size_t index) {
  const bool ok = write.outcome == Outcome::kOk;
  const bool applied = !ok || write.kind == Kind::kWrite || write.kind == Kind::kIncrement || write.applied;
  Access access{.effect = applied ? Effect::kPut : Effect::kKeep};
  if (write.kind != Kind::kIncrement && applied) access.operand = Token::Of(write.values[index]);
  switch (write.kind) {
    case Kind::kSetIfEqual:
      access.tested = Token::Of(write.expected);
      [[fallthrough]];
    case Kind::kSetIfAbsent:
      access.test = applied ? Test::kEquals : Test::kDiffers;
      break;
    case Kind::kSetIfPresent:
      access.test = applied ? Test::kDiffers : Test::kEquals;
      break;
    case Kind::kSetIfNewer:
      access.age = applied ? Age::kNewer : Age::kNotNewer;
      access.version = write.version;
      break;
    case Kind::kIncrement:
      access.operand = Token::Integer(ok ? *write.number : write.amount);
      if (!ok) {
        access.effect = Effect::kAdd;
      } else if (*write.number == write.amount) {
        access.test = Test::kZeroOrAbsent;
      } else {
        access.test = Test::kEquals;
        access.tested = Token::Integer(static_cast<int64_t>(static_cast<uint64_t>(*write.number) - write.amount));
      }
      break;
    default:
      for (size_t i = 0; i < write.keys.size(); ++i) {
        access.clears_version |= write.values[i] && write.keys[i] == write.keys[index];
      }
      if (ok && write.number == 0) access = {.test = Test::kEquals};
      if (ok && write.number == write.keys.size()) access.test = Test::kDiffers;
  }
  if (ok && !write.found.empty()) {
    access.test = Test::kEquals;
    access.tested = Token::Of(write.found[index]);
  }
  return access;
}

Access AccessOfRead(const Operation& read, size_t index) {
  const Value& found = read.found[index];
  if (read.kind == Kind::kRead) return {.test = Test::kEquals, .tested = Token::Of(found)};
  if (!found) return {.age = Age::kNoneStored};
  return {.age = Age::kSame, .version = ParseDecimal<uint64_t>(*found).value_or(0)};
}

class Builder {
 public:
  Builder(const Options& options, Findings& findings) : options_(options), findings_(findings) {}

  Timeline Build(const History& history) && {
    std::vector<const Operation*> sent;
    sent.reserve(history.size());
    for (const Operation& operation : history) {
      if (const char* fault = Matters(operation) ? FaultOf(operation) : nullptr) {
        findings_.Add(Breach::kMalformed, fault, {&operation});
      } else {
        sent.push_back(&operation);
        if (auto expiry = ExpiryOf(operation, options_))
          sent.push_back(&timeline_.expiries.emplace_back(std::move(*expiry)));
      }
    }
    std::ranges::stable_sort(sent, {}, [](const Operation* o) { return std::pair(o->connection, o->sequence); });
    NumberKeys(sent);
    for (KeyId key = 0; key < timeline_.keys.size(); ++key) touched_.push_back({.key = key, .effect = Effect::kPut});
    AddStep({}, touched_);
    for (const Operation* operation : sent) Add(*operation);
    return std::move(timeline_);
  }

 private:
  struct Lane {
    uint32_t number = kNone;
    const Operation* retried_write = nullptr;  // The latest that was refused with a code that clients retry.
    const Operation* first_refused = nullptr;  // The first of those since a write succeeded.
    uint64_t rests_before = 0;                 // As `rests_`, at the latest.
  };

  void NumberKeys(const std::vector<const Operation*>& operations) {
    for (const Operation* operation : operations) {
      for (const std::string& key : operation->keys) {
        if (key_ids_.emplace(key, 0).second) timeline_.keys.emplace_back(key);
      }
    }
    std::ranges::sort(timeline_.keys);
    for (KeyId key = 0; key < timeline_.keys.size(); ++key) key_ids_[timeline_.keys[key]] = key;
    timeline_.by_key.resize(timeline_.keys.size());
  }

  void Add(const Operation& operation) {
    const std::optional<Slot> slot = SlotOf(operation);
    Step step = TimesOf(operation);
    if (std::exchange(connection_, operation.connection) != operation.connection) {
      lanes_.clear();
      busy_until_ = 0;
      since_barrier_.clear();
      barrier_ = kNone;
    }
    rests_ += operation.start_ns > busy_until_ ? 1 : 0;
    busy_until_ = std::max(busy_until_, operation.end_ns);
    if (slot && operation.connection != 0) step.lane = EnterLane(operation, *slot);
    if (!Matters(operation)) return;
    touched_.clear();
    if (operation.kind == Kind::kScan) {
      ListScanned(operation);
    } else if (operation.kind == Kind::kDeleteRange) {
      ListDeleted(operation);
    } else {
      ListNamed(operation);
    }
    // A scan of an empty range is answered at once, so it orders nothing.
    if (touched_.empty()) step.lane = kNone;
    if (operation.connection != 0 && !touched_.empty()) OrderAgainstBarriers(!slot);
    AddStep(step, touched_);
  }

  // A scan across slots is a barrier: it follows all that its connection sent earlier, and precedes all the rest.
  void OrderAgainstBarriers(bool is_barrier) {
    const StepId id = timeline_.steps.size();
    if (barrier_ != kNone) timeline_.barrier_orders.emplace_back(barrier_, id);
    if (is_barrier) {
      for (const StepId earlier : std::exchange(since_barrier_, {})) timeline_.barrier_orders.emplace_back(earlier, id);
      barrier_ = id;
    } else {
      since_barrier_.push_back(id);
    }
  }

  Step TimesOf(const Operation& operation) const {
    const int64_t slack = options_.clock_uncertainty.count();
    const bool ok = operation.outcome == Outcome::kOk;
    int64_t earliest = operation.start_ns;
    if (operation.source == Source::kLocal && operation.is_read()) {
      earliest = std::clamp(operation.local_since_ns, earliest - options_.local_staleness.count(), earliest);
    }
    return {&operation, earliest - slack, ok ? operation.end_ns + slack : kNever, ok};
  }

  uint32_t EnterLane(const Operation& operation, Slot slot) {
    Lane& lane = lanes_[slot];
    if (lane.number == kNone) lane.number = lane_count_++;
    if (operation.is_read()) return lane.number;
    if (operation.error == "LEFTOUT" && !MayLeaveOut(lane, operation))
      findings_.Add(Breach::kEarlyDoubt, "a write was left out, and not at the end of a run of refusals", {&operation});
    if (operation.error == "MOVED" || operation.error == "CLUSTERDOWN" || operation.error == "TRYAGAIN" ||
        operation.error == "FENCED" || (operation.error == "OVERLOADED" && operation.through_gateway)) {
      lane.retried_write = &operation;
      if (lane.first_refused == nullptr) lane.first_refused = &operation;
      lane.rests_before = rests_;
    } else if (operation.outcome == Outcome::kOk) {
      lane.first_refused = nullptr;
      if (lane.retried_write != nullptr && operation.start_ns < lane.retried_write->end_ns)
        timeline_.overtakings.emplace_back(std::exchange(lane.retried_write, nullptr), &operation);
    }
    return lane.number;
  }

  // As docs/commands.md promises. After one rest the gateway sees that all is read, and by the next that nothing else
  // was on its way.
  bool MayLeaveOut(const Lane& lane, const Operation& write) const {
    constexpr int64_t kRefusedFor = Duration(500ms).count();
    return lane.first_refused != nullptr && write.end_ns - lane.first_refused->start_ns >= kRefusedFor &&
           rests_ - lane.rests_before < 2;
  }

  void ListNamed(const Operation& operation) {
    for (size_t i = operation.keys.size(); i-- > 0;) {
      touched_.push_back(operation.is_read() ? AccessOfRead(operation, i) : AccessOfWrite(operation, i));
      touched_.back().key = key_ids_.at(operation.keys[i]);
    }
    if (touched_.size() == 1) return;
    std::ranges::stable_sort(touched_, {}, &Access::key);
    // The last write of a repeated key wins. Repeated reads that differ are both kept, and so refute each other.
    const auto repeats = std::ranges::unique(touched_, [](const Access& a, const Access& b) {
      return a.key == b.key && (a.writes() || a.tested == b.tested);
    });
    touched_.erase(repeats.begin(), repeats.end());
  }

  std::pair<KeyId, KeyId> KeysIn(const Range& range) const {
    const auto& keys = timeline_.keys;
    const auto lower_bound = [&keys](std::string_view key) -> KeyId {
      return std::ranges::lower_bound(keys, key) - keys.begin();
    };
    return {lower_bound(range.from), range.to.empty() ? keys.size() : lower_bound(range.to)};
  }

  // It is a DEL of every key in its range.
  void ListDeleted(const Operation& deletion) {
    const auto [first, end] = KeysIn(deletion.range);
    for (KeyId key = first; key < end; ++key) {
      const Test test = deletion.number == end - first ? Test::kDiffers : Test::kAny;
      touched_.push_back(deletion.number == 0 ? Access{.key = key, .test = Test::kEquals}
                                              : Access{.key = key, .test = test, .effect = Effect::kPut});
    }
    if (static_cast<uint64_t>(deletion.number.value_or(0)) > touched_.size()) {
      findings_.Add(Breach::kMalformed, "a count of deleted keys is impossible", {&deletion});
    }
  }

  // A scan reads every key in the range that it covered, and finds absent those that it did not return.
  void ListScanned(const Operation& scan) {
    auto [first, end] = KeysIn(scan.range);
    if (scan.range.limit != 0 && scan.keys.size() == scan.range.limit) {
      const KeyId last_returned = key_ids_.at(scan.keys.back());
      (scan.range.reverse ? first : end) = last_returned + (scan.range.reverse ? 0 : 1);
    }
    for (KeyId key = first; key < end; ++key) touched_.push_back({.key = key, .test = Test::kEquals});
    for (size_t i = 0; i < scan.keys.size(); ++i) {
      touched_[key_ids_.at(scan.keys[i]) - first].tested = Token::Of(scan.found[i]);
    }
  }

  void AddStep(Step step, const std::vector<Access>& accesses) {
    step.first_access = timeline_.accesses.size();
    for (const Access& access : accesses) {
      timeline_.by_key[access.key].push_back(timeline_.accesses.size());
      timeline_.accesses.push_back(access);
      timeline_.accesses.back().step = timeline_.steps.size();
    }
    step.end_access = timeline_.accesses.size();
    timeline_.steps.push_back(step);
  }

  const Options& options_;
  Findings& findings_;
  Timeline timeline_;
  std::unordered_map<std::string_view, KeyId> key_ids_;
  std::vector<Access> touched_;
  uint64_t connection_ = 0;
  // These three are of `connection_`.
  std::map<Slot, Lane> lanes_;
  StepId barrier_ = kNone;
  std::vector<StepId> since_barrier_;
  uint32_t lane_count_ = 0;
  uint64_t rests_ = 0;  // How many requests were sent when their connection had all its replies.
  int64_t busy_until_ = 0;
};

}  // namespace

std::optional<Slot> SlotOf(const Operation& operation) {
  if (operation.kind != Kind::kScan && operation.kind != Kind::kDeleteRange) {
    return operation.keys.empty() ? std::nullopt : std::optional(tercet::SlotOf(operation.keys.front()));
  }
  const Range& range = operation.range;
  const std::optional<std::string_view> tag = TagOf(range.from);
  if (!tag || range.to.empty()) return std::nullopt;
  const std::string through_tag(range.from.data(), tag->data() + tag->size() + 1);
  return range.to <= Range::Prefix(through_tag).to ? std::optional(tercet::SlotOf(through_tag)) : std::nullopt;
}

Token Token::Of(const Value& value) {
  if (!value) return {};
  const auto number = ParseDecimal<int64_t>(*value);
  if (number && std::to_string(*number) == *value) return Integer(*number);
  return {Type::kText, static_cast<int64_t>(Hash(*value))};
}

AccessId Timeline::Find(StepId step, KeyId key) const {
  const auto end = accesses.begin() + steps[step].end_access;
  const auto found = std::ranges::lower_bound(accesses.begin() + steps[step].first_access, end, key, {}, &Access::key);
  return found != end && found->key == key ? found - accesses.begin() : kNone;
}

Timeline BuildTimeline(const History& history, const Options& options, Findings& findings) {
  return Builder(options, findings).Build(history);
}

}  // namespace tercet::check
