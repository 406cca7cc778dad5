#include "auth/keyring.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/admin_key.h"
#include "base/hmac.h"
#include "base/raw.h"
#include "base/secrets.h"
#include "base/spelling.h"

namespace tercet::auth {
namespace {

constexpr Duration kReadEvery = 500ms;

bool Same(const Result<std::string>& a, const Result<std::string>& b) {
  return a.has_value() == b.has_value() && (a ? *a == *b : a.error().message == b.error().message);
}

uint32_t CheckOfListed(const std::vector<User>& users) {
  return users.empty() ? KeyringState::kNoUsers : CheckOf(users);
}

uint32_t CheckOfSecret(std::string_view secret_file) {
  std::string check = "tercet secrets";
  for (const std::string& secret : SecretsIn(secret_file)) check = Hmac(Tidy(secret), check);
  return LoadRaw<uint32_t>(check.data()) | 1;
}

}  // namespace

Keyring::Keyring(Runtime& runtime, Given given, const Sources& sources, Task changed)
    : runtime_(runtime),
      given_(std::move(given)),
      sources_(sources),
      changed_(std::move(changed)),
      users_(std::make_shared<Users>(std::vector<User>(), given_.password, given_.read_only_password)),
      secret_check_(CheckOfSecret(given_.secret)),
      secret_file_{.name = "secret file", .read = sources.secret, .take = &Keyring::TakeSecret, .tried = given_.secret},
      users_file_{.name = "users file", .read = sources.users, .take = &Keyring::TakeUsers},
      admins_file_{.name = "admins file", .read = sources.admins, .take = &Keyring::TakeAdmins} {}

Result<> Keyring::Open() {
  for (Watched* file : {&users_file_, &admins_file_}) {
    if (!file->read) continue;
    file->tried = file->read();
    const Result<> taken = file->tried.and_then([&](const std::string& text) { return (this->*file->take)(text); });
    if (!taken) return Fail(Code::kInvalid, fmt::format("the {} can't be used: {}", file->name, taken.error().message));
    ReadLater(*file);
  }
  if (secret_file_.read) ReadLater(secret_file_);
  return {};
}

Result<> Keyring::TakeSecret(const std::string& text) {
  given_.secret = text;
  secret_check_ = CheckOfSecret(text);
  return {};
}

Result<> Keyring::TakeUsers(const std::string& text) {
  return ParseUsers(text, sources_.policy).map([this](std::vector<User> listed) {
    users_ = std::make_shared<Users>(listed, given_.password, given_.read_only_password);
    file_check_ = CheckOfListed(listed);
    std::erase_if(listed, [](const User& user) { return !user.rights.Has(StatusPrivilege()); });
    watchers_check_ = CheckOfListed(listed);
  });
}

Result<> Keyring::TakeAdmins(const std::string& text) {
  return ParseAdmins(text).map([this](std::vector<std::string> admins) {
    std::ranges::sort(admins);
    admins.erase(std::ranges::unique(admins).begin(), admins.end());
    admins_ = std::move(admins);
  });
}

// A file that is being written may end after any line, which would end the other users' connections. So it counts only
// once two readings agree.
void Keyring::ReadLater(Watched& file) {
  runtime_.After(kReadEvery, life_.Bind([this, &file] {
    runtime_.Compute(Pool::kRead, file.read, life_.Bind([this, &file](const Result<std::string>& text) {
      if (Same(std::exchange(file.seen, text), text) && !Same(std::exchange(file.tried, text), text)) Try(file);
      ReadLater(file);
    }));
  }));
}

void Keyring::Try(Watched& file) {
  const Result<> taken = file.tried.and_then([&](const std::string& text) { return (this->*file.take)(text); });
  if (!taken) {
    file.complaint =
        fmt::format("the {} can't be used, so its earlier content holds: {}", file.name, taken.error().message);
    runtime_.Count("auth.reload_failed");
    return runtime_.Log(Severity::kError, file.complaint);
  }
  file.complaint.clear();
  runtime_.Count("auth.reloaded");
  runtime_.Log(Severity::kInfo, fmt::format("the {} has changed, and is in use", file.name));
  changed_();
}

KeyringState Keyring::state() const {
  KeyringState state{.secret_check = secret_check_,
                     .users_check = users_file_.read || !given_.password.empty() ? users_->check() : 0,
                     .file_check = file_check_,
                     .watchers_check = watchers_check_,
                     .admins = admins_,
                     .vetted_under = vetted_under_,
                     .held_with = held_with_};
  for (const Watched* file : {&users_file_, &secret_file_, &admins_file_}) {
    if (state.complaint.empty()) state.complaint = file->complaint;
  }
  return state;
}

void Keyring::Heed(const KeyringVerdict& verdict) {
  vetted_under_ = verdict.vetted_under;
  const bool was_outdated = std::exchange(held_with_, verdict.held_with) != 0;
  if (outdated() == was_outdated) return;
  outdated() ? runtime_.Log(Severity::kError, kOutdatedUsers)
             : runtime_.Log(Severity::kInfo, "this process has the cluster's users now, and lets them in");
  changed_();
}

Keyring::Sight Keyring::MayLook(const Address& from, const Login& login) const {
  // A password is judged even where none is needed, so that it can be tried out.
  if (login.passwords.empty() && sources_.is_local(from)) return Sight::kAllowed;
  const User* user = users()->Admit(login);
  if (user == nullptr || user->rights.nopass) return Sight::kUnknownUser;
  return user->rights.Has(StatusPrivilege()) ? Sight::kAllowed : Sight::kDenied;
}

}  // namespace tercet::auth
