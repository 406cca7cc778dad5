#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "posix/unix_socket.h"

namespace tercet::cli {

// One epoll set for all of a gateway's processes, in which each is ready while it has yet to judge a connection's end.
//
// A process that was handed none makes a new one, and invites the others to move there. Until one has, a stand-in
// that is always ready has its place. That lives in the invitation, so it also goes if the process ends.
// Any thread may use it.
class HangUpBoard {
 public:
  // `board` is as in Inheritance. It must outlive this, and may come to name another set. The processes' sockets lie in
  // `folder`. `process` is as in Shared::id.
  HangUpBoard(const posix::Fd& board, bool is_new, std::string folder, uint64_t process)
      : board_(board.get()), is_new_(is_new), folder_(std::move(folder)), process_(process) {}
  HangUpBoard(const HangUpBoard&) = delete;
  HangUpBoard& operator=(const HangUpBoard&) = delete;
  ~HangUpBoard();

  // This process is ready while `shown` is. Requires: no other process starts meanwhile.
  Result<> Join(const posix::Fd& shown);
  // Call it several times a second.
  void AcceptInvitations();
  // The other processes that are ready.
  std::vector<uint64_t> Others();

 private:
  std::string SocketPath(uint64_t process) const;
  Result<> Invite() const;

  const int board_;
  const bool is_new_;
  const std::string folder_;
  const uint64_t process_;
  int shown_ = -1;
  posix::Fd listening_;
  std::mutex mutex_;
  std::vector<posix::Channel> callers_;
};

}  // namespace tercet::cli
