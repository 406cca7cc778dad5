#pragma once

#include <cstdio>

#include "tools/bench/load/options.h"
#include "tools/bench/score/monitor.h"
#include "tools/bench/score/report.h"

// The load generator. journal/details/load-generator.md says what it offers, measures and checks.
namespace tercet::bench {

// Such as "set=90,get=10".
std::string DescribeShares(const Shares& shares);

// Runs the phases that `options` asks for, with a line of progress on `progress` every second. SIGINT ends the load
// early. Fails only if it could not begin; Report::Verdict says how the run went.
Result<Report> Run(Options options, const Probes& probes, std::FILE* progress);

}  // namespace tercet::bench
