#pragma once

// The Ed25519 keys by which operators give orders. Servers have only the public halves, so nothing on their machines
// is enough to give one. In memory each half is its 32 bytes, and in files it is PEM.

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace tercet {

struct AdminKeyFiles {
  std::string key;
  std::string admins;
};

AdminKeyFiles NewAdminKey();
Result<std::string> ParseAdminKey(std::string_view pem);
// One public key or more.
Result<std::vector<std::string>> ParseAdmins(std::string_view pem);

// The public half, and then the signature.
std::string SignAsAdmin(std::string_view key, std::string_view text);
// The public half, or nothing if `proof` is not what SignAsAdmin gives for this text.
std::string SignerOf(std::string_view proof, std::string_view text);

}  // namespace tercet
