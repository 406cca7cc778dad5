#pragma once

#include "auth/keyring.h"
#include "cli/flags/command.h"

// The flags of a server that name the files which it reads again while it runs.
namespace tercet::cli {

Value ClusterSecretFile(std::string& secret, auth::Sources& sources);
Flag SecretFileFlag(std::string& secret, auth::Sources& sources);
Flag UsersFileFlag(
    auth::Sources& sources,
    std::string help = "Users and their rights, as lines of a Redis ACL file. It may change at any time.");
Flag ReadOnlyPasswordFlag(std::string& password);
Flag AdminsFileFlag(auth::Sources& sources);
// Sets what depends on the address.
void GuardPort(const Address& listen, auth::Sources& sources);
Result<> CheckPasswordsDiffer(const std::string& password, const std::string& read_only_password);
// Fails if strangers could reach `listen`, and would not be asked to log in.
Result<> RequireLogin(const Address& listen, const std::string& password, const auth::Sources& sources);

// For an admin command.
Value AdminKeyFile(std::string& key);
// Leaves `key` alone if this user can't read such a file.
Result<> FindAdminKey(const std::string& secret_file, std::string& key);
std::string AdminKeyBeside(const std::string& secret_file);

// For a client.
Flag UserFlag(std::string& user);

}  // namespace tercet::cli
