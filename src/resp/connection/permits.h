#pragma once

#include <memory>
#include <vector>

#include "auth/users.h"
#include "resp/commands/keyless.h"

namespace tercet::resp {

// A process's users. Each gets its permit when it first logs in.
class Permits {
 public:
  explicit Permits(std::shared_ptr<const auth::Users> users)
      : users_(std::move(users)), permits_(users_->all().size()) {}

  const auth::Users& users() const { return *users_; }

  SharedPermit For(const auth::Login& login) {
    const auth::User* user = users_->Admit(login);
    if (user == nullptr) return nullptr;
    SharedPermit& permit = permits_[user - users_->all().data()];
    if (!permit) permit = std::make_shared<Permit>(user->rights);
    return permit;
  }
  Verdict Judge(const Credential& credential, Runtime& runtime);

 private:
  std::shared_ptr<const auth::Users> users_;
  std::vector<SharedPermit> permits_;
};

}  // namespace tercet::resp
