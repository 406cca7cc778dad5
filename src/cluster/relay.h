#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

#include "peer/peers.h"

namespace tercet {

// From a node to the leading controller: put this question to a holder that the node can't reach, and pass on its
// answer. A holder that the leader hears counts as up, and a shard never goes on without the word of one that is up.
struct RelayQuestion {
  static constexpr std::string_view kName = "control.relay_question";
  using Reply = Bytes;

  NodeId to{};
  std::string name;  // The question's kName.
  Bytes question;
};

// These change nothing, and their answers do not depend on who asks.
constexpr bool MayBeRelayed(std::string_view name) {
  constexpr std::array<std::string_view, 3> kNames = {"log.reached", "deep.list_files", "salvage.recall"};
  return std::ranges::count(kNames, name) > 0;
}

// As Peers::Call. Every failure is kTimeout, since the leader's own must not pass for the holder's.
template <class M>
void CallThroughLeader(Peers& peers, NodeId leader, NodeId to, const M& question, Duration timeout,
                       Callback<Result<typename M::Reply>> done) {
  static_assert(MayBeRelayed(M::kName));
  peers.Call(leader, RelayQuestion{to, std::string(M::kName), Bytes(Encode(question))}, timeout,
             [done = std::move(done)](const Result<Bytes>& reply) mutable {
               if (!reply) return done(Fail(Code::kTimeout, reply.error().message));
               done(Decode<typename M::Reply>(*reply));
             });
}

inline void ServeRelayedQuestions(Runtime& runtime, Peers& peers) {
  peers.Serve<RelayQuestion>(
      [&runtime, &peers](const Process&, const RelayQuestion& ask, Responder<RelayQuestion> respond) {
        if (!MayBeRelayed(ask.name) || runtime.Chaos("control.relay_refused"))
          return respond(Fail(Code::kInvalid, "a controller does not relay this question"));
        peers.CallBytes(ask.to, Lane::kLive, TypeNamed(ask.name), ask.question, 30s,
                        [respond = std::move(respond)](const Result<Bytes>& reply) mutable { respond(reply); });
      });
}

}  // namespace tercet
