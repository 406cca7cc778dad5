#pragma once

#include <optional>
#include <string>
#include <vector>

#include "resp/protocol/bounds.h"
#include "resp/protocol/reply.h"

namespace tercet::gateway {

// The way of a client's replies to its stream. They can be kept back here while its later commands go on.
class Outlet {
 public:
  // How many replies had been given.
  struct Counts {
    uint64_t all = 0;
    uint64_t for_client = 0;
  };

  // `memory` counts what is kept.
  explicit Outlet(size_t& memory) : memory_(memory) {}

  // As they were when it began to keep replies back. Empty if it does not.
  const std::optional<Counts>& kept_from() const { return kept_from_; }
  size_t kept_bytes() const { return charge_.bytes(); }
  uint64_t written_bytes() const { return given_bytes_ - kept_bytes(); }

  // The next reply, and all after it, wait for Release.
  void Keep(Counts given) {
    if (!kept_from_) kept_from_ = given;
  }
  // They are dropped if `stream` is null.
  void Release(Stream* stream) {
    if (stream != nullptr) {
      for (Bytes& piece : pieces_) stream->WriteShared(std::move(piece));
      if (!tail_.empty()) stream->Write(tail_);
    }
    pieces_ = {};
    std::string().swap(tail_);
    charge_.Clear();
    kept_from_.reset();
  }

  void Write(Stream& stream, std::string_view bytes) {
    given_bytes_ += bytes.size();
    if (!kept_from_) return stream.Write(bytes);
    charge_.Set(memory_, kept_bytes() + bytes.size());
    tail_ += bytes;
    if (tail_.size() >= resp::kSmallBytes) EndPiece();
  }
  void WriteShared(Stream& stream, Bytes bytes) {
    given_bytes_ += bytes.size();
    if (!kept_from_) return stream.WriteShared(std::move(bytes));
    charge_.Set(memory_, kept_bytes() + bytes.size());
    if (!tail_.empty()) EndPiece();
    pieces_.push_back(std::move(bytes));
  }

 private:
  void EndPiece() {
    pieces_.push_back(Bytes::Copy(tail_));
    tail_.clear();
  }

  size_t& memory_;
  uint64_t given_bytes_ = 0;
  std::optional<Counts> kept_from_;
  std::vector<Bytes> pieces_;
  std::string tail_;
  resp::Charge charge_;
};

}  // namespace tercet::gateway
