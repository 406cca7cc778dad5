#include "auth/rights.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

namespace tercet::auth {
namespace {

bool Names(std::string_view subject, const Privilege& privilege) {
  if (subject.starts_with('@'))
    return subject == "@all" || std::ranges::count(privilege.categories, subject.substr(1)) > 0;
  return subject == privilege.name || subject == std::string_view(privilege.name).substr(0, privilege.name.find('|'));
}

}  // namespace

Privilege StatusPrivilege() { return {"status", {"admin", "slow", "dangerous"}}; }
Privilege FeedPrivilege() { return {"xread", {"read", "stream", "slow", "blocking"}}; }

Rights AllRights() { return {std::string(kDefaultUser), {"+@all"}, {{"*", true, true}}}; }

std::string KeyPattern::Text() const { return (read == write ? "~" : read ? "%R~" : "%W~") + glob; }

bool Rights::Has(const Privilege& privilege) const {
  const auto last = std::find_if(commands.rbegin(), commands.rend(),
                                 [&privilege](std::string_view rule) { return Names(rule.substr(1), privilege); });
  return last != commands.rend() && last->starts_with('+');
}

std::string Rights::CommandRules() const {
  std::vector<std::string> rules = commands;
  if (rules.empty() || !rules.front().ends_with("@all")) rules.insert(rules.begin(), "-@all");
  return fmt::to_string(fmt::join(rules, " "));
}

std::string Rights::KeyRules() const {
  std::vector<std::string> rules(keys.size());
  std::ranges::transform(keys, rules.begin(), &KeyPattern::Text);
  return fmt::to_string(fmt::join(rules, " "));
}

std::string Rights::Limits() const {
  std::vector<std::string> rules;
  if (scan_rate != 0) rules.push_back(fmt::format("scan-rate={}", scan_rate));
  if (backups_only) rules.emplace_back("backups-only");
  if (versioned_only) rules.emplace_back("versioned-only");
  return fmt::to_string(fmt::join(rules, " "));
}

}  // namespace tercet::auth
