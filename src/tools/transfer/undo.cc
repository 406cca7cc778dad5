#include "tools/transfer/undo.h"

#include <chrono>

#include "base/text.h"
#include "base/transfer_patience.h"

namespace tercet::transfer {
namespace {

using TokenType = wire::Token::Type;

// So many keys are read and then written together.
constexpr size_t kKeysAtOnce = 8192;

// The row that a read gives at `now`.
Row AsOf(const Row& row, UnixMs now) {
  const bool gone = !row.value || (row.expires_at != 0 && row.expires_at <= now);
  return gone ? Row{.key = row.key, .version = row.version} : row;
}

std::string ExecIfUnwritten(std::string_view key, LogIndex after) {
  return Encoded({"EXEC", "UNWRITTEN", key, std::to_string(after)});
}

Result<> IgnoreReply(wire::Reply /*reply*/) { return {}; }

}  // namespace

struct Undoer::Errand {
  const Mistake* mistake = nullptr;
  size_t number = 0;  // In the batch.
  State state = State::kOpen;
  // What this round's reads have shown.
  bool refused = false;
  bool live = false;
  bool has_value_before = false;
  bool has_value_after = false;
  std::optional<uint64_t> version;
  UnixMs expires_at = 0;

  bool Shows(const Row& row, bool has_its_value) const {
    return row.value ? has_its_value && expires_at == row.expires_at : !live;
  }
};

// With this name, a gateway asks for longer whether a write has run.
Undoer::Undoer(Client& cluster, bool dry_run, RowSink on_left)
    : cluster_(cluster), dry_run_(dry_run), on_left_(std::move(on_left)) {
  cluster_.Send(Encoded({"CLIENT", "SETNAME", kTransferClientName}), IgnoreReply);
}

// A key that is missed here only costs its write another try.
Result<> Undoer::Track(const Strings& keys) {
  Result<> answered;
  for (size_t i = 0; i < keys.size() && answered && !dry_run_; ++i) {
    cluster_.Send(Encoded({"MULTI"}), IgnoreReply);
    cluster_.Send(ExecIfUnwritten(keys[i], 0), IgnoreReply);
    if (i % kKeysAtOnce == 0) answered = cluster_.Await(2 * kKeysAtOnce);
  }
  return cluster_.Await().map([this] { tracked_at_ = dry_run_ ? 0 : TimeOfDayNow(); });
}

Result<> Undoer::Undo(std::span<const Mistake> batch, const ReadLog& read_log) {
  std::vector<Errand> errands;
  const UnixMs begun = TimeOfDayNow();
  for (size_t i = 0; i < batch.size(); ++i) {
    const Row before = AsOf(batch[i].before, begun);
    const Row after = AsOf(batch[i].after, begun);
    if (before.value != after.value || before.expires_at != after.expires_at) errands.push_back({&batch[i], i});
  }
  for (UnixMs past = tracked_at_, settled_at = begun; !errands.empty(); past = TimeOfDayNow()) {
    const auto indexes = read_log(past);
    if (!indexes) return Fail(indexes.error());
    Result<> answered;
    for (size_t first = 0; first < errands.size() && answered && !error_; first += kKeysAtOnce) {
      const auto some = std::span(errands).subspan(first, std::min(kKeysAtOnce, errands.size() - first));
      for (Errand& errand : some) Read(errand);
      // The writes go out with the next keys' reads.
      answered = cluster_.Await().map([&] {
        const UnixMs now = TimeOfDayNow();
        for (Errand& errand : some) Decide(errand, (*indexes)[errand.number], now);
      });
    }
    answered = cluster_.Await();
    const size_t open = errands.size();
    const Result<> counted = CountSettled(errands);
    if (!answered || !counted) return answered ? counted : answered;
    if (errands.size() < open || error_) settled_at = TimeOfDayNow();
    if (TimeOfDayNow() > settled_at + kTransferPatience / 1ms)
      return Fail(Code::kUnavailable,
                  "the owners could not track these keys for a minute; run fewer rollbacks at once");
    if (Result<> again = error_ ? cluster_.SitOut(*std::exchange(error_, {})) : Result<>(); !again) return again;
  }
  return {};
}

void Undoer::Read(Errand& errand) {
  errand = {errand.mistake, errand.number};
  const auto ask = [&](std::string_view command, auto note) {
    cluster_.Send(Encoded({command, errand.mistake->after.key}), [this, &errand, note](wire::Reply reply) {
      if (!Refused(errand, reply) && reply[0].type != TokenType::kNil) note(errand, reply[0]);
      return Result<>();
    });
  };
  ask("GET", [](Errand& read, const wire::Token& value) {
    read.live = true;
    read.has_value_before = read.mistake->before.value == value.text;
    read.has_value_after = read.mistake->after.value == value.text;
  });
  ask("PEXPIRETIME",
      [](Errand& read, const wire::Token& time) { read.expires_at = std::max<int64_t>(time.number, 0); });
  ask("GETVERSION", [](Errand& read, const wire::Token& text) { read.version = ParseDecimal<uint64_t>(text.text); });
}

void Undoer::Decide(Errand& errand, std::optional<LogIndex> unwritten_up_to, UnixMs now) {
  if (errand.refused) return;
  // The cluster decides what has expired, and not this machine's clock. If a write removed it, the condition fails.
  const Row after = AsOf(errand.mistake->after, errand.live ? 0 : UINT64_MAX);
  // A key that is gone forgets its version in time.
  const bool same_version = errand.version == after.version || (!errand.live && !errand.version);
  if (errand.Shows(AsOf(errand.mistake->before, now), errand.has_value_before)) {
    errand.state = State::kBackAlready;
  } else if (!unwritten_up_to || !same_version || !errand.Shows(after, errand.has_value_after)) {
    errand.state = State::kLeft;
  } else if (dry_run_) {
    errand.state = State::kPutBack;
  } else {
    Write(errand, *unwritten_up_to, now);
  }
}

void Undoer::Write(Errand& errand, LogIndex unwritten_up_to, UnixMs now) {
  const Row before = AsOf(errand.mistake->before, now);
  const std::string deadline = std::to_string(before.expires_at);
  std::vector<std::string_view> words{before.value ? "SET" : "DELIFEQ", before.key};
  if (before.value) words.insert(words.end(), {*before.value, errand.live ? "IFEQ" : "NX"});
  if (errand.live) words.push_back(*errand.mistake->after.value);
  if (before.expires_at != 0) words.insert(words.end(), {"PXAT", deadline});
  std::string encoded;
  wire::AppendHeader(encoded, '*', words.size());
  for (const std::string_view word : words) wire::AppendBulk(encoded, word);
  const auto queued = [this, &errand](wire::Reply reply) {
    Refused(errand, reply);
    return Result<>();
  };
  cluster_.Send(Encoded({"MULTI"}), queued);
  cluster_.Send(encoded, queued);
  cluster_.Send(ExecIfUnwritten(before.key, unwritten_up_to), [this, &errand](wire::Reply reply) {
    if (reply[0].type == TokenType::kArray) reply = reply.subspan(1);
    if (!Refused(errand, reply) && (reply[0].IsStatus("OK") || reply[0].IsInteger(1))) errand.state = State::kPutBack;
    return Result<>();
  });
}

bool Undoer::Refused(Errand& errand, wire::Reply reply) {
  if (reply[0].type != TokenType::kError) return false;
  if (!error_) error_ = reply[0].text;
  errand.refused = true;
  return true;
}

Result<> Undoer::CountSettled(std::vector<Errand>& errands) {
  Result<> noted;
  for (const Errand& errand : errands) {
    if (errand.state == State::kOpen) continue;
    cluster_.Succeeded();
    ++(errand.state == State::kPutBack ? put_back_ : errand.state == State::kLeft ? left_ : back_already_);
    if (errand.state == State::kLeft && noted) noted = on_left_(errand.mistake->before);
  }
  std::erase_if(errands, [](const Errand& errand) { return errand.state != State::kOpen; });
  return noted;
}

Result<uint64_t> ClusterIdOf(Client& cluster) {
  constexpr std::string_view kField = "\ncluster_id:";
  uint64_t id = 0;
  const auto read = [&](wire::Reply reply) -> Result<> {
    const std::string_view text = reply[0].text;
    const size_t field = text.find(kField);
    if (field == std::string_view::npos)
      return Fail(Code::kInvalid, "--connect must name a gateway of release 0.6.0 or later; or give --control instead");
    std::from_chars(text.data() + field + kField.size(), text.data() + text.size(), id, 16);
    return {};
  };
  while (true) {
    if (Result<> asked = cluster.Call({"INFO", "tercet"}, read); !asked) return Fail(asked.error());
    if (id != 0) return id;
    if (Result<> again = cluster.SitOut("CLUSTERDOWN the gateway has not reached a node"); !again)
      return Fail(again.error());
  }
}

UnixMs TimeOfDayNow() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

}  // namespace tercet::transfer
