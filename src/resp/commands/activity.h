#pragma once

#include "resp/commands/client_registry.h"
#include "resp/commands/command_stats.h"
#include "resp/commands/denial_log.h"
#include "resp/commands/slow_log.h"

namespace tercet::resp {

// What a process can tell an operator of its clients. Any thread may use any of it.
struct Activity {
  ClientRegistry roster;
  CommandStats stats;
  SlowLog slow_log;
  DenialLog denials;
};

// One thread's way to add to that.
struct Recorder {
  Activity& activity;
  CommandStats::Sheet& sheet = activity.stats.AddSheet();
  // If set, it gets samples of the keys that are read, and for how many commands each stands.
  Callback<std::string_view, uint64_t> on_read;

  // Call it once a second.
  void Tick() { CommandStats::BeginSecond(sheet); }
};

}  // namespace tercet::resp
