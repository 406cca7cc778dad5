#pragma once

#include <cstddef>

namespace tercet::posix {

// Gives the heap's free pages back to the kernel if they are more than that. It may take milliseconds, so a loop calls
// it only when it is short of memory.
void TrimHeap(size_t most_free_bytes);

// From now on each freed buffer of megabytes goes back to the kernel at once, and none is made ready ahead. Copies of
// huge values then cost page faults, so this is for a process with no room to keep them.
void TightenHeap();
bool IsHeapTight();

}  // namespace tercet::posix
