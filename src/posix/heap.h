#pragma once

namespace tercet::posix {

// Gives the heap's free pages back to the kernel if they are many. It may take milliseconds, so loops don't call it.
void TrimHeap();

// From now on each freed buffer of megabytes goes back to the kernel at once, and none is made ready ahead. Copies of
// huge values then cost page faults, so this is for a process with no room to keep them.
void TightenHeap();
bool IsHeapTight();

}  // namespace tercet::posix
