// For LD_PRELOAD: shifts the wall clock by the length, in days, of the file $CLOCK_AHEAD, less that of $CLOCK_BEHIND.
// $CLOCK_SECONDS, if it is set, adds so many seconds.
// The kernel calls it synced while the file $CLOCK_SYNCED exists. If that is not empty, ntpd has only just started.
// It allocates nothing, since jemalloc reads the clock while it starts. With libfaketime the program hangs.

#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timex.h>
#include <time.h>
#include <unistd.h>

static time_t SecondsIn(const char* variable) {
  struct stat file;
  return stat(getenv(variable), &file) == 0 ? file.st_size * 24 * 60 * 60 : 0;
}

int clock_gettime(clockid_t clock, struct timespec* now) {
  const int result = (int)syscall(SYS_clock_gettime, clock, now);
  if (clock != CLOCK_REALTIME) return result;
  const char* const seconds = getenv("CLOCK_SECONDS");
  now->tv_sec += SecondsIn("CLOCK_AHEAD") - SecondsIn("CLOCK_BEHIND") + (seconds != NULL ? atoi(seconds) : 0);
  return result;
}

int adjtimex(struct timex* state) {
  const char* const synced = getenv("CLOCK_SYNCED");
  struct stat file;
  state->maxerror = state->esterror = 16000000;
  if (synced != NULL && stat(synced, &file) == 0) {
    state->maxerror = file.st_size == 0 ? 50000 : 1016;
    state->esterror = 16;
  }
  return TIME_OK;
}
