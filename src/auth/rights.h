#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace tercet::auth {

// Those of Redis, so that a rule may name one that is empty here.
inline constexpr auto kCategories = std::to_array<std::string_view>(
    {"keyspace", "read",   "write",       "set",       "sortedset",  "list",        "hash",
     "string",   "bitmap", "hyperloglog", "geo",       "stream",     "pubsub",      "admin",
     "fast",     "slow",   "blocking",    "dangerous", "connection", "transaction", "scripting"});

// What a rule such as +get or -@admin gives or takes.
struct Privilege {
  std::string name;  // Of a command, or such as client|info.
  std::vector<std::string_view> categories;
};

// To see the cluster's status and metrics. No command has this name.
Privilege StatusPrivilege();
// To read the change feed. Only a feed has this command.
Privilege FeedPrivilege();

struct KeyPattern {
  std::string glob;
  bool read = false;
  bool write = false;

  std::string Text() const;
  friend bool operator==(const KeyPattern&, const KeyPattern&) = default;
};

// What one user may do.
struct Rights {
  std::string user;
  std::vector<std::string> commands;  // Rules in lower case. The last that fits decides.
  std::vector<KeyPattern> keys;
  uint64_t scan_rate = 0;  // Bytes a second at each node. Zero: any.
  bool backups_only = false;
  bool nopass = false;          // Any password will do, so a gateway keeps other machines out.
  bool versioned_only = false;  // Its only writes are those that are harmless to repeat.

  bool Has(const Privilege& privilege) const;
  // These three give rules as a users file has them.
  std::string CommandRules() const;
  std::string KeyRules() const;
  std::string Limits() const;
  friend bool operator==(const Rights&, const Rights&) = default;
};

inline constexpr std::string_view kDefaultUser = "default";

Rights AllRights();

}  // namespace tercet::auth
