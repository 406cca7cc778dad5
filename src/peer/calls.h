#pragma once

#include <cstdint>
#include <vector>

#include "peer/frame.h"

namespace tercet::peer {

class Link;

// The calls that wait for a reply. Each ends exactly once; all but Finish report in a task of their own.
//
// A timeout counts only time in which nothing moves. Halfway through it a mark is sent after the request, whose echo
// proves that the request has arrived. The server then has the other half. The echo of a second mark proves that no
// reply is on its way. While an echo is awaited, the call fails only if the link falls silent.
//
// One timer serves them all: it is set for the earliest deadline, so calls that are answered in time cost none.
class Calls {
 public:
  using Done = Callback<const Result<Bytes>&>;

  explicit Calls(Runtime& runtime) : runtime_(runtime) {}

  // Returns zero, and fails the call, if too many are waiting.
  CallId Start(Duration timeout, Done done);
  // Notes the link that carries the call. Returns false if the call has ended.
  bool Assign(CallId id, Link* link);

  // Ignores a reply that is late, repeated or from another link than the call's. May destroy this object.
  void Finish(CallId id, const Link* link, const Result<Bytes>& reply);
  void OnEcho(CallId id, const Link* link);
  void Fail(CallId id, const Error& why);
  void FailAllOn(const Link* link, const Error& why);

 private:
  enum class Stage : uint8_t { kSent, kFirstMark, kArrived, kSecondMark };
  struct Call {
    Done done;  // Null in a free place.
    Duration timeout{};
    Instant deadline;  // Of the stage.
    Stage stage = Stage::kSent;
    Link* link = nullptr;
    uint32_t generation = 0;
  };

  Call* Find(CallId id);
  Done Take(Call& call);
  void Report(Done done, Error why);
  void SweepBy(Instant deadline, Instant now);
  void Sweep();
  // The stage's time is up. Returns whether the call goes on.
  bool Prolong(Call& call, Instant now);
  CallId IdOf(const Call& call) const;
  void TimeOut(Call& call);

  Runtime& runtime_;
  std::vector<Call> calls_;  // An id is a generation and a place here.
  std::vector<uint32_t> free_;
  Instant sweep_at_ = Instant::max();
  Lifetime sweep_life_;
  Lifetime life_;
};

}  // namespace tercet::peer
