#include "posix/scheduling.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

#include "base/units.h"

namespace tercet::posix {
namespace {

// From Linux 6.12 on, a thread that wakes goes before one with a longer slice. Otherwise it waits for the other's slice
// to end, which the kernel notices only at its next tick. Older kernels ignore this.
constexpr Duration kUrgentSlice = 300us;

// The kernel's sched_attr, which glibc 2.36 lacks.
struct Attributes {
  uint32_t size = sizeof(Attributes);
  uint32_t policy = SCHED_OTHER;
  uint64_t flags = 0;
  int32_t niceness = 0;
  uint32_t priority = 0;
  uint64_t slice_ns = 0;  // Zero for the default.
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

void Schedule(uint32_t policy, int niceness, Duration slice) {
  // On Linux, niceness belongs to the calling thread.
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + niceness);
  const Attributes attributes{
      .policy = policy, .niceness = getpriority(PRIO_PROCESS, 0), .slice_ns = static_cast<uint64_t>(slice.count())};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

void ScheduleAsUrgent(int niceness) {
  // A policy that the operator chose is left alone.
  if (sched_getscheduler(0) == SCHED_OTHER) Schedule(SCHED_OTHER, niceness, kUrgentSlice);
}

void ScheduleAsBatch(int niceness) { Schedule(SCHED_BATCH, niceness, {}); }

}  // namespace tercet::posix
