#include "tools/probe/request.h"

#include <algorithm>

#include "base/check.h"
#include "base/unsent_writes.h"

namespace tercet::probe {
namespace {

using check::Kind;

Command Join(Command command, const std::vector<std::string>& words) {
  command.insert(command.end(), words.begin(), words.end());
  return command;
}

Request Scan(Command command, check::Range range, const Page& page) {
  if (page.after) {
    command = Join(command, {"AFTER", *page.after});
    if (!page.reverse) range.from = std::max(range.from, *page.after + '\0');
    if (page.reverse && (range.to.empty() || *page.after < range.to)) range.to = *page.after;
  }
  if (page.limit != 0) command = Join(command, {"LIMIT", std::to_string(page.limit)});
  if (page.reverse) command.emplace_back("REV");
  range.limit = page.limit;
  range.reverse = page.reverse;
  return {{std::move(command)}, {.kind = Kind::kScan, .range = std::move(range)}};
}

Request SetWith(Kind kind, const std::string& key, const std::string& value, const Command& options) {
  return {{Join({"SET", key, value}, options)}, {.kind = kind, .keys = {key}, .values = {value}}};
}

bool TakeValue(const Reply& reply, check::Operation& operation) {
  operation.found.push_back(reply.type == Reply::Type::kNil ? check::Value() : reply.text);
  return reply.type == Reply::Type::kBulk || reply.type == Reply::Type::kNil;
}

bool InterpretSet(const Reply& reply, check::Operation& set) {
  bool applied = reply.type != Reply::Type::kNil;
  if (!set.found.empty()) {
    set.found.clear();
    if (!TakeValue(reply, set)) return false;
    if (set.kind == Kind::kSetIfAbsent) applied = !applied;
    if (set.kind == Kind::kSetIfEqual) applied = set.found.front() == set.expected;
  } else if (reply.ToString() != "OK" && (applied || set.kind == Kind::kWrite)) {
    return false;
  }
  set.applied = applied && set.kind != Kind::kWrite;
  return true;
}

}  // namespace

Request Get(const std::string& key) { return {{{"GET", key}}, {.keys = {key}}}; }

Request MGet(const std::vector<std::string>& keys) { return {{Join({"MGET"}, keys)}, {.keys = keys}}; }

Request GetVersion(const std::string& key) {
  return {{{"GETVERSION", key}}, {.kind = Kind::kReadVersion, .keys = {key}}};
}

Request Prefix(const std::string& prefix, const Page& page) {
  return Scan({"PREFIX", prefix}, check::Range::Prefix(prefix), page);
}

Request Range(const std::string& start, const std::string& end, const Page& page) {
  return Scan({"RANGE", start, end}, {start, end}, page);
}

Request Set(const std::string& key, const std::string& value) { return SetWith(Kind::kWrite, key, value, {}); }

Request SetIfAbsent(const std::string& key, const std::string& value) {
  return SetWith(Kind::kSetIfAbsent, key, value, {"NX"});
}

Request SetIfPresent(const std::string& key, const std::string& value) {
  return SetWith(Kind::kSetIfPresent, key, value, {"XX"});
}

Request SetIfEqual(const std::string& key, const std::string& value, const std::string& expected) {
  Request request = SetWith(Kind::kSetIfEqual, key, value, {"IFEQ", expected});
  request.operation.expected = expected;
  return request;
}

Request SetIfNewer(const std::string& key, const std::string& value, uint64_t version) {
  Request request = SetWith(Kind::kSetIfNewer, key, value, {"IFNEWER", std::to_string(version)});
  request.operation.version = version;
  return request;
}

Request ReturningOld(Request set) {
  TERCET_CHECK(set.operation.kind != Kind::kSetIfNewer);
  set.commands.front().emplace_back("GET");
  set.operation.found = {std::nullopt};
  return set;
}

Request Expiring(Request set, Duration ttl) {
  set.operation.ttl_ms = ttl / 1ms;
  set.commands.front() = Join(set.commands.front(), {"PX", std::to_string(set.operation.ttl_ms)});
  return set;
}

Request MSet(const std::vector<std::string>& keys, const std::vector<std::string>& values) {
  Command command = {"MSET"};
  for (size_t i = 0; i < keys.size(); ++i) command = Join(std::move(command), {keys[i], values.at(i)});
  return {{std::move(command)}, {.kind = Kind::kWrite, .keys = keys, .values = {values.begin(), values.end()}}};
}

Request Del(const std::vector<std::string>& keys, const std::string& verb) {
  return {{Join({verb}, keys)},
          {.kind = Kind::kWrite, .keys = keys, .values = std::vector<check::Value>(keys.size()), .number = 0}};
}

Request DelIfNewer(const std::string& key, uint64_t version) {
  return {{{"DELIFNEWER", key, std::to_string(version)}},
          {.kind = Kind::kSetIfNewer, .keys = {key}, .values = {std::nullopt}, .version = version}};
}

Request DelPrefix(const std::string& prefix) {
  return {{{"DELPREFIX", prefix}}, {.kind = Kind::kDeleteRange, .range = check::Range::Prefix(prefix), .number = 0}};
}

Request DelRange(const std::string& start, const std::string& end) {
  return {{{"DELRANGE", start, end}}, {.kind = Kind::kDeleteRange, .range = {start, end}, .number = 0}};
}

Request Add(const std::string& key, int64_t amount) {
  Command command = {amount < 0 ? "DECR" : "INCR", key};
  if (std::abs(amount) != 1) command = {command.front() + "BY", key, std::to_string(std::abs(amount))};
  return {{std::move(command)}, {.kind = Kind::kIncrement, .keys = {key}, .amount = amount, .number = 0}};
}

Request Multi(const std::vector<std::string>& keys, const std::vector<check::Value>& values) {
  std::vector<Command> commands = {{"MULTI"}};
  for (size_t i = 0; i < keys.size(); ++i) {
    commands.push_back(values.at(i) ? Command{"SET", keys[i], *values[i]} : Command{"DEL", keys[i]});
  }
  commands.push_back({"EXEC"});
  return {std::move(commands), {.kind = Kind::kWrite, .keys = keys, .values = values}};
}

Request WatchedMulti(const std::vector<std::string>& keys, const std::vector<check::Value>& values) {
  Request request = Multi(keys, values);
  for (size_t i = 1; i <= keys.size(); ++i) {
    if (values[i - 1]) {
      request.commands[i].emplace_back("GET");
    } else {
      request.commands[i].front() = "GETDEL";
    }
  }
  request.watches = true;
  return request;
}

// Until then, `found` and `number` hold placeholders that say which results to expect.
bool Interpret(const Reply& reply, Request& request) {
  check::Operation& operation = request.operation;
  operation.error = reply.error_code();
  if (operation.error == "UNCERTAIN" && ErrorHasClause(reply.text, kNotSentClause)) operation.error = "FENCED";
  if (operation.error == "UNCERTAIN" && ErrorHasClause(reply.text, kLeftOutClause)) operation.error = "LEFTOUT";
  if (!operation.error.empty() || (request.watches && reply.type == Reply::Type::kNil)) {
    const bool unknown = operation.error == "UNCERTAIN" || operation.error == "ABANDONED";
    operation.outcome = unknown ? check::Outcome::kUncertain : check::Outcome::kRefused;
    operation.found.clear();
    operation.number.reset();
    return true;
  }
  if (operation.number) return (operation.number = reply.integer()).has_value();
  const auto take = [&operation](const Reply& item) { return TakeValue(item, operation); };
  if (request.watches && !std::ranges::all_of(reply.items, take)) return false;
  if (request.commands.size() > 1) return reply.items.size() == operation.keys.size();
  const std::string& verb = request.commands.front().front();
  if (verb == "DELIFNEWER") return (operation.applied = reply.integer() == 1) || reply.integer() == 0;
  if (!request.is_read()) return InterpretSet(reply, operation);
  if (verb == "GET" || verb == "GETVERSION") return TakeValue(reply, operation);
  for (size_t i = 0; i < reply.items.size(); ++i) {
    if (operation.kind == Kind::kScan) operation.keys.push_back(reply.items[i++].text);
    if (i == reply.items.size() || !TakeValue(reply.items[i], operation)) return false;
  }
  return reply.type == Reply::Type::kArray;
}

}  // namespace tercet::probe
