#include "posix/output_queue.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <climits>

#include "base/units.h"

namespace tercet::posix {
namespace {

// Below this, copying is cheaper than keeping a reference and passing one more piece to the kernel.
constexpr size_t kLeastShared = 1 * kKiB;
constexpr size_t kLongestTail = 256 * kKiB;
// What an idle stream may keep.
constexpr size_t kIdleTail = 1 * kKiB;
constexpr size_t kIdlePieces = 16;

}  // namespace

void OutputQueue::Append(std::string_view bytes) {
  if (tail_.size() + bytes.size() > kLongestTail) SealTail();
  if (size_ == 0) tail_.reserve(std::exchange(usual_tail_, 0));
  tail_.append(bytes);
  size_ += bytes.size();
}

void OutputQueue::AppendShared(Bytes bytes) {
  if (bytes.size() < kLeastShared) {
    Append(bytes.view());
    return;
  }
  SealTail();
  size_ += bytes.size();
  pieces_.push_back(std::move(bytes));
}

void OutputQueue::SealTail() {
  if (!tail_.empty()) pieces_.emplace_back(std::exchange(tail_, {}));
}

void OutputQueue::Drop(size_t bytes) {
  size_ -= bytes;
  if (size_ == 0) {
    first_ = pinned_bytes_ = 0;
    pieces_.clear();
    if (pieces_.capacity() > kIdlePieces) pieces_.shrink_to_fit();
    usual_tail_ = std::min(tail_.size() + tail_.size() / 4, kLongestTail);
    tail_.clear();
    if (tail_.capacity() > kIdleTail) tail_.shrink_to_fit();
    return;
  }
  while (bytes > 0) {
    if (first_ == pieces_.size()) SealTail();
    Bytes& piece = pieces_[first_];
    const size_t taken = std::min(bytes, piece.size());
    bytes -= taken;
    piece = taken < piece.size() ? piece.Slice(taken) : Bytes();
    pinned_bytes_ = piece.empty() ? 0 : pinned_bytes_ + taken;
    if (piece.empty()) ++first_;
  }
  if (first_ > pieces_.size() / 2) {
    pieces_.erase(pieces_.begin(), pieces_.begin() + static_cast<ptrdiff_t>(std::exchange(first_, 0)));
  }
}

ssize_t OutputQueue::SendTo(int socket) {
  std::array<iovec, IOV_MAX> parts;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  size_t count = 0;
  for (size_t i = first_; i < pieces_.size() && count < parts.size(); ++i) {
    parts[count++] = {const_cast<char*>(pieces_[i].data()), pieces_[i].size()};
  }
  if (!tail_.empty() && count < parts.size()) parts[count++] = {tail_.data(), tail_.size()};
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = count};
  const ssize_t sent = count == 1 ? send(socket, parts[0].iov_base, parts[0].iov_len, MSG_NOSIGNAL)
                                  : sendmsg(socket, &message, MSG_NOSIGNAL);
  if (sent > 0) Drop(sent);
  return sent;
}

}  // namespace tercet::posix
