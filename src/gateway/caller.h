#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "resp/commands/command_table.h"
#include "resp/connection/context.h"
#include "resp/link/slot_table.h"

namespace tercet::gateway {

// A command that the gateway sends in a client's name. It must change nothing, since it may be sent again.
// One that has keys, or is a range inside a tag, goes where the client's own would. Any other goes to `node`, or else
// to a node that may read `shard`, or else any shard, for this client. All wait out trouble as the client's own do, but
// one for a `node` waits only a second, since no failover can help it.
struct Question {
  std::vector<std::string> words;
  std::optional<NodeId> node;
  std::optional<ShardId> shard;
  resp::Protocol protocol = resp::Protocol::kResp2;
};

// A client, as the commands that the gateway answers itself see it. The callbacks never run inside the calls, and are
// dropped if the client goes.
class Caller {
 public:
  virtual ~Caller() = default;

  // All but `permit` may be changed.
  virtual resp::Client& client() = 0;
  virtual const Address& dialled() const = 0;
  // It has no shards until a node has given it to some client's link.
  virtual const resp::SlotTable& slot_table() const = 0;
  // False while its questions wait for it to read earlier replies.
  virtual bool takes_replies() const = 0;
  // Makes the client anonymous.
  virtual void LogOut() = 0;

  // The next two are only for a local task.

  // Has a node check the arguments of AUTH, and sets `permit`. The result is empty, or the error to give the client,
  // whose permit is then as it was.
  virtual void LogIn(std::vector<std::string> login, Callback<std::optional<std::string>> done) = 0;
  // `done` gets the reply, which may be an error that is fit for the client. Several may be under way.
  virtual void Ask(Question question, Callback<Bytes> done) = 0;
};

// The work of a command that needs the cluster. It begins once the connection's earlier commands have their replies,
// and later ones wait until it has given its own. It lives until then, or until the client goes.
using LocalTask = Callback<Callback<resp::Reply>>;

// Answers the commands that name no key, other than MULTI, EXEC and DISCARD. There is one for each thread.
class LocalCommands {
 public:
  virtual ~LocalCommands() = default;

  // The arity is right, and the client may run it. `args` last only for this call, and `caller` as long as the local
  // task.
  virtual std::variant<resp::Reply, LocalTask> Run(const resp::Command& command, resp::Args args, Caller& caller) = 0;
};

}  // namespace tercet::gateway
