#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "base/result.h"
#include "runtime/far_end.h"

namespace tercet::posix {

// Finds the programs that hold sockets of this machine. That takes a search of /proc, so a thread does it in batches.
class SocketOwners {
 public:
  ~SocketOwners();
  Result<> Start();

  // For any thread.
  std::shared_ptr<const FoundImage> Find(uint32_t user, uint64_t inode);

 private:
  using Sockets = std::multimap<std::string, std::shared_ptr<FoundImage>>;  // By the text of their links in /proc.

  void Run();
  static void Search(std::map<uint32_t, Sockets> wanted);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<uint32_t, Sockets> wanted_;  // By user.
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace tercet::posix
