// Input: a batch.

#include "fuzz/targets.h"
#include "store/fixture.h"

namespace tercet::fuzz {
namespace {

using namespace store_test;

bool Run(std::string_view input) {
  std::map<std::string_view, std::string_view> states;
  Model model;
  std::vector<Entry> arrived;
  const bool whole = TryVisitBatch(input, kSkipStamps, [&arrived](const Entry& entry) { arrived.push_back(entry); });
  for (const Entry& entry : arrived) {
    const auto row = RowOf(entry.state, false);
    if (!row || entry.key.size() > kMaxKeyBytes) return false;
    TERCET_CHECK(row->value.size() == row->size && row->live != IsTombstone(entry.state));
    states[entry.key] = entry.state;
    model[std::string(entry.key)] = {row->live ? std::optional<std::string>(row->value.view()) : std::nullopt,
                                     row->version, row->forget_at};
  }

  // Whatever reads well from a batch reads the same from a table.
  std::vector<Entry> entries;
  entries.reserve(states.size());
  for (const auto& [key, state] : states) entries.push_back({key, state});
  const Machine machine;
  const RunPtr run = Must(WriteRun(*machine.store, kSmallBlocks, entries, 0, 1));
  const RunPtr merged = Must(Merge(machine.store, {run}, {kSmallBlocks, false, ValueFilesOf({run})}));
  TERCET_CHECK(Must(ReadAll({run})) == model && Must(ReadAll({merged}, true)) == model);
  for (const auto& [key, cell] : model) {
    const Found found = Must(Search({}, {merged}, {{key}}, true, Io::kBlocking));
    TERCET_CHECK(found.decided[0] && found.rows[0].value.view() == cell.value.value_or(""));
  }
  return whole;
}

Seeds MakeSeeds() {
  std::string batch;
  for (const auto& [key, cell] : Meters(0, 2)) AppendMutation(batch, {key, cell.value, cell.version}, kLarge);
  AppendMutation(batch, {"gone", std::nullopt, 7, 1000}, kLarge);
  Buffer no_op;
  AppendNoOp(no_op, {"{m}a", "{m}b"});
  return {batch, EncodeStamps({900, 800, 700}).append(no_op.view()) + batch};
}

}  // namespace

Target BatchTarget() { return {"batch", Run, MakeSeeds}; }

}  // namespace tercet::fuzz
