#include "control/members/key_vetting.h"

#include <utility>

namespace tercet::control {

using auth::KeyringState;

void KeyVetting::Tally::Elect(const std::vector<uint32_t>& candidates) {
  uint32_t leader = 0;
  size_t most = 0;
  for (const uint32_t check : candidates) {
    if (check == leader || votes[check] < most) continue;
    usual = votes[check] > most ? check : 0;
    leader = check;
    most = votes[check];
  }
}

void KeyVetting::Count() {
  users_ = watchers_ = {};
  std::vector<uint32_t> served_users;
  std::vector<uint32_t> served_watchers;
  std::map<std::string, size_t> listings;
  size_t admins_files = 0;
  const auto count = [&](const KeyringState& state, bool serves_clients, bool takes_orders) {
    if (state.file_check == 0) return;
    if (serves_clients) {
      served_users.push_back(state.file_check);
      served_watchers.push_back(state.watchers_check);
    }
    // Other processes need no users file.
    if (serves_clients || state.file_check != KeyringState::kNoUsers) {
      ++users_.votes[state.file_check];
      ++watchers_.votes[state.watchers_check];
    }
    if (!takes_orders || state.admins.empty()) return;
    ++admins_files;
    for (const std::string& key : state.admins) ++listings[key];
  };
  for (const auto& [address, state] : watch_.keyrings()) count(state, false, true);
  size_t heard = 0;
  for (const auto& [id, node] : roster_.nodes()) {
    if (!node.reported() || detector_.Of(id).health == Detector::Health::kDown) continue;
    ++heard;
    count(node.report.keyring, ServesClients(node.info().role), node.info().role == Role::kWrite);
  }
  most_are_heard_ = 2 * heard > roster_.nodes().size();
  users_.Elect(served_users);
  watchers_.Elect(served_watchers);
  admins_ = admins_files > 0 ? std::optional(std::vector<std::string>()) : std::nullopt;
  for (const auto& [key, files] : listings) {
    if (2 * files > admins_files) admins_->push_back(key);
  }
}

// While most have no users file, a cluster is getting its first by a rolling restart.
auth::KeyringVerdict KeyVetting::Judge(const KeyringState& state, bool vetted, bool serves_clients) {
  if (!std::exchange(counted_, true)) Count();
  const uint32_t own = serves_clients ? state.file_check : state.watchers_check;
  const uint32_t usual = (serves_clients ? users_ : watchers_).usual;
  vetted = vetted || (own == usual && most_are_heard_);
  const bool differs = own != 0 && usual != 0 && own != usual && users_.usual != KeyringState::kNoUsers;
  const bool admits_some = serves_clients || own != KeyringState::kNoUsers;
  return {.vetted = vetted, .outdated = !vetted && differs && admits_some, .admins = admins_};
}

}  // namespace tercet::control
