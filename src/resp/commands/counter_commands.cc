// The commands that take a value for a number.

#include <array>
#include <cctype>
#include <cerrno>
#include <charconv>
#include <cmath>
#include <cstdlib>
#include <limits>

#include "resp/commands/cell.h"
#include "resp/commands/command_table.h"
#include "resp/commands/known_scripts.h"

namespace tercet::resp {
namespace {

// What INCR, DECR, INCRBY or DECRBY adds.
template <int Sign>
Parse<int64_t> ParseDelta(Args args) {
  const std::optional<int64_t> amount = args.size() > 2 ? ParseInteger(args[2]) : 1;
  if (!amount) return Wrong(kNotAnInteger);
  if (Sign < 0 && *amount == std::numeric_limits<int64_t>::min()) return Wrong("ERR decrement would overflow");
  return Sign * *amount;
}

template <int Sign>
void Add(const Call& call, Reply& reply) {
  Cell& cell = call.key();
  const std::optional<int64_t> old = cell.live ? ParseInteger(cell.value.view()) : 0;
  if (!old) return reply.Error(kNotAnInteger);
  int64_t sum = 0;
  if (__builtin_add_overflow(*old, *ParseDelta<Sign>(call.args), &sum)) {
    return reply.Error("ERR increment or decrement would overflow");
  }
  cell.Amend(Bytes(std::to_string(sum)));
  reply.Integer(sum);
}

void AddIfLive(const Call& call, Reply& reply) { call.key().live ? Add<1>(call, reply) : reply.Null(); }

// The largest long double has 4,933 digits.
constexpr size_t kLongestFloat = 5 * kKiB;

// Whatever C takes for a number, as in Redis: "+1", "0x10" and "inf" too. Sets `is_long` if it has over 100 digits when
// it is written out.
std::optional<long double> ParseFloat(std::string_view word, bool& is_long) {
  if (word.empty() || word.size() >= kLongestFloat || std::isspace(static_cast<unsigned char>(word.front())) != 0) {
    return std::nullopt;
  }
  const std::string text(word);
  char* end = nullptr;
  errno = 0;
  const long double number = std::strtold(text.c_str(), &end);
  const bool out_of_range = errno == ERANGE && (std::isinf(number) || number == 0);
  is_long |=
      text.size() > 100 || out_of_range || std::abs(number) >= 1e100L || (number != 0 && std::abs(number) < 1e-100L);
  if (end != text.data() + text.size() || out_of_range || std::isnan(number)) return std::nullopt;
  return number;
}

// With 17 decimals at most, sums of short decimal numbers look exact.
std::string FormatFloat(long double number) {
  std::array<char, kLongestFloat> digits;  // NOLINT(*-member-init): only what is written is read.
  std::string_view text(digits.data(),
                        std::to_chars(digits.begin(), digits.end(), number, std::chars_format::fixed, 17).ptr);
  text = text.substr(0, text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.remove_suffix(1);
  return std::string(text == "-0" ? "0" : text);
}

void AddFloat(const Call& call, Reply& reply) {
  Cell& cell = call.key();
  bool is_long = false;
  const std::optional<long double> old = cell.live ? ParseFloat(cell.value.view(), is_long) : 0;
  const std::optional<long double> amount = ParseFloat(call.args[2], is_long);
  call.long_sums += is_long ? 1 : 0;
  if (!old || !amount) return reply.Error("ERR value is not a valid float");
  if (!std::isfinite(*old + *amount)) return reply.Error("ERR increment would produce NaN or Infinity");
  cell.Amend(Bytes(FormatFloat(*old + *amount)));
  cell.Get(reply);
}

// clang-format off
constexpr auto kCounterRows = std::to_array<Command>({
    {.name = "incr", .arity = 2, .group = Group::kWrite, .keys = Keys::kFirst, .needs = Needs::kValue, .run = Add<1>,
     .summary = "Adds one to an integer."},
    {.name = "incrby", .arity = 3, .group = Group::kWrite, .keys = Keys::kFirst,
     .plan = Checked<ParseDelta<1>, Needs::kValue>, .run = Add<1>, .summary = "Adds to an integer."},
    {.name = kAddIfLive, .arity = 3, .group = Group::kWrite, .keys = Keys::kFirst,
     .plan = Checked<ParseDelta<1>, Needs::kValue>, .run = AddIfLive},
    {.name = "decr", .arity = 2, .group = Group::kWrite, .keys = Keys::kFirst, .needs = Needs::kValue, .run = Add<-1>,
     .summary = "Subtracts one from an integer."},
    {.name = "decrby", .arity = 3, .group = Group::kWrite, .keys = Keys::kFirst,
     .plan = Checked<ParseDelta<-1>, Needs::kValue>, .run = Add<-1>, .summary = "Subtracts from an integer."},
    {.name = "incrbyfloat", .arity = 3, .group = Group::kWrite, .keys = Keys::kFirst, .needs = Needs::kValue,
     .run = AddFloat, .summary = "Adds to a decimal number."},
});
// clang-format on

}  // namespace

std::span<const Command> CounterCommands() { return kCounterRows; }

}  // namespace tercet::resp
