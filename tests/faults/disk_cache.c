// For LD_PRELOAD. Keeps what is needed to take back each write that no sync has covered, as a power cut may.
//
// The folder $DISK_CACHE has a file for each inode with such writes. It holds a struct Undo for each, followed by the
// bytes that were overwritten. A sync takes 10 ms, and then removes it.

#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

struct Undo {
  int64_t offset, count, old_size;
};

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

// Returns the file's size, or -1 if it is no regular file, or has been removed and so may pass its inode on.
static int64_t Locate(int fd, char undo_path[4096]) {
  struct stat status;
  if (fstat(fd, &status) != 0 || !S_ISREG(status.st_mode) || status.st_nlink == 0) return -1;
  snprintf(undo_path, 4096, "%s/%lu", getenv("DISK_CACHE"), status.st_ino);
  return status.st_size;
}

static int Open(const char* path, int flags, int mode) { return (int)syscall(SYS_openat, AT_FDCWD, path, flags, mode); }

static void Remember(int fd, size_t count, off_t offset) {
  char path[4096];
  const int64_t size = Locate(fd, path);
  if (size < 0) return;
  // `fd` may be for direct I/O.
  char link[64];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  const int from = Open(link, O_RDONLY | O_CLOEXEC, 0);
  const int to = Open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  struct Undo* undo = malloc(sizeof *undo + count);
  *undo = (struct Undo){offset, pread(from, undo + 1, count, offset), size};
  if (undo->count < 0 || write(to, undo, sizeof *undo + undo->count) != (ssize_t)sizeof *undo + undo->count) abort();
  free(undo);
  close(from);
  close(to);
}

static void Forget(int fd, int only_if_empty) {
  char path[4096];
  pthread_mutex_lock(&mutex);
  const int64_t size = Locate(fd, path);
  if (only_if_empty ? size == 0 : size >= 0) unlink(path);
  pthread_mutex_unlock(&mutex);
}

ssize_t pwrite(int fd, const void* bytes, size_t count, off_t offset) {
  pthread_mutex_lock(&mutex);
  Remember(fd, count, offset);
  const ssize_t written = syscall(SYS_pwrite64, fd, bytes, count, offset);
  pthread_mutex_unlock(&mutex);
  return written;
}

static int Sync(long call, int fd) {
  usleep(10000);
  const int result = (int)syscall(call, fd);
  if (result == 0) Forget(fd, 0);
  return result;
}

int fsync(int fd) { return Sync(SYS_fsync, fd); }
int fdatasync(int fd) { return Sync(SYS_fdatasync, fd); }

// A new file may have the inode of one that was removed before its sync.
int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int fd = Open(path, flags, va_arg(rest, int));
  va_end(rest);
  if (fd >= 0 && (flags & O_CREAT) != 0) Forget(fd, 1);
  return fd;
}
