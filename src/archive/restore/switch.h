#pragma once

#include "archive/restore/context.h"

namespace tercet::restore {

// Opens and closes a whole cluster to writes. Each call may be cut short, and repeated.
class Switch {
 public:
  Switch(Runtime& runtime, Owners& owners, Notice notice)
      : runtime_(runtime), owners_(owners), notice_(std::move(notice)) {}

  enum class Aim : uint8_t {
    kSwitch,    // It loses nothing, or else refuses.
    kTakeOver,  // It fences the source, and accepts the loss of what that has not archived.
    kDrill,     // It leaves the source alone.
  };
  struct Promotion {
    Aim aim = Aim::kSwitch;
    bool now = false;           // It waits for no follower. Not for kSwitch.
    bool switched_off = false;  // As in Inspect. A take-over that waits for no follower has no other proof.
  };
  // `done` gets a report for the operator. For kSwitch, a demoted cluster must have had its Recall.
  void Promote(Promotion promotion, Callback<Result<std::string>> done);

  // By this, status shows that the archive has got a change, and every write before it.
  struct Logged {
    uint64_t rounds = 0;  // The sum over all shards.
  };
  void Demote(Callback<Result<Logged>> done) { Close({.to = Stage::kDemoted}, std::move(done)); }
  // Takes a demotion back, and leaves the cluster closed. It gives no rounds if no shard is demoted.
  void Recall(Callback<Result<Logged>> done) { Close({.to = Stage::kDemoted, .recalls = true}, std::move(done)); }

 private:
  void Close(const Shift& shift, Callback<Result<Logged>> done);
  // What the promotion has yet to wait for, if anything.
  Result<std::string> Awaited(const Promotion& promotion, const States& states);
  // It says so if the cluster may be half way.
  tl::unexpected<Error> Failure(Error error) const;
  // Now and then, it passes this on.
  void Tell(const std::string& why);
  void Wait(const std::string& why, Task again);

  Runtime& runtime_;
  Owners& owners_;
  const Notice notice_;
  Inspect inspect_{.ask = runtime_.Random() | 1};
  Instant told_at_ = runtime_.Now();
  bool changed_ = false;
  std::string proof_;  // A line for the report: how it knows that the source has stopped.
  Ticker ticker_{runtime_, 1s, [this] {
                   if (const std::string trouble = owners_.trouble(); !trouble.empty()) Tell("Waiting for " + trouble);
                 }};
  Lifetime life_;
};

}  // namespace tercet::restore
