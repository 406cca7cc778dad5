#pragma once

#include <map>
#include <optional>
#include <vector>

#include "resp/link/presence.h"
#include "runtime/runtime.h"

namespace tercet::resp::link {

// The gateways that have had a link to this node lately. Those that have not stopped are also kept on disk, since a
// gateway's crash and its nodes' restart may have one cause. Nothing waits for that file, and it may be lost.
class KnownGateways {
 public:
  // Kubernetes waits up to five minutes before it starts a container again.
  static constexpr Duration kKeptFor = 15min;
  static constexpr size_t kMost = 8192;

  struct Saved {
    std::vector<Presence> running;
  };

  // From a node's data folder. Empty if that fails.
  static Saved Read(Disk& disk);

  explicit KnownGateways(Runtime& runtime) : runtime_(runtime) {}

  // A hail may have been under way for long. So a gateway shows that it lives by the number of a roll call, which rises
  // whenever another needs to know.
  uint64_t roll_call() const { return roll_call_; }
  void Note(const Presence& presence, uint64_t roll_call_heard);
  // Nothing until the file has been read. Requires: the asker has just been noted.
  std::optional<Sightings> Ask(const Presence& asker);
  // Call it once a second.
  void Tick();

 private:
  enum class FileState : uint8_t { kUnread, kReading, kIdle, kWriting };

  struct Entry {
    Presence presence;
    std::optional<Instant> heard;  // None if that was before this process.
    uint64_t answered = 0;         // These two are roll calls.
    uint64_t called = 0;
  };

  Instant LastHeard(const Entry& entry) const { return entry.heard.value_or(started_); }
  void SyncFile();

  Runtime& runtime_;
  const Instant started_ = runtime_.Now();
  std::map<uint64_t, Entry> entries_;
  uint64_t roll_call_ = 0;
  FileState file_ = FileState::kUnread;
  bool changed_ = false;
  Lifetime life_;
};

}  // namespace tercet::resp::link
