#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/callback.h"
#include "base/units.h"
#include "posix/fd.h"

namespace tercet::posix {

Instant BootClock();
Duration ThreadCpuTime();
Duration ThreadUserTime();

// One turn: ready descriptors, tasks from other threads, due timers, posted tasks, and last the output.
// Only Submit and Stop may be called from other threads.
class EventLoop {
 public:
  class Watcher {
   public:
    virtual ~Watcher() = default;
    virtual void OnEvents(uint32_t events) = 0;
    virtual void OnTurnEnd() {}
    // It is next in line. With thousands of connections, nothing of one is still in the processor's cache.
    virtual void Prefetch() const {}
  };

  static Result<std::unique_ptr<EventLoop>> Create();
  ~EventLoop();

  Result<> Watch(int fd, uint32_t events, Watcher& watcher);
  void Rewatch(int fd, uint32_t events, Watcher& watcher);
  // Also cancels events that this turn has yet to deliver.
  void Unwatch(int fd, Watcher& watcher);

  // For this long, the descriptor does not wake the loop, which looks at it only once in each `beat` of the
  // wall clock, early enough to be done by its end. Zero ends that. Requires: it is watched, for these events.
  void WatchAtBeats(int fd, uint32_t events, Watcher& watcher, Duration length, Duration beat);
  // Whether such a look goes on in the next turn.
  bool mid_look() const { return !looked_rest_.empty(); }

  // Holds a loop that would wake more often than this, for long, to one turn in each `gap`.
  void SpaceTurns(Duration gap) { turn_gap_ = gap; }
  // For this long, a loop with nothing left to do rests until up to a millisecond after its last turn began.
  void ExpectStream(Duration length) { stream_until_ = BootClock() + length; }

  // How long it has had work so far, with the time in which it was kept from its core meanwhile.
  Duration BusyTime() const { return busy_time_ + (BootClock() - busy_since_); }

  uint64_t turn_number() const { return turn_number_; }
  Duration TurnLength() const { return BootClock() - turn_began_; }
  // `tell` gets the CPU time of each turn that took at least `least`. It may be up to kCpuLookGap too high.
  void OnLongTurn(Duration least, Callback<Duration> tell) {
    least_long_turn_ = least;
    on_long_turn_ = std::move(tell);
  }

  void Post(Task task) { posted_.push_back(std::move(task)); }
  // If `token` expires first, the task is dropped, and costs no wake-up.
  void After(Duration delay, Task task, std::optional<std::weak_ptr<const void>> token = {});
  // Calls OnTurnEnd when no posted task is left.
  void AtTurnEnd(std::shared_ptr<Watcher> watcher) { at_turn_end_.push_back(std::move(watcher)); }
  void Submit(Task task);

  // Returns at the end of the turn in which Stop was called, or at once after Halt.
  void Run();
  void Stop();
  void Halt() { halted_ = true; }
  bool halted() const { return halted_; }

  // Destroys every task that has not run.
  void DropTasks();

 private:
  // Reading the thread's CPU clock is a system call, and most turns are too short to matter.
  static constexpr Duration kCpuLookGap = 5ms;

  struct Timer {
    Instant due;
    uint64_t order;
    Task task;
    std::optional<std::weak_ptr<const void>> token;

    bool cancelled() const { return token && token->expired(); }
    bool operator<(const Timer& other) const { return std::tie(due, order) > std::tie(other.due, other.order); }
  };

  struct AtBeats {
    epoll_event event;
    Instant until;
  };

  EventLoop() = default;

  const Fd& EpollOf(int fd) const { return at_beats_.contains(fd) ? beat_epoll_ : epoll_; }
  void AwaitBeat();
  void BeginLook();
  void GoOnLooking();
  // Takes the first of `events`.
  void DeliverNext(std::span<epoll_event>& events);

  void Poll();
  void AwaitTurn();
  void RestInStream();
  bool PrepareToSleep();
  void RunSubmitted();
  void RunTimers();
  Timer TakeFirstTimer();
  void DropCancelledTimers();
  void EndTurn();
  void MeasureTurn();
  void RunBatch(std::vector<Task>& tasks);

  Fd epoll_;
  Fd beat_epoll_;
  std::map<int, AtBeats> at_beats_;
  bool awaits_beat_ = false;
  Duration beat_{};
  Duration planned_beat_{};  // The latest for which a look was planned, on the wall clock.
  std::vector<epoll_event> looked_;
  std::span<epoll_event> looked_rest_;  // Those that have yet to be delivered.
  Duration look_cost_{};                // Of the present look, so far.
  Duration usual_look_cost_{};
  Fd alarm_;
  Fd doorbell_;
  std::array<epoll_event, 512> events_{};
  std::span<epoll_event> ready_;
  std::vector<Timer> timers_;  // A heap, earliest first.
  uint64_t timer_count_ = 0;
  Instant alarm_at_;
  Duration busy_time_{};  // Before `busy_since_`.
  Instant busy_since_ = BootClock();
  Duration turn_gap_{};
  Instant next_turn_at_;
  std::optional<Instant> stream_until_;
  uint64_t turn_number_ = 1;
  Instant turn_began_ = BootClock();
  Instant rest_ended_;  // Kept only in a stream.
  Instant cpu_looked_at_;
  Duration cpu_used_{};  // By then.
  Duration least_long_turn_ = Duration::max();
  Callback<Duration> on_long_turn_;
  int turn_events_ = 0;
  std::vector<Task> posted_;
  std::vector<std::shared_ptr<Watcher>> at_turn_end_;
  std::vector<std::shared_ptr<Watcher>> ending_;
  std::vector<Task> running_;
  bool halted_ = false;
  std::atomic<bool> stopping_ = false;

  std::mutex mutex_;
  std::vector<Task> submitted_;  // Guarded by `mutex_`.
  bool asleep_ = false;          // Guarded by `mutex_`. Only then is the doorbell rung.
};

}  // namespace tercet::posix
