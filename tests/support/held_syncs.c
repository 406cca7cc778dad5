// For LD_PRELOAD: a process's syncs wait while the folder $HELD_SYNCS has a file named after its id.

#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int SyncWhenReleased(long call, int fd) {
  char hold[4096];
  snprintf(hold, sizeof hold, "%s/%d", getenv("HELD_SYNCS"), getpid());
  while (access(hold, F_OK) == 0) usleep(2000);
  return (int)syscall(call, fd);
}

int fsync(int fd) { return SyncWhenReleased(SYS_fsync, fd); }
int fdatasync(int fd) { return SyncWhenReleased(SYS_fdatasync, fd); }
