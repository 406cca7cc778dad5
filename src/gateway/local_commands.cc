#include "gateway/local_commands.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "gateway/key_poll.h"
#include "gateway/walks.h"
#include "peer/process.h"
#include "resp/commands/keyless.h"
#include "resp/commands/topology.h"
#include "resp/connection/scan_commands.h"
#include "runtime/schedule.h"

namespace tercet::gateway {
namespace {

using resp::Args;
using resp::Reply;
using resp::Verb;

// A process of release 0.4.0 never lists its clients, and those of the others must be killed all the same.
constexpr Duration kListsComeWithin = 2500ms;

struct Surroundings {
  Runtime& runtime;
  const Options& options;
  Shared& shared;
  Instant started;
};

// The cluster as the gateway last heard of it.
std::string Summary(const resp::SlotTable& slot_table) {
  const auto count = [&slot_table](Role role, bool up) {
    return std::ranges::count_if(slot_table.nodes,
                                 [=](const auto& node) { return node.role == role && node.up == up; });
  };
  const auto served = std::ranges::count_if(slot_table.shards, [&slot_table](const resp::SlotTable::Shard& shard) {
    const auto owner = std::ranges::lower_bound(slot_table.nodes, shard.owner, {}, &resp::SlotTable::Node::id);
    return owner != slot_table.nodes.end() && owner->id == shard.owner && owner->up;
  });
  return fmt::format(
      "shards:{}\r\nshards_with_owner_up:{}\r\nwrite_nodes_up:{}\r\nwrite_nodes_down:{}\r\nbackups_up:{}\r\n"
      "backups_down:{}\r\ncluster_id:{:016x}\r\n",
      slot_table.shards.size(), served, count(Role::kWrite, true), count(Role::kWrite, false),
      count(Role::kBackup, true), count(Role::kBackup, false), slot_table.cluster_id);
}

// Like Redis, it has no line for a database that is empty.
resp::InfoSections Keyspace(KeyCount count) {
  const std::string line = fmt::format("db0:keys={},expires={},avg_ttl=0\r\n", count.keys, count.expiring);
  return {{"Keyspace", count.keys == 0 ? "" : line}};
}

// The gateway as one client sees it: the only node of a cluster, with every slot.
class Pose final : public resp::Host {
 public:
  Pose(const Surroundings& around, Caller& caller, resp::InfoSections keys = {})
      : around_(around), caller_(caller), keys_(std::move(keys)) {}

  Runtime& runtime() const override { return around_.runtime; }
  bool is_primary() const override { return true; }
  resp::SharedPermit initial_permit() const override { return caller_.client().permit; }  // RESET has logged it out.
  resp::Activity& activity() const override { return around_.shared.activity; }

  resp::Figures figures() const override {
    const Shared& shared = around_.shared;
    return {around_.started, shared.connections, shared.connections_received, shared.commands_received};
  }

  resp::InfoSections own_sections() const override {
    resp::InfoSections sections = around_.shared.usage();
    sections.emplace_back("Tercet", Summary(caller_.slot_table()));
    sections.insert(sections.end(), keys_.begin(), keys_.end());
    return sections;
  }

  // The node's id comes from its address, and so outlasts a restart.
  void DescribeCluster(Args args, Reply& reply) const override {
    const Process self{.node = NodeIdOf(ToString(caller_.dialled()))};
    ClusterMap map{.control = caller_.slot_table().control};
    map.nodes[self.node] = {.process = self, .address = caller_.dialled(), .up = true};
    map.shards.push_back({.active = Placement{.epoch = {1}, .members = {self}}});
    resp::Topology(map, self.node, around_.options.tls).Describe(args, reply);
  }

 private:
  const Surroundings& around_;
  Caller& caller_;
  resp::InfoSections keys_;
};

// A command that outlasts its input.
struct Kept {
  Kept(const resp::Command& command, Args args) : command(command), words(args.begin(), args.end()) {}

  Reply Run(Caller& caller, const Pose& pose, const resp::Verdict& verdict = {}) const {
    const std::vector<std::string_view> args(words.begin(), words.end());
    return resp::RunKeyless(command, args, caller.client(), pose, verdict);
  }

  const resp::Command& command;
  std::vector<std::string> words;
};

// Libraries send a plain INFO on each connection, and must not wait for a count of all keys.
bool NamesKeyspace(Verb verb, Args args) { return verb == Verb::kInfo && resp::NamesSection(args, "keyspace"); }

bool WantsEstimate(Verb verb, Args args) {
  return verb == Verb::kInfo && (resp::WantsEverySection(args) || resp::NamesSection(args, "keycount"));
}

bool IsKill(const resp::Command& command, Args args) { return command.name == "client" && resp::Is(args[1], "kill"); }

LocalTask AskANode(Args args, Caller& caller) {
  Question question{.words = {args.begin(), args.end()}, .protocol = caller.client().protocol};
  return [&caller, question = std::move(question)](Callback<Reply> done) {
    caller.Ask(question, [reply = Reply(question.protocol), done = std::move(done)](const Bytes& encoded) mutable {
      reply.Encoded(encoded);
      done(std::move(reply));
    });
  };
}

class Commands final : public LocalCommands {
 public:
  explicit Commands(const Surroundings& around) : around_(around) {}

  std::variant<Reply, LocalTask> Run(const resp::Command& command, Args args, Caller& caller) override {
    if (resp::IsWalk(command.verb)) return Walk(command.verb, args, caller, around_.shared.cursors);
    if (command.verb == Verb::kDbsize) {
      return counts_.Count(caller, [&caller](KeyCount count) {
        Reply reply(caller.client().protocol);
        reply.Integer(static_cast<int64_t>(count.keys));
        return reply;
      });
    }
    if (NamesKeyspace(command.verb, args)) {
      return counts_.Count(caller, [this, &caller, info = Kept(command, args)](KeyCount count) {
        return info.Run(caller, Pose(around_, caller, Keyspace(count)));
      });
    }
    if (WantsEstimate(command.verb, args)) {
      return EstimateKeys(caller, [this, &caller, info = Kept(command, args)](const resp::KeyEstimate& estimate) {
        return info.Run(caller, Pose(around_, caller, estimate.Sections()));
      });
    }
    if (const auto credential = resp::LoginIn(command, args)) return LogIn(*credential, {command, args}, caller);
    if (resp::NeedsUsers(command, args)) return AskANode(args, caller);
    if (command.verb == Verb::kReset) caller.LogOut();
    if (IsKill(command, args) && roster().known_as_of.get() != Instant::max())
      return KillEverywhere({command, args}, caller);
    return resp::RunKeyless(command, args, caller.client(), Pose(around_, caller));
  }

 private:
  resp::ClientRegistry& roster() const { return around_.shared.activity.roster; }

  // The reply promises that no client which matched at the call has a further command run. So the other processes must
  // first list theirs anew, and then be rid of those.
  LocalTask KillEverywhere(Kept kill, Caller& caller) {
    return [this, &caller, kill = std::move(kill), ticker = std::unique_ptr<Ticker>()](Callback<Reply> done) mutable {
      auto look = [this, &caller, &kill, began = around_.runtime.Now(), reply = std::optional<Reply>(), listed = false,
                   done = std::move(done)]() mutable {
        if (!done) return;
        const Duration waited = around_.runtime.Now() - began;
        if (!reply) {
          listed = roster().known_as_of.get() >= began;
          if (!listed && waited < kListsComeWithin) return;
          reply = kill.Run(caller, Pose(around_, caller));
        }
        const bool pending = roster().pending_kills() > 0;
        if (pending && listed && waited < around_.options.deadline) return;
        if (pending || !listed) {
          reply->Clear();
          reply->Error("UNCERTAIN another process of this gateway may have clients to kill, and does not answer");
        }
        std::exchange(done, nullptr)(std::move(*reply));
      };
      ticker = std::make_unique<Ticker>(around_.runtime, 20ms, std::move(look));
    };
  }

  LocalTask LogIn(const resp::Credential& credential, Kept command, Caller& caller) {
    std::vector<std::string> login;
    if (credential.user) login.emplace_back(*credential.user);
    login.emplace_back(credential.password);
    return [this, &caller, login = std::move(login), command = std::move(command)](Callback<Reply> done) mutable {
      caller.LogIn(std::move(login), [this, &caller, command = std::move(command),
                                      done = std::move(done)](const std::optional<std::string>& error) mutable {
        const resp::Verdict verdict = error ? resp::Verdict{.error = *error} : resp::Verdict{caller.client().permit};
        done(command.Run(caller, Pose(around_, caller), verdict));
      });
    };
  }

  const Surroundings around_;
  KeyCounts counts_{around_.runtime, 2 * around_.options.deadline};
};

}  // namespace

std::unique_ptr<LocalCommands> MakeLocalCommands(Runtime& runtime, const Options& options, Shared& shared) {
  return std::make_unique<Commands>(Surroundings{runtime, options, shared, runtime.Now()});
}

}  // namespace tercet::gateway
