#include <algorithm>
#include <map>

#include "tools/check/timeline.h"

namespace tercet::check {
namespace {

// These are the promises of docs/clients.md, and not the gateway's own constants.
constexpr int64_t kLength = Duration(10s).count();
constexpr int64_t kToNotice = Duration(1s).count();
constexpr int64_t kLately = Duration(15s).count();
constexpr int64_t kLongestCall = Duration(65s).count();
constexpr int64_t kOutage = Duration(400ms).count();
constexpr int64_t kLongestThought = Duration(75s).count();
constexpr int64_t kLongestBar = Duration(2s).count();
constexpr size_t kMostKeys = 512;

bool ShareAKey(const Operation& one, const Operation& other) {
  const bool ranges = one.kind == Kind::kDeleteRange || other.kind == Kind::kDeleteRange;
  return SlotOf(one) == SlotOf(other) && (ranges || std::ranges::find_first_of(one.keys, other.keys) != one.keys.end());
}

// A check-and-set that is run again may write anything.
bool MayRepeat(const Operation& write, const Operation& first) {
  if (write.watched_ns && first.watched_ns) return ShareAKey(write, first);
  return write.kind == first.kind && write.keys == first.keys && write.values == first.values &&
         write.version == first.version && write.amount == first.amount;
}

struct Fence {
  int64_t raised = 0;
  int64_t until = 0;
  std::vector<const Operation*> writes;
  std::vector<const Operation*> older_writes;  // These count only for their own repeats.
  size_t keys = 0;
  int64_t waited_until = raised;

  bool Covers(const Operation& write) const {
    if (std::ranges::any_of(older_writes, [&](const Operation* first) { return MayRepeat(write, *first); }))
      return true;
    return std::ranges::any_of(writes, [&](const Operation* first) {
      return keys > kMostKeys ? SlotOf(*first) == SlotOf(write) : ShareAKey(*first, write);
    });
  }

  // Its time stands still while a request waits, and begins anew if the client gives that up.
  void Outlast(const Operation& slow, bool given_up) {
    until += std::max<int64_t>(0, slow.end_ns - std::max(slow.start_ns, waited_until));
    waited_until = std::max(waited_until, slow.end_ns);
    if (given_up) until = std::max(until, slow.end_ns + kLength + kToNotice);
  }
};

bool LacksReply(const Operation& operation) { return operation.error == "UNCERTAIN" || operation.error == "ABANDONED"; }

// For a connection that was lost in its last request.
Fence FenceOf(const std::vector<const Operation*>& connection, const Options& options) {
  const Operation& last = *connection.back();
  Fence fence{last.end_ns, last.end_ns + kLength + kToNotice};
  // Keys are forgotten only between calls, and a remote client's not in one pause. The time in stalls does not count.
  const int64_t longest_pause = (options.remote_clients ? kLately / 2 : kLately) + 1;
  int64_t call_began = last.start_ns;
  int64_t rested = 0;
  for (size_t i = connection.size(); i-- > 0;) {
    const Operation& operation = *connection[i];
    const bool waited = operation.end_ns - operation.start_ns >= kOutage;
    rested += std::clamp<int64_t>(call_began - (waited ? operation.end_ns : operation.start_ns), 0, longest_pause);
    if (rested > kLongestCall) break;
    call_began = operation.start_ns;
    if (operation.is_read() || operation.error == "FENCED") continue;
    (rested > kLately ? fence.older_writes : fence.writes).push_back(&operation);
    fence.keys += rested > kLately ? 0 : operation.keys.size();
  }
  return fence;
}

bool MayContinue(const Operation& write, const Operation& lost_watch) {
  return write.kind == Kind::kWrite && SlotOf(write) == SlotOf(lost_watch) && lost_watch.end_ns <= write.end_ns &&
         write.start_ns <= lost_watch.end_ns + kLongestThought;
}

}  // namespace

void CheckFences(const History& history, const Options& options, Findings& findings) {
  std::vector<const Operation*> by_start;
  by_start.reserve(history.size());
  for (const Operation& operation : history) by_start.push_back(&operation);
  std::ranges::stable_sort(by_start, {}, &Operation::start_ns);

  std::map<uint64_t, std::vector<const Operation*>> connections;
  std::vector<const Operation*> lost_watches;
  std::vector<Fence> fences;
  for (const Operation* operation : by_start) {
    const bool lost_watch =
        operation->outcome == Outcome::kRefused && operation->error.empty() && !operation->watched_ns;
    if (lost_watch) lost_watches.push_back(operation);
    connections[operation->connection].push_back(operation);
    // Any requests that name no connection may have shared one.
    if (operation->connection == 0 && (lost_watch || LacksReply(*operation)))
      fences.push_back(FenceOf(connections[0], options));
  }
  for (const auto& [number, operations] : connections) {
    if (number != 0 && LacksReply(*operations.back())) fences.push_back(FenceOf(operations, options));
  }

  std::map<std::pair<uint64_t, std::optional<Slot>>, int64_t> barred_until;  // By connection.
  for (const Operation* operation : by_start) {
    const bool waited = operation->end_ns - operation->start_ns >= kOutage;
    bool excused = operation->error != "FENCED";
    if (excused && !waited) continue;
    const bool given_up =
        LacksReply(*operation) &&
        (operation->connection == 0 || connections[operation->connection].back()->start_ns <= operation->end_ns);
    for (Fence& fence : fences) {
      if (operation->end_ns < fence.raised || operation->start_ns > fence.until) continue;
      if (waited) fence.Outlast(*operation, given_up);
      excused = excused || fence.Covers(*operation);
    }
    if (operation->error != "FENCED") continue;
    const auto continues = [operation](const Operation* lost) { return MayContinue(*operation, *lost); };
    int64_t& bar_end = barred_until[{operation->connection, SlotOf(*operation)}];
    if (excused || std::ranges::any_of(lost_watches, continues)) {
      bar_end = operation->end_ns + kLongestBar;
    } else if (operation->connection == 0 || operation->start_ns >= bar_end) {
      findings.Add(Breach::kEarlyDoubt, "a write was fenced though no writer of its key had just lost a connection",
                   {operation});
    }
  }
}

}  // namespace tercet::check
