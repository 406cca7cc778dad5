#pragma once

#include "archive/restore/messages.h"
#include "runtime/schedule.h"
#include "shard/common/role.h"

namespace tercet {

// What a write node knows of the fences that standbys have left in the archive's place. It keeps asking the backups.
class SiteFences {
 public:
  // `on_change` runs when it has found a fence, or has ceased to hold writes.
  SiteFences(NodeContext& node, Task on_change);

  const std::vector<std::string>& found() const { return found_; }
  // It knows of every fence that was there at this time.
  bool LookedAfter(Instant time) const { return looked_at_ > time; }
  // After a start or a pause of the process, or a time out of touch with its site, writes wait for a first look, unless
  // no backup can make one.
  bool HoldsWrites() { return unsure_ && NoteHeld(); }
  // While no backup answers, a member that confirms one of its epochs shows that the site still works.
  bool wants_contact() const;
  void NoteContact(Instant asked) { contact_at_ = std::max(contact_at_, asked); }

 private:
  bool Watched() const;
  bool NoteHeld();
  void Tick();
  void OnAnswer(Instant asked, const restore::AskFences::Reply& reply);
  void Settle();

  NodeContext& node_;
  Task on_change_;
  std::vector<std::string> found_;
  std::optional<Instant> looked_at_;
  bool unsure_ = true;
  std::optional<Instant> gives_up_at_;
  Instant ticked_at_ = node_.runtime.Now();
  Instant contact_at_ = ticked_at_;
  Instant next_ask_;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tercet
