#pragma once

#include <algorithm>
#include <limits>
#include <vector>

#include "base/v1/records.h"
#include "log/wal/record.h"

namespace tercet {

// A salvage can't know how far the lost log reached, and no index may be used twice, so a shard's first leaps this far.
inline constexpr LogIndex kSalvageLeap = LogIndex{1} << 40;

// A later one leaps only as far as its epoch's number makes room for. Otherwise indexes would run ahead of the clock
// that ranks salvages.
inline constexpr LogIndex kLeastSalvageLeap = LogIndex{1} << 30;
inline LogIndex LeapFrom(LogIndex index) { return index + (index < kSalvageLeap ? kSalvageLeap : kLeastSalvageLeap); }

// Whether no salvage can have leapt from `index` on to `later`.
inline bool NoLeapBetween(LogIndex index, LogIndex later) { return later < index + kLeastSalvageLeap / 2; }

// Consecutive records of a shard's history that one epoch made.
struct Span {
  Epoch epoch;  // Zero for records that were lost, and given up by a salvage.
  LogIndex first = 0;
  std::vector<NodeId> keepers;  // The epoch's members.

  bool lost() const { return epoch == Epoch{}; }
};

// A node that may have a certain record.
struct Keeper {
  NodeId node{};
  bool voted = false;  // In the epoch that made the record. Any other node has it only once it has copied it.
};

// Which epoch's record stands at each index, as one epoch sees it. Records of any other epoch at that index were never
// committed. Spans are in order; the last is the epoch's own, and has no end.
struct Lineage {
  std::vector<Span> spans;

  // Indexes before the first span, which the deep levels cover, count as the first span's.
  size_t SpanAt(LogIndex index) const {
    size_t at = spans.size() - 1;
    while (at > 0 && spans[at].first > index) --at;
    return at;
  }
  const Span& At(LogIndex index) const { return spans[SpanAt(index)]; }
  // The last index of the span that holds `index`.
  LogIndex SpanEnd(LogIndex index) const {
    const size_t next = SpanAt(index) + 1;
    return next < spans.size() ? spans[next].first - 1 : std::numeric_limits<LogIndex>::max();
  }
  bool Includes(Epoch epoch, LogIndex index) const { return At(index).epoch == epoch; }

  // An opening leaves out the spans that its checkpoint covers. This takes those from the index `from` on out of an
  // earlier lineage of the same history, if the two have a span in common.
  Lineage ReachingBack(const Lineage& earlier, LogIndex from) const {
    Lineage longer = *this;
    if (earlier.spans.empty()) return longer;
    const size_t at = earlier.SpanAt(spans.front().first);
    const Span& shared = earlier.spans[at];
    if (shared.lost() || shared.epoch != spans.front().epoch) return longer;
    longer.spans.front() = shared;
    longer.spans.insert(longer.spans.begin(),
                        earlier.spans.begin() + static_cast<ptrdiff_t>(std::min(at, earlier.SpanAt(from))),
                        earlier.spans.begin() + static_cast<ptrdiff_t>(at));
    return longer;
  }

  // Every node that may have a record, the most recent members first.
  std::vector<NodeId> Keepers() const {
    std::vector<NodeId> keepers;
    for (auto span = spans.rbegin(); span != spans.rend(); ++span) {
      for (const NodeId node : span->keepers) {
        if (!Contains(keepers, node)) keepers.push_back(node);
      }
    }
    return keepers;
  }
  std::vector<Keeper> KeepersOf(LogIndex index) const {
    std::vector<Keeper> keepers;
    for (const NodeId node : Keepers()) keepers.push_back({node, Contains(At(index).keepers, node)});
    return keepers;
  }
};

// The body of an epoch's open record.
struct Opening {
  using V1 = v1::Opening;
  Placement placement;
  Lineage lineage;
  // Records up to here were already on two machines. A member must hold the later ones to acknowledge the opening.
  LogIndex copy_after = 0;
  Checkpoint checkpoint;
  bool salvaged = false;  // The operator accepted a loss here.

  LogIndex index() const { return lineage.spans.back().first; }
  // The index after the last record that it takes over. That is index(), but for a salvage's leap.
  LogIndex resumes_at() const {
    const Span& before = lineage.At(index() - 1);
    return before.lost() ? before.first : index();
  }
  bool well_formed() const { return !placement.members.empty() && !lineage.spans.empty(); }
};

}  // namespace tercet
