#pragma once

#include <deque>
#include <utility>

#include "base/units.h"
#include "runtime/schedule.h"

namespace tercet::resp {

// Bounds the bytes of slot maps that are on their way to clients. After a failover thousands ask at once, and all their
// answers would fill the turn of the loop, and then the queues, that the node's heartbeats must pass through.
class Turnstile {
 public:
  explicit Turnstile(Runtime& runtime) : admit_(runtime, [this] { Admit(); }) {}

  bool open() const { return inside_ < kMostBytes && waiting_.empty(); }
  // Runs `go` when there is room, in the order of the calls. Requires: it is not open.
  void Wait(Task go) { waiting_.push_back(std::move(go)); }
  void Enter(size_t bytes) { inside_ += bytes; }
  void Leave(size_t bytes) {
    inside_ -= bytes;
    if (!waiting_.empty()) admit_.Request();
  }

 private:
  static constexpr size_t kMostBytes = 1 * kMiB;

  void Admit() {
    for (; !waiting_.empty() && inside_ < kMostBytes; waiting_.pop_front()) waiting_.front()();
  }

  size_t inside_ = 0;
  std::deque<Task> waiting_;
  Deferred admit_;
};

}  // namespace tercet::resp
