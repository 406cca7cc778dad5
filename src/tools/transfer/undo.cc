#include "tools/transfer/undo.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/text.h"
#include "base/transfer_patience.h"
#include "base/unsent_writes.h"

namespace tercet::transfer {
namespace {

using TokenType = wire::Token::Type;

// So many keys are read and then written together.
constexpr size_t kKeysAtOnce = 8192;
// What is asked of each.
constexpr std::array<std::string_view, 3> kReads = {"GET", "PEXPIRETIME", "GETVERSION"};
constexpr int64_t kNoSuchKey = -2;  // From PEXPIRETIME.

// The row that a read gives at `now`.
Row AsOf(const Row& row, UnixMs now) {
  const bool gone = !row.value || (row.expires_at != 0 && row.expires_at <= now);
  return gone ? Row{.key = row.key, .version = row.version} : row;
}

Row EndingBy(Row row, std::optional<UnixMs> deadline) {
  if (row.value && deadline && (row.expires_at == 0 || *deadline < row.expires_at)) row.expires_at = *deadline;
  return row;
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
  bool maybe_written = false;      // One of its writes was neither refused nor confirmed.
  bool written_unguarded = false;  // One ran outside its transaction.

  // What this round's reads have shown. It counts only once all have been answered, and agree.
  struct Seen {
    size_t sound_parts = 0;
    bool live = false;
    bool has_value_before = false;
    bool has_value_after = false;
    std::optional<uint64_t> version;
    UnixMs expires_at = 0;

    bool Shows(const Row& row, bool has_its_value) const {
      return row.value ? has_its_value && expires_at == row.expires_at : !live;
    }
  } seen;

  bool lacks_version() const { return mistake->before.version > seen.version; }
};

// With this name, a gateway asks for longer whether a write has run.
Undoer::Undoer(Client& cluster, bool dry_run, RowSink on_left)
    : cluster_(cluster), dry_run_(dry_run), on_left_(std::move(on_left)) {
  cluster_.Send(Encoded({"CLIENT", "SETNAME", kTransferClientName}), IgnoreReply);
}

// A key that an outage makes it miss only costs its write another try.
Result<> Undoer::Track(const Strings& keys) {
  const auto check = [this](wire::Reply reply) {
    Failed(reply[0]);
    return Result<>();
  };
  Result<> answered;
  for (size_t i = 0; i < keys.size() && answered && !dry_run_; ++i) {
    cluster_.Send(Encoded({"MULTI"}), check);
    cluster_.Send(ExecIfUnwritten(keys[i], 0), check);
    if (i % kKeysAtOnce == 0) answered = cluster_.Await(2 * kKeysAtOnce);
  }
  return cluster_.Await().and_then([this] {
    tracked_at_ = dry_run_ ? 0 : TimeOfDayNow();
    return SitOutError();
  });
}

Result<> Undoer::Undo(std::span<const Mistake> batch, const ReadLog& read_log) {
  std::vector<Errand> errands;
  const UnixMs now = TimeOfDayNow();
  for (size_t i = 0; i < batch.size(); ++i) {
    const Row before = AsOf(batch[i].before, now);
    const Row after = AsOf(batch[i].after, now);
    if (before.value != after.value || before.expires_at != after.expires_at || before.version > after.version)
      errands.push_back({&batch[i], i});
  }
  Result<> done = Settle(errands, read_log);
  if (done) return done;
  std::string& message = done.error().message;
  if (const auto count = std::ranges::count_if(errands, &Errand::written_unguarded); count > 0) {
    message += fmt::format(
        ". Since MULTI was refused, {} more keys were written with no guard, and may have lost a write of the last "
        "seconds",
        count);
  }
  if (const auto count = std::ranges::count_if(errands, &Errand::maybe_written); count > 0)
    message += fmt::format(". Up to {} more keys may or may not have been put back", count);
  return done;
}

// The errands that stay are those that a failure has left open.
Result<> Undoer::Settle(std::vector<Errand>& errands, const ReadLog& read_log) {
  for (UnixMs past = tracked_at_, settled_at = TimeOfDayNow(); !errands.empty(); past = TimeOfDayNow()) {
    const auto since = read_log(past);
    if (!since) return Fail(since.error());
    Result<> answered;
    for (size_t first = 0; first < errands.size() && answered && !error_; first += kKeysAtOnce) {
      const auto some = std::span(errands).subspan(first, std::min(kKeysAtOnce, errands.size() - first));
      for (Errand& errand : some) Read(errand);
      // The writes go out with the next keys' reads.
      answered = cluster_.Await().map([&] {
        if (error_ && !MayPass(*error_)) return;
        const UnixMs now = TimeOfDayNow();
        for (Errand& errand : some) Decide(errand, (*since)[errand.number], now);
      });
    }
    answered = cluster_.Await();
    const size_t open = errands.size();
    const Result<> counted = CountSettled(errands);
    if (!answered || !counted) return answered ? counted : answered;
    if (std::ranges::any_of(errands, &Errand::written_unguarded)) return Fail(cluster_.Answered(error_.value_or("")));
    if (errands.size() < open || error_) settled_at = TimeOfDayNow();
    if (TimeOfDayNow() > settled_at + kTransferPatience / 1ms)
      return Fail(Code::kUnavailable,
                  "the owners could not track these keys for a minute; run fewer rollbacks at once");
    if (Result<> again = SitOutError(); !again) return again;
  }
  return {};
}

// A verdict must rest on a state that the key has had, so the reads are one transaction. A dry run only counts, and its
// user may have no right but to read.
void Undoer::Read(Errand& errand) {
  errand.seen = {};
  std::array<std::string, kReads.size()> reads;
  for (size_t part = 0; part < reads.size(); ++part) {
    reads[part] = Encoded({kReads[part], errand.mistake->after.key});
    if (!dry_run_) continue;
    cluster_.Send(reads[part], [this, &errand, part](wire::Reply reply) {
      NoteState(errand, part, reply[0]);
      return Result<>();
    });
  }
  if (dry_run_) return;
  Queue(errand, reads, false);
  cluster_.Send(Encoded({"EXEC"}), [this, &errand](wire::Reply reply) -> Result<> {
    if (Failed(reply[0])) return {};
    if (reply.size() != 1 + kReads.size()) return Fail(cluster_.Unexpected("EXEC"));
    for (size_t part = 0; part < kReads.size(); ++part) NoteState(errand, part, reply[1 + part]);
    return {};
  });
}

void Undoer::NoteState(Errand& errand, size_t part, const wire::Token& reply) {
  if (Failed(reply)) return;
  Errand::Seen& seen = errand.seen;
  const bool has_text = reply.type == TokenType::kBulk;
  bool sound = reply.type == TokenType::kNil;
  if (kReads[part] == "GET") {
    sound |= seen.live = has_text;
    seen.has_value_before = has_text && errand.mistake->before.value == reply.text;
    seen.has_value_after = has_text && errand.mistake->after.value == reply.text;
  } else if (kReads[part] == "PEXPIRETIME") {
    sound = reply.type == TokenType::kInteger && seen.live == (reply.number != kNoSuchKey);
    seen.expires_at = std::max<int64_t>(reply.number, 0);
  } else if (has_text) {
    seen.version = ParseDecimal<uint64_t>(reply.text);
    sound = seen.version.has_value();
  }
  if (sound) ++seen.sound_parts;
}

void Undoer::Decide(Errand& errand, const Since& since, UnixMs now) {
  const Errand::Seen& seen = errand.seen;
  if (seen.sound_parts != kReads.size()) return;
  // The cluster decides what has expired, and not this machine's clock. If a write removed it, the condition fails.
  const Row after = AsOf(errand.mistake->after, seen.live ? 0 : UINT64_MAX);
  // A key that is gone forgets its version in time.
  const bool same_version = seen.version == after.version || (!seen.live && !seen.version);
  // The write of a version does not fail if the key expires first.
  const bool may_revive = !seen.live || (errand.lacks_version() && seen.expires_at != 0);
  const Row before = AsOf(EndingBy(errand.mistake->before, since.deadline), now);
  const bool ended_since = !before.value && AsOf(errand.mistake->before, now).value;
  if (!ended_since && seen.Shows(before, seen.has_value_before) && !errand.lacks_version()) {
    errand.state = State::kBackAlready;
  } else if (!since.unwritten_up_to || ended_since || (since.covered && may_revive) || !same_version ||
             !seen.Shows(after, seen.has_value_after)) {
    errand.state = State::kLeft;
  } else if (dry_run_) {
    errand.state = State::kPutBack;
  } else {
    Write(errand, before, *since.unwritten_up_to);
  }
}

void Undoer::Write(Errand& errand, const Row& before, LogIndex unwritten_up_to) {
  const std::string deadline = std::to_string(before.expires_at);
  const std::string version = std::to_string(before.version.value_or(0));
  std::vector<std::string_view> words{"SET", before.key, before.value.value_or("")};
  if (errand.lacks_version()) {
    words.insert(words.end(), {"IFNEWER", version});
  } else if (!before.value) {
    words = {"DELIFEQ", before.key, *errand.mistake->after.value};
  } else if (errand.seen.live) {
    words.insert(words.end(), {"IFEQ", *errand.mistake->after.value});
  } else {
    words.emplace_back("NX");
  }
  if (before.expires_at != 0) words.insert(words.end(), {"PXAT", deadline});
  std::vector<std::string> commands(1);
  wire::AppendHeader(commands[0], '*', words.size());
  for (const std::string_view word : words) wire::AppendBulk(commands[0], word);
  // The two do what DELIFNEWER does, with the rights that the other keys need.
  if (errand.lacks_version() && !before.value) commands.push_back(Encoded({"DELIFEQ", before.key, ""}));
  Queue(errand, commands, true);
  const bool was_in_doubt = std::exchange(errand.maybe_written, true);
  const auto on_exec = [this, &errand, was_in_doubt](wire::Reply reply) -> Result<> {
    if (reply[0].type == TokenType::kArray && reply.size() == 1) return Fail(cluster_.Unexpected("EXEC"));
    const wire::Token& last = reply.back();
    if (!Failed(last) || !MayHaveRun(last.text)) errand.maybe_written = was_in_doubt;
    if (last.IsStatus("OK") || last.IsInteger(1)) errand.state = State::kPutBack;
    return {};
  };
  cluster_.Send(ExecIfUnwritten(before.key, unwritten_up_to), on_exec);
}

void Undoer::Queue(Errand& errand, std::span<const std::string> commands, bool writes) {
  cluster_.Send(Encoded({"MULTI"}), [this](wire::Reply reply) {
    Failed(reply[0]);
    return Result<>();
  });
  for (const std::string& command : commands) {
    cluster_.Send(command, [this, &errand, writes](wire::Reply reply) {
      if (!Failed(reply[0]) && writes && (reply[0].IsStatus("OK") || reply[0].IsInteger(1)))
        errand.written_unguarded = true;
      return Result<>();
    });
  }
}

bool Undoer::Failed(const wire::Token& reply) {
  if (reply.type != TokenType::kError) return false;
  // What follows an error in a transaction is only its echo.
  const bool is_echo = reply.text.starts_with("EXECABORT") || reply.text.starts_with("ERR EXEC without MULTI");
  if (!error_ || (MayPass(*error_) && !MayPass(reply.text) && !is_echo)) error_ = reply.text;
  return true;
}

Result<> Undoer::SitOutError() { return error_ ? cluster_.SitOut(*std::exchange(error_, {})) : Result<>(); }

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
  std::optional<uint64_t> id;
  const auto read = [&](wire::Reply reply) -> Result<> {
    const std::string_view text = reply[0].text;
    const size_t field = text.find(kField);
    if (field != std::string_view::npos)
      std::from_chars(text.data() + field + kField.size(), text.data() + text.size(), id.emplace(), 16);
    return {};
  };
  while (true) {
    if (Result<> asked = cluster.Call({"INFO", "tercet"}, read); !asked) return Fail(asked.error());
    if (!id)
      return Fail(Code::kInvalid, "--connect must name a gateway of release 0.6.0 or later; or give --control instead");
    if (*id != 0) return *id;
    if (Result<> again = cluster.SitOut("CLUSTERDOWN the gateway has not reached a node"); !again)
      return Fail(again.error());
  }
}

}  // namespace tercet::transfer
