#include "resp/commands/known_scripts.h"

#include <algorithm>
#include <string>

namespace tercet::resp {
namespace {

struct KnownScript {
  std::string_view text;  // Its lines are joined by one space.
  std::string_view command;
};

constexpr KnownScript kKnownScripts[] = {
    {"return redis.call('INCRBY', KEYS[1], ARGV[1])", "incrby"},
    {"local exists = redis.call('EXISTS', KEYS[1]) if (exists == 1) then "
     "return redis.call('INCRBY', KEYS[1], ARGV[1]) else return false end",
     kAddIfLive},
};
constexpr size_t kLongestKnownScript = 1024;

std::string OnOneLine(std::string_view script) {
  std::string line;
  for (const char byte : script) {
    if (byte != ' ' && byte != '\n') {
      line += byte;
    } else if (!line.empty() && line.back() != ' ') {
      line += ' ';
    }
  }
  if (line.ends_with(' ')) line.pop_back();
  return line;
}

}  // namespace

std::optional<std::array<std::string_view, 3>> CommandOfScript(Args args) {
  if (args.size() != 5 || !Is(args[0], "eval") || args[1].size() > kLongestKnownScript || args[2] != "1")
    return std::nullopt;
  const auto* known = std::ranges::find(kKnownScripts, OnOneLine(args[1]), &KnownScript::text);
  if (known == std::end(kKnownScripts)) return std::nullopt;
  return std::array{known->command, args[3], args[4]};
}

}  // namespace tercet::resp
