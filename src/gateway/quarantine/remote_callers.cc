#include "gateway/quarantine/remote_callers.h"

#include <algorithm>

#include "gateway/quarantine/sender_quarantine.h"

namespace tercet::gateway {
namespace {

// By then its own thread has found replies that are not acknowledged, and posted a doubt.
constexpr Duration kDoubtedAfter = 1s;
// Each costs a system call, for every connection that a large pool opens.
constexpr size_t kMostCalled = 128;

using Caller = RemoteCallers::Caller;

bool MayBeRepeat(const RemoteCallers::Write& write, const Caller& older) {
  return write.mark && older.MayHave(write.mark);
}

// Even though all its replies have arrived.
bool MayBeSequel(const RemoteCallers::Write& write, const Caller& older, Instant now) {
  const Slot multi = older.multi_slot;
  const Instant active_at = older.active_at;
  const bool between_pieces = write.pipelines && older.pipelines && active_at > now - SenderQuarantine::kLongestCall;
  return (write.unwatched && older.watched_slot == write.slot) ||
         (write.mark && (multi == write.slot || multi == kSlotCount)) ||
         ((active_at == Instant::max() || between_pieces) && MayBeRepeat(write, older));
}

}  // namespace

void Caller::ShowMarks(std::optional<std::vector<Mark>> all) {
  const std::lock_guard lock(mutex);
  marks = std::move(all);
}

bool Caller::MayHave(Mark mark) const {
  if ((summary & mark.summary()) != mark.summary()) return false;
  const std::lock_guard lock(mutex);
  return !marks || std::ranges::find(*marks, mark.identity(), &Mark::identity) != marks->end();
}

std::shared_ptr<Caller> RemoteCallers::Enter(uint64_t host, uint64_t client, Instant opened_at) {
  const auto caller = std::make_shared<Caller>();
  caller->client = client;
  caller->opened_at = opened_at;
  const std::lock_guard lock(mutex_);
  return {caller.get(), [this, place = by_host_.emplace(host, caller)](Caller*) {
            const std::lock_guard again(mutex_);
            by_host_.erase(place);
          }};
}

std::vector<RemoteCallers::Awaited> RemoteCallers::Call(uint64_t host, const Caller& own, const Write& write,
                                                        SocketInspector& kernel, Instant now) {
  std::multimap<Instant, std::shared_ptr<Caller>> suspects;  // The longest silent come first.
  {
    const std::lock_guard lock(mutex_);
    for (auto [next, end] = by_host_.equal_range(host); next != end; ++next) {
      const Caller& older = *next->second;
      const Instant input_at = older.input_at;
      if (older.opened_at >= own.opened_at || older.user != own.user || older.fenced) continue;
      if (!MayBeSequel(write, older, now) &&
          !(older.active_at.load() > now - kDoubtedAfter && MayBeRepeat(write, older)))
        continue;
      suspects.emplace(input_at, next->second);
      if (suspects.size() > kMostCalled) suspects.erase(std::prev(suspects.end()));
    }
  }
  std::vector<Awaited> awaited;
  for (const auto& [input_at, older] : suspects) {
    const std::optional<SocketInspector::Pulse> pulse = kernel.PulseOf(older->client);
    if (!pulse || pulse->window_is_shut || pulse->silence < now - own.opened_at) continue;
    if (!pulse->unacknowledged && !MayBeSequel(write, *older, now)) continue;
    kernel.Probe(older->client, true);
    if (older->packets.exchange(pulse->packets) != pulse->packets || older->missed_since.load() == Instant::max())
      older->missed_since = now;
    awaited.push_back({older, pulse->packets});
  }
  return awaited;
}

bool RemoteCallers::IsSettled(const Awaited& awaited, SocketInspector& kernel) {
  const std::optional<SocketInspector::Pulse> pulse = kernel.PulseOf(awaited.caller->client);
  return !pulse || pulse->packets != awaited.packets || awaited.caller->fenced;
}

bool RemoteCallers::HasFallenSilent(Caller& caller, SocketInspector& kernel, Instant now) {
  Instant since = caller.missed_since;
  if (since == Instant::max()) return false;
  const std::optional<SocketInspector::Pulse> pulse = kernel.PulseOf(caller.client);
  if (pulse && pulse->packets == caller.packets) return !caller.fenced && now - since >= kLongestSilence;
  kernel.Probe(caller.client, false);
  // Another thread may just have asked again.
  if (!caller.missed_since.compare_exchange_strong(since, Instant::max())) kernel.Probe(caller.client, true);
  caller.fenced = false;
  return false;
}

}  // namespace tercet::gateway
