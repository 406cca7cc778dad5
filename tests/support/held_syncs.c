// For LD_PRELOAD. Files in the folder $HELD_SYNCS that are named after a process's id spoil its disk: while PID is
// there its syncs wait, with PID.slow each takes 150 ms, with PID.read-only its writes fail, and with PID.full
// it has no room. With PID.hung-files its writes of table and value files wait, and with PID.hung-log its reads of
// the log. With PID.unreadable-log those fail.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/statvfs.h>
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

static int InFolder(int fd, const char* folder) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, folder) != NULL;
}

ssize_t pread(int fd, void* bytes, size_t count, off_t offset) {
  while (Marked(".hung-log") && InFolder(fd, "/log/")) usleep(2000);
  if (Marked(".unreadable-log") && InFolder(fd, "/log/")) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, fd, bytes, count, offset);
}

int fsync(int fd) { return SyncWhenReleased(SYS_fsync, fd); }
int fdatasync(int fd) { return SyncWhenReleased(SYS_fdatasync, fd); }

ssize_t pwrite(int fd, const void* bytes, size_t count, off_t offset) {
  while (Marked(".hung-files") && (InFolder(fd, "/top/") || InFolder(fd, "/deep/"))) usleep(2000);
  const int error = Marked(".read-only") ? EROFS : Marked(".full") ? ENOSPC : 0;
  if (error == 0) return syscall(SYS_pwrite64, fd, bytes, count, offset);
  errno = error;
  return -1;
}

int fstatvfs(int fd, struct statvfs* space) {
  const int result = ((int (*)(int, struct statvfs*))dlsym(RTLD_NEXT, "fstatvfs"))(fd, space);
  if (Marked(".full")) space->f_bavail = 0;
  return result;
}
