#include "cli/flags/config_file.h"

#include <fmt/core.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "base/settings_table.h"
#include "base/spelling.h"
#include "cli/flags/suggest.h"
#include "posix/whole_file.h"

namespace tercet::cli {
namespace {

std::optional<std::string> WordOf(const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* integer = node.as_integer()) return std::to_string(integer->get());
  if (const auto* real = node.as_floating_point()) return fmt::format("{}", real->get());
  if (const auto* truth = node.as_boolean()) return truth->get() ? "true" : "false";
  return std::nullopt;
}

std::string FlagOf(const toml::key& key) {
  std::string flag = fmt::format("--{}", key.str());
  std::ranges::replace(flag, '_', '-');
  return flag;
}

Result<FlagWords> FlagsOf(const toml::table& table, const std::vector<std::string>& known_flags) {
  FlagWords flags;
  std::optional<std::string> bad_key;
  const auto add = [&](std::string_view flag, const toml::key& key, std::string_view prefix, const toml::node& node) {
    const auto word = WordOf(node);
    if (word) flags[std::string(flag)].push_back(std::string(prefix) + *word);
    if (!word) bad_key = key.str();
  };
  for (const auto& [key, node] : table) {
    if (key == "settings" && node.is_table()) {
      for (const auto& [name, value] : *node.as_table()) {
        // A line that is added at the end of the file lands in this table.
        if (FindSetting(name.str()) == nullptr && std::ranges::count(known_flags, FlagOf(name)) > 0) {
          return Fail(Code::kInvalid, fmt::format("line {}: '{}' is a flag; move it above [settings]",
                                                  name.source().begin.line, name.str()));
        }
        add(kSetFlag, name, fmt::format("{}=", name.str()), value);
      }
      continue;
    }
    const std::string flag = FlagOf(key);
    if (std::ranges::find(known_flags, flag) == known_flags.end()) {
      const std::string hint = Suggest(flag, known_flags);
      return Fail(Code::kInvalid, fmt::format("line {}: '{}' is not a flag{}", key.source().begin.line, key.str(),
                                              hint.empty() ? "; settings go under [settings]" : hint));
    }
    if (const auto* list = node.as_array()) {
      for (const toml::node& item : *list) add(flag, key, "", item);
    } else {
      add(flag, key, "", node);
    }
  }
  if (bad_key) return Fail(Code::kInvalid, fmt::format("'{}' needs a string, a number, true or false", *bad_key));
  return flags;
}

// What to do about a line that is no TOML.
std::string AdviceOn(const std::string& text, size_t line_number) {
  std::istringstream lines(text);
  std::string line;
  for (size_t i = 0; i < line_number; ++i) std::getline(lines, line);
  if (line.ends_with('\r')) line.pop_back();
  const std::string odd = Oddity(line);
  return odd.empty() ? "text, sizes and times go in quotes" : fmt::format("the line has {}; type it again", odd);
}

}  // namespace

Result<FlagWords> ReadConfigFile(const std::string& path, const std::vector<std::string>& known_flags) {
  auto text = ReadWholeFile(path);
  if (!text) return Fail(text.error());
  if (!IsUtf8(*text)) return Fail(Code::kInvalid, fmt::format("{} has {}; save it as UTF-8", path, Oddity(*text)));
  if (text->starts_with(kUtf8Mark)) text->erase(0, kUtf8Mark.size());
  try {
    return FlagsOf(toml::parse(*text), known_flags).map_error([&](const Error& error) {
      return Error{error.code, fmt::format("{}: {}", path, error.message)};
    });
  } catch (const toml::parse_error& error) {
    const size_t line = error.source().begin.line;
    return Fail(Code::kInvalid,
                fmt::format("{}: line {}: {} ({})", path, line, error.description(), AdviceOn(*text, line)));
  }
}

}  // namespace tercet::cli
