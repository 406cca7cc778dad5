#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

#include "cluster/cluster_map.h"
#include "peer/peers.h"

namespace tercet {

// From a node to the leading controller: put this question to another that the node can't reach, and pass on its
// answer. A node that the leader hears counts as up, and a shard never goes on without the word of one that is up.
struct RelayQuestion {
  static constexpr std::string_view kName = "control.relay_question";
  using Reply = Bytes;

  NodeId to{};
  std::string name;  // The question's kName.
  Bytes question;
};

// Their receivers take the controller for the asker, which does no harm with these.
constexpr bool MayBeRelayed(std::string_view name) {
  constexpr auto kNames = std::to_array<std::string_view>({"log.seal", "log.fetch", "log.reached", "log.standing",
                                                           "deep.ask_release", "deep.list_files", "salvage.recall"});
  return std::ranges::count(kNames, name) > 0;
}

// Records must not hold up the reports by which the leader knows that both nodes are up.
constexpr Lane LaneOfRelayed(std::string_view name) { return name == "log.fetch" ? Lane::kBulk : Lane::kLive; }

// As Peers::Call. Every failure is kTimeout, since the leader's own must not pass for the other node's.
template <class M>
void CallThroughLeader(Peers& peers, NodeId leader, NodeId to, const M& question, Duration timeout,
                       Callback<Result<typename M::Reply>> done) {
  static_assert(MayBeRelayed(M::kName));
  peers.Call(
      leader, RelayQuestion{to, std::string(M::kName), Bytes(Encode(question))}, timeout,
      [done = std::move(done)](const Result<Bytes>& reply) mutable {
        if (!reply) return done(Fail(Code::kTimeout, reply.error().message));
        done(Decode<typename M::Reply>(*reply));
      },
      LaneOfRelayed(M::kName));
}

// As Peers::Call, but if a node that is up proves to be out of reach, it asks once more through the leader.
template <class M>
void CallOrRelay(Peers& peers, const ClusterMap& map, NodeId to, const M& question, Duration timeout,
                 Callback<Result<typename M::Reply>> done) {
  const NodeInfo* node = map.Find(to);
  if (node == nullptr || !node->up || map.leader == NodeId{}) return peers.Call(to, question, timeout, std::move(done));
  peers.Call(to, question, timeout,
             [&peers, leader = map.leader, to, question, timeout,
              done = std::move(done)](Result<typename M::Reply> reply) mutable {
               if (reply || peers.SuspectedFor(to) < 2s) return done(std::move(reply));
               CallThroughLeader(peers, leader, to, question, timeout, std::move(done));
             });
}

inline void ServeRelayedQuestions(Runtime& runtime, Peers& peers) {
  peers.Serve<RelayQuestion>(
      [&runtime, &peers](const Process&, const RelayQuestion& ask, Responder<RelayQuestion> respond) {
        if (!MayBeRelayed(ask.name) || runtime.Chaos("control.relay_refused"))
          return respond(Fail(Code::kInvalid, "a controller does not relay this question"));
        if (peers.Suspected(ask.to)) return respond(Fail(Code::kUnavailable, "the controller can't reach it either"));
        peers.CallBytes(ask.to, LaneOfRelayed(ask.name), TypeNamed(ask.name), ask.question, 30s,
                        [respond = std::move(respond)](const Result<Bytes>& reply) mutable { respond(reply); });
      });
}

}  // namespace tercet
