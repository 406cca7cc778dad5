#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "auth/rights.h"

namespace tercet::auth {

// Why a process lets nobody in.
inline constexpr std::string_view kOutdatedUsers =
    "this process came up with another users file than most have, so it lets nobody in: give it theirs";

using Digest = std::array<unsigned char, 32>;

// SHA-256.
Digest DigestOf(std::string_view text);
std::string ToHex(const Digest& digest);

// What a client has presented. Its connection keeps it, to be judged again when the users change.
struct Login {
  // With no arguments it is that of a client which has presented nothing.
  Login() = default;
  Login(std::optional<std::string_view> user, std::string_view password);

  std::string user{kDefaultUser};
  std::vector<Digest> passwords;  // As it came, and as Tidy leaves it.
};

struct User {
  Rights rights;
  bool on = false;
  std::vector<Digest> passwords;

  // As ACL LIST shows it. A users file may hold it too.
  std::string Line() const;
};

// A short hash, which is odd, and does not depend on the order of users with different names.
uint32_t CheckOf(std::vector<User> users);

// Everyone who may log in to a process.
class Users {
 public:
  // Each of the two passwords that is not empty makes a user called `default`, unless `listed` has one. With none of
  // the three, that user needs no password.
  Users(std::vector<User> listed, std::string_view password, std::string_view read_only_password);
  Users() : Users({}, {}, {}) {}

  // Those of a process that lets nobody in, since its users file is not the cluster's.
  static Users Withheld();
  bool withheld() const { return users_.empty(); }

  const std::vector<User>& all() const { return users_; }
  const User* Find(std::string_view name) const;
  // Null if the login is refused.
  const User* Admit(const Login& login) const;
  // Differs between processes that have other users. Never zero.
  uint32_t check() const { return check_; }

 private:
  std::vector<User> users_;  // By name.
  uint32_t check_ = 0;
};

}  // namespace tercet::auth
