#pragma once

#include <memory>

#include "posix/fd.h"

namespace tercet::posix {

// Memory that another process can map too, once it has the descriptor.
class SharedMemory {
 public:
  // Maps `file` if it has that size, and otherwise new memory, which is all zeros.
  static Result<SharedMemory> Map(size_t bytes, Fd file = Fd());
  // Maps the file at `path`. It is all zeros unless another process still has it, as it may date from before a reboot.
  // Only one process may call this at a time.
  static Result<SharedMemory> Meet(size_t bytes, const std::string& path);

  template <class T>
  std::shared_ptr<T> As() const {
    return std::static_pointer_cast<T>(data_);
  }
  int descriptor() const { return file_.get(); }

 private:
  SharedMemory(Fd file, std::shared_ptr<void> data) : file_(std::move(file)), data_(std::move(data)) {}

  Fd file_;
  std::shared_ptr<void> data_;
};

}  // namespace tercet::posix
