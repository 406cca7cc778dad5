#include "cli/admin/verify.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <nlohmann/json.hpp>
#include <optional>
#include <random>
#include <set>
#include <thread>

#include "base/spelling.h"
#include "base/text.h"
#include "base/version.h"
#include "cluster/health_fault.h"
#include "cluster/role_name.h"

namespace tercet::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kAskEvery = 250ms;
constexpr Duration kShowEvery = 5s;
// Outlasts a restart, or a source that is slow to answer.
constexpr Duration kVerifyPatience = 10s;
constexpr std::string_view kOutOfTouch = "it is out of touch with the cluster, so its copies may be old";

Instant Now() { return std::chrono::steady_clock::now(); }

struct Candidate {
  std::string name;
  Address address;
  std::optional<VerifyProgress> progress;  // Its answer in the last pass.
  bool heard = false;                      // In any pass.
  size_t behind = 0;                       // Its copies that have yet to reach their goal.
  size_t fewest_left = std::numeric_limits<size_t>::max();
  Instant hopeful_at = Now();
  Instant excused_at = hopeful_at;  // When it last got further, or status had nothing against it.

  // One that does not answer has its log left, at least.
  size_t left() const { return progress ? std::max<size_t>(progress->shards_left, behind) + progress->log_left : 1; }
  bool verified() const { return left() == 0; }
};

// What every copy of a shard must reach: the most that any node knew of when it was first asked. Status could not tell
// that a node has fallen behind in the last second.
struct Goal {
  LogIndex log = 1;
  LogIndex files = 0;
};

auto NotVerified(const std::string& name, std::string_view why) {
  return Fail(Code::kUnavailable, fmt::format("{} is not verified, so keep every disk: {}", name, why));
}

// How status spells the node or machine that `typed` means.
std::string AsListed(const Json& rows, const std::string& typed) {
  std::optional<std::string> alike;
  for (const char* key : {"name", "machine"}) {
    for (const Json& row : rows) {
      const std::string listed = row.value(key, "");
      if (listed == typed) return typed;
      if (!alike && Likeness(listed) == Likeness(typed)) alike = listed;
    }
  }
  return alike.value_or(typed);
}

Json RowOf(const Json& status, const std::string& name) {
  for (const Json& node : status.value("nodes", Json::array())) {
    if (node.value("name", "") == name) return node;
  }
  return Json::object();
}

bool IsDown(const Json& row) { return row.value("state", "") == "down"; }

// Empty unless status, or the node, says why it will never finish.
std::string_view Hindrance(const Json& status, const Candidate& node) {
  const Json row = RowOf(status, node.name);
  for (const HealthFault health_fault : {HealthFault::kFullDisk, HealthFault::kHungDisk, HealthFault::kFailingDisk}) {
    if (row.value("ailment", "") == TextOf(health_fault).name) return TextOf(health_fault).cause;
  }
  if (IsDown(row)) return kOutOfTouch;
  if (node.progress && node.progress->lacks_room)
    return "it stands in for a backup, and has no room for the older files. Start that backup, or add one";
  const bool all_serve =
      status.value("/shards/serving"_json_pointer, 0) == status.value("/shards/total"_json_pointer, 0);
  return node.behind > 0 && !all_serve ? "it is behind, and some shards do not serve: see `tercet status`" : "";
}

class Verification {
 public:
  Verification(AdminSession& session, std::string spared) : session_(session), spared_(std::move(spared)) {}

  Result<> Run() {
    if (auto begun = session_.Status().and_then([this](const Json& status) { return Begin(status); }); !begun)
      return begun;
    Instant busy_at = Now();
    // Those that have finished are asked again too, as they may have restarted or lost a file meanwhile.
    for (Instant shown = Now();; std::this_thread::sleep_for(kAskEvery)) {
      if (auto able = AskAll().and_then([this] { return AllCanGoOn(); }); !able) return able;
      if (!std::ranges::all_of(nodes_, &Candidate::verified)) {
        busy_at = Now();
      } else if (const size_t bare = ShardsWithNoCopy(); bare == 0) {
        return session_.Status().and_then([this](const Json& status) { return Finish(status); });
      } else if (Now() - busy_at > kVerifyPatience) {
        return Fail(Code::kUnavailable, fmt::format("{} shards have no copy on any of the nodes that were verified, so "
                                                    "keep every disk: see `tercet status`",
                                                    bare));
      }
      if (Now() - shown >= kShowEvery) {
        ShowProgress();
        shown = Now();
      }
    }
  }

 private:
  Result<> Begin(const Json& status) {
    // No more than a machine can be spared: two could have the only copies of the writes that follow.
    const Json rows = status.value("nodes", Json::array());
    const std::string listed = AsListed(rows, spared_);
    const char* const key = RowOf(status, listed).empty() ? "machine" : "name";
    const auto spared = [&](const Json& row) { return !spared_.empty() && row.value(key, "") == listed; };
    if (!spared_.empty() && std::ranges::none_of(rows, spared)) {
      return Fail(Code::kInvalid,
                  fmt::format("there is no node named {}, and no such machine: `tercet status` lists them", spared_));
    }
    goals_.resize(status.value("/shards/total"_json_pointer, size_t{0}));
    bool any_holder = false;
    for (const Json& row : rows) {
      const std::string name = row.value("name", "");
      const auto address = ParseAddress(row.value("address", ""));
      if (spared(row)) {
        if (!address || IsDown(row)) continue;
        if (const uint64_t files = row.value("set_aside_files", uint64_t{0}); files > 0) {
          return Fail(
              Code::kUnavailable,
              fmt::format("keep the disk of {}: the {} files in its folder set-aside/ may be the only copy of what a "
                          "shard went on without. "
                          "Move them elsewhere or delete them. If the node can't read that folder, stop the node",
                          name, files));
        }
        if (const auto progress = session_.Verify(*address, VerifyFiles::kOnlyLook)) RaiseGoals(*progress);
        continue;
      }
      if (!address) return Fail(Code::kUnavailable, fmt::format("{} has not been heard from", name));
      const bool holds_files = row.value("role", "") != RoleName(Role::kWrite);
      any_holder = any_holder || holds_files;
      nodes_.push_back({name, *address});
    }
    if (!any_holder) return Fail(Code::kUnavailable, "no other node holds deep files");
    return {};
  }

  void RaiseGoals(const VerifyProgress& progress) {
    for (const ShardCopy& copy : progress.copies) {
      if (copy.shard >= goals_.size()) continue;
      Goal& goal = goals_[copy.shard];
      goal = {std::max(goal.log, copy.commit), std::max({goal.files, copy.covered, copy.files_upto})};
    }
  }

  Result<> AskAll() {
    for (Candidate& node : nodes_) {
      if (auto hopeful = Ask(node); !hopeful) return hopeful;
    }
    for (Candidate& node : nodes_) {
      if (!node.progress) continue;
      node.behind = std::ranges::count_if(node.progress->copies, [this](const ShardCopy& copy) {
        return copy.shard < goals_.size() && ((copy.member && copy.log_upto < goals_[copy.shard].log) ||
                                              (copy.holder && copy.files_upto < goals_[copy.shard].files));
      });
      if (node.verified() || node.left() < node.fewest_left) {
        node.fewest_left = node.left();
        node.excused_at = Now();
      }
    }
    return {};
  }

  Result<> Ask(Candidate& node) {
    auto progress = session_.Verify(node.address, id_);
    if (progress && progress->name != node.name)
      progress = Fail(Code::kUnavailable, fmt::format("another node answers at {}", ToString(node.address)));
    node.progress = progress ? std::optional(*progress) : std::nullopt;
    // The others are those that pair the data folder with its --wal-dir.
    if (progress && !progress->lost_file.empty() && !progress->lost_file.starts_with("node/")) {
      return NotVerified(node.name,
                         fmt::format("its file {} is missing or damaged, so it would not start again. While it "
                                     "runs, drain it with `tercet remove {}`, and then start it on empty folders",
                                     progress->lost_file, node.name));
    }
    if (progress && !progress->lost_file.empty()) {
      return NotVerified(node.name, fmt::format("its file {} is missing or damaged, so after a crash its log would "
                                                "count as lost. Restart that node, and wait for `Healthy`",
                                                progress->lost_file));
    }
    if (progress && !std::exchange(node.heard, true)) RaiseGoals(*progress);
    if (progress && progress->shards_stuck == 0) node.hopeful_at = Now();
    if (Now() - node.hopeful_at <= kVerifyPatience) return {};
    if (!progress) return NotVerified(node.name, progress.error().message);
    return NotVerified(node.name, fmt::format("in {} shards it lacks a sound file or record that no node gives it",
                                              progress->shards_stuck));
  }

  // A large shard may take any time to read, so only status can tell a node that is slow from one that can't go on.
  Result<> AllCanGoOn() {
    const auto stalled = [now = Now()](const Candidate& node) { return now - node.excused_at > kVerifyPatience; };
    if (std::ranges::none_of(nodes_, stalled)) return {};
    // Twice, as one search may end just before an election does.
    const auto status = session_.Status().or_else([this](const Error&) { return session_.Status(); });
    const std::string unknown = status ? "" : "it gets no further, and " + status.error().message;
    for (Candidate& node : nodes_) {
      const std::string_view hindrance = status ? Hindrance(*status, node) : unknown;
      if (hindrance.empty()) {
        node.excused_at = Now();
      } else if (stalled(node)) {
        return NotVerified(node.name, hindrance);
      }
    }
    return {};
  }

  // Requires: all nodes are verified.
  size_t ShardsWithNoCopy() const {
    std::set<ShardId> files;
    std::set<ShardId> logs;
    for (const Candidate& node : nodes_) {
      files.insert(node.progress->sound.begin(), node.progress->sound.end());
      for (const ShardCopy& copy : node.progress->copies) {
        if (copy.member) logs.insert(copy.shard);
      }
    }
    std::erase_if(files, [&logs](ShardId shard) { return !logs.contains(shard); });
    return goals_.size() - std::min(goals_.size(), files.size());
  }

  void ShowProgress() const {
    std::vector<std::string> names;
    size_t left = 0;
    for (const Candidate& node : nodes_) {
      if (!node.verified()) names.push_back(Printable(node.name));
      left += node.left();
    }
    if (!names.empty())
      fmt::print("{} logs or copies of shards are still to be verified, on {}\n", left, fmt::join(names, ", "));
  }

  Result<> Finish(const Json& status) const {
    for (const Candidate& node : nodes_) {
      if (IsDown(RowOf(status, node.name))) return NotVerified(node.name, kOutOfTouch);
    }
    fmt::print("Every log and deep file is sound on every node{}.\n",
               spared_.empty() ? "" : " other than " + Printable(spared_));
    return {};
  }

  static uint64_t NewId() {
    std::random_device random;
    return std::uniform_int_distribution<uint64_t>(VerifyFiles::kOnlyLook + 1)(random);
  }

  AdminSession& session_;
  const std::string spared_;
  const uint64_t id_ = NewId();
  std::vector<Candidate> nodes_;
  std::vector<Goal> goals_;  // By shard.
};

}  // namespace

Result<> VerifyHolders(AdminSession& session, const std::string& spared) { return Verification(session, spared).Run(); }

}  // namespace tercet::cli
