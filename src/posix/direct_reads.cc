// Linux's AIO rather than io_uring, which costs the same here and which container runtimes forbid by default.

#include "posix/direct_reads.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/aio_abi.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>

#include "base/check.h"
#include "base/units.h"
#include "runtime/disk.h"

namespace tercet::posix {
namespace {

constexpr size_t kDepth = 64;
constexpr size_t kStagingBytes = 1 * kMiB;

uint64_t RoundDown(uint64_t offset) { return offset / kDiskBlockBytes * kDiskBlockBytes; }
uint64_t RoundUp(uint64_t offset) { return RoundDown(offset + kDiskBlockBytes - 1); }

// One thread's line to the disk.
class Queue {
 public:
  Queue() { syscall(SYS_io_setup, kDepth, &context_); }
  Queue(const Queue&) = delete;
  Queue& operator=(const Queue&) = delete;
  ~Queue() { syscall(SYS_io_destroy, context_); }

  // Makes as many of the reads as fit, and returns how many it has dealt with.
  size_t ReadSome(std::span<const DirectRead> reads) {
    size_t count = 0;
    for (size_t used = 0; count < std::min(reads.size(), kDepth); ++count) {
      const DirectRead& read = reads[count];
      const uint64_t start = RoundDown(read.offset);
      const uint64_t bytes = RoundUp(read.offset + read.into.size()) - start;
      if (used + bytes > kStagingBytes) break;
      blocks_[count] = {.aio_data = count,
                        .aio_lio_opcode = IOCB_CMD_PREAD,
                        .aio_fildes = static_cast<uint32_t>(read.fd),
                        .aio_buf = reinterpret_cast<uintptr_t>(staging_->bytes.data() + used),
                        .aio_nbytes = bytes,
                        .aio_offset = static_cast<int64_t>(start)};
      pointers_[count] = &blocks_[count];
      used += bytes;
    }
    const int64_t started = syscall(SYS_io_submit, context_, count, pointers_.data());
    for (int64_t left = started; left > 0;) {
      const int64_t ended =
          TEMP_FAILURE_RETRY(syscall(SYS_io_getevents, context_, left, left, events_.data(), nullptr));
      TERCET_CHECK(ended >= 0);
      for (const io_event& event : std::span(events_).first(ended)) Deliver(reads[event.data], event);
      left -= ended;
    }
    return std::max<int64_t>(started, 1);
  }

 private:
  struct alignas(kDiskBlockBytes) Staging {
    std::array<char, kStagingBytes> bytes;
  };

  void Deliver(const DirectRead& read, const io_event& event) const {
    const uint64_t skipped = read.offset % kDiskBlockBytes;
    if (event.res < static_cast<int64_t>(skipped + read.into.size())) return;
    const uint64_t at = blocks_[event.data].aio_buf - reinterpret_cast<uintptr_t>(staging_->bytes.data());
    std::memcpy(read.into.data(), staging_->bytes.data() + at + skipped, read.into.size());
    *read.done = true;
  }

  aio_context_t context_ = 0;  // If the kernel has none to give, every submission fails.
  const std::unique_ptr<Staging> staging_ = std::make_unique_for_overwrite<Staging>();
  std::array<iocb, kDepth> blocks_{};
  std::array<iocb*, kDepth> pointers_{};
  std::array<io_event, kDepth> events_{};
};

}  // namespace

// By its descriptor, as the file may have been renamed.
ColdView::ColdView(int fd)
    : direct_(open(fmt::format("/proc/self/fd/{}", fd).c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC)) {
  struct stat status {};
  if (!direct_ || fstat(fd, &status) != 0) return;
  void* map = mmap(nullptr, status.st_size, PROT_NONE, MAP_SHARED, direct_.get(), 0);
  if (map == MAP_FAILED) return;
  map_ = static_cast<char*>(map);
  bytes_ = status.st_size;
}

ColdView::~ColdView() {
  if (usable()) munmap(map_, bytes_);
}

bool ColdView::Lacks(uint64_t offset, uint64_t size) const {
  const auto lacks = [this](uint64_t at) {
    unsigned char resident = 0;
    return at < bytes_ && mincore(map_ + RoundDown(at), 1, &resident) == 0 && (resident & 1) == 0;
  };
  const uint64_t last = offset + std::max<uint64_t>(size, 1) - 1;
  return lacks(offset) || (RoundDown(last) != RoundDown(offset) && lacks(last));
}

void ReadDirect(std::span<const DirectRead> reads) {
  if (reads.empty()) return;
  thread_local Queue queue;
  while (!reads.empty()) reads = reads.subspan(queue.ReadSome(reads));
}

}  // namespace tercet::posix
