// IMPORT, by which `tercet import` gives a key its value, version and deadline in one step.

#include <array>

#include "resp/commands/cell.h"
#include "resp/commands/command_table.h"

namespace tercet::resp {
namespace {

enum class Rule : uint8_t { kNewer, kMissing, kOverwrite };

struct Imported {
  Rule rule = Rule::kNewer;
  size_t value_word = 0;  // Zero for a deletion.
  std::optional<uint64_t> version;
  std::optional<Expiry> expiry;
};

Parse<Imported> ParseImport(Args args) {
  Imported row{Is(args[2], "missing") ? Rule::kMissing : Is(args[2], "overwrite") ? Rule::kOverwrite : Rule::kNewer};
  if (args.size() % 2 == 0 || (row.rule == Rule::kNewer && !Is(args[2], "newer"))) return Wrong(kSyntaxError);
  for (size_t i = 3; i < args.size(); i += 2) {
    if (Is(args[i], "value")) {
      row.value_word = i + 1;
    } else if (Is(args[i], "version")) {
      row.version = ParseUnsigned(args[i + 1]);
      if (!row.version) return Wrong("ERR the version is not an unsigned 64-bit integer");
    } else if (Is(args[i], "pxat")) {
      const Parse<Expiry> expiry = ParsePositiveExpiry(args[0], kPxAt, args[i + 1]);
      if (!expiry) return tl::unexpected(expiry.error());
      row.expiry = *expiry;
    } else {
      return Wrong(kSyntaxError);
    }
  }
  return row;
}

Parse<Plan> PlanImport(Args args) {
  return ParseImport(args).map([](const Imported& row) {
    Plan plan = row.expiry ? row.expiry->PlanFor(Needs::kState) : Plan{Needs::kState};
    // Only a write that is decided on its row can remember a deletion.
    if (row.rule == Rule::kOverwrite && row.value_word != 0 && !row.expiry) plan.needs = Needs::kNothing;
    if (row.rule == Rule::kNewer) plan.newer = row.version;
    return plan;
  });
}

bool Wins(const Imported& row, const Cell& cell) {
  switch (row.rule) {
    case Rule::kNewer:
      return cell.OlderThan(row.version.value_or(0));
    case Rule::kMissing:
      return !cell.live && (row.value_word != 0 || cell.version < row.version);
    case Rule::kOverwrite:
      break;
  }
  return true;
}

void Import(const Call& call, Reply& reply) {
  const Imported row = *ParseImport(call.args);
  Cell& cell = call.key();
  const bool wins = Wins(row, cell);
  reply.Integer(wins ? 1 : 0);
  if (!wins) return;
  row.value_word == 0 ? cell.Delete() : cell.Replace(call.Word(row.value_word));
  if (row.expiry && cell.live) cell.Expire(*row.expiry, call.now);
  cell.version = row.rule == Rule::kOverwrite ? row.version : std::max(cell.version, row.version);
}

// clang-format off
constexpr auto kImportRows = std::to_array<Command>({
    {.name = "import", .arity = -3, .group = Group::kWrite, .keys = Keys::kFirst, .plan = PlanImport, .run = Import,
     .summary = "Loads a row of an export, by the rule NEWER, MISSING or OVERWRITE. Options: VALUE, VERSION, PXAT."},
});
// clang-format on

}  // namespace

std::span<const Command> ImportCommands() { return kImportRows; }

}  // namespace tercet::resp
