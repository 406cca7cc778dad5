// For LD_PRELOAD, in front of support/held_syncs.c, whose folder it shares. While PID.hung-writes is there, a process's
// writes to files wait. While PID.hung-reads is there, its reads of deep files wait, and the page cache has none of them.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int Hung(const char* calls) {
  char mark[4096];
  snprintf(mark, sizeof mark, "%s/%d.hung-%s", getenv("HELD_SYNCS"), getpid(), calls);
  return access(mark, F_OK) == 0;
}

static int ReadHangs(int fd) {
  if (!Hung("reads")) return 0;
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/deep/") != NULL;
}

static int NotNow(void) {
  errno = EAGAIN;
  return -1;
}

ssize_t pwrite(int fd, const void* bytes, size_t count, off_t offset) {
  while (Hung("writes")) usleep(2000);
  return REAL(pwrite)(fd, bytes, count, offset);
}

ssize_t pread(int fd, void* into, size_t count, off_t offset) {
  while (ReadHangs(fd)) usleep(2000);
  return REAL(pread)(fd, into, count, offset);
}

// Tercet uses it only with RWF_NOWAIT.
ssize_t preadv2(int fd, const struct iovec* parts, int count, off_t offset, int flags) {
  return ReadHangs(fd) ? NotNow() : REAL(preadv2)(fd, parts, count, offset, flags);
}

// Direct reads that can't be submitted are made with pread.
long syscall(long number, ...) {
  if (number == SYS_io_submit && Hung("reads")) return NotNow();
  long words[6];
  va_list list;
  va_start(list, number);
  for (int i = 0; i < 6; ++i) words[i] = va_arg(list, long);
  va_end(list);
  return REAL(syscall)(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}
