#pragma once

#include <array>
#include <memory>
#include <mutex>

#include "base/hash.h"
#include "base/raw.h"
#include "gateway/quarantine/remains.h"

namespace tercet::gateway {

// Tells an application's pool of connections from an operator's single one, though each has one request at a time: the
// pool's are many, and one program has opened them together. Any thread may use it. See journal/thin-readers.md.
class ClientPools {
 public:
  // Keep it for as long as the connection is open.
  class Member {
   public:
    bool pooled() const { return fellows_.use_count() >= kLeastConnections; }

   private:
    friend ClientPools;
    std::shared_ptr<const uint64_t> fellows_;  // What they have in common.
  };

  Member Enter(const Sender& sender, Instant opened_at) {
    const std::array<uint64_t, 3> traits{sender.host, sender.program,
                                         static_cast<uint64_t>(opened_at.time_since_epoch() / kTogether)};
    const uint64_t key = Hash(RawBytes(traits));
    const std::lock_guard lock(mutex_);
    std::weak_ptr<const uint64_t>& place = recent_[key % recent_.size()];
    Member member;
    member.fellows_ = place.lock();
    if (!member.fellows_ || *member.fellows_ != key) place = member.fellows_ = std::make_shared<uint64_t>(key);
    return member;
  }

 private:
  static constexpr int kLeastConnections = 8;
  static constexpr Duration kTogether = 250ms;

  std::mutex mutex_;
  std::array<std::weak_ptr<const uint64_t>, 256> recent_;
};

}  // namespace tercet::gateway
