#include <fmt/core.h>

#include <array>

#include "resp/commands/keyless.h"

namespace tercet::resp {
namespace {

// Libraries expect exactly Valkey's six fields, so the user shows only in place of a name, which never has a space.
void Show(const SlowLog::Entry& entry, const Permit& reader, Reply& reply) {
  reply.Array(6);
  reply.Integer(static_cast<int64_t>(entry.id));
  reply.Integer(entry.ended / 1s);
  reply.Integer(entry.took / 1us);
  const std::vector<std::string> words = entry.quotation.For(reader);
  reply.Array(words.size());
  for (const std::string& word : words) reply.Bulk(word);
  reply.Bulk(ToString(entry.address));
  reply.Bulk(entry.name.empty() ? fmt::format("user {}", entry.user) : entry.name);
}

void SlowLogCommand(const Request& request, Reply& reply) {
  constexpr int64_t kShownByDefault = 10;
  const Args args = request.args;
  SlowLog& log = request.host.activity().slow_log;
  if (args.size() == 2 && Is(args[1], "len")) return reply.Integer(static_cast<int64_t>(log.size()));
  if (args.size() == 2 && Is(args[1], "reset")) {
    log.Clear();
    return reply.Ok();
  }
  if (args.size() > 3 || !Is(args[1], "get")) return reply.Error(UnknownSubcommand(args));
  const std::optional<int64_t> count = args.size() == 3 ? ParseInteger(args[2]) : kShownByDefault;
  if (!count || *count < -1) return reply.Error("ERR count should be greater than or equal to -1");
  const std::vector<SlowLog::Entry> entries = log.Entries(*count < 0 ? SIZE_MAX : static_cast<size_t>(*count));
  reply.Array(entries.size());
  for (const SlowLog::Entry& entry : entries) Show(entry, *request.client.permit, reply);
}

// clang-format off
constexpr auto kSlowLogRows = std::to_array<Command>({
    {.name = "slowlog", .arity = -2, .group = Group::kServer, .answer = SlowLogCommand,
     .summary = "GET, LEN or RESET, for the commands that have waited longest at the process that is asked."},
});
// clang-format on

}  // namespace

std::span<const Command> SlowLogCommands() { return kSlowLogRows; }

}  // namespace tercet::resp
