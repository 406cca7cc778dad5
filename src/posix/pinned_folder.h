#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <string>
#include <utility>

#include "posix/fd.h"

namespace tercet::posix {

// The folder that a path named when it was opened. A mount or a rename can make that path name another at any time.
class PinnedFolder {
 public:
  PinnedFolder() = default;
  // It is false, with errno set, if that fails.
  explicit PinnedFolder(std::string name)
      : name_(std::move(name)), fd_(open(name_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {}

  explicit operator bool() const { return static_cast<bool>(fd_); }
  int fd() const { return fd_.get(); }
  // The path that it was opened by. It is only for messages.
  const std::string& name() const { return name_; }
  // Leads to this very folder for as long as this object lives. It is short enough for a socket.
  std::string path() const { return "/proc/self/fd/" + std::to_string(fd()); }

  // Whether its name now leads to another folder, or to none. A failure to look shows neither. Blocks.
  bool Displaced() const {
    struct stat named {};
    struct stat own {};
    if (stat(name_.c_str(), &named) != 0) return errno == ENOENT || errno == ENOTDIR;
    return fstat(fd(), &own) == 0 && (named.st_dev != own.st_dev || named.st_ino != own.st_ino);
  }

  // With its name in place of path().
  Error Named(Error error) const {
    const std::string own = path();
    const size_t at = error.message.find(own + "/");
    if (at != std::string::npos) error.message.replace(at, own.size(), name_);
    return error;
  }

 private:
  std::string name_;
  Fd fd_;
};

}  // namespace tercet::posix
