#pragma once

#include <deque>
#include <utility>

#include "runtime/runtime.h"

namespace tercet {

// One kind of work's part in each turn of the loop. Probes, heartbeats and all output wait for the end of the turn, so
// a long one gets a sound process taken for dead, and its load then fells the next.
//
// The rule: work whose amount clients decide asks spent() before each piece, and goes on by Runtime::After once it is.
// All kinds draw on one budget. Past it each kind has a little more, so that none can starve those that come after it
// in the turn. A write node has seven kinds, so its turns end at 10 ms, and one piece for each.
class TurnShare {
 public:
  static constexpr Duration kBudget = 4ms;
  static constexpr Duration kLeast = 800us;

  explicit TurnShare(Runtime& runtime) : runtime_(runtime) {}

  // It reads the clock. Once true, it stays so for the rest of the turn.
  bool spent() {
    const LoopTurn turn = runtime_.CurrentTurn();
    if (turn.number == spent_in_) return true;
    if (turn.length >= kBudget && turn.number != ends_.number) ends_ = {turn.number, turn.length + kLeast};
    if ((turn.number != ends_.number || turn.length < ends_.length) && !runtime_.Chaos("loop.end_turn")) return false;
    runtime_.Count("loop.work_put_off");
    spent_in_ = turn.number;
    return true;
  }

 private:
  Runtime& runtime_;
  LoopTurn ends_;  // Of the last turn that passed the budget.
  uint64_t spent_in_ = 0;
};

// Pieces of one kind of work that wait for its share, in the order of their coming.
class TurnLine {
 public:
  explicit TurnLine(Runtime& runtime) : runtime_(runtime), share_(runtime) {}

  // Whether a piece may run now. If not, Wait runs `go` when it may, and never inside that call.
  bool open() { return waiting_.empty() && !share_.spent(); }
  void Wait(Task go) {
    waiting_.push_back(std::move(go));
    if (waiting_.size() == 1) AwaitTurn();
  }

 private:
  void AwaitTurn() {
    runtime_.After({}, life_.Bind([this] {
      for (; !waiting_.empty(); waiting_.pop_front()) {
        if (share_.spent()) return AwaitTurn();
        waiting_.front()();
      }
    }));
  }

  Runtime& runtime_;
  TurnShare share_;
  std::deque<Task> waiting_;
  Lifetime life_;
};

}  // namespace tercet
