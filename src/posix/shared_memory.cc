#include "posix/shared_memory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

namespace tercet::posix {

Result<SharedMemory> SharedMemory::Map(size_t bytes, Fd file) {
  const auto size = static_cast<off_t>(bytes);
  if (!file || lseek(file.get(), 0, SEEK_END) != size) {
    file = Fd(memfd_create("tercet", MFD_CLOEXEC));
    if (!file || ftruncate(file.get(), size) != 0) return SystemFailure("can't make shared memory");
  }
  void* data = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (data == MAP_FAILED) return SystemFailure("can't map shared memory");
  return SharedMemory(std::move(file), {data, [bytes](void* mapped) { munmap(mapped, bytes); }});
}

Result<SharedMemory> SharedMemory::Meet(size_t bytes, const std::string& path) {
  Fd file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file) return SystemFailure("can't write", path);
  if (flock(file.get(), LOCK_EX | LOCK_NB) == 0) {
    if (ftruncate(file.get(), 0) != 0) return SystemFailure("can't write", path);
    const int error = posix_fallocate(file.get(), 0, static_cast<off_t>(bytes));
    if (error != 0) return Fail(SystemError(error, "can't write", path));
  }
  if (flock(file.get(), LOCK_SH | LOCK_NB) != 0) return SystemFailure("can't lock", path);
  return Map(bytes, std::move(file));
}

}  // namespace tercet::posix
