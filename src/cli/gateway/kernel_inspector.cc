#include "cli/gateway/kernel_inspector.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "posix/connection.h"
#include "posix/dialler.h"
#include "posix/far_end.h"

namespace tercet::cli {
namespace {

using posix::Connection;

std::optional<tcp_info> InfoOf(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  return getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 ? std::optional(info) : std::nullopt;
}

// One epoll set has the sockets of all threads, and reports only their ends. A second has them too, and is never
// read, so that it stays ready for the other processes to see until those connections are no longer watched.
class KernelInspector final : public gateway::SocketInspector {
 public:
  explicit KernelInspector(HangUpBoard& board) : board_(board) {}

  Result<> Start() {
    epoll_event ready{.events = EPOLLIN};
    if (!epoll_ || epoll_ctl(shown_.get(), EPOLL_CTL_ADD, noted_.get(), &ready) != 0)
      return posix::SystemFailure("can't watch sockets");
    return board_.Join(shown_);
  }

  std::shared_ptr<void> Watch(const Stream& stream, uint64_t client) override {
    epoll_event event{.events = EPOLLRDHUP | EPOLLONESHOT, .data = {.u64 = client}};
    epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, Connection::SocketOf(stream), &event);
    event.events = EPOLLRDHUP;
    epoll_ctl(shown_.get(), EPOLL_CTL_ADD, Connection::SocketOf(stream), &event);
    {
      const std::lock_guard lock(mutex_);
      in_transit_.erase(client);
      sockets_[client] = Connection::SocketOf(stream);
    }
    // A socket that fails is closed, and so leaves the sets, before its handler hears of that.
    Connection::BeforeFailure(stream, [this, client] {
      const std::lock_guard lock(mutex_);
      Note(client);
      sockets_.erase(client);
      if (failed_.insert(client).second) eventfd_write(noted_.get(), 1);
    });
    return {this, [this, &stream, client](void*) { Unwatch(stream, client); }};
  }

  std::shared_ptr<void> WatchInTransit(const Stream& stream, uint64_t client) override {
    const std::lock_guard lock(mutex_);
    in_transit_.insert(client);
    return {this, [this, client, socket = Connection::SocketOf(stream)](void*) {
              const std::lock_guard again(mutex_);
              if (in_transit_.erase(client) > 0) Forget(socket, client);
            }};
  }

  bool HasHungUp(uint64_t client) override {
    if (LatestHangUp() == 0) return false;
    const std::lock_guard lock(mutex_);
    return number_of_.contains(client);
  }

  std::optional<Pulse> PulseOf(uint64_t client) override {
    constexpr Duration kLongestJiffy = 10ms;
    const std::lock_guard lock(mutex_);
    const auto socket = sockets_.find(client);
    const std::optional<tcp_info> info = socket != sockets_.end() ? InfoOf(socket->second) : std::nullopt;
    if (!info) return std::nullopt;
    return Pulse{.packets = info->tcpi_segs_in,
                 .silence = std::min(info->tcpi_last_ack_recv, info->tcpi_last_data_recv) * 1ms + kLongestJiffy,
                 .unacknowledged = info->tcpi_unacked + info->tcpi_notsent_bytes > 0,
                 .window_is_shut = info->tcpi_unacked == 0 && info->tcpi_notsent_bytes > info->tcpi_snd_wnd};
  }

  // The first leaves at once if the connection has been idle for that second.
  void Probe(uint64_t client, bool on) override {
    const std::lock_guard lock(mutex_);
    const auto socket = sockets_.find(client);
    if (socket == sockets_.end()) return;
    const int idle_seconds = on ? 1 : posix::kKeepaliveIdleSeconds;
    setsockopt(socket->second, IPPROTO_TCP, TCP_KEEPIDLE, &idle_seconds, sizeof(idle_seconds));
  }

  // An end is always either in the epoll set or covered by `any_`, if those are asked in this order.
  uint64_t LatestHangUp() override {
    pollfd news{.fd = epoll_.get(), .events = POLLIN};
    if (poll(&news, 1, 0) == 0 && !any_) return 0;
    const std::lock_guard lock(mutex_);
    any_ = true;
    std::array<epoll_event, 64> events{};
    for (int count = events.size(); count == std::ssize(events);) {
      count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
      for (int i = 0; i < count; ++i) Note(events[i].data.u64);
    }
    any_ = !numbers_.empty();
    return any_ ? latest_ : 0;
  }

  bool WatchesUpTo(uint64_t hang_up) override {
    const std::lock_guard lock(mutex_);
    return !numbers_.empty() && *numbers_.begin() <= hang_up;
  }

  bool HangUpElsewhere() override {
    return std::ranges::any_of(board_.Others(), [this](uint64_t process) {
      const std::lock_guard lock(mutex_);
      return std::ranges::find(overlooked_, process) == overlooked_.end();
    });
  }

  void Overlook(std::vector<uint64_t> processes) override {
    const std::lock_guard lock(mutex_);
    overlooked_ = std::move(processes);
  }

  std::optional<FarEnd> FarEndOf(const Stream& stream) override { return posix::FarEndOf(stream); }

  std::optional<Duration> AgeOfInput(const Stream& stream) override {
    const std::optional<tcp_info> info = InfoOf(Connection::SocketOf(stream));
    return info ? std::optional<Duration>(info->tcpi_last_data_recv * 1ms) : std::nullopt;
  }

  bool HasInput(const Stream& stream) override {
    int bytes = 0;
    return ioctl(Connection::SocketOf(stream), FIONREAD, &bytes) == 0 && bytes > 0;
  }

 private:
  // Requires: the mutex is held.
  void Note(uint64_t client) {
    any_ = true;
    if (number_of_.emplace(client, latest_ + 1).second) numbers_.insert(++latest_);
  }

  void Unwatch(const Stream& stream, uint64_t client) {
    Connection::BeforeFailure(stream, nullptr);
    const std::lock_guard lock(mutex_);
    if (!in_transit_.contains(client)) Forget(Connection::SocketOf(stream), client);
  }

  // Requires: the mutex is held.
  void Forget(int socket, uint64_t client) {
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, socket, nullptr);
    epoll_ctl(shown_.get(), EPOLL_CTL_DEL, socket, nullptr);
    sockets_.erase(client);
    if (eventfd_t one = 0; failed_.erase(client) > 0) eventfd_read(noted_.get(), &one);
    if (const auto noted = number_of_.extract(client)) numbers_.erase(noted.mapped());
    any_ = !numbers_.empty();
  }

  const posix::Fd epoll_{epoll_create1(EPOLL_CLOEXEC)};
  const posix::Fd shown_{epoll_create1(EPOLL_CLOEXEC)};
  const posix::Fd noted_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK | EFD_SEMAPHORE)};  // Stands in there for `failed_`.
  HangUpBoard& board_;
  std::mutex mutex_;
  std::map<uint64_t, int> sockets_;  // These two are by client.
  std::map<uint64_t, uint64_t> number_of_;
  std::set<uint64_t> numbers_;
  std::set<uint64_t> failed_;
  std::set<uint64_t> in_transit_;
  std::vector<uint64_t> overlooked_;
  uint64_t latest_ = 0;
  std::atomic<bool> any_ = false;
};

}  // namespace

Result<std::shared_ptr<gateway::SocketInspector>> MakeKernelInspector(HangUpBoard& board) {
  auto socket_inspector = std::make_shared<KernelInspector>(board);
  if (auto started = socket_inspector->Start(); !started) return Fail(started.error());
  return socket_inspector;
}

}  // namespace tercet::cli
