#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/units.h"
#include "gateway/quarantine/remains.h"
#include "gateway/quarantine/socket_inspector.h"

namespace tercet::gateway {

// The connections of other machines and containers. A firewall may reset one at the client's end alone, and its library
// then goes on over a new connection while the gateway still has the old. So a new connection's first write, and its
// first transaction with no watch, wait for a packet on each older one that they may be the sequel of.
//
// Any thread may use it.
class RemoteCallers {
 public:
  // A probe leaves once its connection has been silent for a second.
  static constexpr Duration kLongestSilence = 1500ms;
  static constexpr Slot kNone = kSlotCount + 1;
  static constexpr size_t kMostMarks = 4096;

  // What a connection's thread shows of it.
  struct Caller {
    // A few hundred writes fill the summary, so one that rests shows all of its marks.
    void ShowMarks(std::optional<std::vector<Mark>> all);
    bool MayHave(Mark mark) const;

    uint64_t client = 0;
    Instant opened_at;
    std::atomic<uint64_t> user = 0;
    std::atomic<uint64_t> summary = 0;  // Of its RecentWrites.
    std::atomic<Instant> active_at;     // Instant::max() while it is owed a reply.
    std::atomic<Instant> input_at;
    std::atomic<bool> pipelines = false;
    std::atomic<Slot> watched_slot = kNone;
    std::atomic<Slot> multi_slot = kNone;
    // Its thread fences it if it has had no more `packets` by kLongestSilence later.
    std::atomic<Instant> missed_since = Instant::max();
    std::atomic<uint64_t> packets = 0;
    std::atomic<bool> fenced = false;  // For the present silence.
    mutable std::mutex mutex;
    std::optional<std::vector<Mark>> marks;  // Under the mutex.
  };
  struct Write {
    Slot slot = 0;
    Mark mark;               // None if an earlier write has been looked at.
    bool unwatched = false;  // It is the first such transaction.
    bool pipelines = false;
  };
  struct Awaited {
    std::shared_ptr<Caller> caller;
    uint64_t packets = 0;
  };

  // It is listed for as long as the result lives.
  std::shared_ptr<Caller> Enter(uint64_t host, uint64_t client, Instant opened_at);
  // Probes those that the write must wait for.
  std::vector<Awaited> Call(uint64_t host, const Caller& own, const Write& write, SocketInspector& kernel, Instant now);
  // Whether it has answered, or been fenced.
  static bool IsSettled(const Awaited& awaited, SocketInspector& kernel);
  // For its own thread. Whether it must now be fenced.
  static bool HasFallenSilent(Caller& caller, SocketInspector& kernel, Instant now);

 private:
  std::mutex mutex_;
  std::multimap<uint64_t, std::shared_ptr<Caller>> by_host_;
};

}  // namespace tercet::gateway
