#include "control/members/key_vetting.h"

#include <algorithm>
#include <map>
#include <utility>

namespace tercet::control {

using auth::KeyringState;

// What a silent one last said may be of files that have changed since.
bool KeyVetting::Heard(const Node& node) const {
  return node.reported() && detector_.Of(node.id()).health == Detector::Health::kUp;
}

KeyVetting::Usual KeyVetting::Elect(uint32_t KeyringState::*check) const {
  std::map<uint32_t, std::pair<size_t, size_t>> votes;  // Of the nodes that serve clients, and of other processes.
  size_t electorate = 0;
  for (const auto& [address, state] : watch_.keyrings()) ++votes[state.*check].second;
  for (const auto& [id, node] : roster_.nodes()) {
    const bool serves = ServesClients(node.info().role);
    const uint32_t own = node.report.keyring.*check;
    if (Heard(node)) ++(serves ? votes[own].first : votes[own].second);
    if (serves && (!Heard(node) || own != 0)) ++electorate;  // One of an earlier release does not say.
  }
  std::erase_if(votes, [](const auto& each) { return each.first == 0 || each.second.first == 0; });
  const auto count_of = [](const auto& each) { return each.second; };
  const auto most = std::ranges::max_element(votes, {}, count_of);
  if (most == votes.end() || std::ranges::count(votes, most->second, count_of) > 1) return {};
  return {most->first, 2 * most->second.first > electorate};
}

void KeyVetting::Count() {
  users_ = Elect(&KeyringState::file_check);
  watchers_ = Elect(&KeyringState::watchers_check);
  std::map<std::string, size_t> listings;
  size_t admins_files = 0;
  const auto count = [&](const KeyringState& state) {
    admins_files += state.admins.empty() ? 0 : 1;
    for (const std::string& key : state.admins) ++listings[key];
  };
  for (const auto& [address, state] : watch_.keyrings()) count(state);
  for (const auto& [id, node] : roster_.nodes()) {
    if (node.info().role == Role::kWrite && Heard(node)) count(node.report.keyring);
  }
  admins_ = admins_files > 0 ? std::optional(std::vector<std::string>()) : std::nullopt;
  for (const auto& [key, files] : listings) {
    if (2 * files > admins_files) admins_->push_back(key);
  }
}

auth::KeyringVerdict KeyVetting::Judge(const KeyringState& state, bool serves_clients, bool& stayed_up) {
  if (!std::exchange(counted_, true)) Count();
  const uint32_t own = serves_clients ? state.file_check : state.watchers_check;
  const Usual& usual = serves_clients ? users_ : watchers_;
  // If the users of most are still those of its last vetting, it has missed no change, whoever led then.
  if (usual.of_majority && (own == usual.check || state.vetted_under == usual.check)) stayed_up = true;
  auth::KeyringVerdict verdict{.vetted_under = state.vetted_under, .admins = admins_};
  if (usual.of_majority) verdict.vetted_under = stayed_up ? usual.check : 0;
  // Less than a majority is enough to hold a process, and not to release it.
  const bool differs =
      own != 0 && ((usual.check != 0 && own != usual.check) || (own == state.held_with && !usual.of_majority));
  const bool current = stayed_up || (usual.check != 0 && state.vetted_under == usual.check && state.held_with == 0);
  const bool admits_some = serves_clients || own != KeyringState::kNoUsers;
  // While most have no users file, a cluster is getting its first by a rolling restart.
  const bool has_users = users_.check != KeyringState::kNoUsers;
  if (!current && differs && admits_some && has_users) verdict.held_with = own;
  return verdict;
}

}  // namespace tercet::control
