#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/callback.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/strings.h"
#include "base/units.h"
#include "store/shard_time.h"

namespace tercet {

// start <= key < end. An empty `end` is no bound.
struct KeyRange {
  std::string start;
  std::string end;

  bool Contains(std::string_view key) const { return key >= start && (end.empty() || key < end); }
};

// How much one step of a range may return. store/steps.h has the rest.
struct StepSize {
  uint32_t bytes = 0;
  // The asker can't go on without this step. It then gets a row of any size, if that is the very first key that the
  // range can hold. Otherwise a step stops before a row that does not fit, even with nothing read.
  bool leads = false;
};

// Keys are grouped by what lies between their first `prefix_bytes` and the next delimiter, or their end. With no
// delimiter they are all one group.
struct Grouping {
  uint32_t prefix_bytes = 0;
  std::string delimiter;
};

// A read of one shard: of `range` if there is one, and else of `keys`.
struct Query {
  Strings keys;
  std::optional<KeyRange> range;
  uint32_t limit = UINT32_MAX;  // On a range's live rows.
  bool reverse = false;
  bool keys_only = false;       // Rows get all but `value`.
  bool shows_versions = false;  // A client will see them, so the shard's time must be up to date.
  // Empty, or one for each key. If the key has no version as high as this, an empty row will do, and so a run whose
  // ceiling is below it need not be read. Zero asks for the row in any case. Only with `keys_only`.
  std::vector<uint64_t> newer;
  // A range's answer also gets a row that is not live for each run of many tombstones that it steps over.
  bool marks_gaps = false;
  // A range's answer need only show each stem of its live keys (see stem_list.h), in rows that may be no live key's.
  bool one_per_tag = false;
  // Empty, or one for each key: whether its row can do without `value`, though other keys' can't.
  std::vector<uint8_t> spares_value;
  // A range's answer may stop short, at about this size or after a bounded amount of work, with a row that `stops`.
  std::optional<StepSize> step;
  bool bundles = false;  // A long range's answer may have rows that are `bundled`.
  // Unless zero, the most bytes that its values may take. Those of keys that don't fit are `withheld`, and a search of
  // a range fails with kNoSpace. A top answers it with one `withheld` row, whose `size` is the room to try next.
  // Release 0.2.0 ignores it. See store/room.h.
  uint64_t room = 0;
  // The logged time of day, by which a search of a range takes expired values for tombstones. A top sets it for the
  // levels that it asks. Rows of keys come back as they are stored, so that a cache can serve any position.
  UnixMs wall = 0;
  // A range's answer also gets a row for each key that is gone and may remember a version. They count toward `limit`.
  bool with_deletions = false;
  bool as_logged = false;  // The shard's logged time will do, though a deadline in the answer has passed since.
  // A range's rows may be folded into counts, as counting.h describes. Only with `keys_only`, and with no `limit`.
  std::optional<Grouping> counts;

  bool WantsValue(size_t key) const { return !keys_only && (key >= spares_value.size() || spares_value[key] == 0); }
};

struct Row {
  std::string key;  // Left empty when the query named keys.
  bool live = false;
  Bytes value;        // As the client wrote it.
  uint64_t size = 0;  // Of the value.
  std::optional<uint64_t> version;
  UnixMs forget_at = 0;  // If the key is gone and remembers its version.
  bool stops = false;    // It is no key's row, but ends a step. `key` is the bound at which the unread part begins.
  // Unless zero, it stands for so many live rows, whose keys and values are in `value` as bulk strings of RESP. A reply
  // of millions of rows is then a few hundred buffers, which cost nothing to pass on, send or free.
  uint32_t bundled = 0;
  bool withheld = false;  // It has all but `value`, for which the query had no room.
  UnixMs expires_at = 0;  // As in State. A bundle has the earliest of its rows.
  bool deletion = false;  // For `with_deletions`: it is gone, and passes for live until the top gives its answer.

  // Makes it the row as of `time`. Returns whether that changed it.
  bool AgeTo(const ShardTime& time) {
    const bool expires = live && HasPassed(expires_at, time.wall);
    if (expires) {
      live = withheld = false;
      value = {};
      size = 0;
    }
    if (live) return false;
    const bool forgets = version && (expires_at != 0 ? expires_at <= time.forgotten : forget_at <= time.measured);
    if (forgets) version.reset();
    if (!version) forget_at = expires_at = 0;
    return expires || forgets;
  }
  // Whether time alone can change it.
  bool ages() const { return live ? expires_at != 0 : version.has_value(); }
};

// For keys: one row each, in their order. For a range: `limit` live rows or all there are, in the query's direction.
// A query whose rows would pass kMaxRequestBytes fails with kInvalid, and a message that says to page with AFTER.
struct Answer {
  std::vector<Row> rows;
  LogIndex position = 0;  // The rows are the shard's state after exactly this record.
  UnixMs time = 0;        // The shard's measured time there, if a top answered a query of keys.
  UnixMs wall = 0;        // Likewise its logged time of day.
};

using AnswerCallback = Callback<Result<Answer>>;

// Answers from the deep levels at some position in [oldest, newest]. Fails with kStale if only later ones are left.
using DeepReader = std::function<void(Query query, LogIndex oldest, LogIndex newest, AnswerCallback done)>;

}  // namespace tercet
