#pragma once

#include <cstddef>
#include <list>

#include "gateway/context.h"

namespace tercet::gateway {

// A small command is never refused for want of memory, but thousands of clients can't all have one at once. So while a
// thread has no room for pipelines, they take turns at a fixed amount more, in the order in which they asked. Meanwhile
// their input waits in their sockets.
class Overdraft {
 public:
  Overdraft(Context& context, SessionId session) : context_(context), session_(session) {}
  Overdraft(const Overdraft&) = delete;
  Overdraft& operator=(const Overdraft&) = delete;
  ~Overdraft() { End(); }

  bool held() const { return state_ == State::kHeld; }
  bool queued() const { return state_ == State::kWaiting; }
  // Whether asking again is of no use yet.
  bool waits() const { return queued() && needed(); }

  // Returns whether a client with nothing under way may take a small command. If not, its session is woken at its turn.
  bool Ask() {
    if (held()) return true;
    if (!needed()) {
      End();
      return true;
    }
    if (queued()) return false;
    if (context_.free_overdrafts > 0) {
      --context_.free_overdrafts;
      state_ = State::kHeld;
      return true;
    }
    context_.runtime.Count("gateway.waited_for_memory");
    place_ = context_.overdraft_queue.insert(context_.overdraft_queue.end(), this);
    state_ = State::kWaiting;
    return false;
  }

  // Gives up the turn, or the place in the queue.
  void End() {
    const State state = std::exchange(state_, State::kNone);
    if (state == State::kWaiting) context_.overdraft_queue.erase(place_);
    if (state != State::kHeld) return;
    if (context_.overdraft_queue.empty()) {
      ++context_.free_overdrafts;
      return;
    }
    Overdraft& next = *context_.overdraft_queue.front();
    context_.overdraft_queue.pop_front();
    next.state_ = State::kHeld;
    context_.switchboard.Wake(next.session_);
  }

 private:
  enum class State : uint8_t { kNone, kWaiting, kHeld };

  bool needed() const { return !context_.has_room() || context_.request_bytes >= context_.PipelineRoom(); }

  Context& context_;
  const SessionId session_;
  State state_ = State::kNone;
  std::list<Overdraft*>::iterator place_;
};

}  // namespace tercet::gateway
