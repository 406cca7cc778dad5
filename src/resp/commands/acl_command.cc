#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <set>

#include "resp/commands/keyless.h"
#include "resp/commands/privileges.h"

namespace tercet::resp {
namespace {

template <class Words>
void List(const Words& words, Reply& reply) {
  reply.Array(words.size());
  for (const std::string_view word : words) reply.Bulk(word);
}

void WhoAmI(const Request& request, Reply& reply) { reply.Bulk(request.client.permit->user()); }

void Categories(const Request& request, Reply& reply) {
  if (request.args.size() == 2) return List(auth::kCategories, reply);
  const std::string_view asked = request.args[2];
  const auto is_asked = [asked](std::string_view category) { return Is(asked, category); };
  if (std::ranges::none_of(auth::kCategories, is_asked)) {
    return reply.Error(fmt::format("ERR Unknown category '{}'", Excerpt(asked)));
  }
  std::vector<std::string_view> names;
  for (const auth::Privilege& privilege : AllPrivileges()) {
    if (std::ranges::any_of(privilege.categories, is_asked)) names.emplace_back(privilege.name);
  }
  List(names, reply);
}

void Names(const Request& request, Reply& reply) {
  std::set<std::string_view> names;
  for (const auth::User& user : request.host.users()->all()) names.insert(user.rights.user);
  List(names, reply);
}

void Lines(const Request& request, Reply& reply) {
  reply.Array(request.host.users()->all().size());
  for (const auth::User& user : request.host.users()->all()) reply.Bulk(user.Line());
}

void Field(std::string_view name, std::string_view value, Reply& reply) {
  reply.Bulk(name);
  reply.Bulk(value);
}

void Field(std::string_view name, uint64_t value, Reply& reply) {
  reply.Bulk(name);
  reply.Integer(static_cast<int64_t>(value));
}

void GetUser(const Request& request, Reply& reply) {
  const auth::User* user = request.host.users()->Find(request.args[2]);
  if (user == nullptr) return reply.Null();
  reply.Map(6);
  reply.Bulk("flags");
  reply.Set(user->rights.nopass ? 2 : 1);
  reply.Bulk(user->on ? "on" : "off");
  if (user->rights.nopass) reply.Bulk("nopass");
  reply.Bulk("passwords");
  reply.Array(user->passwords.size());
  for (const auth::Digest& password : user->passwords) reply.Bulk(auth::ToHex(password));
  Field("commands", user->rights.CommandRules(), reply);
  Field("keys", user->rights.KeyRules(), reply);
  Field("channels", "", reply);
  reply.Bulk("selectors");
  reply.Array(0);
}

void DryRun(const Request& request, Reply& reply) {
  const std::string_view name = request.args[2];
  const Args args = request.args.subspan(3);
  const auth::User* user = request.host.users()->Find(name);
  const Command* command = FindCommand(args[0]);
  if (user == nullptr) return reply.Error(fmt::format("ERR User '{}' not found", Excerpt(name)));
  if (command == nullptr) return reply.Error(fmt::format("ERR Command '{}' not found", Excerpt(args[0])));
  if (!command->Takes(args.size())) return reply.Error(WrongArity(command->name));
  uint64_t steps = 0;
  const std::optional<Denial> denial = Permit(user->rights).Check(*command, args, false, steps);
  if (!denial) return reply.Ok();
  if (denial->error.starts_with("ERR")) return reply.Error(denial->error);
  const bool key = denial->reason == Denial::Reason::kKey;
  reply.Bulk(fmt::format("User {} has no permissions to {} the '{}' {}", name, key ? "access" : "run", denial->object,
                         key ? "key" : "command"));
}

void Show(const DenialLog::Entry& entry, const Request& request, Reply& reply) {
  constexpr auto kReasons = std::to_array<std::string_view>({"command", "key", "auth"});
  const bool hidden = entry.reason == Denial::Reason::kKey && !request.client.permit->MayRead(entry.object);
  const std::string age = fmt::format("{:.3f}", (request.host.runtime().WallClock() - entry.last) / 1.0s);
  reply.Map(10);
  Field("count", entry.count, reply);
  Field("reason", kReasons.at(static_cast<size_t>(entry.reason)), reply);
  Field("context", entry.in_multi ? "multi" : "toplevel", reply);
  Field("object", hidden ? "(a key that you may not read)" : entry.object, reply);
  Field("username", entry.user, reply);
  reply.Bulk("age-seconds");
  reply.protocol() == Protocol::kResp3 ? reply.Encoded(fmt::format(",{}\r\n", age)) : reply.Bulk(age);
  Field("client-info", entry.client, reply);
  Field("entry-id", entry.id, reply);
  Field("timestamp-created", entry.first / 1ms, reply);
  Field("timestamp-last-updated", entry.last / 1ms, reply);
}

void Log(const Request& request, Reply& reply) {
  const std::string_view option = request.args.size() > 2 ? request.args[2] : "10";
  if (Is(option, "reset")) {
    request.host.activity().denials.Clear();
    return reply.Ok();
  }
  const std::optional<int64_t> count = ParseInteger(option);
  if (!count) return reply.Error(kNotAnInteger);
  std::deque<DenialLog::Entry> entries = request.host.activity().denials.Entries();
  entries.resize(std::clamp<int64_t>(*count, 0, std::ssize(entries)));
  reply.Array(entries.size());
  for (const DenialLog::Entry& entry : entries) Show(entry, request, reply);
}

void Change(const Request& /*request*/, Reply& reply) {
  reply.Error("ERR users are changed only in the nodes' --users-file, which they read again by themselves");
}

struct Subcommand {
  std::string_view name;
  size_t least_words;
  size_t most_words;
  void (*answer)(const Request&, Reply&);
  bool needs_users = false;
};

constexpr auto kSubcommands = std::to_array<Subcommand>({
    {"whoami", 2, 2, WhoAmI},
    {"cat", 2, 3, Categories},
    {"log", 2, 3, Log},
    {"users", 2, 2, Names, true},
    {"list", 2, 2, Lines, true},
    {"getuser", 3, 3, GetUser, true},
    {"dryrun", 4, SIZE_MAX, DryRun, true},
    {"setuser", 2, SIZE_MAX, Change},
    {"deluser", 2, SIZE_MAX, Change},
    {"load", 2, SIZE_MAX, Change},
    {"save", 2, SIZE_MAX, Change},
});

const Subcommand* FindSubcommand(std::string_view word) {
  const auto* found =
      std::ranges::find_if(kSubcommands, [word](const Subcommand& each) { return Is(word, each.name); });
  return found == kSubcommands.end() ? nullptr : found;
}

void Acl(const Request& request, Reply& reply) {
  const Subcommand* subcommand = FindSubcommand(request.args[1]);
  if (subcommand == nullptr) return reply.Error(UnknownSubcommand(request.args));
  if (request.args.size() < subcommand->least_words || request.args.size() > subcommand->most_words) {
    return reply.Error(WrongArity(fmt::format("acl|{}", subcommand->name)));
  }
  subcommand->answer(request, reply);
}

// clang-format off
constexpr auto kAclRows = std::to_array<Command>({
    {.name = "acl", .arity = -2, .group = Group::kServer, .answer = Acl,
     .summary = "WHOAMI, USERS, LIST, GETUSER, DRYRUN, CAT or LOG."},
});
// clang-format on

}  // namespace

std::span<const Command> AclCommands() { return kAclRows; }

bool NeedsUsers(const Command& command, Args args) {
  const Subcommand* subcommand = command.answer == Acl ? FindSubcommand(args[1]) : nullptr;
  return subcommand != nullptr && subcommand->needs_users;
}

}  // namespace tercet::resp
