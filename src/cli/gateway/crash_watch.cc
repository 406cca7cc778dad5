#include "cli/gateway/crash_watch.h"

#include <linux/futex.h>
#include <pthread.h>

#include <array>
#include <atomic>
#include <span>

namespace tercet::cli {
namespace {

constexpr size_t kMostProcesses = 1000;

// The word that the kernel marks, which is zero for a free seat. Trying the lock would tell as much, but every write of
// every thread asks, and a load keeps the cache line shared.
int Futex(pthread_mutex_t& seat) { return std::atomic_ref(seat.__data.__lock); }

}  // namespace

// It is empty when all zeros. Processes of different releases share it.
struct CrashWatch::Table {
  std::span<pthread_mutex_t> made() { return {seats.data(), count}; }

  std::atomic<Instant> mourn_until;
  std::atomic<size_t> count;
  std::array<pthread_mutex_t, kMostProcesses> seats;
};

CrashWatch::CrashWatch(posix::SharedMemory memory, Duration mourning)
    : memory_(std::move(memory)), table_(memory_.As<Table>().get()), mourning_(mourning) {}

Result<CrashWatch> CrashWatch::Open(const std::string& path, Duration mourning) {
  return posix::SharedMemory::Meet(sizeof(Table), path).map([&](posix::SharedMemory memory) {
    return CrashWatch(std::move(memory), mourning);
  });
}

Result<> CrashWatch::Join() {
  for (pthread_mutex_t& seat : table_->seats) {
    if (&seat == table_->seats.data() + table_->count) {
      pthread_mutexattr_t kind;
      pthread_mutexattr_init(&kind);
      pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
      pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
      pthread_mutex_init(&seat, &kind);
      ++table_->count;
    }
    // The seat of a dead process is left for Mourns to find.
    if (Futex(seat) != 0 || pthread_mutex_trylock(&seat) != 0) continue;
    own_ = &seat;
    return {};
  }
  return Fail(Code::kOverloaded, "too many earlier processes of this gateway still serve; stop some of them");
}

void CrashWatch::Leave() {
  if (own_ != nullptr) pthread_mutex_unlock(std::exchange(own_, nullptr));
}

void CrashWatch::Mourn(Instant now) const { table_->mourn_until = now + mourning_; }

bool CrashWatch::Mourns(Instant now) const {
  for (pthread_mutex_t& seat : table_->made()) {
    if ((Futex(seat) & FUTEX_OWNER_DIED) == 0) continue;
    Mourn(now);  // Before the mark goes.
    const int locked = pthread_mutex_trylock(&seat);
    if (locked == EOWNERDEAD) pthread_mutex_consistent(&seat);
    if (locked == EOWNERDEAD || locked == 0) pthread_mutex_unlock(&seat);
  }
  return now < table_->mourn_until.load();
}

}  // namespace tercet::cli
