#include "tools/check/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <iterator>
#include <map>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <system_error>

#include "base/hash.h"

namespace tercet::check {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kFirstLine = R"({"tercet_history":1})";
constexpr size_t kLongestWholeValue = 48;
constexpr size_t kAbbreviatedStart = 24;

constexpr auto kKinds = std::to_array<std::string_view>(
    {"read", "scan", "write", "nx", "xx", "ifeq", "ifnewer", "incr", "version", "delrange"});
constexpr std::array<std::string_view, 3> kOutcomes = {"ok", "refused", "uncertain"};
constexpr std::array<std::string_view, 3> kSources = {"owner", "backup", "local"};

bool IsConditional(Kind kind) { return kind >= Kind::kSetIfAbsent && kind <= Kind::kSetIfNewer; }

// Each byte becomes the code point of the same number, so any bytes make valid JSON.
void AppendText(std::string& out, std::string_view bytes) {
  out += '"';
  for (const char byte : bytes) {
    if (byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\') {
      out += byte;
    } else {
      fmt::format_to(std::back_inserter(out), "\\u{:04x}", static_cast<uint8_t>(byte));
    }
  }
  out += '"';
}

void AppendItem(std::string& out, const std::string& key) { AppendText(out, key); }

void AppendItem(std::string& out, const Value& value) {
  if (value) {
    AppendText(out, Abbreviate(*value));
  } else {
    out += "null";
  }
}

std::string& Field(std::string& out, std::string_view name) { return out.append(",\"").append(name).append("\":"); }

template <class Number>
void AppendNumber(std::string& out, std::string_view name, Number number) {
  fmt::format_to(std::back_inserter(Field(out, name)), "{}", number);
}

template <class Item>
void AppendList(std::string& out, std::string_view name, const std::vector<Item>& items) {
  if (items.empty()) return;
  Field(out, name) += '[';
  for (const Item& item : items) {
    AppendItem(out, item);
    out += ',';
  }
  out.back() = ']';
}

std::string TextOf(const Json& json) {
  const auto& utf8 = json.get_ref<const std::string&>();
  std::string bytes;
  for (size_t i = 0; i < utf8.size(); ++i) {
    const auto lead = static_cast<uint8_t>(utf8[i]);
    if (lead > 0xc3) throw std::invalid_argument("a character above U+00FF stands for no byte");
    bytes += static_cast<char>(lead < 0x80 ? lead : (lead << 6) | (utf8[++i] & 0x3f));
  }
  return bytes;
}

std::vector<Value> ValuesOf(const Json& json) {
  std::vector<Value> values;
  for (const Json& item : json) values.push_back(item.is_null() ? Value() : Abbreviate(TextOf(item)));
  return values;
}

template <class Enum, size_t kCount>
Enum EnumOf(const Json& json, const std::array<std::string_view, kCount>& names) {
  const auto found = std::ranges::find(names, json.get_ref<const std::string&>());
  if (found == names.end()) throw std::invalid_argument("unknown word " + json.dump());
  return static_cast<Enum>(found - names.begin());
}

void ReadField(Operation& operation, std::string_view name, const Json& json) {
  using Reader = void (*)(Operation&, const Json&);
  static const std::map<std::string_view, Reader> kReaders = {
      {"op", [](Operation& o, const Json& j) { o.kind = EnumOf<Kind>(j, kKinds); }},
      {"outcome", [](Operation& o, const Json& j) { o.outcome = EnumOf<Outcome>(j, kOutcomes); }},
      {"source", [](Operation& o, const Json& j) { o.source = EnumOf<Source>(j, kSources); }},
      {"conn", [](Operation& o, const Json& j) { j.get_to(o.connection); }},
      {"seq", [](Operation& o, const Json& j) { j.get_to(o.sequence); }},
      {"start", [](Operation& o, const Json& j) { j.get_to(o.start_ns); }},
      {"end", [](Operation& o, const Json& j) { j.get_to(o.end_ns); }},
      {"since", [](Operation& o, const Json& j) { j.get_to(o.local_since_ns); }},
      {"watched", [](Operation& o, const Json& j) { o.watched_ns = j.get<int64_t>(); }},
      {"keys", [](Operation& o, const Json& j) { std::transform(j.begin(), j.end(), back_inserter(o.keys), TextOf); }},
      {"values", [](Operation& o, const Json& j) { o.values = ValuesOf(j); }},
      {"from", [](Operation& o, const Json& j) { o.range.from = TextOf(j); }},
      {"to", [](Operation& o, const Json& j) { o.range.to = TextOf(j); }},
      {"limit", [](Operation& o, const Json& j) { j.get_to(o.range.limit); }},
      {"reverse", [](Operation& o, const Json& j) { j.get_to(o.range.reverse); }},
      {"expected", [](Operation& o, const Json& j) { o.expected = Abbreviate(TextOf(j)); }},
      {"version", [](Operation& o, const Json& j) { j.get_to(o.version); }},
      {"amount", [](Operation& o, const Json& j) { j.get_to(o.amount); }},
      {"ttl", [](Operation& o, const Json& j) { j.get_to(o.ttl_ms); }},
      {"found", [](Operation& o, const Json& j) { o.found = ValuesOf(j); }},
      {"gateway", [](Operation& o, const Json& j) { j.get_to(o.through_gateway); }},
      {"applied", [](Operation& o, const Json& j) { j.get_to(o.applied); }},
      {"number", [](Operation& o, const Json& j) { o.number = j.get<int64_t>(); }},
      {"error", [](Operation& o, const Json& j) { o.error = TextOf(j); }},
  };
  const auto reader = kReaders.find(name);
  if (reader == kReaders.end()) throw std::invalid_argument(fmt::format("unknown field \"{}\"", name));
  reader->second(operation, json);
}

auto FileFailure(std::string_view verb, const std::string& path) {
  return Fail(Code::kIo, fmt::format("can't {} {}: {}", verb, path, std::generic_category().message(errno)));
}

}  // namespace

Range Range::Prefix(std::string prefix) {
  std::string to = prefix;
  while (!to.empty() && to.back() == '\xff') to.pop_back();
  if (!to.empty()) to.back() = static_cast<char>(static_cast<uint8_t>(to.back()) + 1);
  return {std::move(prefix), std::move(to)};
}

std::string Abbreviate(std::string_view value) {
  if (value.size() <= kLongestWholeValue) return std::string(value);
  return fmt::format("{}#{:016x}", value.substr(0, kAbbreviatedStart), Hash(value));
}

std::string FormatOperation(const Operation& operation) {
  std::string out =
      fmt::format(R"({{"op":"{}","outcome":"{}","start":{},"end":{})", kKinds.at(static_cast<size_t>(operation.kind)),
                  kOutcomes.at(static_cast<size_t>(operation.outcome)), operation.start_ns, operation.end_ns);
  if (operation.connection != 0) {
    AppendNumber(out, "conn", operation.connection);
    AppendNumber(out, "seq", operation.sequence);
  }
  if (operation.source != Source::kOwner) {
    AppendText(Field(out, "source"), kSources.at(static_cast<size_t>(operation.source)));
  }
  if (operation.source == Source::kLocal) AppendNumber(out, "since", operation.local_since_ns);
  if (operation.watched_ns) AppendNumber(out, "watched", *operation.watched_ns);
  if (operation.kind == Kind::kScan || operation.kind == Kind::kDeleteRange) {
    AppendText(Field(out, "from"), operation.range.from);
    AppendText(Field(out, "to"), operation.range.to);
    AppendNumber(out, "limit", operation.range.limit);
    AppendNumber(out, "reverse", operation.range.reverse);
  }
  AppendList(out, "keys", operation.keys);
  AppendList(out, "values", operation.values);
  if (operation.kind == Kind::kSetIfEqual) AppendText(Field(out, "expected"), Abbreviate(operation.expected));
  if (operation.kind == Kind::kSetIfNewer) AppendNumber(out, "version", operation.version);
  if (operation.kind == Kind::kIncrement) AppendNumber(out, "amount", operation.amount);
  if (operation.ttl_ms != 0) AppendNumber(out, "ttl", operation.ttl_ms);
  AppendList(out, "found", operation.found);
  if (operation.through_gateway) AppendNumber(out, "gateway", true);
  if (IsConditional(operation.kind) && operation.outcome == Outcome::kOk) {
    AppendNumber(out, "applied", operation.applied);
  }
  if (operation.number) AppendNumber(out, "number", *operation.number);
  if (!operation.error.empty()) AppendText(Field(out, "error"), operation.error);
  out += '}';
  return out;
}

Result<Operation> ParseOperation(std::string_view line) {
  try {
    const Json json = Json::parse(line);
    for (const char* required : {"op", "outcome", "start", "end"}) {
      if (!json.contains(required)) return Fail(Code::kCorrupt, fmt::format("the field \"{}\" is missing", required));
    }
    Operation operation;
    for (const auto& field : json.items()) ReadField(operation, field.key(), field.value());
    return operation;
  } catch (const std::exception& error) {
    return Fail(Code::kCorrupt, error.what());
  }
}

Result<History> ReadHistory(const std::vector<std::string>& paths) {
  History history;
  uint64_t connections = 0;
  for (const std::string& path : paths) {
    std::ifstream file(path);
    if (!file) return FileFailure("open", path);
    std::string line;
    if (!std::getline(file, line) || line != kFirstLine) {
      return Fail(Code::kInvalid,
                  fmt::format("{} is not a history of a known version: its first line must be {}", path, kFirstLine));
    }
    std::map<uint64_t, uint64_t> renumbered = {{0, 0}};
    for (uint64_t number = 2; std::getline(file, line); ++number) {
      auto operation = ParseOperation(line);
      if (!operation) return Fail(Code::kCorrupt, fmt::format("{}:{}: {}", path, number, operation.error().message));
      const auto [connection, is_new] = renumbered.try_emplace(operation->connection, connections + 1);
      if (is_new) ++connections;
      operation->connection = connection->second;
      history.push_back(std::move(*operation));
    }
    if (file.bad()) return FileFailure("read", path);
  }
  return history;
}

Recorder::Recorder(std::string path) : path_(std::move(path)), file_(path_) { file_ << kFirstLine << '\n'; }

Result<std::unique_ptr<Recorder>> Recorder::Create(const std::string& path) {
  std::unique_ptr<Recorder> recorder(new Recorder(path));
  if (!recorder->file_) return FileFailure("create", path);
  return recorder;
}

void Recorder::Record(const Operation& operation) {
  const std::string line = FormatOperation(operation);
  const std::lock_guard lock(mutex_);
  file_ << line << '\n';
}

Result<> Recorder::Finish() {
  const std::lock_guard lock(mutex_);
  if (!file_.flush()) return FileFailure("write", path_);
  return {};
}

}  // namespace tercet::check
