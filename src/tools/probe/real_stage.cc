#include "tools/probe/real_stage.h"

#include <fmt/format.h>

#include <cstdlib>

#include "base/check.h"

namespace tercet::probe {
namespace {

constexpr Duration kLookAtClusterEvery = 1ms;
constexpr size_t kMisfitShown = 300;

}  // namespace

RealStage::RealStage(PosixRuntime& runtime, check::Recorder& recorder, std::string user, std::string password,
                     bool through_gateway)
    : runtime_(runtime),
      recorder_(recorder),
      user_(std::move(user)),
      password_(std::move(password)),
      through_gateway_(through_gateway),
      unix_offset_(std::chrono::system_clock::now().time_since_epoch() - runtime.Now().time_since_epoch()) {}

bool RealStage::RunUntil(const std::function<bool()>& done, Duration limit) {
  for (const Duration deadline = Now() + limit; !done(); RunFor(kLookAtClusterEvery)) {
    if (Now() >= deadline) return false;
  }
  return true;
}

void RealStage::RunFor(Duration duration) {
  runtime_.After(duration, [this] { runtime_.Stop(); });
  TERCET_CHECK(runtime_.Run());  // No client halts it.
}

std::string RealStage::AnyServer() {
  return *std::next(servers_.begin(), static_cast<std::ptrdiff_t>(runtime_.Random() % servers_.size()));
}

void RealStage::Record(check::Operation operation) {
  ++recorded_;
  recorder_.Record(operation);
}

void RealStage::Misfit(const std::string& what) {
  fmt::print(stderr, "tercet: not an answer of a Tercet node: {:?}\n", what.substr(0, kMisfitShown));
  if (const Result<> saved = recorder_.Finish(); !saved) fmt::print(stderr, "tercet: {}\n", saved.error().message);
  std::_Exit(1);
}

}  // namespace tercet::probe
