#include "sim/loop.h"

#include <utility>

namespace tercet::sim {
namespace {

Task TakeFront(std::deque<Task>& tasks) {
  Task task = std::move(tasks.front());
  tasks.pop_front();
  return task;
}

}  // namespace

void Loop::Execute(Task task) {
  if (!alive_) return;
  if (paused_ || busy_ || !held_.empty()) {
    held_.push_back(std::move(task));
  } else if (charged()) {
    held_.push_back(std::move(task));
    RunChargedTurn();
  } else {
    Enter(task);
  }
}

void Loop::Post(Task task) {
  posted_.push_back(std::move(task));
  if (!entered_) EndTurnAfter(0us);
}

void Loop::PostOutput(Task flush) {
  output_.push_back(std::move(flush));
  if (!entered_) EndTurnAfter(0us);
}

void Loop::Pause(bool paused) {
  if (std::exchange(paused_, paused) && !paused) scheduler_.After(0us, nullptr, [this] { RunHeld(); });
}

void Loop::Enter(Task& task) {
  entered_ = true;
  turn_ = {turn_.number + 1};
  task();
  task = nullptr;
  if (!turn_end_due_ && (!posted_.empty() || !output_.empty())) {
    // Some turns linger, so that they take in several events, as a busy process's do.
    if (scheduler_.random().OneIn(8)) {
      EndTurnAfter(scheduler_.random().Between(0us, 50us));
    } else {
      EndTurn();
    }
  }
  entered_ = false;
}

void Loop::EndTurn() {
  while (alive_ && !posted_.empty()) TakeFront(posted_)();
  if (!busy_) SendOutput();
}

void Loop::SendOutput() {
  if (!alive_) return;
  for (Task& flush : output_) flush();
  output_.clear();
}

void Loop::EndTurnAfter(Duration delay) {
  if (std::exchange(turn_end_due_, true)) return;
  After(delay, [this] {
    turn_end_due_ = false;
    EndTurn();
  });
}

void Loop::RunChargedTurn() {
  if (paused_ || held_.empty()) return;
  busy_ = entered_ = true;
  turn_ = {turn_.number + 1};
  while (alive_ && !held_.empty()) {
    owed_ += cost_.per_event;
    TakeFront(held_)();
  }
  EndTurn();
  entered_ = false;
  const Duration owed = std::exchange(owed_, {});
  const Duration length = owed * 100 / cost_.core_percent;
  scheduler_.After(length, nullptr, [this, owed, length] {
    if (!paused_) {
      paid_ += owed;
      occupied_ += length;
    }
    busy_ = false;
    SendOutput();
    RunHeld();
  });
}

void Loop::RunHeld() {
  if (!alive_ || busy_) return;
  if (charged()) return RunChargedTurn();
  if (scheduler_.random().OneIn(2)) EndTurnAfter(0us);
  while (alive_ && !paused_ && !held_.empty()) {
    Task task = TakeFront(held_);
    Enter(task);
  }
}

void Loop::Clear() {
  while (!held_.empty()) TakeFront(held_);
  while (!posted_.empty()) TakeFront(posted_);
  output_.clear();
}

}  // namespace tercet::sim
