#include "control/view/bottleneck.h"

#include <fmt/core.h>

#include <vector>

namespace tercet::control {
namespace {

constexpr double kMergersSaturated = 0.85;
// The staleness that backups promise.
constexpr uint64_t kBackupLagMs = 2000;
// The latency that writes aim for.
constexpr uint64_t kSlowCommitUs = 25'000;

class Census {
 public:
  explicit Census(const Outlook& outlook) : outlook_(outlook) {}

  // The first node of the role that passes the test, and how many more do. Empty if none does.
  template <class Test>
  std::string Who(Role role, Test test) const {
    std::vector<const Node*> found;
    for (const Worker* worker : outlook_.fleet.Alive(role)) {
      const Node* node = outlook_.roster.Find(worker->id());
      if (node != nullptr && test(node->report)) found.push_back(node);
    }
    if (found.size() < 2) return found.empty() ? "" : found.front()->info().name;
    return fmt::format("{} and {} more", found.front()->info().name, found.size() - 1);
  }

 private:
  const Outlook& outlook_;
};

Bottleneck Blame(Role role, std::string_view symptom, std::string_view who) {
  const std::string kind = role == Role::kBackup ? "backups" : fmt::format("{} nodes", RoleName(role));
  return {role, fmt::format("The {0} are the bottleneck: {1} on {2}. Add {0}.", kind, symptom, who)};
}

bool InDebt(const NodeReport& report) {
  return report.load.throttling ||
         (report.load.debt_limit_bytes > 0 && 2 * report.load.debt_bytes > report.load.debt_limit_bytes);
}

}  // namespace

Bottleneck FindBottleneck(const Outlook& outlook) {
  const Census census(outlook);
  for (const Role role : {Role::kWrite, Role::kMerge}) {
    if (!outlook.fleet.Alive(role).empty()) continue;
    return {role, fmt::format("No {0} node is up. Add a {0} node.", RoleName(role))};
  }
  for (const Role role : {Role::kMerge, Role::kBackup, Role::kWrite}) {
    const std::string full = census.Who(role, [](const NodeReport& report) { return report.load.disk_full; });
    if (!full.empty()) return Blame(role, "the disk is full", full);
  }

  const std::string in_debt = census.Who(Role::kWrite, InDebt);
  const std::string refusing = census.Who(Role::kMerge, [](auto& report) { return report.deep.refusing_hand_offs; });
  const std::string busy = census.Who(Role::kMerge, [](auto& r) { return r.deep.merge_busy > kMergersSaturated; });
  const std::string behind = census.Who(Role::kBackup, [](auto& r) { return r.load.backup_lag_ms > kBackupLagMs; });
  const std::string slow = census.Who(Role::kWrite, [](auto& r) { return r.load.commit_p99_us > kSlowCommitUs; });
  if (!refusing.empty()) return Blame(Role::kMerge, "hand-offs wait for merges", refusing);
  if (!in_debt.empty() && !busy.empty())
    return Blame(Role::kMerge, "debt builds up, and merging is at its limit", busy);
  if (!behind.empty()) return Blame(Role::kBackup, "the log is applied over 2 s late", behind);
  if (!in_debt.empty()) return Blame(Role::kWrite, "debt builds up though the merge nodes have room", in_debt);
  if (!slow.empty()) return Blame(Role::kWrite, "the slowest 1% of commits take over 25 ms", slow);
  return {.words = "None: every role keeps up."};
}

}  // namespace tercet::control
