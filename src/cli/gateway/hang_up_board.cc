#include "cli/gateway/hang_up_board.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <span>

#include "base/text.h"

namespace tercet::cli {
namespace {

constexpr std::string_view kSocketPrefix = "invite-";

bool Enter(int board, int member, uint64_t process) {
  epoll_event ready{.events = EPOLLIN, .data = {.u64 = process}};
  return epoll_ctl(board, EPOLL_CTL_ADD, member, &ready) == 0;
}

}  // namespace

HangUpBoard::~HangUpBoard() {
  if (listening_) unlink(SocketPath(process_).c_str());
}

std::string HangUpBoard::SocketPath(uint64_t process) const {
  return fmt::format("{}/{}{}", folder_, kSocketPrefix, process);
}

Result<> HangUpBoard::Join(const posix::Fd& shown) {
  shown_ = shown.get();
  if (!Enter(board_, shown_, process_)) return posix::SystemFailure("can't watch sockets");
  return (is_new_ ? Invite() : Result<>())
      .and_then([this] { return posix::ListenAtPath(SocketPath(process_)); })
      .map([this](posix::Fd socket) { listening_ = std::move(socket); });
}

// All stand-ins are in place before the first process moves.
Result<> HangUpBoard::Invite() const {
  std::vector<std::pair<posix::Channel, posix::Fd>> guests;
  std::error_code unreadable;
  for (const auto& entry : std::filesystem::directory_iterator(folder_, unreadable)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(kSocketPrefix)) continue;
    auto channel = posix::Channel::Dial(entry.path());
    if (!channel && channel.error().code != Code::kNotFound) return Fail(channel.error());
    if (!channel) {
      unlink(entry.path().c_str());
      continue;
    }
    posix::Fd stand_in(eventfd(1, EFD_CLOEXEC));
    if (!Enter(board_, stand_in.get(), ParseDecimal<uint64_t>(name.substr(kSocketPrefix.size())).value_or(0)))
      return posix::SystemFailure("can't watch sockets");
    guests.emplace_back(std::move(*channel), std::move(stand_in));
  }
  // This fails only if that process has ended.
  for (const auto& [channel, stand_in] : guests) std::ignore = channel.Send({}, {board_, stand_in.get()});
  return {};
}

void HangUpBoard::AcceptInvitations() {
  const std::lock_guard lock(mutex_);
  while (posix::Fd socket{accept4(listening_.get(), nullptr, nullptr, SOCK_CLOEXEC)}) {
    if (auto channel = posix::Channel::Over(std::move(socket))) callers_.push_back(std::move(*channel));
  }
  std::erase_if(callers_, [this](const posix::Channel& caller) {
    const auto invitation = caller.Receive(Duration());
    if (!invitation) return invitation.error().code != Code::kTimeout;
    const int board = invitation->descriptors.empty() ? -1 : invitation->descriptors.front().get();
    if (Enter(board, shown_, process_)) dup3(board, board_, O_CLOEXEC);
    return true;
  });
}

std::vector<uint64_t> HangUpBoard::Others() {
  AcceptInvitations();
  std::array<epoll_event, 64> events{};
  const int count = std::max(epoll_wait(board_, events.data(), events.size(), 0), 0);
  std::vector<uint64_t> others;
  for (const epoll_event& event : std::span(events).first(count)) {
    if (const uint64_t process = event.data.u64; process != process_) others.push_back(process);
  }
  return others;
}

}  // namespace tercet::cli
