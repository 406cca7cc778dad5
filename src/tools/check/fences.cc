#include <algorithm>
#include <map>
#include <span>

#include "tools/check/timeline.h"

namespace tercet::check {
namespace {

// These are the promises of docs/clients.md, and not the gateway's own constants.
constexpr int64_t kLength = Duration(10s).count();
constexpr int64_t kToNotice = Duration(1s).count();
constexpr int64_t kLongestRest = Duration(15s).count();
constexpr int64_t kLongestCall = Duration(65s).count();
constexpr int64_t kOutage = Duration(400ms).count();
constexpr int64_t kLongestThought = Duration(75s).count();
constexpr int64_t kLongestBar = Duration(2s).count();

// A library may send a transaction's last commands again by themselves.
bool IsPartOf(const Operation& write, const Operation& whole) {
  if (write.kind != Kind::kWrite || whole.kind != Kind::kWrite || write.keys.size() != 1) return false;
  for (size_t i = 0; i < whole.keys.size(); ++i) {
    if (whole.keys[i] == write.keys.front() && whole.values[i] == write.values.front()) return true;
  }
  return false;
}

// A check-and-set that is run again may write anything.
bool MayRepeat(const Operation& write, const Operation& first) {
  if (write.watched_ns && first.watched_ns)
    return std::ranges::find_first_of(write.keys, first.keys) != write.keys.end();
  return IsPartOf(write, first) ||
         (write.kind == first.kind && write.keys == first.keys && write.values == first.values &&
          write.range == first.range && write.version == first.version && write.amount == first.amount);
}

struct Fence {
  int64_t raised = 0;
  int64_t until = 0;
  std::vector<const Operation*> writes;
  std::vector<const Operation*> refused_in_pipelines;
  int64_t waited_until = raised;

  bool Covers(const Operation& write) const {
    return std::ranges::any_of(writes, [&](const Operation* first) { return MayRepeat(write, *first); });
  }

  // It begins anew if a pipeline that it has refused is lost too.
  void Outlast(const Fence& later) {
    const auto refused = [this](const Operation* write) {
      return raised <= write->end_ns && write->start_ns <= until && Covers(*write);
    };
    if (std::ranges::any_of(later.refused_in_pipelines, refused))
      until = std::max(until, std::min(later.raised + kLength + kToNotice, raised + kLongestCall));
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
  // Writes are forgotten only between calls, and a remote client's not in one pause. The time in stalls does not count.
  int64_t call_began = last.start_ns;
  int64_t rested = 0;
  for (size_t i = connection.size(); i-- > 0;) {
    const Operation& operation = *connection[i];
    const bool waited = operation.end_ns - operation.start_ns >= kOutage;
    const int64_t pause = std::max<int64_t>(call_began - (waited ? operation.end_ns : operation.start_ns), 0);
    if (pause > kLongestRest && !options.remote_clients) break;
    rested += options.remote_clients ? std::min(pause, kLongestRest / 2) : pause;
    if (rested > kLongestCall) break;
    const bool pipelined = (&operation != &last && call_began < operation.end_ns) ||
                           (i > 0 && operation.start_ns < connection[i - 1]->end_ns);
    call_began = operation.start_ns;
    if (operation.error == "FENCED") {
      if (pipelined) fence.refused_in_pipelines.push_back(&operation);
    } else if (!operation.is_read()) {
      fence.writes.push_back(&operation);
    }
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

  std::ranges::sort(fences, {}, &Fence::raised);
  for (auto later = fences.begin(); later != fences.end(); ++later) {
    for (Fence& fence : std::span(fences.begin(), later)) fence.Outlast(*later);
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
      findings.Add(Breach::kEarlyDoubt, "a write was fenced though no equal one had just been lost", {operation});
    }
  }
}

}  // namespace tercet::check
