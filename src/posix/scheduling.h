#pragma once

namespace tercet::posix {

// Both are for the calling thread, and only hints to the kernel. `niceness` is added to the thread's own.

// When it wakes it need not wait for a worker's slice to end. Its share of the core stays the same.
void ScheduleAsUrgent(int niceness = 0);
// It never takes a core from a thread that is running.
void ScheduleAsBatch(int niceness);

}  // namespace tercet::posix
