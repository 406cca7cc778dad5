#include "resp/commands/command_table.h"

#include <fmt/core.h>

#include <array>
#include <vector>

#include "base/check.h"
#include "resp/commands/left_out.h"
#include "resp/commands/privileges.h"

namespace tercet::resp {
namespace {

class Table {
 public:
  Table() {
    uint8_t count = 0;
    // The busiest come first, so that they are found at the first try.
    for (const std::span<const Command> rows : {
             SetCommands(),
             StringCommands(),
             CounterCommands(),
             KeyCommands(),
             ExpiryCommands(),
             ImportCommands(),
             RangeDeletionCommands(),
             ScanCommands(),
             TransactionCommands(),
             ConditionCommands(),
             ConnectionCommands(),
             ServerCommands(),
             AclCommands(),
             SlowLogCommands(),
         }) {
      for (const Command& row : rows) {
        TERCET_CHECK(Find(row.name) == nullptr && count < kMostCommands);
        Command& command = commands_[count] = row;
        command.number = count++;
        command.timed_from_words = command.works_on_range() ? 0 : kManyWords;
        places_[PlaceOf(command.name)] = &command;
        if (!command.name.starts_with("tercet.")) all_.push_back(&command);
      }
    }
  }

  // Those that are meant for clients.
  const std::vector<const Command*>& all() const { return all_; }
  const Command* Find(std::string_view name) const { return name.empty() ? nullptr : places_[PlaceOf(name)]; }

 private:
  static constexpr size_t kPlaces = 512;
  static constexpr uint8_t kManyWords = 128;

  size_t PlaceOf(std::string_view name) const {
    const auto letter = [](char c) { return static_cast<size_t>(c) & 31; };  // The same in both cases.
    size_t place = (letter(name.front()) * 37 + letter(name.back()) + name.size() * 101) % kPlaces;
    while (places_[place] != nullptr && !Is(name, places_[place]->name)) place = (place + 1) % kPlaces;
    return place;
  }

  std::array<Command, kMostCommands> commands_;
  std::vector<const Command*> all_;
  std::array<const Command*, kPlaces> places_{};
};

const Table& Commands() {
  static const Table kTable;
  return kTable;
}

std::string_view FlagOf(Group group) {
  if (group == Group::kWrite) return "write";
  if (group == Group::kRead || group == Group::kScan) return "readonly";
  return group == Group::kLogin ? "no_auth" : "fast";
}

std::string_view HelpGroupOf(Group group) {
  if (group == Group::kWrite || group == Group::kRead) return "string";
  if (group == Group::kScan) return "generic";
  if (group == Group::kTransaction) return "transactions";
  return group == Group::kServer ? "server" : "connection";
}

// The commands that `names` names, with null for an unknown one, or else all.
std::vector<const Command*> Select(Args names) {
  std::vector<const Command*> selected;
  for (const std::string_view name : names) selected.push_back(FindCommand(name));
  return names.empty() ? Commands().all() : selected;
}

// A client that routes by tips would otherwise take one node's count for the cluster's.
void Tips(const Command& command, Reply& reply) {
  if (command.verb != Verb::kDbsize) return reply.Set(0);
  reply.Set(2);
  reply.Bulk("request_policy:all_shards");
  reply.Bulk("response_policy:agg_sum");
}

void Categories(const Command& command, Reply& reply) {
  const auth::Privilege& privilege = AllPrivileges()[PrivilegeOf(command, {})];
  reply.Set(privilege.categories.size());
  for (const std::string_view category : privilege.categories) reply.Status(fmt::format("@{}", category));
}

void Info(Args names, Reply& reply) {
  const std::vector<const Command*> selected = Select(names);
  reply.Array(selected.size());
  for (const Command* command : selected) {
    if (command == nullptr) {
      reply.Null();
      continue;
    }
    const int first_key = command->keys == Keys::kNone ? 0 : 1;
    reply.Array(10);
    reply.Bulk(command->name);
    reply.Integer(command->arity);
    reply.Set(1);
    reply.Status(FlagOf(command->group));
    reply.Integer(first_key);
    reply.Integer(command->many_keys() ? -1 : first_key);
    reply.Integer(static_cast<int64_t>(command->key_step()));
    Categories(*command, reply);
    Tips(*command, reply);
    reply.Set(0);  // Key specifications.
    reply.Set(0);  // Subcommands.
  }
}

void Docs(Args names, Reply& reply) {
  std::vector<const Command*> selected = Select(names);
  std::erase(selected, nullptr);
  reply.Map(selected.size());
  for (const Command* command : selected) {
    reply.Bulk(command->name);
    reply.Map(2);
    reply.Bulk("summary");
    reply.Bulk(command->summary);
    reply.Bulk("group");
    reply.Bulk(HelpGroupOf(command->group));
  }
}

void GetKeys(Args args, Reply& reply) {
  const Command* command = FindCommand(args[0]);
  if (command == nullptr) return reply.Error("ERR Invalid command specified");
  if (command->keys == Keys::kNone) return reply.Error("ERR The command has no key arguments");
  if (!command->Takes(args.size())) return reply.Error("ERR Invalid number of arguments specified for command");
  const size_t end = command->KeysEnd(args.size());
  const size_t step = command->key_step();
  reply.Array((end - 2) / step + 1);
  for (size_t i = 1; i < end; i += step) reply.Bulk(args[i]);
}

}  // namespace

std::span<const Command* const> AllCommands() { return Commands().all(); }

const Command* FindCommand(std::string_view name) { return Commands().Find(name); }

std::string UnknownCommand(Args args) {
  // Libraries look for the first words.
  if (const auto why = WhyLeftOut(args[0]))
    return fmt::format("ERR unknown command '{}': Tercet leaves out {}", args[0], *why);
  std::string quoted;
  for (const std::string_view arg : args.subspan(1)) {
    if (quoted.size() >= 128) break;
    quoted += fmt::format("'{}' ", arg.substr(0, 128 - quoted.size()));
  }
  return fmt::format("ERR unknown command '{}', with args beginning with: {}", Excerpt(args[0]), quoted);
}

std::string UnknownSubcommand(Args args) {
  return fmt::format("ERR unknown subcommand '{}', or wrong number of arguments for it. {} takes: {}", Excerpt(args[1]),
                     args[0], FindCommand(args[0])->summary);
}

std::string WrongArity(std::string_view name) {
  return fmt::format("ERR wrong number of arguments for '{}' command", name);
}

void DescribeCommands(Args args, Reply& reply) {
  if (args.size() == 1) return Info({}, reply);
  const Args rest = args.subspan(2);
  if (Is(args[1], "getkeys") && !rest.empty()) return GetKeys(rest, reply);
  // Each name yields far more bytes than it takes.
  if (rest.size() > 1024) return reply.Error("ERR COMMAND describes at most 1024 names at once");
  if (Is(args[1], "info")) return Info(rest, reply);
  if (Is(args[1], "docs")) return Docs(rest, reply);
  const std::vector<const Command*>& all = Commands().all();
  if (Is(args[1], "count") && rest.empty()) return reply.Integer(std::ssize(all));
  if (!Is(args[1], "list") || !rest.empty()) return reply.Error(UnknownSubcommand(args));
  reply.Array(all.size());
  for (const Command* command : all) reply.Bulk(command->name);
}

}  // namespace tercet::resp
