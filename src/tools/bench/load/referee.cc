#include "tools/bench/load/referee.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <charconv>

namespace tercet::bench {
namespace {

using enum wire::Token::Type;

template <class Visit>
void ForEachKey(const Request& request, Visit visit) {
  for (uint64_t rest = request.keys; rest != 0; rest &= rest - 1) {
    visit(Key{request.meter, static_cast<uint32_t>(std::countr_zero(rest))});
  }
}

bool AsksMget(const Request& request, const Options& options) {
  return request.op == Op::kMget || (request.op == Op::kScan && options.scan_with_mget);
}

}  // namespace

template <class Visit>
void Referee::ForEachRead(const Request& request, Visit visit) const {
  if (request.keys != 0) return ForEachKey(request, visit);
  const Meter end = std::min(request.meter + (request.op == Op::kRange ? kGroupMeters : 1), dataset_.meters());
  for (Meter meter = request.meter; meter < end; ++meter) {
    for (uint32_t index = 0; index < dataset_.keys_per_meter(); ++index) visit(Key{meter, index});
  }
}

Referee::Referee(const Options& options, Ledger& ledger, Findings findings)
    : options_(options), ledger_(ledger), dataset_(ledger.dataset()), findings_(std::move(findings)) {}

void Referee::BeginWrite(const Request& request) {
  if (request.op == Op::kIncr) ledger_.counter(request.meter).busy = 1;
  if (request.op == Op::kAppend) ledger_.blocks().BeginWrite(request.meter, request.deadline);
  ForEachKey(request, [&](Key key) { ledger_.BeginWrite(key, request.op == Op::kDel); });
}

void Referee::EndWrite(const Request& request, Outcome outcome, Instant now) {
  if (request.op == Op::kIncr) {
    Ledger::Counter& counter = ledger_.counter(request.meter);
    counter.busy = 0;
    if (outcome == Outcome::kUncertain) ++counter.doubts;
  }
  if (request.op == Op::kAppend) ledger_.blocks().EndWrite(request.meter, request.deadline, outcome, now);
  if (request.outdated && outcome == Outcome::kAcknowledged) outcome = Outcome::kRefused;
  const bool stamps = request.op != Op::kDel || !options_.del_keeps_version;
  ForEachKey(request, [&](Key key) {
    if (!ledger_.EndWrite(key, outcome, now))
      Wrong(request, dataset_.NameOf(key), "refused a write that a read showed");
    // A read may have settled a write whose reply was lost.
    if (stamps && ledger_.Floor(key) == ledger_.InFlight(key))
      ledger_.SetStamp(key, request.op == Op::kIfNewer ? request.stamp : Ledger::kNoStamp);
  });
}

void Referee::Encode(Request& request, Instant now, std::string& out) {
  request.replies_due = 1;
  request.written_bytes = 0;
  request.outdated = false;
  request.sent = now;
  if (IsWrite(request.op)) return EncodeWrite(request, out);
  EncodeRead(request, now, out);
}

void Referee::EncodePair(Request& request, Key key, std::string& out) {
  const Name name = dataset_.NameOf(key);
  const Version version = ledger_.InFlight(key);
  const size_t size = dataset_.ValueSize(key, version);
  wire::AppendBulk(out, name.view());
  wire::AppendHeader(out, '$', size);
  dataset_.AppendValue(key, version, out);
  out += "\r\n";
  request.written_bytes += name.view().size() + size;
}

void Referee::EncodeSet(Request& request, Key key, size_t more_words, std::string& out) {
  const bool expires = options_.expire_after > 0s;
  out += {'*', static_cast<char>((expires ? '5' : '3') + more_words)};
  out += "\r\n$3\r\nSET\r\n";
  EncodePair(request, key, out);
  if (!expires) return;
  out += "$2\r\nEX\r\n";
  wire::AppendBulk(out, fmt::format_int(options_.expire_after / 1s).c_str());
}

void Referee::EncodeAppend(Request& request, std::string& out) {
  const Name name = dataset_.BlockName(request.meter, request.deadline);
  const size_t size = dataset_.BlockSize(request.meter, request.deadline);
  out += "*5\r\n$3\r\nSET\r\n";
  wire::AppendBulk(out, name.view());
  wire::AppendHeader(out, '$', size);
  dataset_.AppendBlock(request.meter, request.deadline, out);
  out += "\r\n$4\r\nPXAT\r\n";
  wire::AppendBulk(out, fmt::format_int(request.deadline).c_str());
  request.written_bytes = name.view().size() + size;
}

void Referee::EncodeWrite(Request& request, std::string& out) {
  const auto set = [&](Key key) { EncodeSet(request, key, 0, out); };
  const auto plain = [&](std::string_view command, const Name& name) {
    wire::AppendCommand(out, {command, name.view()});
    request.written_bytes = name.view().size();
  };
  switch (request.op) {
    case Op::kDel:
      return plain("DEL", dataset_.NameOf(FirstKey(request)));
    case Op::kIncr:
      return plain("INCR", dataset_.CounterName(request.meter));
    case Op::kIfNewer:
      EncodeSet(request, FirstKey(request), 2, out);
      wire::AppendBulk(out, "IFNEWER");
      return wire::AppendBulk(out, fmt::format_int(dataset_.ClockOf(request.meter, request.stamp)).c_str());
    case Op::kAppend:
      return EncodeAppend(request, out);
    case Op::kMset:
      wire::AppendHeader(out, '*', 1 + 2 * std::popcount(request.keys));
      wire::AppendBulk(out, "MSET");
      return ForEachKey(request, [&](Key key) { EncodePair(request, key, out); });
    case Op::kMulti:
      request.replies_due = 2 + std::popcount(request.keys);
      wire::AppendCommand(out, {"MULTI"});
      ForEachKey(request, set);
      return wire::AppendCommand(out, {"EXEC"});
    default:
      return set(FirstKey(request));
  }
}

void Referee::EncodeRead(Request& request, Instant now, std::string& out) {
  const bool may_be_stale = request.at_backup && options_.backup_staleness > 0s;
  const auto note_floor = [&](Key key) {
    request.floors.push_back(may_be_stale ? ledger_.StaleFloor(key, now, options_.backup_staleness)
                                          : ledger_.Floor(key));
  };
  request.floors.clear();
  if (request.op == Op::kGetAbsent)
    return wire::AppendCommand(out, {"GET", dataset_.AbsentName(FirstKey(request)).view()});
  if (request.op == Op::kGetCounter)
    return wire::AppendCommand(out, {"GET", dataset_.CounterName(request.meter).view()});
  if (request.op == Op::kBlocks)
    return wire::AppendCommand(out, {"PREFIX", dataset_.BlockPrefix(request.meter).view()});
  if (request.op == Op::kSurvey) return EncodeMget(request, out);
  Key last;
  ForEachRead(request, [&](Key key) { note_floor(last = key); });
  if (request.op == Op::kRange) {
    const Name end = dataset_.Prefix(last.meter).Add("~");
    return wire::AppendCommand(out, {"RANGE", dataset_.Prefix(request.meter).view(), end.view()});
  }
  if (AsksMget(request, options_)) return EncodeMget(request, out);
  if (request.op == Op::kScan) return wire::AppendCommand(out, {"PREFIX", dataset_.Prefix(request.meter).view()});
  wire::AppendCommand(out, {"GET", dataset_.NameOf(last).view()});
}

void Referee::EncodeMget(const Request& request, std::string& out) {
  wire::AppendHeader(out, '*', 1 + (request.keys != 0 ? std::popcount(request.keys) : dataset_.keys_per_meter()));
  wire::AppendBulk(out, "MGET");
  ForEachRead(request, [&](Key key) { wire::AppendBulk(out, dataset_.NameOf(key).view()); });
}

void Referee::Judge(Request& request, wire::Reply reply, Instant now) {
  if (request.op == Op::kSurvey) return Survey(request.meter, reply);
  bool well_formed = false;
  if (request.op == Op::kIncr || request.op == Op::kGetCounter) {
    well_formed = JudgeCounter(request, reply[0]);
  } else if (IsWrite(request.op)) {
    well_formed = JudgeWrite(request, reply);
  } else if (request.op == Op::kGetAbsent) {
    well_formed = reply[0].type == kNil;
  } else if (request.op == Op::kBlocks) {
    well_formed = JudgeBlocks(request, reply, now);
  } else if (AsksMget(request, options_)) {
    well_formed = JudgeValues(request, reply, now);
  } else if (request.op == Op::kScan || request.op == Op::kRange) {
    well_formed = JudgePairs(request, reply, now);
  } else {
    well_formed = JudgeValue(request, FirstKey(request), request.floors[0], reply[0], now);
  }
  if (well_formed) return;
  const auto op = static_cast<size_t>(request.op == Op::kGetCounter ? Op::kGet : request.op);
  Wrong(request, dataset_.Tag(request.meter),
        fmt::format("answered '{}' with an impossible reply, which starts {:?}", kOpNames[op],
                    reply[0].text.substr(0, 40)));
}

void Referee::Survey(Meter meter, wire::Reply reply) {
  for (uint32_t i = 1; i < reply.size(); ++i) {
    if (reply[i].type == kBulk && !Dataset::LooksGenerated(reply[i].text))
      return findings_.foreign(dataset_.NameOf({meter, i - 1}).view());
  }
}

bool Referee::JudgeWrite(Request& request, wire::Reply reply) {
  const auto is_ok = [](const wire::Token& token) { return token.IsStatus("OK"); };
  if (request.op == Op::kMulti) {
    return reply[0].type == kArray && reply[0].number == std::popcount(request.keys) &&
           std::ranges::all_of(reply.subspan(1), is_ok);
  }
  if (request.op == Op::kIfNewer) return JudgeMessage(request, reply[0]);
  if (request.op != Op::kDel) return is_ok(reply[0]);
  if (!reply[0].IsInteger(0) && !reply[0].IsInteger(1)) return false;
  const Key key = FirstKey(request);
  if (!ledger_.AllowsDeleted(key, reply[0].number == 1)) {
    Wrong(request, dataset_.NameOf(key),
          fmt::format("answered DEL with {}; {}", reply[0].number, ledger_.Describe(key, ledger_.Floor(key))));
  }
  return true;
}

bool Referee::JudgeMessage(Request& request, const wire::Token& token) {
  request.outdated = token.type == kNil;
  if (!request.outdated && !token.IsStatus("OK")) return false;
  const Key key = FirstKey(request);
  if (!ledger_.AllowsNewer(key, request.stamp, !request.outdated)) {
    Wrong(request, dataset_.NameOf(key),
          fmt::format("{} a message stamped {} ms, and the key's stamp is {}", request.outdated ? "ignored" : "applied",
                      request.stamp, ledger_.StampOf(key)));
  }
  return true;
}

bool Referee::JudgeCounter(const Request& request, const wire::Token& token) {
  const bool increments = request.op == Op::kIncr;
  int64_t shown = token.number;
  if (token.type != (increments ? kInteger : kBulk)) return false;
  if (!increments && std::from_chars(token.text.begin(), token.text.end(), shown).ptr != token.text.end()) return false;

  Ledger::Counter& counter = ledger_.counter(request.meter);
  const int64_t least = counter.value + (increments ? 1 : 0);
  const bool expected = shown >= least && shown <= least + counter.doubts;
  if (counter.known == 0) {
    findings_.unchecked();
  } else if (!expected) {
    Wrong(request, dataset_.CounterName(request.meter),
          fmt::format("counted {}, not {} to {}", shown, least, least + counter.doubts));
  } else if (increments) {
    counter.doubts -= shown - least;
  }
  if (increments) counter = {shown, counter.doubts, 1, counter.busy};
  return true;
}

bool Referee::JudgeValues(const Request& request, wire::Reply reply, Instant now) {
  if (reply[0].type != kArray || reply.size() != 1 + request.floors.size()) return false;
  bool well_formed = true;
  size_t place = 0;
  ForEachRead(request, [&](Key key) {
    well_formed = well_formed && JudgeValue(request, key, request.floors[place], reply[1 + place], now);
    ++place;
  });
  return well_formed;
}

// A key that is foreign, repeated or out of order is left over at the end. An earlier run's surplus keys are passed by.
bool Referee::JudgePairs(const Request& request, wire::Reply reply, Instant now) {
  if (reply[0].type != kArray) return false;
  wire::Reply rest = reply.subspan(1);
  size_t place = 0;
  ForEachRead(request, [&](Key key) {
    const bool present = rest.size() >= 2 && rest[0].type == kBulk && rest[1].type == kBulk &&
                         rest[0].text == dataset_.NameOf(key).view();
    JudgeValue(request, key, request.floors[place++], present ? rest[1] : wire::Token(), now);
    if (present) rest = rest.subspan(2);
    if (key.index + 1 < dataset_.keys_per_meter()) return;
    while (rest.size() >= 2 && dataset_.IsSurplusKey(key.meter, rest[0].text)) rest = rest.subspan(2);
  });
  return rest.empty();
}

bool Referee::JudgeBlocks(const Request& request, wire::Reply reply, Instant now) {
  if (reply[0].type != kArray || reply.size() % 2 == 0) return false;
  const AppendedBlocks& blocks = ledger_.blocks();
  const Duration staleness = request.at_backup ? options_.backup_staleness : 0s;
  const AppendedBlocks::ReadSpan span{blocks.TimeOfDay(request.sent - staleness), blocks.TimeOfDay(now)};
  const Meter meter = request.meter;
  std::vector<UnixMs> shown;
  for (wire::Reply rest = reply.subspan(1); !rest.empty(); rest = rest.subspan(2)) {
    const std::string_view digits = rest[0].text.substr(rest[0].text.rfind(':') + 1);
    UnixMs deadline = 0;
    std::from_chars(digits.begin(), digits.end(), deadline);
    const Name name = dataset_.BlockName(meter, deadline);
    if (rest[0].text != name.view() || (!shown.empty() && deadline <= shown.back())) return false;
    shown.push_back(deadline);
    scratch_.clear();
    dataset_.AppendBlock(meter, deadline, scratch_);
    if (rest[1].text != scratch_) Wrong(request, name, "showed bytes that this run never wrote there");
    if (!blocks.MayShow(meter, deadline, span)) Wrong(request, name, "showed a block that had expired or was refused");
  }
  for (const UnixMs deadline : blocks.MustShow(meter, span)) {
    if (!std::ranges::binary_search(shown, deadline))
      Wrong(request, dataset_.BlockName(meter, deadline), "lacked a block that was acknowledged and had not expired");
  }
  return true;
}

bool Referee::JudgeValue(const Request& request, Key key, Version floor, const wire::Token& token, Instant now) {
  if (token.type != kNil && token.type != kBulk) return false;
  const auto wrong = [&](std::string_view shown) {
    Wrong(request, dataset_.NameOf(key), fmt::format("showed {}; {}", shown, ledger_.Describe(key, floor)));
  };
  if (floor == Ledger::kUnknown) {
    findings_.unchecked();
  } else if (token.type == kNil) {
    if (!ledger_.AllowsAbsent(key, floor)) wrong("nothing");
  } else if (const auto version = dataset_.VersionOf(key, token.text, scratch_); !version) {
    wrong(fmt::format("{} bytes that this run never wrote there", token.text.size()));
  } else if (!ledger_.AllowsValue(key, floor, *version)) {
    wrong(fmt::format("version {}", *version));
  } else if (options_.barrier == Barrier::kNone) {  // A store with barriers shows a write before its replica has it.
    ledger_.Observe(key, *version, now);
  }
  return true;
}

void Referee::Wrong(const Request& request, const Name& key, std::string_view what) {
  findings_.wrong(fmt::format("{}: {} {}", key.view(), request.at_backup ? "a backup" : "the owner", what));
}

}  // namespace tercet::bench
