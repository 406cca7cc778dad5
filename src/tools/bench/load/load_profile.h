#pragma once

#include <span>

#include "tools/bench/load/options.h"
#include "tools/bench/load/random.h"

namespace tercet::bench {

// Fills `out` with a made-up load profile: a row for each quarter of an hour, with its time, a status, three registers
// that only rise, and a voltage. The last row may be cut short. Requires: `form` is not kText.
void FillWithLoadProfile(BlockForm form, Random& random, std::span<char> out);

}  // namespace tercet::bench
