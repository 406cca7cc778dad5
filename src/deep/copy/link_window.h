#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "base/units.h"
#include "peer/peers.h"

namespace tercet::deep {

// How many bytes of old files a node asks for at a time: as many as fill the path, and too few to make a queue on it,
// in which writes would wait too. It pings its sources on the live lane to see that queue, at whichever end it forms.
class LinkWindow {
 public:
  static constexpr uint64_t kLeastBytes = 16 * kKiB;  // Only a standing queue takes it below kSmallBytes.
  static constexpr uint64_t kSmallBytes = 64 * kKiB;
  static constexpr uint64_t kMostBytes = 16 * kMiB;

  // `on_room` runs whenever FullFor may have become false, even inside Release.
  LinkWindow(Runtime& runtime, Peers& peers, Task on_room)
      : runtime_(runtime), peers_(peers), on_room_(std::move(on_room)) {}

  uint64_t bytes() const { return learning() ? std::min(bytes_, kSmallBytes) : bytes_; }
  // Each of the sources in use gets an even share, or else a slow one would gather it all.
  void SetSourceCount(size_t count) { source_count_ = std::max<size_t>(count, 1); }
  bool FullFor(NodeId source) const;
  void Take(NodeId source, uint64_t size);
  void Release(NodeId source, uint64_t size);

 private:
  struct Source {
    Duration distance = Duration::max();  // The shortest round trip.
    uint64_t late_pings = 0;              // In a row.
    uint64_t in_flight = 0;
  };

  // Busy nodes answer late for reasons of their own. So the window is often made small for a moment, and what
  // the pings then meet counts as calm.
  bool learning() const;
  bool AnyFull() const;
  void LearnDistance(NodeId source);
  void Ping();
  void OnPong(NodeId from, Duration round_trip);
  void Adjust(Duration wait, const Source& source);

  Runtime& runtime_;
  Peers& peers_;
  Task on_room_;
  uint64_t bytes_ = kSmallBytes;
  uint64_t in_flight_ = 0;
  size_t source_count_ = 1;
  bool filled_ = false;  // In this round of pings.
  bool pinging_ = false;
  uint64_t rounds_ = 0;
  std::map<NodeId, Source> sources_;
  std::vector<Duration> waits_;  // What this round's pings took beyond their distance.
  Duration calm_{};
  Duration jitter_{};
  Lifetime life_;
};

}  // namespace tercet::deep
