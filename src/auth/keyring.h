#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "auth/keyring_state.h"
#include "auth/users_file.h"
#include "runtime/runtime.h"

namespace tercet::auth {

// Where a process reads its secret and its users again while it runs, and whom it asks for neither.
struct Sources {
  // Runs on a worker. Null if there is no such file.
  using File = std::function<Result<std::string>()>;

  File secret;
  File users;
  File admins;
  UsersPolicy policy;
  // Whether a request comes over loopback.
  std::function<bool(const Address&)> is_local = [](const Address&) { return true; };
};

// A process's secret, users and admins, as its files have them now. A file that turns bad leaves its last good content
// in use.
class Keyring {
 public:
  // What the process was started with.
  struct Given {
    std::string secret;
    std::string password;
    std::string read_only_password;
  };

  // `changed` runs whenever one of the files has, or outdated().
  Keyring(Runtime& runtime, Given given, const Sources& sources, Task changed);
  // Fails if the users file or the admins file is bad.
  Result<> Open();

  // The text of the file. See SecretsIn.
  const std::string& secret() const { return given_.secret; }
  const std::shared_ptr<const Users>& users() const { return outdated() ? withheld_ : users_; }
  // The public keys of those who may give orders. None if there is no such file.
  const std::vector<std::string>& admins() const { return admins_; }
  KeyringState state() const;
  void Heed(const KeyringVerdict& verdict);
  bool outdated() const { return held_with_ != 0; }

  enum class Sight : uint8_t { kAllowed, kUnknownUser, kDenied };
  // Whether an HTTP client may see status.
  Sight MayLook(const Address& from, const Login& login) const;

 private:
  struct Watched {
    std::string_view name;
    Sources::File read;
    Result<> (Keyring::*take)(const std::string&);
    Result<std::string> seen;   // By the last reading.
    Result<std::string> tried;  // What is in use, unless there is a complaint.
    std::string complaint;
  };

  Result<> TakeSecret(const std::string& text);
  Result<> TakeUsers(const std::string& text);
  Result<> TakeAdmins(const std::string& text);
  void ReadLater(Watched& file);
  void Try(Watched& file);

  Runtime& runtime_;
  Given given_;
  const Sources sources_;
  Task changed_;
  std::shared_ptr<const Users> users_;
  std::vector<std::string> admins_;
  const std::shared_ptr<const Users> withheld_ = std::make_shared<Users>(Users::Withheld());
  uint32_t secret_check_ = 0;
  uint32_t file_check_ = KeyringState::kNoUsers;
  uint32_t watchers_check_ = KeyringState::kNoUsers;
  uint32_t vetted_under_ = 0;
  uint32_t held_with_ = 0;
  Watched secret_file_;
  Watched users_file_;
  Watched admins_file_;
  Lifetime life_;
};

}  // namespace tercet::auth
