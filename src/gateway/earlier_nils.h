#pragma once

#include <bitset>
#include <cstdint>

#include "gateway/pending_request.h"

namespace tercet::gateway {

// Which nils of a stream need not wait for the rest of their pipeline, as WholeCall would have them.
//
// How input arrives proves nothing, since the packets of one call of go-redis can pass for a stream. But the library
// heeds only the first nil that it takes for an error, and it takes all nils of one kind alike. So a nil is harmless if
// one of its kind came before it in the same call. Two commands are surely of one call if the later was taken before
// the earlier had its reply.
class EarlierNils {
 public:
  // The client's command with this number has been taken, when those before `answered` had their replies.
  void OnTaken(uint64_t sequence, uint64_t answered) {
    if (answered >= taken_) given_.reset();
    taken_ = sequence + 1;
  }
  void OnGiven(PendingRequest::Nil kind) { given_[static_cast<size_t>(kind)] = kind != PendingRequest::Nil::kOther; }
  bool Include(PendingRequest::Nil kind) const { return given_[static_cast<size_t>(kind)]; }

 private:
  uint64_t taken_ = 0;
  std::bitset<3> given_;
};

}  // namespace tercet::gateway
