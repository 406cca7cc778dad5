#include "cli/admin/verify.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <nlohmann/json.hpp>
#include <random>
#include <set>
#include <thread>

#include "base/text.h"
#include "cluster/ailment.h"
#include "cluster/role_name.h"

namespace tercet::cli {
namespace {

constexpr Duration kAskEvery = 250ms;
constexpr Duration kShowEvery = 5s;
// Outlasts a restart, or a source that is slow to answer.
constexpr Duration kPatience = 10s;

struct Candidate {
  std::string name;
  Address address;
  Instant hopeful_at = std::chrono::steady_clock::now();
  bool verified = false;
  uint32_t fewest_left = std::numeric_limits<uint32_t>::max();
  Instant excused_at = hopeful_at;  // When it last got further, or status had nothing against it.
};

auto NotVerified(const Candidate& holder, std::string_view why) {
  return Fail(Code::kUnavailable, fmt::format("{} is not verified, so keep every disk: {}", holder.name, why));
}

Result<std::vector<Candidate>> HoldersBut(const nlohmann::ordered_json& status, const std::string& spared) {
  std::vector<Candidate> holders;
  bool known = spared.empty();
  for (const auto& node : status.value("nodes", nlohmann::ordered_json::array())) {
    const std::string name = node.value("name", "");
    known = known || name == spared;
    if (name == spared || node.value("role", "") == RoleName(Role::kWrite)) continue;
    const auto address = ParseAddress(node.value("address", ""));
    if (!address) return Fail(Code::kUnavailable, fmt::format("{} has not been heard from", name));
    holders.push_back({name, *address});
  }
  if (!known) return Fail(Code::kInvalid, fmt::format("there is no node named {}: `tercet status` lists them", spared));
  if (holders.empty()) return Fail(Code::kUnavailable, "no other node holds deep files");
  return holders;
}

// One that is cut off from the cluster has verified an old manifest.
Result<> AllInTouch(const nlohmann::ordered_json& status, const std::vector<Candidate>& holders) {
  for (const auto& node : status.value("nodes", nlohmann::ordered_json::array())) {
    const std::string name = node.value("name", "");
    if (node.value("state", "") == "down" && std::ranges::count(holders, name, &Candidate::name) > 0) {
      return Fail(Code::kUnavailable,
                  name + " is out of touch with the cluster, so its files may be old: keep every disk");
    }
  }
  return {};
}

// Returns how many shards the holder has left, and adds those that it has verified to `sound`.
Result<uint32_t> Ask(AdminSession& session, Candidate& holder, uint64_t id, std::set<ShardId>& sound) {
  const auto progress = session.Verify(holder.address, id);
  if (progress) sound.insert(progress->sound.begin(), progress->sound.end());
  const Instant now = std::chrono::steady_clock::now();
  if (progress && progress->shards_stuck == 0) holder.hopeful_at = now;
  holder.verified = progress && progress->shards_left == 0;
  if (holder.verified || (progress && progress->shards_left < holder.fewest_left)) {
    holder.fewest_left = progress->shards_left;
    holder.excused_at = now;
  }
  if (now - holder.hopeful_at <= kPatience) return progress ? progress->shards_left : 0;
  return NotVerified(
      holder, progress ? fmt::format("in {} shards it lacks a sound file that no node gives it", progress->shards_stuck)
                       : progress.error().message);
}

// Empty unless status says that the node's disk can't take or give files.
std::string_view DiskTrouble(const nlohmann::ordered_json& status, const std::string& name) {
  for (const auto& node : status.value("nodes", nlohmann::ordered_json::array())) {
    if (node.value("name", "") != name) continue;
    for (const Ailment ailment : {Ailment::kFullDisk, Ailment::kHungDisk, Ailment::kFailingDisk}) {
      if (node.value("ailment", "") == TextOf(ailment).name) return TextOf(ailment).cause;
    }
  }
  return {};
}

// A large shard may take any time to read, so only status can tell a holder that is slow from one that can't go on.
Result<> AllCanGoOn(AdminSession& session, std::vector<Candidate>& holders) {
  const Instant now = std::chrono::steady_clock::now();
  const auto stalled = [now](const Candidate& holder) { return now - holder.excused_at > kPatience; };
  if (std::ranges::none_of(holders, stalled)) return {};
  const auto status = session.Status();
  for (Candidate& holder : holders) {
    const std::string_view trouble = status ? DiskTrouble(*status, holder.name) : "";
    if (trouble.empty()) {
      holder.excused_at = std::chrono::steady_clock::now();
    } else if (stalled(holder)) {
      return NotVerified(holder, trouble);
    }
  }
  return {};
}

void ShowProgress(const std::vector<Candidate>& holders, uint64_t shards_left) {
  std::vector<std::string> names;
  for (const Candidate& holder : holders) {
    if (!holder.verified) names.push_back(Printable(holder.name));
  }
  if (names.empty()) return;
  fmt::print("{} copies of shards are still to be verified, on {}\n", shards_left, fmt::join(names, ", "));
}

}  // namespace

Result<> VerifyHolders(AdminSession& session, const std::string& spared) {
  const auto status = session.Status();
  if (!status) return Fail(status.error());
  const auto shards = status->value("/shards/total"_json_pointer, size_t{0});
  auto holders = HoldersBut(*status, spared);
  if (!holders) return Fail(holders.error());
  std::random_device random;
  const uint64_t id = std::uniform_int_distribution<uint64_t>()(random);
  Instant busy_at = std::chrono::steady_clock::now();
  // Those that have finished are asked again too, as they may have restarted or lost a file meanwhile.
  for (Instant shown = std::chrono::steady_clock::now();; std::this_thread::sleep_for(kAskEvery)) {
    uint64_t shards_left = 0;
    std::set<ShardId> sound;
    for (Candidate& holder : *holders) {
      const auto left = Ask(session, holder, id, sound);
      if (!left) return Fail(left.error());
      shards_left += *left;
    }
    if (auto able = AllCanGoOn(session, *holders); !able) return able;
    const Instant now = std::chrono::steady_clock::now();
    if (!std::ranges::all_of(*holders, &Candidate::verified)) {
      busy_at = now;
    } else if (sound.size() == shards) {
      break;
    } else if (now - busy_at > kPatience) {
      return Fail(Code::kUnavailable, fmt::format("{} shards have no copy on any of the nodes that were verified, so "
                                                  "keep every disk: see `tercet status`",
                                                  shards - sound.size()));
    }
    if (now - shown >= kShowEvery) {
      ShowProgress(*holders, shards_left);
      shown = now;
    }
  }
  if (auto current = session.Status().and_then([&](const auto& now) { return AllInTouch(now, *holders); }); !current)
    return current;
  fmt::print("Every deep file is sound on every merge node and backup{}.\n",
             spared.empty() ? "" : " other than " + Printable(spared));
  return {};
}

}  // namespace tercet::cli
