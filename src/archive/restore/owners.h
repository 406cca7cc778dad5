#pragma once

#include <functional>
#include <map>

#include "archive/restore/messages.h"
#include "peer/peers.h"
#include "runtime/schedule.h"

namespace tercet::restore {

using States = std::vector<ShardState>;  // By shard.

// A command's way to the owners of a cluster's shards. It needs no controller, and waits out failovers.
class Owners {
 public:
  // `nodes` are some of the cluster's write nodes.
  Owners(Runtime& runtime, std::vector<Address> nodes, std::string secret);

  Peers& peers() { return peers_; }
  uint64_t cluster_id() const { return cluster_id_; }
  // It soon asks again where the nodes are.
  void DoubtChart() { chart_doubted_ = true; }
  // Why requests are being repeated, if they are.
  std::string trouble() const;

  // Gives the state of every shard. It must come before the other calls, and so no shard changes before every owner has
  // accepted the admin key.
  void Survey(Callback<Result<States>> done, Inspect inspect = {});
  // Repeats `request` until it is answered, refused with kInvalid, or has failed for some minutes. It allows for a
  // slow link that must first carry `bytes_on_the_way`, since a repeat would only add to those.
  template <class Request>
  void Ask(Request request, Callback<Result<ShardState>> done, uint64_t bytes_on_the_way = 0) {
    const ShardId shard = request.shard;
    const Duration timeout = kAnswerTimeout + std::chrono::seconds(bytes_on_the_way / kLeastBytesPerSecond);
    auto send = [this, request = std::move(request), timeout](NodeId owner, Callback<Result<ShardState>> answered) {
      peers_.Call(owner, request, timeout, std::move(answered));
    };
    Try({shard, std::move(send), std::move(done)});
  }
  // Has `ask` make a request of each of `shards`, many at a time. Gives `states` with the answers.
  void AskEach(States states, std::vector<ShardId> shards,
               std::function<void(ShardId, const ShardState&, Callback<Result<ShardState>>)> ask,
               Callback<Result<States>> done);
  void ShiftEach(States states, std::vector<ShardId> shards, Stage to, Callback<Result<States>> done) {
    ShiftEach(std::move(states), std::move(shards), Shift{.to = to}, std::move(done));
  }
  // Fills in the shard and the round.
  void ShiftEach(States states, std::vector<ShardId> shards, const Shift& shift, Callback<Result<States>> done);

 private:
  static constexpr Duration kAnswerTimeout = 3s;
  static constexpr uint64_t kLeastBytesPerSecond = kMiB;

  struct Errand {
    ShardId shard = 0;
    Callback<NodeId, Callback<Result<ShardState>>> send;
    Callback<Result<ShardState>> done;
    Duration failed_for{};
  };

  // How long to wait before the next try, unless there is to be none.
  Result<Duration> PauseAfter(std::string failure, Instant sent, Duration& failed_for);
  void Try(Errand errand);
  void FetchChart(Callback<Result<>> done);
  void FetchFirstChart(Duration failed_for, Callback<Result<>> done);

  Runtime& runtime_;
  Peers peers_;
  std::vector<Address> informants_;
  size_t informant_ = 0;
  std::map<NodeId, Address> addresses_;
  std::vector<NodeId> owners_;
  uint64_t cluster_id_ = 0;
  std::string trouble_;
  Instant troubled_at_;
  bool chart_doubted_ = false;
  Ticker ticker_;
  Lifetime life_;
};

// The shards whose state passes `test`.
template <class Test>
std::vector<ShardId> ShardsWhere(const States& states, const Test& test) {
  std::vector<ShardId> shards;
  for (ShardId shard = 0; shard < states.size(); ++shard) {
    if (test(states[shard].restoration)) shards.push_back(shard);
  }
  return shards;
}

}  // namespace tercet::restore
