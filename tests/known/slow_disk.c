// For LD_PRELOAD. Each sync of a process takes as many milliseconds as the file $SLOW_DISKS/PID.sync is long, and each
// read of a deep file as many as PID.read is.

#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static long DelayMs(const char* kind) {
  char mark[4096];
  struct stat file;
  snprintf(mark, sizeof mark, "%s/%d.%s", getenv("SLOW_DISKS"), getpid(), kind);
  return stat(mark, &file) == 0 ? file.st_size : 0;
}

static long ReadDelayMs(int fd) {
  char link[64], path[4096] = {0};
  const long delay = DelayMs("read");
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return delay > 0 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/deep/") != NULL ? delay : 0;
}

static void Wait(long ms) {
  if (ms > 0) usleep(1000 * ms);
}

ssize_t pread(int fd, void* bytes, size_t count, off_t offset) {
  Wait(ReadDelayMs(fd));
  return syscall(SYS_pread64, fd, bytes, count, offset);
}

// Tercet uses it only to try the page cache, which is taken to have none of the slow files.
ssize_t preadv2(int fd, const struct iovec* parts, int count, off_t offset, int flags) {
  if (ReadDelayMs(fd) == 0) return syscall(SYS_preadv2, fd, parts, count, offset, 0, flags);
  errno = EAGAIN;
  return -1;
}

static int Sync(long call, int fd) {
  Wait(DelayMs("sync"));
  return (int)syscall(call, fd);
}

int fsync(int fd) { return Sync(SYS_fsync, fd); }
int fdatasync(int fd) { return Sync(SYS_fdatasync, fd); }
