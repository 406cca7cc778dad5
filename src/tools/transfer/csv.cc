#include "tools/transfer/csv.h"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <vector>

#include "base/spelling.h"
#include "base/text.h"
#include "tools/transfer/fields.h"

namespace tercet::transfer {
namespace {

constexpr uint64_t kMostTitleLines = 20;
constexpr std::string_view kSeparators = ",;\t|";

struct Cell {
  std::string text;
  bool quoted = false;
};

struct Header {
  char separator = ',';
  bool padded = false;  // Its names have spaces around them, so those around any cell are only for looks.
  std::vector<Cell> cells;
  std::vector<std::optional<Fields::Name>> columns;
};

std::string_view WithoutSpaces(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

// Takes `rest` from just behind an opening quote to just behind the closing one, which may be on a later line of
// `more`.
Result<std::string> TakeQuoted(std::string_view& rest, Input* more) {
  std::string text;
  while (true) {
    const size_t quote = rest.find('"');
    text += rest.substr(0, quote);
    if (quote != std::string_view::npos) {
      rest.remove_prefix(quote + 1);
      if (!rest.starts_with('"')) return text;
      text += '"';
      rest.remove_prefix(1);
      continue;
    }
    if (more == nullptr || text.size() > 2 * kMaxValueBytes) break;
    text += more->ending();
    const Result<bool> next = more->Next();
    if (!next) return Fail(next.error());
    if (!*next) break;
    rest = more->line();
  }
  return Fail(Code::kInvalid, "a quote that opens here is not closed");
}

Result<std::vector<Cell>> Split(std::string_view rest, const Header& header, Input* more) {
  std::vector<Cell> cells;
  cells.reserve(header.cells.size());
  while (true) {
    Cell& cell = cells.emplace_back();
    cell.quoted = (header.padded ? WithoutSpaces(rest) : rest).starts_with('"');
    if (cell.quoted) {
      rest.remove_prefix(rest.find('"') + 1);
      auto text = TakeQuoted(rest, more);
      if (!text) return Fail(text.error());
      cell.text = std::move(*text);
    }
    const std::string_view bare = rest.substr(0, rest.find(header.separator));
    if (!cell.quoted) {
      cell.text = header.padded ? WithoutSpaces(bare) : bare;
    } else if (!WithoutSpaces(bare).empty()) {
      return Fail(Code::kInvalid, "text follows a closing quote; write a quote inside quotes as two");
    }
    if (bare.size() == rest.size()) return cells;
    rest.remove_prefix(bare.size() + 1);
  }
}

std::optional<Fields::Name> ColumnNamed(std::string_view typed) {
  std::string name = Tidy(typed);
  for (char& letter : name) {
    letter = letter == ' ' || letter == '-' ? '_' : static_cast<char>(std::tolower(static_cast<uint8_t>(letter)));
  }
  return Fields::Named(name);
}

bool IsPadded(std::string_view line, char separator) {
  bool quoted = false;
  for (size_t at = 0; at + 1 < line.size(); ++at) {
    quoted ^= line[at] == '"';
    if (!quoted && std::minmax(line[at], line[at + 1]) == std::minmax(separator, ' ')) return true;
  }
  return false;
}

bool IsBlank(const Cell& cell) { return (cell.quoted ? cell.text : WithoutSpaces(cell.text)).empty(); }

std::optional<Header> AsHeader(std::string_view line) {
  for (const char separator : kSeparators) {
    Header header{separator, IsPadded(line, separator)};
    header.cells = Split(line, header, nullptr).value_or(std::vector<Cell>());
    for (const Cell& cell : header.cells) header.columns.push_back(ColumnNamed(cell.text));
    const auto has = [&](Fields::Name name) { return std::ranges::count(header.columns, std::optional(name)) > 0; };
    if ((has(Fields::kKey) || has(Fields::kKeyBase64)) && (has(Fields::kValue) || has(Fields::kValueBase64))) {
      return header;
    }
  }
  return std::nullopt;
}

Result<Header> FindHeader(Input& input, const Notice& notice) {
  const uint64_t first = input.number();
  while (input.number() < first + kMostTitleLines) {
    const Result<bool> more = input.Next();
    if (!more) return Fail(more.error());
    if (!*more) break;
    std::optional<Header> header = AsHeader(input.line());
    if (!header) continue;
    if (input.number() > first) notice(fmt::format("All above the header in line {} is left out.", input.number()));
    for (size_t i = 0; i < header->cells.size(); ++i) {
      if (header->columns[i] || header->cells[i].text.empty()) continue;
      notice(fmt::format("The column '{:.40}' is not known, and is left out.", Printable(header->cells[i].text)));
    }
    return std::move(*header);
  }
  return Fail(input.Blame(first,
                          "expected a JSON object on each line, or CSV under a header that names its columns, such as "
                          "key,value or key,value,version,expires_at_ms"));
}

Result<Fields> FieldsOf(std::vector<Cell> cells, const Header& header) {
  if (std::ranges::equal(cells, header.cells, {}, &Cell::text, &Cell::text)) {
    return Fail(Code::kInvalid,
                "it equals the header; remove it if files were joined, or if it is a row, write the header in another "
                "case, such as KEY,VALUE");
  }
  Fields fields;
  bool has_value = false;
  for (size_t i = 0; i < std::max(cells.size(), header.cells.size()); ++i) {
    const std::optional<Fields::Name> column = i < header.columns.size() ? header.columns[i] : std::nullopt;
    const bool is_value = column == Fields::kValue || column == Fields::kValueBase64;
    if (i >= cells.size() && is_value && !has_value) return Fail(Code::kInvalid, "it ends before its value");
    if (i >= cells.size() || cells[i].text.empty()) continue;
    std::string& text = cells[i].text;
    // A data frame's index is a first column with no name.
    if (i > 0 && (i >= header.cells.size() || header.cells[i].text.empty())) {
      return Fail(Code::kInvalid, "it has more cells than the header; put quotes around one that holds the separator");
    }
    if (!column) continue;
    if (!IsUtf8(text)) return Fail(Code::kInvalid, "it is not UTF-8; save the file as 'CSV UTF-8'");
    if (column == Fields::kKey && !cells[i].quoted) {
      const std::string oddity = WithoutSpaces(text) != text ? "a space at one end" : Oddity(text);
      if (!oddity.empty()) {
        return Fail(Code::kInvalid, fmt::format("the key has {}; remove that, or put the key in quotes", oddity));
      }
    }
    has_value |= is_value;
    if (auto set = fields.Set(*column, std::move(text)); !set) return Fail(set.error());
  }
  return (has_value ? Result<>() : fields.Set(Fields::kValue, "")).map([&] { return std::move(fields); });
}

}  // namespace

Result<> ReadCsv(Input& input, const LineSink& sink, const Notice& notice) {
  const Result<Header> header = FindHeader(input, notice);
  if (!header) return Fail(header.error());
  while (true) {
    const Result<bool> more = input.Next();
    if (!more || !*more) return more.map([](bool) {});
    const uint64_t line = input.number();
    auto cells = Split(input.line(), *header, &input);
    if (cells && std::ranges::all_of(*cells, IsBlank)) continue;
    const Result<Fields> fields = cells ? FieldsOf(std::move(*cells), *header) : Fail(cells.error());
    const Result<Row> row = fields.and_then(&Fields::ToRow);
    if (!row && input.passed_over()) continue;
    if (!row) return Fail(input.Blame(line, row.error().message));
    if (auto taken = sink(*row, line); !taken) return taken;
  }
}

}  // namespace tercet::transfer
