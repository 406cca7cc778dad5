#include "tools/check/checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "tools/check/timeline.h"

namespace tercet::check {
namespace {

bool MayBeNilOrError(const Operation& operation) {
  if (operation.outcome != Outcome::kOk) return true;
  if (operation.kind == Kind::kRead) return !std::ranges::all_of(operation.found, &Value::has_value);
  return operation.kind != Kind::kWrite && operation.kind != Kind::kScan;
}

// A gateway closes a connection whose pipeline has stalled behind a nil or an error, just before go-redis 5 would time
// out and take the late replies for those of other commands.
bool IsCutOffInAStall(const Operation& write, const History& history) {
  constexpr int64_t kLeastStall = Duration(2600ms).count();
  bool exposed = false;
  for (const Operation& other : history) {
    if (other.connection != write.connection) continue;
    if (other.start_ns > write.end_ns - kLeastStall) return false;
    exposed |= MayBeNilOrError(other) && write.start_ns <= other.end_ns && other.end_ns < write.end_ns;
  }
  return exposed;
}

// When one request has waited out the deadline, a gateway gives up those behind it too.
void CheckDoubts(const History& history, const Options& options, Findings& findings) {
  const int64_t deadline = (options.gateway_deadline - 2 * options.clock_uncertainty).count();
  std::map<uint64_t, std::vector<const Operation*>> overdue;  // By connection.
  for (const Operation& operation : history) {
    if (operation.outcome != Outcome::kOk && operation.end_ns - operation.start_ns >= deadline)
      overdue[operation.connection].push_back(&operation);
  }
  for (const Operation& write : history) {
    if (write.error != "UNCERTAIN" || !write.through_gateway || write.is_read()) continue;
    const auto excuses = [&write](const Operation* other) {
      return other->start_ns <= write.start_ns && write.start_ns <= other->end_ns;
    };
    if (std::ranges::none_of(overdue[write.connection], excuses) && !IsCutOffInAStall(write, history))
      findings.Add(Breach::kEarlyDoubt, "a write was left uncertain before the gateway's deadline", {&write});
  }
}

}  // namespace

void Findings::Add(Breach breach, std::string summary, std::vector<const Operation*> operations) {
  if (room() == 0) return;
  std::erase(operations, nullptr);
  std::ranges::sort(operations, {}, [](const Operation* o) { return std::tuple(o->start_ns, o->sequence, o); });
  operations.erase(std::unique(operations.begin(), operations.end()), operations.end());
  Violation& violation = violations_.emplace_back(Violation{breach, std::move(summary)});
  for (const Operation* operation : operations) violation.operations.push_back(*operation);
}

Verdict Check(const History& history, const Options& options) {
  Verdict verdict{.operations = history.size()};
  Findings findings(verdict.violations, std::max<size_t>(options.max_violations, 1));
  Timeline timeline = BuildTimeline(history, options, findings);
  verdict.keys = timeline.keys.size();
  verdict.uncertain_writes = std::ranges::count(timeline.steps, false, &Step::happened);
  CheckOverdueValues(history, options, findings);
  TraceSources(history, timeline, findings);
  if (verdict.ok()) CheckPrecedence(timeline, findings);
  if (verdict.ok()) CheckUntracedReads(timeline, findings);
  if (verdict.ok()) CheckWatches(timeline, options, findings);
  if (!verdict.ok()) return verdict;
  for (KeyId key = 0; key < timeline.keys.size() && findings.room() != 0; ++key) {
    if (!SearchOrder(timeline, key, options, findings)) verdict.undecided_keys.emplace_back(timeline.keys[key]);
  }
  // Last, so that they hide nothing worse.
  for (const auto& [refused, accepted] : timeline.overtakings) {
    findings.Add(Breach::kConnectionOrder, "a write was accepted behind one that the client will send again",
                 {refused, accepted});
  }
  if (options.gateway_deadline != Duration()) {
    CheckDoubts(history, options, findings);
    CheckFences(history, options, findings);
  }
  return verdict;
}

std::string Summarize(const Verdict& verdict) {
  if (!verdict.violations.empty()) return "the history breaks a promise";
  if (verdict.ok()) return "no violation found";
  return fmt::format("no verdict, as {} keys had too many overlapping writes to search all their orders, such as {:?}",
                     verdict.undecided_keys.size(), verdict.undecided_keys.front());
}

std::string Describe(const Verdict& verdict) {
  std::string text;
  for (const Violation& violation : verdict.violations) {
    text += fmt::format("VIOLATION: {}\n", violation.summary);
    for (const Operation& operation : violation.operations) text += fmt::format("  {}\n", FormatOperation(operation));
  }
  text += fmt::format("{} operations on {} keys, {} of them uncertain writes: {}\n", verdict.operations, verdict.keys,
                      verdict.uncertain_writes, Summarize(verdict));
  return text;
}

}  // namespace tercet::check
