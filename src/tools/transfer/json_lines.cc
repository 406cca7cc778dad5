#include "tools/transfer/json_lines.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/base64.h"
#include "base/spelling.h"
#include "base/text.h"
#include "tools/transfer/fields.h"

namespace tercet::transfer {
namespace {

using Json = nlohmann::json;

// IsUtf8 takes a zero for a sign of UTF-16, but a value may well have one.
bool FitsJson(std::string_view bytes) {
  for (size_t zero = 0; (zero = bytes.find('\0')) != std::string_view::npos; bytes.remove_prefix(zero + 1)) {
    if (!IsUtf8(bytes.substr(0, zero))) return false;
  }
  return IsUtf8(bytes);
}

void AppendMember(std::string& out, std::string_view name, std::string_view bytes) {
  const auto is_plain = [](char byte) { return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\'; };
  out.append("\"").append(name);
  if (std::ranges::all_of(bytes, is_plain)) {
    out.append("\":\"").append(bytes).append("\"");
  } else if (FitsJson(bytes)) {
    out.append("\":").append(Json(bytes).dump());
  } else {
    out.append("_base64\":\"").append(ToBase64(bytes)).append("\"");
  }
}

// Takes the parser's events for one line. A document would hide a member that is given twice.
class LineReader final : public nlohmann::json_sax<Json> {
 public:
  Result<Row> Read(std::string_view line) {
    // The parser would take it for the end.
    if (const size_t zero = line.find('\0'); zero != std::string_view::npos)
      return Fail(Code::kInvalid, fmt::format("byte {} is a zero, so the file is damaged or not UTF-8", zero + 1));
    if (!Json::sax_parse(line, this)) return Fail(Code::kInvalid, cause_);
    auto row = fields_.ToRow();
    if (row && !row->value && !deletes_) return Fail(Code::kInvalid, "it has no value; that of a deletion is null");
    return row;
  }

  bool start_object(size_t /*size*/) override { return !name_ || NotText(); }
  bool end_object() override { return true; }
  bool key(string_t& name) override {
    name_ = Fields::Named(name);
    return name_ || Refuse(fmt::format("'{:.40}' is none of {}", Printable(name), fmt::join(Fields::kNames, ", ")));
  }
  bool string(string_t& text) override {
    if (!name_) return NotText();
    const Result<> set = fields_.Set(*name_, text);
    return set || Refuse(set.error().message);
  }
  bool null() override {
    deletes_ |= name_ == Fields::kValue;
    return name_ || NotText();
  }
  bool number_unsigned(number_unsigned_t number) override { return Number(std::to_string(number)); }
  bool number_integer(number_integer_t number) override { return Number(std::to_string(number)); }
  bool number_float(number_float_t /*number*/, const string_t& text) override { return Number(text); }
  bool boolean(bool /*value*/) override { return NotText(); }
  bool binary(binary_t& /*value*/) override { return NotText(); }
  bool start_array(size_t /*size*/) override { return NotText(); }
  bool end_array() override { return NotText(); }
  bool parse_error(size_t at, const std::string& token, const Json::exception& /*error*/) override {
    return Refuse(fmt::format("it is not {}; see byte {}", IsUtf8(token) ? "one JSON object" : "UTF-8", at));
  }

 private:
  bool Number(std::string text) { return string(text); }
  bool NotText() {
    return Refuse(name_ ? fmt::format("{} must be a string", Fields::kNames[*name_]) : "it is not a JSON object");
  }
  bool Refuse(std::string cause) {
    cause_ = std::move(cause);
    return false;
  }

  Fields fields_;
  std::optional<Fields::Name> name_;
  bool deletes_ = false;
  std::string cause_;
};

// Whether the file may end within an export's first line, behind the object and before the whole of the mark.
bool MayLackItsMark(const Input& input, const Row& row) {
  if (!input.ending().empty()) return false;
  std::string first;
  AppendJsonLine(first, row);
  first.replace(first.size() - 1, 1, kExportBegins);
  first.pop_back();
  return first.starts_with(input.line());
}

}  // namespace

void AppendJsonLine(std::string& out, const Row& row) {
  out += '{';
  AppendMember(out, "key", row.key);
  out += ',';
  if (row.value) {
    AppendMember(out, "value", *row.value);
  } else {
    out += R"("value":null)";
  }
  if (row.version) out.append(R"(,"version":")").append(std::to_string(*row.version)).append("\"");
  if (row.expires_at != 0) out.append(R"(,"expires_at_ms":)").append(std::to_string(row.expires_at));
  out += "}\n";
}

Result<> ReadJsonLines(Input& input, const LineSink& sink, bool may_be_part) {
  int64_t open_exports = 0;  // Files may have been joined or sorted.
  bool may_be_first = true;
  while (true) {
    const Result<bool> more = input.Next();
    if (!more) return Fail(more.error());
    if (!*more) break;
    if (input.line().find_first_not_of(" \t") == std::string_view::npos) continue;
    LineReader reader;
    const Result<Row> row = reader.Read(input.line());
    if (!row && !input.passed_over()) return Fail(input.Blame(input.number(), row.error().message));
    if (Result<> taken = row ? sink(*row, input.number()) : Result<>(); !taken) return taken;
    const std::string_view space = input.line().substr(input.line().rfind('}') + 1);
    if (space.starts_with(kExportBegins) || (may_be_first && row && MayLackItsMark(input, *row))) ++open_exports;
    may_be_first = space.ends_with(kExportEnds);
    if (may_be_first) --open_exports;
  }
  if (open_exports == 0 || may_be_part) return {};
  return Fail(Code::kCorrupt,
              fmt::format("the file lacks the {} of its export, which was cut short. Export it again, or give --part "
                          "if it is meant to be only a part, or is no export",
                          open_exports > 0 ? "end" : "beginning"));
}

}  // namespace tercet::transfer
