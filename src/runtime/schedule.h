#pragma once

#include <utility>

#include "runtime/runtime.h"

namespace tercet {

// Runs `task` when the clock next shows a multiple of `period`. Many such tasks share one turn of the loop.
inline void AtNextBeat(Runtime& runtime, Duration period, Task task) {
  runtime.After(period - runtime.Now().time_since_epoch() % period, std::move(task));
}

// Runs a task at a fixed interval until it is destroyed. The task may destroy it.
class Ticker {
 public:
  Ticker(Runtime& runtime, Duration interval, Task task)
      : runtime_(runtime), interval_(interval), task_(std::move(task)) {
    Arm();
  }

 private:
  void Arm() {
    runtime_.After(interval_, life_.Bind([this] {
      Arm();
      task_();
    }));
  }

  Runtime& runtime_;
  Duration interval_;
  Task task_;
  Lifetime life_;
};

// Runs a task once later in this turn of the loop, however often it is requested.
class Deferred {
 public:
  Deferred(Runtime& runtime, Task task) : runtime_(runtime), task_(std::move(task)) {}

  void Request() {
    if (std::exchange(requested_, true)) return;
    runtime_.Post(life_.Bind([this] {
      requested_ = false;
      task_();
    }));
  }

 private:
  Runtime& runtime_;
  Task task_;
  bool requested_ = false;
  Lifetime life_;
};

}  // namespace tercet
