#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/disk.h"

namespace tercet {

// Rises while an object's bytes leave the machine, for another thread to see.
using SentBytes = std::atomic<uint64_t>;

// An object that is being made. Nobody sees it before Finish, and it leaves nothing behind if it is destroyed first.
class ObjectWriter {
 public:
  virtual ~ObjectWriter() = default;

  virtual Result<> Append(std::string_view bytes) = 0;
  // Makes it durable, in place of any object of its name.
  virtual Result<> Finish() = 0;
  // Unless it is null, `sent` must outlive the writer.
  void CountIn(SentBytes* sent) { sent_ = sent; }

 protected:
  SentBytes* sent() const { return sent_; }

 private:
  SentBytes* sent_ = nullptr;
};

// Named objects outside the cluster, which several processes share. A name is a path, with folders between slashes.
// Calls block for as long as the other end likes, and are thread-safe: a node makes them in Pool::kArchive.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // The writer must not outlive the store.
  virtual Result<std::unique_ptr<ObjectWriter>> Create(const std::string& name) = 0;
  // Gives fewer than `size` bytes only at the object's end. Fails with kNotFound if there is no such object.
  virtual Result<std::string> Read(const std::string& name, uint64_t offset, uint64_t size) = 0;
  // The objects and folders directly in `folder`, sorted. A writer that crashed may have left a name that begins with
  // that of its object.
  virtual Result<std::vector<std::string>> List(const std::string& folder) = 0;
  // Of an object or an empty folder. Succeeds if there is none.
  virtual Result<> Remove(const std::string& name) = 0;

  // Whether the server has shown, in a reply so far, that it keeps what is removed. This one never blocks.
  virtual bool keeps_old_versions() const { return false; }

  // How many calls are worth making at once.
  virtual size_t width() const { return 1; }
  // Runs `work` on at least one thread and at most `threads`, and waits for them.
  virtual void SideBySide(size_t /*threads*/, const std::function<void()>& work) { work(); }
};

// Keeps each object as a file. `nonce` is a random number, which keeps the drafts of processes apart.
std::shared_ptr<ObjectStore> StoreInFolder(std::shared_ptr<Disk> folder, uint64_t nonce);

}  // namespace tercet
