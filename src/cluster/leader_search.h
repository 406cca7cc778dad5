#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/check.h"
#include "runtime/runtime.h"

namespace tercet {

// Which controller to try next: the one that another has pointed to, or else each in turn.
class LeaderSearch {
 public:
  LeaderSearch(Runtime& runtime, std::vector<Address> controllers)
      : runtime_(runtime), controllers_(std::move(controllers)) {
    TERCET_CHECK(!controllers_.empty());
  }

  const Address& target() const { return hint_ ? *hint_ : controllers_[turn_]; }
  const std::vector<Address>& controllers() const { return controllers_; }
  void Found() { pause_ = kShortestPause; }

  // The target does not lead, and may have said who does. Returns how long to wait before trying the next.
  Duration Missed(const std::optional<Address>& leader) {
    if (leader && !hint_) {
      hint_ = leader;
      return {};
    }
    hint_.reset();
    turn_ = (turn_ + 1) % controllers_.size();
    const Duration pause = std::exchange(pause_, std::min(2 * pause_, kLongestPause));
    return pause / 2 + Duration(runtime_.Random() % (pause.count() / 2));
  }

 private:
  static constexpr Duration kShortestPause = 20ms;
  static constexpr Duration kLongestPause = 300ms;

  Runtime& runtime_;
  std::vector<Address> controllers_;
  size_t turn_ = 0;
  std::optional<Address> hint_;
  Duration pause_ = kShortestPause;
};

}  // namespace tercet
