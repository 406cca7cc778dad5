#include "cli/gateway/socket_lookout.h"

#include <sys/epoll.h>
#include <sys/ioctl.h>

#include <atomic>
#include <mutex>

#include "posix/connection.h"
#include "posix/far_end.h"
#include "posix/socket_owners.h"

namespace tercet::cli {
namespace {

using posix::Connection;

// One epoll set has the sockets of all threads, and reports only their ends.
class SocketLookout final : public gateway::Lookout {
 public:
  explicit SocketLookout(posix::Fd epoll) : epoll_(std::move(epoll)) {}
  Result<> Start() { return owners_.Start(); }

  std::shared_ptr<void> Watch(const Stream& stream, uint64_t client) override {
    epoll_event event{.events = EPOLLRDHUP, .data = {.u64 = client}};
    epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, Connection::SocketOf(stream), &event);
    // A socket that fails is closed, and so leaves the set, before its handler hears of that.
    Connection::BeforeFailure(stream, [this, client] {
      const std::lock_guard lock(mutex_);
      failed_.push_back(client);
      any_failed_ = true;
    });
    return {this, [this, &stream, client](void*) { Unwatch(stream, client); }};
  }

  std::vector<uint64_t> HungUp() override {
    thread_local std::vector<epoll_event> events(16);
    int count = 0;
    for (;; events.resize(2 * events.size())) {
      count = epoll_wait(epoll_.get(), events.data(), static_cast<int>(events.size()), 0);
      if (count < std::ssize(events)) break;
    }
    std::vector<uint64_t> clients;
    if (any_failed_) {
      const std::lock_guard lock(mutex_);
      clients = failed_;
    }
    for (int i = 0; i < count; ++i) clients.push_back(uint64_t{events[i].data.u64});
    return clients;
  }

  std::optional<FarEnd> FarEndOf(const Stream& stream) override { return posix::FarEndOf(stream); }

  std::shared_ptr<const FoundImage> FindImage(const Stream& stream) override {
    const std::optional<FarEnd> far = FarEndOf(stream);
    return far && far->inode != 0 ? owners_.Find(far->user, far->inode) : nullptr;
  }

  bool HasInput(const Stream& stream) override {
    int bytes = 0;
    return ioctl(Connection::SocketOf(stream), FIONREAD, &bytes) == 0 && bytes > 0;
  }

 private:
  void Unwatch(const Stream& stream, uint64_t client) {
    Connection::BeforeFailure(stream, nullptr);
    if (epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, Connection::SocketOf(stream), nullptr) == 0) return;
    const std::lock_guard lock(mutex_);
    std::erase(failed_, client);
    any_failed_ = !failed_.empty();
  }

  const posix::Fd epoll_;
  posix::SocketOwners owners_;
  std::mutex mutex_;
  std::vector<uint64_t> failed_;
  std::atomic<bool> any_failed_ = false;
};

}  // namespace

Result<std::shared_ptr<gateway::Lookout>> MakeSocketLookout() {
  posix::Fd epoll(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll) return posix::SystemFailure("can't watch sockets");
  auto lookout = std::make_shared<SocketLookout>(std::move(epoll));
  if (auto started = lookout->Start(); !started) return Fail(started.error());
  return lookout;
}

}  // namespace tercet::cli
