#include "posix/stranger_turns.h"

#include <utility>

namespace tercet::posix {
namespace {

constexpr Duration kTimePerTurn = 4ms;

}  // namespace

void StrangerTurns::Add(const std::string& host, Task work) {
  waiting_.Push(host, std::move(work));
  RunSoon();
}

void StrangerTurns::RunSoon() {
  if (!waiting_.empty() && !std::exchange(armed_, true)) loop_.After({}, life_.Bind([this] { Run(); }));
}

void StrangerTurns::Run() {
  for (const Instant end = BootClock() + kTimePerTurn; !waiting_.empty() && BootClock() < end;) {
    waiting_.Pop()();
  }
  armed_ = false;
  RunSoon();
}

}  // namespace tercet::posix
