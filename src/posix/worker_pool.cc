#include "posix/worker_pool.h"

#include <pthread.h>
#include <unistd.h>

#include "posix/scheduling.h"

namespace tercet::posix {

void WorkerPool::Run(Task work, Task done) {
  std::unique_lock lock(mutex_);
  if (closing_) return;
  jobs_.push_back({std::move(work), std::move(done)});
  const bool short_handed = jobs_.size() + running_ > threads_.size();
  lock.unlock();
  sem_post(&wake_);
  if (short_handed && threads_.size() < options_.threads) StartThread();
}

void WorkerPool::Shutdown() {
  std::unique_lock lock(mutex_);
  closing_ = true;
  const std::deque<Job> dropped = std::exchange(jobs_, {});
  lock.unlock();
  for (size_t i = 0; i < threads_.size(); ++i) sem_post(&wake_);
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
}

void WorkerPool::StartThread() {
  threads_.emplace_back([this] {
    pthread_setname_np(pthread_self(), options_.name.c_str());
    options_.urgent ? ScheduleAsUrgent(options_.niceness) : ScheduleAsBatch(options_.niceness);
    Work();
  });
}

void WorkerPool::Work() {
  while (true) {
    TEMP_FAILURE_RETRY(sem_wait(&wake_));
    std::unique_lock lock(mutex_);
    if (closing_) return;
    ++running_;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job.work();
    job.work = nullptr;
    --running_;
    loop_.Submit(std::move(job.done));
  }
}

}  // namespace tercet::posix
