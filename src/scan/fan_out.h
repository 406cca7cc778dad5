#pragma once

#include "base/callback.h"
#include "base/result.h"

namespace tercet::scan {

using Done = Callback<Result<>>;

constexpr size_t kWidestFanOut = 1024;

// Runs jobs 0 to `count`, at most `width` at a time. `done` runs once: after all succeed, or with the first error.
// A job may finish before `start` returns. Dropping a job's callback abandons the whole.
void FanOut(size_t count, Callback<size_t, Done> start, Done done, size_t width = kWidestFanOut);

}  // namespace tercet::scan
