#pragma once

#include <unistd.h>

#include <cerrno>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>

#include "base/result.h"

namespace tercet::posix {

// Owns a file descriptor.
class Fd {
 public:
  explicit Fd(int fd = -1) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Fd& operator=(Fd other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd() {
    if (fd_ >= 0) close(fd_);
  }

  int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_;
};

// "WHAT SUBJECT: the system's text for `number`".
inline Error SystemError(int number, std::string_view what, std::string_view subject = {}) {
  Code code = Code::kIo;
  if (number == ENOSPC || number == EDQUOT) code = Code::kNoSpace;
  if (number == EMFILE || number == ENFILE) code = Code::kOverloaded;
  if (number == ENOENT) code = Code::kNotFound;
  std::string message(what);
  if (!subject.empty()) message.append(" ").append(subject);
  message.append(": ").append(std::generic_category().message(number));
  if (number == EMFILE) message += "; raise the limit on open files (ulimit -n, or LimitNOFILE in systemd)";
  return {code, message};
}

// Fails with errno.
inline auto SystemFailure(std::string_view what, std::string_view subject = {}) {
  return Fail(SystemError(errno, what, subject));
}

}  // namespace tercet::posix
