#include "posix/socket_owners.h"

#include <dirent.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "base/text.h"
#include "posix/event_loop.h"
#include "posix/threads.h"
#include "posix/whole_file.h"

namespace tercet::posix {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLongestRest = 300ms;

// A process may end at any moment. The newest entries come first.
std::vector<fs::path> List(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator at(folder, error); at != fs::directory_iterator(); at.increment(error)) {
    if (ParseDecimal<int>(at->path().filename().native())) paths.push_back(at->path());
  }
  return {paths.rbegin(), paths.rend()};
}

// There may be very many descriptors, and whole paths would more than double the time that each takes.
std::vector<std::string> SocketsOf(const fs::path& process) {
  std::vector<std::string> links;
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(opendir((process / "fd").c_str()), closedir);
  if (!folder) return links;
  std::array<char, 64> text{};
  while (const dirent* entry = readdir(folder.get())) {
    const ssize_t size = readlinkat(dirfd(folder.get()), entry->d_name, text.data(), text.size());
    const std::string_view link(text.data(), size > 0 ? static_cast<size_t>(size) : 0);
    if (link.starts_with("socket:")) links.emplace_back(link);
  }
  return links;
}

}  // namespace

SocketOwners::~SocketOwners() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  if (thread_.joinable()) thread_.join();
}

Result<> SocketOwners::Start() {
  return StartThread("tercet-senders", [this] { Run(); }).map([this](std::thread thread) {
    thread_ = std::move(thread);
  });
}

std::shared_ptr<const FoundImage> SocketOwners::Find(uint32_t user, uint64_t inode) {
  auto answer = std::make_shared<FoundImage>();
  const std::lock_guard lock(mutex_);
  wanted_[user].emplace(fmt::format("socket:[{}]", inode), answer);
  changed_.notify_one();
  return answer;
}

void SocketOwners::Run() {
  for (std::unique_lock lock(mutex_);;) {
    changed_.wait(lock, [this] { return stopping_ || !wanted_.empty(); });
    if (stopping_) return;
    auto wanted = std::exchange(wanted_, {});
    lock.unlock();
    const Instant began = BootClock();
    Search(std::move(wanted));
    lock.lock();
    changed_.wait_for(lock, std::min(10 * (BootClock() - began), kLongestRest), [this] { return stopping_; });
  }
}

// A process's auxiliary vector has the random addresses at which its program was loaded. A child that runs another
// program may have inherited the socket, so every holder is found, and the image is known only if they agree.
void SocketOwners::Search(std::map<uint32_t, Sockets> wanted) {
  std::map<std::string, uint64_t> images;
  for (const fs::path& process : List("/proc")) {
    struct stat found {};
    if (stat(process.c_str(), &found) != 0 || wanted[found.st_uid].empty()) continue;
    for (const std::string& link : SocketsOf(process)) {
      if (!wanted[found.st_uid].contains(link)) continue;
      const std::string vector = ReadWholeFile(process / "auxv").value_or("");
      const uint64_t image = vector.empty() ? 0 : Hash(vector) | 1;
      if (uint64_t& known = images.try_emplace(link, image).first->second; known != image) known = 0;
    }
  }
  for (const auto& [user, sockets] : wanted) {
    for (const auto& [link, answer] : sockets) {
      answer->image = images[link];
      answer->ready = true;
    }
  }
}

}  // namespace tercet::posix
