#include "resp/commands/privileges.h"
#include "resp/commands/known_scripts.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <ranges>

#include "resp/commands/command_table.h"

namespace tercet::resp {
namespace {

// A command's group says whether it is in @read, @write, @connection or @transaction. The rest follows Valkey.

// Any other command on keys is in @string.
constexpr std::string_view kKeyspace =
    "del unlink exists type touch expire pexpire expireat pexpireat ttl pttl expiretime pexpiretime persist scan "
    "dbsize "
    "delifnewer getversion delprefix delrange countprefix";
// Any other is in @slow.
constexpr std::string_view kFast =
    "get mget strlen getset getdel getex setnx append incr incrby decr decrby incrbyfloat unlink delifeq exists type "
    "touch expire pexpire expireat pexpireat ttl pttl expiretime pexpiretime persist getversion dbsize multi discard "
    "watch unwatch auth hello quit reset ping echo select asking readonly readwrite time role";
// Any other of Group::kServer is in @admin and @dangerous.
constexpr std::string_view kHarmless = "cluster command time info acl|whoami acl|cat";
constexpr std::string_view kAlsoAdmin = "client|list client|kill";
constexpr std::string_view kSubcommandNames =
    "client|id client|info client|getname client|setname client|setinfo client|list client|kill cluster|slots "
    "cluster|shards cluster|nodes cluster|info cluster|myid cluster|keyslot command|count command|list command|info "
    "command|docs command|getkeys config|get acl|whoami acl|cat acl|users acl|list acl|getuser acl|dryrun "
    "acl|log config|set slowlog|get slowlog|len slowlog|reset";

// As in Valkey, these need no right to read, since they show no more of a key than that it exists, its length or its
// version. Any other command on keys does.
constexpr std::string_view kBlind =
    "set setex psetex mset setnx msetnx append setrange import del unlink delifnewer delprefix delrange expire pexpire "
    "expireat pexpireat persist exists type touch strlen getversion watch";

// Commands that take the right of another. They are how a gateway asks for its clients' SCAN and DBSIZE, and how
// `tercet delete` deletes the keys that are absent.
using Form = std::pair<std::string_view, std::string_view>;
constexpr Form kForms[] = {{"scanfrom", "scan"}, {"countfrom", "dbsize"}, {"willdel", "del"}, {kAddIfLive, "incrby"}};

std::vector<std::string_view> WordsOf(std::string_view list) {
  std::vector<std::string_view> words;
  for (const auto word : std::views::split(list, ' ')) words.emplace_back(word.begin(), word.end());
  return words;
}

std::vector<std::string_view> CategoriesOf(const Command& command, std::string_view name) {
  const auto in = [&](std::string_view list) {
    return std::ranges::any_of(WordsOf(list), [&](auto word) { return word == name || word == command.name; });
  };
  std::vector<std::string_view> categories;
  switch (command.group) {
    case Group::kWrite:
    case Group::kRead:
    case Group::kScan:
      categories = {command.group == Group::kWrite ? "write" : "read", in(kKeyspace) ? "keyspace" : "string"};
      break;
    case Group::kTransaction:
      categories = {"transaction"};
      break;
    case Group::kLogin:
    case Group::kConnection:
      categories = {"connection"};
      break;
    case Group::kServer:
      if (command.name == "command") categories = {"connection"};
      if (command.name == "info") categories = {"dangerous"};
  }
  if (in(kAlsoAdmin) || (command.group == Group::kServer && !in(kHarmless))) {
    categories.insert(categories.end(), {"admin", "dangerous"});
  }
  categories.emplace_back(in(kFast) ? "fast" : "slow");
  return categories;
}

class PrivilegeTable {
 public:
  PrivilegeTable() {
    for (const Command* command : AllCommands()) {
      if (std::ranges::count(kForms, command->name, &Form::first) == 0) Add(*command);
    }
    for (const auto& [form, name] : kForms) {
      places_.emplace(FindCommand(form), size_t{places_.at(FindCommand(name))});
    }
  }

  std::span<const CommandPrivilege> all() const { return all_; }

  size_t Find(const Command& command, Args args) const {
    const size_t own = places_.at(
        command.guard == nullptr ? &command : FindCommand(command.verb == Verb::kCondition ? "exec" : "watch"));
    for (size_t place = own + 1; args.size() > 1 && place < all_.size() && all_[place].command == &command; ++place) {
      if (Is(args[1], all_[place].subcommand)) return place;
    }
    return own;
  }

 private:
  void Add(const Command& command) {
    places_[&command] = all_.size();
    all_.push_back({{std::string(command.name), CategoriesOf(command, command.name)},
                    &command,
                    {},
                    std::ranges::count(WordsOf(kBlind), command.name) == 0});
    for (const std::string_view name : WordsOf(kSubcommandNames)) {
      const size_t bar = name.find('|');
      if (name.substr(0, bar) != command.name) continue;
      all_.push_back({{std::string(name), CategoriesOf(command, name)}, &command, name.substr(bar + 1)});
    }
  }

  std::vector<CommandPrivilege> all_;
  boost::unordered_flat_map<const Command*, size_t> places_;
};

const PrivilegeTable& Privileges() {
  static const PrivilegeTable kTable;
  return kTable;
}

}  // namespace

std::span<const CommandPrivilege> AllPrivileges() { return Privileges().all(); }

size_t PrivilegeOf(const Command& command, Args args) { return Privileges().Find(command, args); }

bool IsPrivilege(std::string_view name) {
  return name == auth::StatusPrivilege().name || name == auth::FeedPrivilege().name ||
         std::ranges::count(AllPrivileges(), name, &auth::Privilege::name) > 0;
}

}  // namespace tercet::resp
