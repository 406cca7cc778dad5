#include "resp/connection/permits.h"

namespace tercet::resp {

Verdict Permits::Judge(const Credential& credential, Runtime& runtime) {
  if (!credential.user && For({})) {
    return {.error =
                "ERR AUTH <password> called without any password configured for the default user. Are you sure your "
                "configuration is correct?"};
  }
  if (SharedPermit permit = For({credential.user, credential.password})) return {std::move(permit)};
  runtime.Count("resp.wrong_password");
  return {.error = "WRONGPASS invalid username-password pair or user is disabled."};
}

}  // namespace tercet::resp
