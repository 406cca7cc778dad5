#pragma once

// A write that gets an error has not run, unless the code is UNCERTAIN. A gateway also gives that code to some writes
// that it has kept back, so that no library repeats them. Such an error has one of the two clauses below, and any other
// UNCERTAIN leaves the write in doubt. Released programs read these clauses, so they never change.

#include <string_view>

namespace tercet {

// More may follow it, as when a later write is barred with the same error.
inline constexpr std::string_view kNotSentClause = " it was not sent";
inline constexpr std::string_view kLeftOutClause = "; it was left out";

constexpr bool ErrorHasClause(std::string_view error, std::string_view clause) {
  return error.find(clause) != std::string_view::npos;
}

// `error` may have the protocol's leading dash.
constexpr bool MayHaveRun(std::string_view error) {
  if (error.starts_with('-')) error.remove_prefix(1);
  return error.starts_with("UNCERTAIN") && !ErrorHasClause(error, kNotSentClause) &&
         !ErrorHasClause(error, kLeftOutClause);
}

// The error of a write that was kept back. One that would pass for a doubt does not compile.
consteval std::string_view ErrorOfUnsentWrite(std::string_view error) {
  if (MayHaveRun(error)) __builtin_unreachable();
  return error;
}

}  // namespace tercet
