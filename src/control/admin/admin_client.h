#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/verify.h"
#include "control/admin/admin_messages.h"
#include "peer/peers.h"

namespace tercet {

// An operator's requests to whichever controller leads. Each keeps looking for the leader for a few seconds.
class AdminClient {
 public:
  AdminClient(Runtime& runtime, std::vector<Address> controllers, std::string secret);
  ~AdminClient();

  // Before the first request. See Peers::SetAdminKey.
  void SetAdminKey(std::string key);

  // The document that `tercet status --json` prints. `as_order` is as in AdminRequest.
  void Status(Callback<Result<std::string>> done, bool as_order = false);

  struct Removal {
    bool finished = false;  // The node is forgotten, and can be switched off.
    std::string progress;
  };
  // Starts to drain a node, or says how far that has come: repeat it until it has finished. Fails with kInvalid if
  // there is no such node, or if removing it would break a promise.
  void Remove(std::string name, Callback<Result<Removal>> done);

  struct Salvaged {
    bool all_freed = false;
    std::string report;  // What each stuck shard may lose, and whether it goes on.
  };
  // Lets stuck shards go on. While it waits for leases, it tells `waiting` why, a few times a second.
  void Salvage(
      control::SalvageOptions options, Callback<Result<Salvaged>> done,
      Callback<const std::string&> waiting = [](const std::string&) {});
  // The same, but the shards count as freed only once they serve. It waits up to a minute for that.
  void SalvageAndCheck(control::SalvageOptions options, Callback<Result<Salvaged>> done,
                       Callback<const std::string&> waiting);

  // Raises the cluster's version to the newest that every process speaks. The text says what the version then is.
  // Fails with kInvalid if some processes are ready for a later one and others are not.
  void Upgrade(Callback<Result<std::string>> done);

  void BuildOf(const Address& controller, Callback<Result<Build>> done);

  // Creates a cluster of the nodes that have reported, unless there is one. The text says which it was.
  // Waits for that many `nodes`, or with zero for a pause in their arrivals.
  void Create(uint32_t nodes, Callback<Result<std::string>> done);

  // Asks the holder at `node` itself. Starts the check `id` of its deep files, or says how far that has come.
  void Verify(const Address& node, uint64_t id, Callback<Result<VerifyProgress>> done);

  // These two take any request that is answered by an AdminReply. They repeat it until the reply says that it has
  // finished, and give its text. Insist is for short operations, and gives up after half a minute.
  template <class Request>
  void Insist(const Request& request, Callback<Result<std::string>> done) {
    Repeat(SenderOf(request), std::move(done));
  }
  // Follow waits for as long as it takes, also through a minute with no leader. It tells `progress` of each new state,
  // at most once a second.
  template <class Request>
  void Follow(const Request& request, Callback<const std::string&> progress, Callback<Result<std::string>> done) {
    Watch(SenderOf(request), std::move(progress), std::move(done));
  }

 private:
  class Impl;
  using Sender = std::function<void(Peers&, NodeId to, Duration timeout, Callback<Result<control::AdminReply>>)>;

  template <class Request>
  static Sender SenderOf(const Request& request) {
    return [request](Peers& peers, NodeId to, Duration timeout, Callback<Result<control::AdminReply>> done) {
      peers.Call(to, request, timeout, std::move(done));
    };
  }
  void Repeat(const Sender& request, Callback<Result<std::string>> done);
  void Watch(Sender request, Callback<const std::string&> progress, Callback<Result<std::string>> done);

  std::unique_ptr<Impl> impl_;
};

}  // namespace tercet
