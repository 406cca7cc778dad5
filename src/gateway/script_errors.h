#pragma once

#include <algorithm>
#include <string_view>

#include "base/ring.h"
#include "base/unsent_writes.h"

namespace tercet::gateway {

// django-redis takes an error of its counter's script for a value that is no integer, and counts by GET and SET. After
// an outage or a refusal, that loses counts or adds one twice. It raises only what redis-py takes for a failed
// connection, which is -LOADING and a space, or a hang-up.
class ScriptErrors {
 public:
  enum class Form : uint8_t {
    kAsItIs,
    kLoading,  // The script has not run.
    kHangUp,   // It has run once or never.
  };

  // Orders are known by their count, and those before `answered` are forgotten.
  void OnScript(uint64_t order, uint64_t answered) {
    while (!scripts_.empty() && scripts_.front() < answered) scripts_.pop_front();
    if (scripts_.empty() || scripts_.back() != order) scripts_.push_back(order);
  }

  Form FormOf(uint64_t order, std::string_view reply) const {
    constexpr std::string_view kPassing[] = {"-UNCERTAIN", "-CLUSTERDOWN", "-OVERLOADED", "-LOADING", "-READONLY"};
    if (!std::binary_search(scripts_.begin(), scripts_.end(), order) ||
        std::ranges::none_of(kPassing, [reply](std::string_view word) { return reply.starts_with(word); })) {
      return Form::kAsItIs;
    }
    return MayHaveRun(reply) ? Form::kHangUp : Form::kLoading;
  }

 private:
  Ring<uint64_t> scripts_;
};

}  // namespace tercet::gateway
