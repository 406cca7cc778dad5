// For LD_PRELOAD. Files in the folder $HELD_SYNCS that are named after a process's id spoil its disk: while PID is
// there its syncs wait, with PID.slow each takes 150 ms, and with PID.read-only its writes fail.

#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int Marked(const char* suffix) {
  char mark[4096];
  snprintf(mark, sizeof mark, "%s/%d%s", getenv("HELD_SYNCS"), getpid(), suffix);
  return access(mark, F_OK) == 0;
}

static int SyncWhenReleased(long call, int fd) {
  while (Marked("")) usleep(2000);
  if (Marked(".slow")) usleep(150000);
  return (int)syscall(call, fd);
}

int fsync(int fd) { return SyncWhenReleased(SYS_fsync, fd); }
int fdatasync(int fd) { return SyncWhenReleased(SYS_fdatasync, fd); }

ssize_t pwrite(int fd, const void* bytes, size_t count, off_t offset) {
  if (!Marked(".read-only")) return syscall(SYS_pwrite64, fd, bytes, count, offset);
  errno = EROFS;
  return -1;
}
