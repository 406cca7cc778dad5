#include "control/status/keyrings.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <map>

#include "control/members/key_vetting.h"

namespace tercet::control {
namespace {

using auth::KeyringState;

struct Holder {
  std::string_view kind;
  std::string name;
  KeyringState state;
  bool serves_clients = false;
  bool takes_orders = true;
  bool outdated = false;
  bool owns_shards = false;

  Trouble Blamed(std::string_view cause, std::string_view words) const {
    return {kind, name, cause, Trouble::Gravity::kCovered,
            fmt::format("{}{}{}", kind == "node" ? "" : "The controller at ", name, words)};
  }
};

// Of the holders that `compared` picks.
template <class Value>
std::vector<Holder> Outliers(std::vector<Holder> holders, Value KeyringState::*field, bool (*compared)(const Holder&)) {
  std::erase_if(holders, std::not_fn(compared));
  std::map<Value, size_t> votes;
  for (const Holder& holder : holders) ++votes[holder.state.*field];
  const auto usual = std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; });
  std::erase_if(holders, [&](const Holder& holder) { return holder.state.*field == usual->first; });
  return holders;
}

void AddUsersTroubles(const std::vector<Holder>& holders, std::vector<Trouble>& troubles) {
  for (const Holder& holder : holders) {
    if (!holder.outdated) continue;
    Trouble& trouble = troubles.emplace_back(holder.Blamed(
        "users-differ", " came up with another users file than most have, so it lets nobody in. Give it theirs."));
    if (holder.owns_shards) trouble.gravity = Trouble::Gravity::kBlocking;
  }
  const auto serves = [](const Holder& holder) { return holder.serves_clients; };
  for (const Holder& holder : Outliers(holders, &KeyringState::users_check, serves)) {
    if (holder.outdated) continue;
    troubles.push_back(holder.Blamed(
        "users-differ", " has other users than most nodes. Give all the same users file and password files."));
  }
  const auto has_users = [](const Holder& holder) { return holder.state.file_check > KeyringState::kNoUsers; };
  for (const Holder& holder : Outliers(holders, &KeyringState::watchers_check, has_users)) {
    if (holder.outdated || holder.serves_clients) continue;
    troubles.push_back(
        holder.Blamed("users-differ", " shows status to other users than most. Give all the same users file."));
  }
}

}  // namespace

std::vector<Trouble> KeyringTroubles(const StatusInput& status_input) {
  std::vector<Holder> holders;
  for (const auto& [address, state] : status_input.watch.keyrings()) holders.push_back({"controller", address, state});
  for (const auto& [id, node] : status_input.roster.nodes()) {
    if (status_input.detector.SeemsDown(id)) continue;
    const Role role = node.info().role;
    holders.push_back({"node", node.info().name, node.report.keyring, ServesClients(role), role == Role::kWrite,
                       node.outdated, !status_input.model.Of(id).shards(Duty::kOwner).empty()});
  }
  std::erase_if(holders, [](const Holder& holder) { return holder.state.secret_check == 0; });
  std::vector<Trouble> troubles;
  for (const Holder& holder : holders) {
    if (!holder.state.complaint.empty())
      troubles.push_back(holder.Blamed("bad-file", ": " + holder.state.complaint + "."));
  }
  for (const Holder& holder : Outliers(holders, &KeyringState::secret_check, [](const Holder&) { return true; })) {
    troubles.push_back(holder.Blamed("secret-differs", " has another secret file than most. Give all the same one."));
  }
  AddUsersTroubles(holders, troubles);
  const auto tells_admins = [](const Holder& holder) { return holder.takes_orders && holder.state.file_check != 0; };
  for (const Holder& holder : Outliers(holders, &KeyringState::admins, tells_admins)) {
    troubles.push_back(holder.Blamed(
        "admins-differ", " has other admins than most. Give all controllers and write nodes the same --admins-file."));
  }
  return troubles;
}

}  // namespace tercet::control
