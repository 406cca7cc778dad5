#include "cli/flags/keyring_flags.h"

#include <fmt/core.h>
#include <unistd.h>

#include <filesystem>

#include "base/admin_key.h"
#include "base/secrets.h"
#include "base/spelling.h"
#include "cli/flags/exposure.h"
#include "cli/flags/values.h"
#include "posix/whole_file.h"
#include "resp/commands/privileges.h"

namespace tercet::cli {
namespace {

// A pipe gives its content only once.
bool CanBeReadAgain(std::string_view path) {
  std::error_code unknown;
  return std::filesystem::is_regular_file(path, unknown);
}

Result<std::string> ReadSecrets(std::string_view path) {
  std::string text;
  if (auto read = SecretFile(text).take(path); !read) return Fail(read.error());
  if (!OnlyAccepts(text)) return text;
  return Fail(Code::kInvalid, fmt::format("{} needs a line with the secret to use, beside those to accept", path));
}

// Sets `file` to read the path, and gives its content.
Result<std::string> Follow(std::string_view path, auth::Sources::File& file) {
  file = [path = std::string(path)] { return ReadWholeFile(path, auth::kMaxUsersFileBytes); };
  Result<std::string> text = file();
  if (!CanBeReadAgain(path)) file = [text] { return text; };
  return text;
}

template <class T>
Result<> CheckParsed(std::string_view path, const Result<T>& parsed) {
  return parsed ? Result<>() : Fail(Code::kInvalid, fmt::format("{}: {}", path, parsed.error().message));
}

}  // namespace

Value ClusterSecretFile(std::string& secret, auth::Sources& sources) {
  const auto take = [&secret, &sources](std::string_view path) {
    if (CanBeReadAgain(path)) {
      sources.secret = [path = std::string(path)] { return ReadSecrets(path); };
    }
    return ReadSecrets(path).map([&secret](std::string text) { secret = std::move(text); });
  };
  return {.kind = "FILE", .take = take, .verbatim = true};
}

Flag SecretFileFlag(std::string& secret, auth::Sources& sources) {
  return {"--secret-file", ClusterSecretFile(secret, sources),
          "The cluster's secret. Needed to listen beyond loopback. It may change at any time."};
}

Flag UsersFileFlag(auth::Sources& sources, std::string help) {
  const auto take = [&sources](std::string_view path) -> Result<> {
    sources.policy.is_privilege = resp::IsPrivilege;
    return Follow(path, sources.users).and_then([&](const std::string& text) {
      return CheckParsed(path, auth::ParseUsers(text, sources.policy));
    });
  };
  return {"--users-file", {.kind = "FILE", .take = take, .verbatim = true}, std::move(help)};
}

Flag AdminsFileFlag(auth::Sources& sources) {
  const auto take = [&sources](std::string_view path) {
    return Follow(path, sources.admins).and_then([&](const std::string& text) {
      return CheckParsed(path, ParseAdmins(text));
    });
  };
  return {"--admins-file",
          {.kind = "FILE", .take = take, .verbatim = true},
          "The public keys of those who may give orders. Without it, the secret is enough. It may change at any time."};
}

Value AdminKeyFile(std::string& key) {
  const auto take = [&key](std::string_view path) {
    std::string pem;
    return SecretFile(pem).take(path).and_then([&] {
      return CheckParsed(path, ParseAdminKey(pem).map([&key](std::string parsed) { key = std::move(parsed); }));
    });
  };
  return {.kind = "FILE", .take = take, .verbatim = true};
}

std::string AdminKeyBeside(const std::string& secret_file) {
  return std::filesystem::path(secret_file).replace_filename("admin.key");
}

Result<> FindAdminKey(const std::string& secret_file, std::string& key) {
  const std::string path = AdminKeyBeside(secret_file);
  return access(path.c_str(), R_OK) == 0 ? AdminKeyFile(key).take(path) : Result<>();
}

Flag ReadOnlyPasswordFlag(std::string& password) {
  return {"--read-only-password-file", SecretFile(password), "A password that allows only reads."};
}

Result<> CheckPasswordsDiffer(const std::string& password, const std::string& read_only_password) {
  if (read_only_password.empty() || (!password.empty() && Tidy(password) != Tidy(read_only_password))) return {};
  return Fail(Code::kUsage, "--read-only-password-file needs a --password-file with a different password");
}

Result<> RequireLogin(const Address& listen, const std::string& password, const auth::Sources& sources) {
  return sources.users ? Result<>() : RequireBeyondLoopback(listen, password, "--password-file FILE or --users-file");
}

void GuardPort(const Address& listen, auth::Sources& sources) {
  sources.policy.allows_nopass = IsLoopback(listen.host);
  sources.is_local = [](const Address& from) { return IsLoopback(from.host); };
}

Flag UserFlag(std::string& user) {
  return {"--user", Text(user, "NAME"), "The user whose password is in --password-file. Default: default."};
}

}  // namespace tercet::cli
