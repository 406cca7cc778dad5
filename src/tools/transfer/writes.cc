#include "tools/transfer/writes.h"

namespace tercet::transfer {
namespace {

// Twice what a gateway takes from one connection, so that it has more while the next rows are read.
constexpr size_t kMostOpen = 16384;
constexpr size_t kMostOpenBytes = 16 * kMiB;

}  // namespace

Result<> Writes::Add(std::string_view key, std::string encoded, uint64_t mark) {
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

void Writes::Send(Write& write) {
  write.state = State::kUnderWay;
  ++unanswered_;
  client_.Send(write.encoded, [this, &write](wire::Reply reply) { return OnReply(write, reply); });
}

Result<> Writes::OnReply(Write& write, wire::Reply reply) {
  --unanswered_;
  if (reply[0].type != wire::Token::Type::kInteger) {
    write.state = State::kFailed;
    if (!error_) error_ = reply[0].text;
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
  while (error_ || open_.size() > count || open_bytes_ > bytes) {
    if (!error_) {
      if (auto answered = client_.Await(unanswered_ - 1); !answered) return answered;
      continue;
    }
    if (auto again = client_.Await().and_then([this] { return client_.SitOut(*error_); }); !again) return again;
    error_.reset();
    for (Write& write : open_) {
      if (write.state == State::kFailed) Send(write);
    }
  }
  return {};
}

}  // namespace tercet::transfer
