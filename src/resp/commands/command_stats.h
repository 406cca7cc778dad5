#pragma once

#include <array>
#include <list>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/command_figures.h"
#include "resp/commands/client_registry.h"
#include "resp/commands/command_table.h"

namespace tercet::resp {

// One thread's part of a CommandFigures.
struct Tally {
  Published<uint64_t> calls;
  uint64_t next_sample = 0;  // A value of `calls`.
  uint64_t represented = 0;  // Calls that were timed, or for which a sample stands.
  uint32_t samples = 0;      // These two are of the present second.
  uint32_t logged = 0;
  Published<uint64_t> microseconds;
  std::array<Published<uint64_t>, kLatencyBounds.size() + 1> timed;
};

// By Command::number.
using Tallies = std::array<Tally, kMostCommands>;

// Counts and latencies for each user and command. Each thread writes on a sheet of its own, and any may read them all.
class CommandStats {
 public:
  using Sheet = std::map<std::string, Tallies, std::less<>>;

  static constexpr size_t kMostUsers = 64;
  static constexpr std::string_view kOtherUsers = "(other users)";
  static constexpr std::string_view kNoUser = "(not logged in)";

  Sheet& AddSheet();
  // The next two are for the sheet's thread.
  Tallies& Of(std::string_view user, Sheet& sheet);
  static void BeginSecond(Sheet& sheet);

  // Those that have a call.
  std::vector<CommandFigures> Read() const;

 private:
  mutable std::mutex mutex_;
  std::set<std::string, std::less<>> users_;
  std::list<Sheet> sheets_;
};

}  // namespace tercet::resp
