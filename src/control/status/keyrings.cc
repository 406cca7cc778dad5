#include "control/status/keyrings.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

namespace tercet::control {
namespace {

struct Holder {
  std::string_view kind;
  std::string name;
  auth::KeyringState state;
  bool serves_clients = false;

  Trouble Blamed(std::string_view cause, std::string_view words) const {
    return {kind, name, cause, Trouble::Gravity::kCovered,
            fmt::format("{}{}{}", kind == "node" ? "" : "The controller at ", name, words)};
  }
};

std::vector<Holder> Outliers(std::vector<Holder> holders, uint32_t auth::KeyringState::*check) {
  std::map<uint32_t, size_t> votes;
  for (const Holder& holder : holders) ++votes[holder.state.*check];
  const auto usual = std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; });
  std::erase_if(holders, [&](const Holder& holder) { return holder.state.*check == usual->first; });
  return holders;
}

}  // namespace

std::vector<Trouble> KeyringTroubles(const StatusInput& status_input) {
  std::vector<Holder> holders;
  for (const auto& [address, state] : status_input.watch.keyrings()) holders.push_back({"controller", address, state});
  for (const auto& [id, node] : status_input.roster.nodes()) {
    if (status_input.detector.SeemsDown(id)) continue;
    holders.push_back({"node", node.info().name, node.report.keyring, node.info().role != Role::kMerge});
  }
  std::erase_if(holders, [](const Holder& holder) { return holder.state.secret_check == 0; });
  std::vector<Trouble> troubles;
  for (const Holder& holder : holders) {
    if (!holder.state.complaint.empty())
      troubles.push_back(holder.Blamed("bad-file", ": " + holder.state.complaint + "."));
  }
  for (const Holder& holder : Outliers(holders, &auth::KeyringState::secret_check)) {
    troubles.push_back(holder.Blamed("secret-differs", " has another secret file than most. Give all the same one."));
  }
  std::erase_if(holders, [](const Holder& holder) { return !holder.serves_clients; });
  for (const Holder& holder : Outliers(holders, &auth::KeyringState::users_check)) {
    troubles.push_back(holder.Blamed(
        "users-differ", " has other users than most nodes. Give all the same users file and password files."));
  }
  return troubles;
}

}  // namespace tercet::control
