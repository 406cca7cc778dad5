#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "store/query.h"

namespace tercet::test {

// The plainest possible store, for tests to compare answers with.
using Model = std::map<std::string, std::string>;

inline Row ModelRow(std::string key, const std::string& value, bool keys_only) {
  return {std::move(key), true, keys_only ? Bytes() : Bytes::Copy(value), value.size()};
}

inline Answer Ask(const Model& model, const Query& query) {
  Answer answer;
  for (const std::string_view name : query.keys) {
    const std::string key(name);
    const auto found = model.find(key);
    answer.rows.push_back(found == model.end() ? Row{} : ModelRow("", found->second, query.keys_only));
  }
  const auto visit = [&](auto next, auto end) {
    for (; next != end && answer.rows.size() < query.limit; ++next) {
      if (query.range->Contains(next->first))
        answer.rows.push_back(ModelRow(next->first, next->second, query.keys_only));
    }
  };
  if (query.range) query.reverse ? visit(model.rbegin(), model.rend()) : visit(model.begin(), model.end());
  return answer;
}

// A form of the rows that can be compared and printed.
inline std::vector<std::string> Describe(const Answer& answer) {
  std::vector<std::string> lines;
  lines.reserve(answer.rows.size());
  for (const Row& row : answer.rows) {
    lines.push_back(row.live ? row.key + " = " + std::to_string(row.size) + ":" + std::string(row.value.view())
                             : "nil");
  }
  return lines;
}

}  // namespace tercet::test
