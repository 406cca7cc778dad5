#include "auth/users.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <algorithm>

#include "base/raw.h"
#include "base/spelling.h"

namespace tercet::auth {
namespace {

std::string_view NameOf(const User& user) { return user.rights.user; }

Rights ReadOnlyRights() {
  return {std::string(kDefaultUser), {"+@all", "-@write", "-@admin", "+config|get", "+role", "+status"}, {{"*", true}}};
}

}  // namespace

Digest DigestOf(std::string_view text) {
  Digest digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return digest;
}

std::string ToHex(const Digest& digest) { return fmt::format("{:02x}", fmt::join(digest, "")); }

Login::Login(std::optional<std::string_view> user, std::string_view password)
    : user(Tidy(user.value_or(kDefaultUser).substr(0, kMaxSecretBytes))) {
  if (password.size() <= kMaxSecretBytes) passwords = {DigestOf(password), DigestOf(Tidy(password))};
}

std::string User::Line() const {
  std::vector<std::string> words = {"user", rights.user, on ? "on" : "off", rights.nopass ? "nopass" : ""};
  for (const Digest& password : passwords) words.push_back("#" + ToHex(password));
  words.insert(words.end(), {rights.KeyRules(), rights.CommandRules(), rights.Limits()});
  std::erase(words, "");
  return fmt::to_string(fmt::join(words, " "));
}

uint32_t CheckOf(std::vector<User> users) {
  std::ranges::stable_sort(users, {}, NameOf);
  std::string lines;
  for (const User& user : users) lines += user.Line() + '\n';
  return LoadRaw<uint32_t>(reinterpret_cast<const char*>(DigestOf(lines).data())) | 1;
}

Users::Users(std::vector<User> listed, std::string_view password, std::string_view read_only_password)
    : users_(std::move(listed)) {
  if (std::ranges::count(users_, kDefaultUser, NameOf) == 0) {
    for (const auto& [text, rights] : {std::pair(password, AllRights()), {read_only_password, ReadOnlyRights()}}) {
      if (!text.empty()) users_.push_back({.rights = rights, .on = true, .passwords = {DigestOf(Tidy(text))}});
    }
    if (users_.empty()) users_.emplace_back(User{.rights = AllRights(), .on = true}).rights.nopass = true;
  }
  std::ranges::stable_sort(users_, {}, NameOf);
  check_ = CheckOf(users_);
}

Users Users::Withheld() {
  Users nobody;
  nobody.users_.clear();
  return nobody;
}

const User* Users::Find(std::string_view name) const {
  const auto named = std::ranges::equal_range(users_, name, {}, NameOf);
  return named.empty() ? nullptr : &named.front();
}

// Digests are compared, so that the time taken tells neither a password's prefix nor its length.
const User* Users::Admit(const Login& login) const {
  const auto same = [](const Digest& a, const Digest& b) { return CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0; };
  for (const User& user : std::ranges::equal_range(users_, std::string_view(login.user), {}, NameOf)) {
    const bool known = std::ranges::find_first_of(user.passwords, login.passwords, same) != user.passwords.end();
    if (user.on && (user.rights.nopass || known)) return &user;
  }
  return nullptr;
}

}  // namespace tercet::auth
