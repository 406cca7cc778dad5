#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace tercet::auth {

// What a process tells of its secret, its users and its admins, so that the leader can compare them with the others'.
struct KeyringState {
  static constexpr uint32_t kNoUsers = 2;  // No hash is even.

  // Short hashes. Zero: the process does not say, or was given no users file or password.
  uint32_t secret_check = 0;
  uint32_t users_check = 0;
  std::string complaint;  // Why a file is not in use.

  // Releases before 0.7.0 leave the rest out. These two hashes are kNoUsers if the users file has no such user.
  uint32_t file_check = 0;          // Of all its users.
  uint32_t watchers_check = 0;      // Of those who may see status.
  std::vector<std::string> admins;  // Sorted.
  // As in the last KeyringVerdict.
  uint32_t vetted_under = 0;
  uint32_t held_with = 0;

  friend bool operator==(const KeyringState&, const KeyringState&) = default;
};

// What the leader makes of that. control/members/key_vetting.h has the rules.
struct KeyringVerdict {
  // The hash that most had when it was last known to have missed no change of theirs. Zero if it never was, or has.
  uint32_t vetted_under = 0;
  uint32_t held_with = 0;  // The hash of its own users if they are outdated. It then lets nobody in.
  // The keys that may give orders, unless no process has an admins file.
  std::optional<std::vector<std::string>> admins;
};

}  // namespace tercet::auth
