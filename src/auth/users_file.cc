#include "auth/users_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/case_conv.hpp>
#include <iterator>
#include <map>
#include <sstream>

#include "base/quantity.h"
#include "base/spelling.h"

namespace tercet::auth {
namespace {

constexpr size_t kMaxNameBytes = 128;
// Every key of a command is matched against the patterns, and the rules go to each gateway.
constexpr size_t kMaxLineBytes = 16 * kKiB;
constexpr uint64_t kLeastScanRate = 1000;
constexpr std::string_view kScanRate = "scan-rate=";

tl::unexpected<Error> Wrong(std::string why) { return Fail(Code::kInvalid, std::move(why)); }

Result<> AddPassword(User& user, std::string_view rule) {
  const std::string_view text = rule.substr(1);
  Digest digest{};
  if (rule.starts_with('>')) {
    if (Tidy(text).empty() || text.size() > kMaxSecretBytes)
      return Wrong("a password of 1 to 4096 bytes must follow >");
    digest = DigestOf(Tidy(text));
  } else if (text.size() == 2 * digest.size() && text.find_first_not_of("0123456789abcdefABCDEF") == text.npos) {
    boost::algorithm::unhex(text, digest.begin());
  } else {
    return Wrong("the 64 hexadecimal digits of a SHA-256 must follow #; a comment needs a line of its own");
  }
  user.rights.nopass = false;
  if (std::ranges::count(user.passwords, digest) == 0) user.passwords.push_back(digest);
  return {};
}

Result<> AddKeys(Rights& rights, std::string_view rule) {
  const size_t tilde = rule.find('~');
  const std::string use = boost::to_lower_copy(std::string(rule.substr(0, tilde)));
  const bool both = use.empty() || use == "%rw" || use == "%wr";
  if (tilde >= rule.size() - 1 || (!both && use != "%r" && use != "%w")) {
    return Wrong("keys are given as ~PATTERN, %R~PATTERN or %W~PATTERN");
  }
  const std::string_view glob = rule.substr(tilde + 1);
  auto pattern = std::ranges::find(rights.keys, glob, &KeyPattern::glob);
  if (pattern == rights.keys.end()) pattern = rights.keys.insert(pattern, {std::string(glob)});
  pattern->read |= use != "%w";
  pattern->write |= use != "%r";
  return {};
}

Result<> AddCommands(Rights& rights, const std::string& rule, const UsersPolicy& policy) {
  const std::string_view subject = std::string_view(rule).substr(1);
  if (subject == "@all") {
    rights.commands.clear();
  } else if (subject.starts_with('@') && std::ranges::count(kCategories, subject.substr(1)) == 0) {
    return Wrong("there is no such category; ACL CAT lists them");
  } else if (!subject.starts_with('@') && !policy.is_privilege(subject)) {
    return Wrong("Tercet has no such command; a password is given with >, and taken away by deleting it");
  }
  std::erase_if(rights.commands, [subject](std::string_view earlier) { return earlier.substr(1) == subject; });
  rights.commands.push_back(rule);
  return {};
}

Result<> Apply(User& user, const std::string& rule, const UsersPolicy& policy) {
  const std::string word = boost::to_lower_copy(rule);
  if (word.starts_with('>') || word.starts_with('#')) return AddPassword(user, rule);
  if (word.starts_with('~') || word.starts_with('%')) return AddKeys(user.rights, rule);
  if (word.starts_with('+') || word.starts_with('-')) return AddCommands(user.rights, word, policy);
  if (word == "allkeys") return AddKeys(user.rights, "~*");
  if (word == "allcommands") return AddCommands(user.rights, "+@all", policy);
  if (word == "nocommands") return AddCommands(user.rights, "-@all", policy);
  if (word == "on" || word == "off") {
    user.on = word == "on";
  } else if (word == "nopass") {
    user.rights.nopass = true;
    user.passwords.clear();
  } else if (word == "backups-only") {
    user.rights.backups_only = true;
  } else if (word == "versioned-only") {
    user.rights.versioned_only = true;
  } else if (word.starts_with(kScanRate)) {
    user.rights.scan_rate = ParseSize(word.substr(kScanRate.size(), word.rfind("/s") - kScanRate.size())).value_or(0);
    if (user.rights.scan_rate < kLeastScanRate) return Wrong("expected 1kB a second or more, as in scan-rate=20MiB");
  } else if (word.starts_with('&') || word == "allchannels" || word == "resetchannels") {
    return Wrong("Tercet has no channels, so take this rule out");
  } else {
    return Wrong(
        "expected on, off, >PASSWORD, #HASH, nopass, ~PATTERN, %R~PATTERN, %W~PATTERN, + or - with a command or a "
        "@category, scan-rate=SIZE, backups-only or versioned-only");
  }
  return {};
}

// An error goes on from "line N".
Result<User> ParseLine(const std::string& line, const UsersPolicy& policy) {
  if (line.size() > kMaxLineBytes) return Wrong(" is longer than 16 KiB");
  if (const std::string odd = Oddity(line); !odd.empty()) return Wrong(" has " + odd);
  std::istringstream stream(line);
  const std::vector<std::string> words(std::istream_iterator<std::string>(stream), {});
  if (words.size() < 2 || boost::to_lower_copy(words[0]) != "user" || words[1].find_first_of(">#") == 0) {
    return Wrong(" must begin with `user NAME`");
  }
  User user{.rights = {.user = Tidy(words[1])}};
  if (user.rights.user.empty() || user.rights.user.size() > kMaxNameBytes) return Wrong(": a name has 1 to 128 bytes");
  for (size_t i = 2; i < words.size(); ++i) {
    if (const Result<> applied = Apply(user, words[i], policy); !applied) {
      return Wrong(fmt::format(", word {}: {}", i + 1, applied.error().message));
    }
  }
  if (user.on && user.rights.nopass && !policy.allows_nopass) {
    return Wrong(": a process that listens beyond loopback takes no nopass; give the user a password, or turn it off");
  }
  return user;
}

}  // namespace

Result<std::vector<User>> ParseUsers(std::string_view text, const UsersPolicy& policy) {
  if (text.starts_with(kUtf8Mark)) text.remove_prefix(kUtf8Mark.size());
  std::vector<User> users;
  std::map<std::string, size_t> lines;  // By user.
  std::istringstream stream{std::string(text)};
  size_t number = 0;
  for (std::string line; std::getline(stream, line);) {
    ++number;
    line.erase(line.find_last_not_of(" \t\r") + 1);
    line.erase(0, line.find_first_not_of(" \t"));
    if (line.empty() || (line.starts_with('#') && line.find('\r') == std::string::npos)) continue;
    Result<User> user = ParseLine(line, policy);
    if (!user) return Wrong(fmt::format("line {}{}", number, user.error().message));
    if (const auto [first, added] = lines.emplace(user->rights.user, number); !added) {
      return Wrong(fmt::format("line {} names the same user as line {}", number, first->second));
    }
    users.push_back(std::move(*user));
  }
  if (users.empty()) return Wrong("no line names a user, as in `user NAME on >PASSWORD ~* +@all`");
  return users;
}

}  // namespace tercet::auth
