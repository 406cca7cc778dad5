#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "resp/protocol/short_command.h"

namespace tercet::resp {

// Where a parsed command's words go. They point into the input, or into `unquoted` for an inline command.
struct Words {
  std::vector<std::string_view> args;
  std::string unquoted;
  ShortCommand short_command;  // For those who try that before the Parser.
};

struct Parsed {
  enum class Kind : uint8_t {
    kCommand,     // The words are filled in.
    kNothing,     // An empty command, or part of a refused one.
    kIncomplete,  // The command is at least `size` bytes long, and not all here.
    kRefused,     // Past a limit. The rest of this command will be skipped as it arrives.
    kBroken,      // There is no telling where the next command starts.
  };

  Kind kind = Kind::kNothing;
  size_t size = 0;         // Bytes to consume, except for kIncomplete and kBroken.
  std::string_view error;  // The reply for kRefused and kBroken.
};

// Whether the command that was refused or abandoned at the start of `input` is an EXEC.
bool BeginsExec(std::string_view input);

// Cuts one connection's input into commands, in place. Its work is linear in the input, however that is divided.
class Parser {
 public:
  // `input` starts at the first unconsumed byte. A command may be left unconsumed and parsed again.
  // Until a client is `trusted`, anything much longer than a login is kBroken.
  Parsed Next(std::string_view input, bool trusted, Words& words);

  // Gives up on the command that was just kIncomplete, to skip it instead. Returns the bytes to consume.
  size_t Abandon();
  bool can_abandon() const { return args_left_ > 0; }
  // Whether it is in the middle of a refused command.
  bool skipping() const { return skip_bytes_ > 0 || skip_args_ > 0; }

 private:
  Parsed NextArray(std::string_view input, bool trusted, Words& words);
  Parsed NextInline(std::string_view input, bool trusted, Words& words);
  Parsed Skip(std::string_view input);

  // How far an incomplete command has been checked, and how many arguments follow that point.
  size_t checked_ = 0;
  size_t args_left_ = 0;
  // What is left of a refused command.
  size_t skip_bytes_ = 0;
  size_t skip_args_ = 0;
};

}  // namespace tercet::resp
