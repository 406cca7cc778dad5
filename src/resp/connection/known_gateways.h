#pragma once

#include <map>
#include <optional>
#include <vector>

#include "resp/link/presence.h"
#include "runtime/runtime.h"

namespace tercet::resp::link {

// The runs of gateways that have had a link to this node. They are also kept on disk, since a gateway's crash and its
// nodes' restart may have one cause. Nothing waits for that file, and it may be lost.
//
// A run that ends without a word is kept until its clients have met a quarantine, however long that takes.
class KnownGateways {
 public:
  // A gateway that only may have got those clients does not settle it at once, since their own may yet come back.
  // Kubernetes waits up to five minutes before it starts a container again.
  static constexpr Duration kKeptFor = 15min;
  static constexpr size_t kMost = 8192;
  // These answer for the nodes that had no link when they stopped.
  static constexpr size_t kMostStopped = 1024;

  struct Saved {
    std::vector<Presence> running;
    std::vector<Presence> stopped;
  };

  // From a node's data folder. Empty if that fails.
  static Saved Read(Disk& disk);

  explicit KnownGateways(Runtime& runtime) : runtime_(runtime) {}

  // A hail may have been under way for long. So a gateway shows that it lives by the number of a roll call, which rises
  // whenever another needs to know.
  uint64_t roll_call() const { return roll_call_; }
  void Note(Presence presence, uint64_t roll_call_heard);
  // Nothing until the file has been read. Requires: the asker has just been noted.
  std::optional<Sightings> Ask(const Presence& asker);
  // Call it once a second.
  void Tick();

 private:
  enum class FileState : uint8_t { kUnread, kReading, kIdle, kWriting };

  struct Entry {
    Presence presence;
    Instant heard;          // Or when this process read it.
    uint64_t answered = 0;  // These two are roll calls.
    uint64_t called = 0;
    bool fenced = false;  // By a gateway that may have got its clients.
  };

  void MakeRoom();
  // `heir` has cleared the runs that it follows.
  void Settle(const Entry& heir);
  void SyncFile();

  Runtime& runtime_;
  std::map<uint64_t, Entry> entries_;
  uint64_t roll_call_ = 0;
  FileState file_ = FileState::kUnread;
  bool changed_ = false;
  Lifetime life_;
};

}  // namespace tercet::resp::link
