#include "posix/stranger_turns.h"

#include <utility>

namespace tercet::posix {
namespace {

constexpr Duration kTimePerTurn = 4ms;

}  // namespace

void StrangerTurns::Add(const std::string& host, Task work) {
  waiting_[host].push_back(std::move(work));
  RunSoon();
}

void StrangerTurns::RunSoon() {
  if (!waiting_.empty() && !std::exchange(armed_, true)) loop_.After({}, life_.Bind([this] { Run(); }));
}

void StrangerTurns::Run() {
  for (const Instant end = BootClock() + kTimePerTurn; !waiting_.empty() && BootClock() < end;) {
    auto next = waiting_.upper_bound(last_host_);
    if (next == waiting_.end()) next = waiting_.begin();
    last_host_ = next->first;
    Task work = std::move(next->second.front());
    next->second.pop_front();
    if (next->second.empty()) waiting_.erase(next);
    work();
  }
  armed_ = false;
  RunSoon();
}

}  // namespace tercet::posix
