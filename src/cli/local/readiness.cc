#include "cli/local/readiness.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "cli/admin/session.h"
#include "cli/local/launch.h"

namespace tercet::cli {
namespace {

using Json = nlohmann::ordered_json;

// Clients that connect at once should find the backups listed, but a long copy must not hold the command up.
constexpr Duration kHealthyPatience = 3s;
constexpr Duration kJoinPatience = 2s;

Result<> AwaitStatus(const Layout& layout, Duration patience, const std::vector<Member>& watched,
                     const std::function<std::string(const Json&)>& missing) {
  auto session = layout.Access().and_then(AdminSession::Open);
  if (!session) return Fail(session.error());
  return Retry(patience, [&]() -> Result<> {
    for (const Member& member : watched) {
      if (auto alive = CheckAlive(layout, member); !alive) return alive;
    }
    const auto status = session->Status();
    std::string problem = status ? missing(*status) : status.error().message;
    if (problem.empty()) return {};
    return Fail(Code::kUnavailable, std::move(problem));
  });
}

std::string Absent(const Json& status, const std::vector<Member>& members) {
  std::set<std::string> joined;
  for (const Json& node : status.value("nodes", Json::array())) {
    if (node.value("state", "down") != "down") joined.insert(node.value("name", ""));
  }
  for (const Member& member : members) {
    if (member.is_node() && !joined.contains(member.name)) return member.name + " has not joined";
  }
  return "";
}

}  // namespace

Result<> AwaitServing(const Layout& layout, Duration patience) {
  for (const Member& member : layout.members) {
    if (auto listening = AwaitListening(layout, member); !listening) return listening;
  }
  const auto serving = AwaitStatus(layout, patience, layout.members, [&](const Json& status) {
    const int total = status.value("/shards/total"_json_pointer, 0);
    const int served = status.value("/shards/serving"_json_pointer, 0);
    if (total == 0 || served < total) {
      const std::string why = status.value("waiting_for", "");
      return fmt::format("{} of {} shards serve{}{}", served, total, why.empty() ? "" : ": ", why);
    }
    return Absent(status, layout.members);
  });
  if (!serving && serving.error().code == Code::kUnavailable) {
    return Fail(Code::kTimeout,
                fmt::format("gave up waiting: {}. The processes still run: see 'tercet status --dir {}' "
                            "and the logs in {}",
                            serving.error().message, layout.dir, layout.LogFolder()));
  }
  return serving.map([&] {
    std::ignore = AwaitStatus(layout, kHealthyPatience, {},
                              [](const Json& status) { return status.value("healthy", false) ? "" : "not healthy"; });
  });
}

void AwaitJoined(const Layout& layout, const Member& member) {
  const auto runs = [&](std::string_view role) {
    return std::ranges::any_of(layout.members, [&](const Member& m) { return m.role == role && m.child.Running(); });
  };
  if (!member.is_node() || !runs(kControl) || !runs(kEtcd)) return;
  std::ignore =
      AwaitStatus(layout, kJoinPatience, {member}, [&](const Json& status) { return Absent(status, {member}); });
}

}  // namespace tercet::cli
