#pragma once

#include <chrono>
#include <cstdint>

namespace tercet {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

using Duration = std::chrono::nanoseconds;

// A reading of one machine's boot clock. Readings from two machines can't be compared.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// Milliseconds since 1970: a reading of a wall clock, a shard's logged time, or a deadline in that time.
using UnixMs = uint64_t;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

inline double Seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace tercet
