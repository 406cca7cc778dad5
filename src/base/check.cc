#include "base/check.h"

#include <fmt/core.h>

#include <chrono>
#include <cstdlib>
#include <thread>

namespace tercet {

void CheckFailed(const char* condition, std::source_location where) {
  // In case nobody reads stderr.
  std::thread([] {
    std::this_thread::sleep_for(std::chrono::seconds(1));
    std::abort();
  }).detach();
  fmt::print(stderr, "{}:{}: broken invariant: {}\n", where.file_name(), where.line(), condition);
  std::abort();
}

}  // namespace tercet
