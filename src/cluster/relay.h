#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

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

// Neither their effects nor their answers depend on who asks.
constexpr bool MayBeRelayed(std::string_view name) {
  constexpr std::array<std::string_view, 5> kNames = {"log.seal", "log.fetch", "log.reached", "deep.list_files",
                                                      "salvage.recall"};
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
