#pragma once

#include <algorithm>
#include <deque>

#include "scan/limits.h"

namespace tercet::scan {

// The latest few replies that ended a cut or a pin. A repeat of the request gets the same one, so that a lost reply
// does not cost the scan a new attempt.
template <class Reply>
class LastWords {
 public:
  void Keep(uint64_t ticket, Reply reply) {
    if (kept_.size() == kMost) kept_.pop_front();
    kept_.emplace_back(ticket, std::move(reply));
  }

  Result<Reply> Find(uint64_t ticket) const {
    const auto found = std::ranges::find(kept_, ticket, &std::pair<uint64_t, Reply>::first);
    if (found == kept_.end()) return Forgotten();
    return found->second;
  }

 private:
  static constexpr size_t kMost = 32;

  std::deque<std::pair<uint64_t, Reply>> kept_;
};

}  // namespace tercet::scan
