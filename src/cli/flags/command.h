#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace tercet::cli {

// Where a flag's value goes. See cli/flags/values.h.
struct Value {
  std::string kind;  // For the help, such as FILE. Empty for a switch.
  std::function<Result<>(std::string_view text)> take;
  std::string shown_default;
  bool repeats = false;
  bool verbatim = false;  // The text is a path or a name, and must not be tidied first. See base/spelling.h.
};

inline constexpr bool kRequired = true;

struct Flag {
  std::string name;  // "--listen", or "NAME" for a positional argument.
  Value value;
  std::string help;  // Empty: the flag is not listed.
  bool required = false;
  std::string
      rival;  // Another way to say the same. If the command line has that flag, a file's value for this is void.
};

// One command of the program. `run` owns the variables that the flags fill.
struct Command {
  std::string name;
  std::string summary;
  std::vector<Flag> flags;
  std::function<Result<>()> run;
  bool takes_config = false;  // Flags may also come from a file named by --config.
  // It starts processes or load, so scripts and units add flags to a common line. Any other refuses a second value.
  bool last_flag_wins = false;
  std::string footer;
  std::vector<Command> children;
};

}  // namespace tercet::cli
