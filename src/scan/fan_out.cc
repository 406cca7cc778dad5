#include "scan/fan_out.h"

#include <memory>
#include <utility>

namespace tercet::scan {
namespace {

struct Jobs {
  size_t count = 0;
  size_t width = 0;
  Callback<size_t, Done> start;
  Done done;
  size_t started = 0;
  size_t finished = 0;
  bool starting = false;
};

void StartMore(const std::shared_ptr<Jobs>& jobs) {
  if (std::exchange(jobs->starting, true)) return;
  while (jobs->done && jobs->started < jobs->count && jobs->started - jobs->finished < jobs->width) {
    jobs->start(jobs->started++, [jobs](Result<> result) {
      ++jobs->finished;
      if (result) return StartMore(jobs);
      if (jobs->done) std::exchange(jobs->done, nullptr)(std::move(result));
    });
  }
  jobs->starting = false;
  if (jobs->done && jobs->finished == jobs->count) std::exchange(jobs->done, nullptr)(Result<>());
}

}  // namespace

void FanOut(size_t count, Callback<size_t, Done> start, Done done, size_t width) {
  StartMore(std::make_shared<Jobs>(Jobs{count, width, std::move(start), std::move(done)}));
}

}  // namespace tercet::scan
