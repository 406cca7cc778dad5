#include "cli/flags/command_line.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>
#include <list>
#include <system_error>

#include "base/spelling.h"
#include "base/version.h"
#include "cli/flags/config_file.h"
#include "cli/flags/suggest.h"
#include "posix/log_sink.h"

namespace tercet::cli {
namespace {

// A command, and the words that CLI11 found for it.
struct Parsed {
  const Command* command = nullptr;
  CLI::App* app = nullptr;
  std::string path;
  FlagWords words;
  std::string config;
};

void Declare(const Command& command, CLI::App& app, const std::string& path, std::list<Parsed>& all) {
  Parsed& parsed = all.emplace_back(Parsed{&command, &app, path});
  app.allow_extras()->require_subcommand(0, 1)->footer(command.footer);
  const auto policy = [&command](bool repeats) {
    return command.last_flag_wins && !repeats ? CLI::MultiOptionPolicy::TakeLast : CLI::MultiOptionPolicy::TakeAll;
  };
  for (const Flag& flag : command.flags) {
    auto& words = parsed.words[flag.name];
    if (flag.value.kind.empty()) {
      app.add_flag_callback(
          flag.name, [&words] { words = {"true"}; }, flag.help);
      continue;
    }
    std::string help = flag.help;
    if (flag.required) help += " Required.";
    if (!flag.value.shown_default.empty()) help += fmt::format(" Default: {}.", flag.value.shown_default);
    const auto keep = [&words](const CLI::results_t& given) {
      words = given;
      return true;
    };
    CLI::Option* option = app.add_option(flag.name, keep, help)->option_text(flag.value.kind);
    if (flag.help.empty()) option->group("");
    option->multi_option_policy(policy(flag.value.repeats));
    if (flag.value.repeats && option->get_positional()) option->expected(1, -1)->allow_extra_args();
  }
  if (command.takes_config) {
    app.add_option("--config", parsed.config, "A TOML file of flags and [settings]. Flags given here win.")
        ->option_text("FILE");
  }
  for (const Command& child : command.children) {
    Declare(child, *app.add_subcommand(child.name, child.summary), path + " " + child.name, all);
  }
}

Result<> RejectExtras(const Parsed& parsed) {
  const auto extras = parsed.app->remaining();
  if (extras.empty()) return {};
  const std::string word = extras.front().substr(0, extras.front().find('='));
  std::vector<std::string> known;
  known.reserve(parsed.command->flags.size() + parsed.command->children.size());
  for (const Flag& flag : parsed.command->flags) known.push_back(flag.name);
  for (const Command& child : parsed.command->children) known.push_back(child.name);
  return Fail(Code::kInvalid, fmt::format("'{}' does not take '{}'{}", parsed.path, word, Suggest(word, known)));
}

// A file may serve several commands: each takes the flags that it has, and a key that none has is a mistake.
Result<> MergeConfig(Parsed& parsed, const std::list<Parsed>& all) {
  std::vector<std::string> known;
  for (const Parsed& other : all) {
    if (!other.command->takes_config) continue;
    for (const Flag& flag : other.command->flags) known.push_back(flag.name);
  }
  auto file = ReadConfigFile(parsed.config, known);
  if (!file) return Fail(file.error());
  for (const Flag& flag : parsed.command->flags) {
    if (!flag.rival.empty() && !parsed.words[flag.rival].empty()) file->erase(flag.name);
  }
  for (auto& [name, words] : parsed.words) {
    const auto& from_file = (*file)[name];
    if (words.empty() || name == kSetFlag) words.insert(words.begin(), from_file.begin(), from_file.end());
  }
  return {};
}

Result<> FillFlags(Parsed& parsed, const std::list<Parsed>& all) {
  if (!parsed.config.empty()) {
    if (auto merged = MergeConfig(parsed, all); !merged) return merged;
  }
  for (const Flag& flag : parsed.command->flags) {
    auto& words = parsed.words[flag.name];
    if (flag.required && words.empty()) return Fail(Code::kInvalid, fmt::format("{} is required", flag.name));
    if (!flag.value.repeats) words.erase(std::unique(words.begin(), words.end()), words.end());
    if (!flag.value.repeats && words.size() > 1) return Fail(Code::kInvalid, flag.name + " takes one value");
    for (const std::string& word : words) {
      // A shell's variable that is not set lets a flag swallow the next, which may be --dry-run.
      const std::string name = word.substr(0, word.find('='));
      if (name.starts_with("--") && std::ranges::count(parsed.command->flags, name, &Flag::name) > 0)
        return Fail(Code::kInvalid, fmt::format("{} has no value before {}", flag.name, name));
      if (auto taken = flag.value.take(flag.value.verbatim ? word : Tidy(word)); !taken) {
        return Fail(Code::kInvalid, fmt::format("{}: {}", flag.name, taken.error().message));
      }
    }
  }
  return {};
}

int Usage(const Parsed& parsed, std::string_view problem) {
  // A mistake quotes its word, which may be a URL that was meant for another flag.
  std::string text(problem);
  const size_t scheme = text.find("://");
  if (const size_t at = text.rfind('@'); at != std::string::npos && scheme < at)
    text.replace(scheme, at - scheme, "://...");
  if (const std::string odd = Oddity(text); !odd.empty()) text += fmt::format(" (that has {})", odd);
  fmt::print(stderr, "tercet: {}\nSee '{} --help'.\n", text, parsed.path);
  return kExitUsage;
}

int Run(const Command& command) {
  Result<> done;
  try {
    done = command.run();
  } catch (const std::system_error& error) {                          // How fmt reports output that can't be written.
    if (error.code() == std::errc::broken_pipe) return kExitFailure;  // Its reader, such as head, has seen enough.
    done = Fail(Code::kIo, error.what());
  }
  if (!done) posix::WriteToStderr(fmt::format("tercet: {}\n", done.error().message));
  posix::DrainStderr();
  if (done) return 0;
  return done.error().code == Code::kUsage ? kExitUsage : kExitFailure;
}

}  // namespace

void PrepareProcess() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  std::signal(SIGPIPE, SIG_IGN);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
}

int RunCommandLine(const std::vector<Command>& commands, std::vector<std::string> arguments) {
  const Command root{.footer = "Each command has --help. To try it: tercet local up --dir demo", .children = commands};
  CLI::App app("Tercet: a key-value store whose write nodes, merge nodes and backups each scale alone.", "tercet");
  app.set_version_flag("--version", "tercet " + ThisBuild().release);
  std::list<Parsed> all;
  Declare(root, app, "tercet", all);
  const auto chosen = [&all]() -> Parsed& {
    return *std::find_if(all.rbegin(), all.rend(),
                         [&](const Parsed& p) { return p.app->parsed() || &p == &all.front(); });
  };

  try {
    std::ranges::reverse(arguments);
    app.parse(arguments);
  } catch (const CLI::ParseError& error) {
    return error.get_exit_code() == 0 ? app.exit(error) : Usage(chosen(), error.what());
  }
  for (const Parsed& each : all) {
    if (auto clean = RejectExtras(each); !clean) return Usage(each, clean.error().message);
  }
  Parsed& parsed = chosen();
  if (!parsed.command->run) {
    fmt::print(stderr, "{}", app.help());
    return kExitUsage;
  }
  if (auto filled = FillFlags(parsed, all); !filled) return Usage(parsed, filled.error().message);
  return Run(*parsed.command);
}

}  // namespace tercet::cli
