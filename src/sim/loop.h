#pragma once

#include <deque>
#include <vector>

#include "runtime/runtime.h"
#include "sim/scheduler.h"
#include "sim/world.h"

namespace tercet::sim {

// One process's event loop. A turn is one or more events, then the posted tasks, then the output.
//
// Where work has a cost, a turn takes all the events that wait. Its output leaves, and the next turn begins, only once
// its work is paid for.
class Loop final : public Executor {
 public:
  Loop(Scheduler& scheduler, const CpuCost& cost) : scheduler_(scheduler), cost_(cost) {}

  bool alive() const { return alive_; }
  bool paused() const { return paused_; }
  bool charged() const { return cost_ != CpuCost(); }
  // For the turns that are over, but for those that a pause has overlaid.
  Duration paid() const { return paid_; }
  // The same, with the time in which those turns waited for a core.
  Duration occupied() const { return occupied_; }
  const LoopTurn& turn() const { return turn_; }
  void Lengthen(Duration work) { turn_.length += work; }
  // Whether one of its tasks is on the stack.
  bool entered() const { return entered_; }

  void Execute(Task task) override;
  void After(Duration delay, Task task) { scheduler_.After(delay, this, std::move(task)); }
  void Post(Task task);
  // Runs `flush` at the very end of this turn.
  void PostOutput(Task flush);
  void Pause(bool paused);
  void ChargeForRead(size_t bytes) { owed_ += cost_.per_byte_read * static_cast<int64_t>(bytes); }
  void ChargeForWrite(size_t bytes) { owed_ += cost_.per_byte_written * static_cast<int64_t>(bytes); }
  // No further task runs.
  void Stop() { alive_ = false; }
  // Destroys the tasks that wait.
  void Clear();

 private:
  void Enter(Task& task);
  void EndTurn();
  void EndTurnAfter(Duration delay);
  void RunHeld();
  void RunChargedTurn();
  void SendOutput();

  Scheduler& scheduler_;
  const CpuCost& cost_;
  LoopTurn turn_{1};
  Duration owed_{};  // For this turn.
  Duration paid_{};
  Duration occupied_{};
  bool busy_ = false;  // The last turn is being paid for.
  bool alive_ = true;
  bool paused_ = false;
  bool entered_ = false;
  bool turn_end_due_ = false;
  std::deque<Task> held_;  // Events that came during a pause or a turn.
  std::deque<Task> posted_;
  std::vector<Task> output_;
};

}  // namespace tercet::sim
