#pragma once

// The commands that go through the keys of the whole cluster. They ask nodes for one bounded page after another, each
// named by a shard and a key, so any node can serve the next, and no move or failover repeats or skips a key.

#include <variant>

#include "gateway/caller.h"
#include "gateway/cursors.h"
#include "runtime/schedule.h"

namespace tercet::gateway {

// SCAN, SCANFROM, COUNTFROM or EXPORTFROM.
std::variant<resp::Reply, LocalTask> Walk(resp::Verb verb, resp::Args args, Caller& caller, Cursors& cursors);

struct KeyCount {
  uint64_t keys = 0;
  uint64_t expiring = 0;  // Those of them that have a deadline.
};

// Counting the cluster's keys takes as long as reading them all. So clients with the same rights and read mode have one
// count at a time. Those who ask meanwhile share the next, which sees every write that was acknowledged before.
class KeyCounts {
 public:
  // A count that gets no page for `patience` is no longer waited for: its client may have stopped reading.
  KeyCounts(Runtime& runtime, Duration patience);

  // `format` makes the reply, unless that is an error.
  LocalTask Count(Caller& caller, Function<resp::Reply(KeyCount)> format);

 private:
  struct Asker;

  void Advance();
  void Begin(Asker& leader);
  void OnCounted(const Asker& leader, const Result<KeyCount>& count);

  Runtime& runtime_;
  const Duration patience_;
  std::vector<std::weak_ptr<Asker>> askers_;  // In order of arrival. Their local tasks own them.
  Deferred advance_;
  std::optional<Ticker> ticker_;  // While there are any. It notices that a count has lost its client.
};

}  // namespace tercet::gateway
