#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "archive/repository.h"

namespace tercet::feed {

// What the feed has of one shard in one second.
enum class Coverage : uint8_t {
  kWhole,
  kHole,  // Nothing. A gap follows.
  kGap,   // The last second before a chain, in which readers are told. journal/feed.md says why it is not the first.
};

// Which of a shard's chains answers for each second, by its bases: the last in the log that has begun by then.
class Timeline {
 public:
  using ReadBase = std::function<Result<archive::BaseInfo>(const std::string& path)>;
  // `paths` are those of the shard's bases. It reads few of them. Requires: there is one.
  static Result<Timeline> Read(std::span<const std::string> paths, const ReadBase& read);

  struct Verdict {
    Coverage coverage = Coverage::kHole;
    // The chains that a reader is on as the second begins and as it ends. They differ at a gap.
    uint64_t before = 0;
    uint64_t after = 0;
    // Whether `after` has the end of the second. If so, the second is over only once the log has passed it.
    bool whole_after = false;
    bool growing = false;                  // `after` has no successor.
    bool unborn = false;                   // The shard has yet to reach the era, so nothing else here counts.
    UnixMs next = UINT64_MAX;              // The next second of the era that may have an entry.
    std::optional<RestorePoint> next_era;  // Where the shard goes on, if there is no such second.
  };
  // Empty if the second has expired.
  std::optional<Verdict> At(RestorePoint point) const;

  // Null unless it has a base.
  const archive::Chain* Find(uint64_t chain) const;
  // Whether the section is of the same log as `chain`. Two backups may each write a chain, and either may be given up.
  bool Continues(const archive::Section& section, uint64_t chain) const;
  // The era in which the clocks last showed this second.
  ClockEra EraOf(UnixMs second) const;
  // Whether they also showed it before they were set back, so that a time does not say which is meant.
  bool Repeats(UnixMs second) const;
  RestorePoint oldest() const;
  const archive::Chain& latest() const { return spans_.back().chain; }
  size_t bytes() const { return spans_.size() * sizeof(Span); }

 private:
  struct Span {
    archive::Chain chain;
    UnixMs from = 0;   // Of its oldest base.
    UnixMs until = 0;  // It is known to have all seconds before this.
  };

  void NoteEnds();
  // Null if no chain of the era has begun by then.
  const Span* SpanAt(RestorePoint point) const;
  bool Has(const Span* span, UnixMs second) const;
  std::optional<RestorePoint> EraAfter(ClockEra era) const;

  std::vector<Span> spans_;  // In the order of the log. Never empty.
};

}  // namespace tercet::feed
