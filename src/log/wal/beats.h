#pragma once

#include "runtime/schedule.h"

namespace tercet {

// What is in no hurry, on a link or in the log, goes at this beat. In a wide cluster, whose nodes have many links with
// little on each, what nobody waits for at all goes at the slow tick.
inline constexpr Duration kSlowBeat = 16ms;
inline constexpr size_t kNodesOfAWideCluster = 16;

// Runs `task` after `delay`, but behind the other timers of that instant and before their output leaves.
inline void AfterOtherTimers(Runtime& runtime, Duration delay, Task task) {
  runtime.After(delay + Duration(1), [&runtime, task = std::move(task)]() mutable { runtime.Post(std::move(task)); });
}

inline void LastAtNextBeat(Runtime& runtime, Duration period, Task task) {
  AfterOtherTimers(runtime, period - SinceBeat(runtime, period), std::move(task));
}

// How soon records must be synced.
enum class SyncPace : uint8_t {
  kNow,
  kStream,  // Their owner appends at the flush beat, so other owners' records are about to arrive.
  kLate,    // Nobody waits for them.
};

}  // namespace tercet
