#include "tools/transfer/writes.h"

#include <fmt/core.h>

#include "base/transfer_patience.h"
#include "base/unsent_writes.h"

namespace tercet::transfer {
namespace {

// Twice what a gateway takes from one connection, so that it has more while the next rows are read.
constexpr size_t kMostOpen = 16384;
constexpr size_t kMostOpenBytes = 16 * kMiB;
constexpr std::string_view kDigits = "0123456789abcdef";

std::string HexOfBits(size_t count, const auto& bit) {
  std::string digits((count + 3) / 4, '\0');
  for (size_t i = 0; i < count; ++i) {
    if (bit(i)) digits[i / 4] |= 8 >> i % 4;
  }
  for (char& digit : digits) digit = kDigits[digit];
  return digits.erase(digits.find_last_not_of('0') + 1);
}

}  // namespace

// A user who may not name its connection only gets -UNCERTAIN sooner.
Writes::Writes(Client& client) : client_(client) {
  client_.Send(Encoded({"CLIENT", "SETNAME", kTransferClientName}), [](wire::Reply) { return Result<>(); });
}

Result<> Writes::Add(std::string_view key, std::string encoded, uint64_t mark) {
  if (!done_earlier_.empty()) {
    const bool done = done_earlier_.front();
    done_earlier_.pop_front();
    if (done && !open_.empty()) open_.push_back({.state = State::kDone});
    if (done) return {};
  }
  open_bytes_ += encoded.size();
  Write& write = open_.emplace_back(Write{std::move(encoded), mark, std::hash<std::string_view>()(key)});
  if (Write* before = std::exchange(last_by_hash_[write.key_hash], &write)) {
    before->next = &write;
  } else {
    Send(write);
  }
  if (open_.size() < kMostOpen && open_bytes_ < kMostOpenBytes) return {};
  return Drain(kMostOpen / 8 * 7, kMostOpenBytes / 8 * 7);
}

std::vector<uint64_t> Writes::InDoubt() const {
  std::vector<uint64_t> marks;
  for (const Write& write : open_) {
    if (write.state == State::kInDoubt) marks.push_back(write.mark);
  }
  return marks;
}

Result<> Writes::WithDoubts(Result<> outcome) const {
  if (const size_t count = InDoubt().size(); !outcome && count > 0)
    outcome.error().message += fmt::format(". Up to {} more keys may or may not have been changed", count);
  return outcome;
}

std::string Writes::DoneOutOfTurn(bool or_in_doubt) const {
  const auto done = [=](State state) { return state == State::kDone || (or_in_doubt && state == State::kInDoubt); };
  return HexOfBits(open_.size() + done_earlier_.size(),
                   [&](size_t i) { return i < open_.size() ? done(open_[i].state) : done_earlier_[i - open_.size()]; });
}

std::string Writes::MaybeSentWithin(size_t more) const {
  return HexOfBits(open_.size() + std::max(more, done_earlier_.size()),
                   [&](size_t i) { return i < open_.size() + more || done_earlier_[i - open_.size()]; });
}

Result<> Writes::PassOver(std::string_view done) {
  for (const char digit : done) {
    const size_t bits = kDigits.find(digit);
    if (bits == std::string_view::npos)
      return Fail(Code::kUsage, "--done takes the digits that a failed import printed");
    for (const size_t bit : {8, 4, 2, 1}) done_earlier_.push_back((bits & bit) != 0);
  }
  return {};
}

void Writes::Send(Write& write) {
  write.state = State::kInDoubt;
  ++unanswered_;
  client_.Send(write.encoded, [this, &write](wire::Reply reply) { return OnReply(write, reply); });
}

Result<> Writes::OnReply(Write& write, wire::Reply reply) {
  --unanswered_;
  if (reply[0].type != wire::Token::Type::kInteger) {
    if (reply[0].type != wire::Token::Type::kError) {
      if (!doubt_) doubt_ = client_.Unexpected("a write");
    } else if (MayHaveRun(reply[0].text)) {
      if (!doubt_) doubt_ = client_.Answered(reply[0].text);
    } else {
      write.state = State::kRefused;
      if (!error_) error_ = reply[0].text;
    }
    return {};
  }
  write.state = State::kDone;
  ++(reply[0].IsInteger(1) ? applied_ : skipped_);
  if (write.next != nullptr) {
    Send(*write.next);
  } else {
    last_by_hash_.erase(write.key_hash);
  }
  for (; !open_.empty() && open_.front().state == State::kDone; open_.pop_front())
    open_bytes_ -= open_.front().encoded.size();
  client_.Succeeded();
  return {};
}

Result<> Writes::Drain(size_t count, size_t bytes) {
  while (doubt_ || error_ || open_.size() > count || open_bytes_ > bytes) {
    if (!doubt_ && !error_) {
      if (auto answered = client_.Await(unanswered_ - 1); !answered) return answered;
      continue;
    }
    const auto sit_out = [this]() -> Result<> { return doubt_ ? Fail(*doubt_) : client_.SitOut(*error_); };
    if (auto again = client_.Await().and_then(sit_out); !again) return again;
    error_.reset();
    for (Write& write : open_) {
      if (write.state == State::kRefused) Send(write);
    }
  }
  return {};
}

}  // namespace tercet::transfer
