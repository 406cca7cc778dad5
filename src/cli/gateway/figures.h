#pragma once

#include <map>
#include <string>
#include <vector>

#include "cli/gateway/lane.h"

namespace tercet::cli {

// A gateway's state at one moment, over all its threads.
struct Figures {
  Instant at;
  gateway::Gateway::Health health;
  Counters counters;
  uint64_t clients = 0;
  bool refusing_writes = false;
  Duration crash_found_at{};  // By the wall clock.
  std::map<std::string, int64_t> certificates;
  std::map<std::string, gateway::SenderQuarantine::Tally> fenced;  // By sender.

  void Add(const Lane::Census& census);
  uint64_t Count(std::string_view event) const;
  // Requests that failed for a fault or for overload.
  uint64_t Errors() const;
  // In words, or empty if all is well.
  std::string Trouble() const;
  // /metrics, /health and /ready. A gateway stores nothing, so it is ready whenever it can serve.
  HttpResponse Page(std::string_view path, const resp::CommandStats& commands) const;
};

// For INFO: the memory and the CPU time of this process.
resp::InfoSections Usage();

inline constexpr std::string_view kReadsEvent = "gateway.reads";
inline constexpr std::string_view kWritesEvent = "gateway.writes";

}  // namespace tercet::cli
