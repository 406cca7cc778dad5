#include "runtime/bad_parts.h"

#include <numeric>
#include <optional>
#include <utility>

namespace tercet {

Result<std::vector<size_t>> FindBadParts(size_t count, Function<Result<>(size_t)> read, size_t most_bad) {
  constexpr int kFruitlessRounds = 8;
  std::vector<size_t> unread(count);
  std::iota(unread.begin(), unread.end(), size_t{0});
  std::optional<size_t> sound;
  Result<> outcome;
  for (int rounds = 0; !unread.empty() && rounds < kFruitlessRounds; ++rounds) {
    std::vector<size_t> failed;
    for (const size_t part : unread) {
      outcome = read(part);
      if (outcome) {
        sound = part;
      } else {
        failed.push_back(part);
      }
    }
    if (!sound) return Fail(outcome.error());
    if (failed.size() < unread.size()) {
      rounds = -1;
    } else if (auto again = read(*sound); !again) {
      return Fail(again.error());
    }
    unread = std::move(failed);
  }
  if (unread.size() > most_bad) return Fail(outcome.error());
  return unread;
}

Error Unreadable(const Error& error) {
  return {error.code,
          error.message +
              "; nothing was changed, so start the node again once its disk works. If that file stays "
              "unreadable, move it out of the data folder, and the node will copy what it needs from others"};
}

}  // namespace tercet
