#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace tercet::posix {

// One stream's unsent output. Short pieces are copied together, and long ones are shared.
class OutputQueue {
 public:
  void Append(std::string_view bytes);
  void AppendShared(Bytes bytes);

  size_t size() const { return size_; }
  size_t pinned_bytes() const { return pinned_bytes_; }  // The sent part of the first piece.
  bool empty() const { return size_ == 0; }

  // The first piece. Requires: !empty().
  std::string_view front() const { return first_ < pieces_.size() ? pieces_[first_].view() : tail_; }
  void Drop(size_t bytes);
  // One system call, with its result. Drops what was sent.
  ssize_t SendTo(int socket);

 private:
  void SealTail();

  std::vector<Bytes> pieces_;  // Unsent from `first_` on.
  size_t first_ = 0;
  std::string tail_;  // Follows the pieces.
  size_t usual_tail_ = 0;
  size_t size_ = 0;
  size_t pinned_bytes_ = 0;
};

}  // namespace tercet::posix
