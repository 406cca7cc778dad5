#pragma once

#include <map>
#include <set>

#include "shard/common/role.h"

namespace tercet {

// Keeps a write node from taking more than the holders' disks have room for. A deletion reaches those disks only behind
// the writes before it, so a debt that does not fit there would keep them full for good.
class DebtRoom {
 public:
  explicit DebtRoom(const NodeContext& node) : node_(node) {}

  // Call it several times a second.
  void Update(uint64_t debt_bytes);
  void Take(uint64_t bytes) { taken_bytes_ += bytes; }
  // A write was refused for want of this room. The holders hear of it with the next question.
  void NoteRefusal() { refused_ = true; }

  bool open() const { return taken_bytes_ < may_take_bytes_; }
  // Whether writes have waited for room in vain, so that the next need not.
  bool exhausted() const { return !open() && node_.runtime.Now() - open_at_ > node_.settings.request_timeout; }
  // Whether a shard with so much of the debt should hand over now.
  bool Hurries(uint64_t shard_bytes) const { return shard_bytes >= hurry_from_; }

 private:
  void FollowMap();
  void Ask(uint64_t debt_bytes);
  void Conclude();
  // This node's part of the room, if holders that run and have never answered have `unheard_bytes` each.
  uint64_t Share(uint64_t unheard_bytes) const;

  const NodeContext& node_;
  std::map<NodeId, uint64_t> spare_bytes_;  // Each holder's last answer, which stands while it is down.
  uint64_t map_version_ = 0;                // Of the next two.
  std::set<NodeId> own_holders_;
  size_t owned_ = 0;
  uint64_t taken_bytes_ = 0;  // Ever.
  uint64_t may_take_bytes_ = UINT64_MAX;
  uint64_t share_ = UINT64_MAX;
  uint64_t hurry_from_ = UINT64_MAX;
  Instant open_at_;
  bool refused_ = false;
  // Of the last round of questions. What is handed over after its start may be in neither the debt nor the answers.
  Instant asked_at_;
  uint64_t debt_then_ = 0;
  uint64_t taken_then_ = 0;
  size_t unanswered_ = 0;
  Lifetime life_;
};

}  // namespace tercet
