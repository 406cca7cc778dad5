#include "resp/commands/transaction.h"

#include <algorithm>
#include <array>

#include "base/check.h"

namespace tercet::resp {
namespace {

constexpr uint32_t kMostLongSums = 100;

}  // namespace

std::optional<std::string> Transaction::Add(const Command& command, Args args) {
  Parse<Plan> plan = command.plan != nullptr ? command.plan(args) : Plan{command.needs};
  if (!plan && plan.error().unsupported) return std::move(plan.error().reply);
  if (!plan) {
    Reply reply(Protocol::kResp2);  // Errors are the same in both.
    reply.Error(plan.error().reply);
    AddReply(reply);
    return std::nullopt;
  }
  // A watch begins and ends at a place in the log. A condition only reads.
  writes_ |= command.group == Group::kWrite || (command.guard != nullptr && command.verb != Verb::kCondition);
  reads_ |= plan->needs != Needs::kNothing;
  shows_versions_ |= plan->needs == Needs::kVersion;
  timing_ = std::max(timing_, plan->timing);
  deadlines_.followed = deadlines_.any();
  deadlines_.Add(plan->deadline);
  if (command.guard != nullptr) ++guards_;
  const uint64_t newer = plan->needs == Needs::kNothing ? UINT64_MAX : plan->newer.value_or(0);
  Push({.command = &command, .needs = plan->needs, .newer = newer}, args.subspan(1));
  return std::nullopt;
}

void Transaction::AddReply(const Reply& reply) {
  const std::string encoded = reply.Flatten();
  Push({}, std::array{std::string_view(encoded)});
}

void Transaction::Push(Step step, Args words) {
  step.first_word = static_cast<uint32_t>(word_ends_.size());
  step.words = static_cast<uint32_t>(words.size());
  steps_.push_back(step);
  only_deletes_ &= step.command != nullptr && step.command->only_deletes;
  for (const std::string_view word : words) {
    text_.insert(text_.end(), word.begin(), word.end());
    word_ends_.push_back(static_cast<uint32_t>(text_.size()));
  }
}

template <class Visit>
void Transaction::ForEachKey(const Step& step, Visit visit) const {
  if (step.command == nullptr) return;
  const size_t end = step.command->KeysEnd(step.words + 1);
  for (size_t i = 1; i < end; i += step.command->key_step()) visit(Word(step, i - 1));
}

void Transaction::Seal() {
  for (const Step& step : steps_) ForEachKey(step, [this](std::string_view key) { cells_.push_back({.key = key}); });
  if (cells_.size() < 2) return;
  std::ranges::sort(cells_, {}, &Cell::key);
  cells_.erase(std::ranges::unique(cells_, {}, &Cell::key).begin(), cells_.end());
}

size_t Transaction::step_bytes() const {
  // A gateway and a node must agree on it, even if their builds differ.
  constexpr size_t kStepBytes = 36;
  static_assert(sizeof(Step) <= kStepBytes);
  return text_.size() + word_ends_.size() * sizeof(uint32_t) + steps_.size() * kStepBytes;
}

Query Transaction::MakeQuery() const {
  Query query{.keys_only = std::ranges::none_of(steps_, &Step::UsesValues), .shows_versions = shows_versions_};
  for (const Cell& cell : cells_) query.keys.Add(cell.key);
  if (!query.keys_only && !std::ranges::all_of(steps_, &Step::UsesValues)) {
    query.spares_value.assign(cells_.size(), 1);
    for (const Step& step : steps_) {
      if (!step.UsesValues()) continue;
      ForEachKey(step, [&](std::string_view key) {
        query.spares_value[PlaceOf({cells_.data(), cells_.size()}, key)] = 0;
      });
    }
  }
  if (query.keys_only && reads_ && std::ranges::any_of(steps_, &Step::newer)) query.newer = LeastVersionsThatMatter();
  return query;
}

// So a key that is only overwritten, or compared with a version above all stored ones, is not looked up.
std::vector<uint64_t> Transaction::LeastVersionsThatMatter() const {
  std::vector<uint64_t> versions(cells_.size(), UINT64_MAX);
  for (const Step& step : steps_) {
    ForEachKey(step, [&](std::string_view key) {
      uint64_t& least = versions[PlaceOf({cells_.data(), cells_.size()}, key)];
      least = std::min(least, step.newer);
    });
  }
  return versions;
}

void Transaction::Load(std::span<const Row> rows) {
  TERCET_CHECK(!reads_ || rows.size() == cells_.size());
  for (size_t i = 0; i < rows.size(); ++i) {
    const Row& row = rows[i];
    cells_[i] = {cells_[i].key, row.live,    false,     false,
                 row.size,      row.version, row.value, row.live ? row.expires_at : 0};
  }
}

template <class Use>
void Transaction::WithCall(const Step& step, Use use) {
  boost::container::small_vector<std::string_view, 8> args(step.words + 1, step.command->name);
  for (size_t i = 0; i < step.words; ++i) args[i + 1] = Word(step, i);
  use(Call{.args = {args.data(), args.size()},
           .cells = {cells_.data(), cells_.size()},
           .now = now_,
           .long_sums = long_sums_});
}

bool Transaction::RunGuards(std::span<const Row> rows, Watches& watches) {
  if (guards_ == 0) return true;
  Load(rows);
  bool passed = true;
  for (const Step& step : steps_) {
    if (step.command == nullptr || step.command->guard == nullptr) continue;
    WithCall(step, [&](const Call& call) { passed &= step.command->guard(call, watches); });
  }
  return passed;
}

Parse<std::vector<Mutation>> Transaction::Run(std::span<const Row> rows, Reply& reply) {
  Load(rows);
  // A short command can make a long value, so the size of the request bounds neither of these.
  size_t grown = 0;
  size_t written = 0;
  for (const Step& step : steps_) {
    if (std::max(reply.size(), grown) <= kMaxRequestBytes) grown += RunStep(step, reply);
    if (long_sums_ > kMostLongSums)
      return Wrong(
          "ERR a transaction may have at most 100 INCRBYFLOATs on numbers of over 100 digits; none of it was applied");
  }
  std::vector<Mutation> changes;
  for (Cell& cell : cells_) {
    if (!cell.changed) {
      cell.value = {};
      if (cell.no_op || cell.missed_deadline != 0)
        changes.push_back({.key = cell.key, .expires_at = cell.no_op ? 0 : cell.missed_deadline, .no_op = true});
    } else if (cell.live) {
      written += cell.value.size();
      changes.push_back({cell.key, cell.value.view(), cell.version, 0, cell.expires_at});
    } else {
      changes.push_back({cell.key, std::nullopt, cell.version});
    }
  }
  if (reply.size() > kMaxRequestBytes) return Wrong(std::string(kTooManyValues));
  if (std::max(grown, written) > kMaxRequestBytes) return Wrong("ERR a transaction may write at most 64 MiB");
  return changes;
}

std::vector<Bytes> Transaction::TakeValues() {
  std::vector<Bytes> values;
  if (std::ranges::none_of(steps_, &Step::UsesValues)) return values;
  for (Cell& cell : cells_) {
    cell.edited = nullptr;
    if (!cell.value.empty()) values.push_back(std::exchange(cell.value, {}));
  }
  return values;
}

size_t Transaction::RunStep(const Step& step, Reply& reply) {
  int64_t growth = 0;
  if (step.command == nullptr) {
    reply.Encoded(Word(step, 0));
  } else if (step.command->run != nullptr) {
    WithCall(step, [&](const Call& call) {
      if (!step.UsesValues()) return step.command->run(call, reply);
      const Cell& cell = call.key();
      growth = -cell.length();
      step.command->run(call, reply);
      growth += cell.length();
    });
  }
  return static_cast<size_t>(std::max<int64_t>(growth, 0));
}

std::string_view Transaction::Word(const Step& step, size_t index) const {
  const size_t word = step.first_word + index;
  const uint32_t start = word == 0 ? 0 : word_ends_[word - 1];
  return {text_.data() + start, word_ends_[word] - start};
}

}  // namespace tercet::resp
