#pragma once

#include <bitset>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"

namespace tercet::resp {

// A client sends again a command that was refused with MOVED or CLUSTERDOWN. Had a later one for the slot been accepted
// meanwhile, the two would swap. So such a refusal fences the slot on that connection: a refused write holds back all
// its commands, and a refused read its writes.
//
// No pause shows that the client has read the refusal, but ASKING does, since a client sends that only in answer to
// ASK, and reads its replies in order. Once a slot that had moved is here again, its commands are therefore answered
// with ASK. Those that return behind ASKING pass, in their order, and the fence lifts with the last of them.
//
// After an outage it never lifts, and the connection is closed. Clients follow MOVED and ASK at once but leave
// CLUSTERDOWN to the caller, so the later command would come first.
class RetryOrder {
 public:
  bool Holds(Slot slot, bool write) const {
    return slots_ && (write ? slots_->all_writes || slots_->writes[slot] : slots_->reads[slot]);
  }
  // Why the slot could not be served, unless it had only moved.
  const Error* Outage(Slot slot) const { return slots_ && slots_->down[slot] ? &slots_->outage : nullptr; }
  // Why a write was refused in an outage, if one was. What spans slots must not pass that.
  const Error* LostWrite() const { return slots_ && (slots_->down & slots_->reads).any() ? &slots_->outage : nullptr; }
  // Whether it keeps the client from a slot that can be served, here or elsewhere, and only a new connection helps.
  bool Obstructs(Instant now, const std::function<bool(Slot)>& serves) const;

  // Takes note of a command that has failed. Only an error that clients retry raises the fence.
  void OnFailed(Slot slot, bool write, const Error& error, Instant now);
  // Commands that were waiting when a slot was redirected are best sent the same way, even if the slot is back: a
  // client would bring them home ahead of the first. So are those that were told ASK before it: asked again, they
  // would return behind later ones. No other command gets it, or its pipeline might be sent two ways. The fence holds
  // whenever these are forgotten.
  void KeepRedirect(Slot slot, const std::string& reply) { slots_->redirects[slot] = {reply}; }
  // Commands are numbered from the start of the connection.
  const std::string* Redirect(Slot slot, uint64_t command) const;
  // Says that the commands from `next` on have not been waiting, and that those before `answered` have their replies.
  void EndRedirects(uint64_t answered, uint64_t next);
  // Takes note of a command that the fence held, and that is answered with ASK.
  void OnAsk(Slot slot, bool write, Instant now);
  // Whether a command that follows ASKING passes.
  bool Redeem(Slot slot, Instant now);
  // From now on, a write to any slot passes only behind ASKING. Requires, and keeps up: Obstructs.
  void HoldAllWrites() { slots_->all_writes = true; }
  bool holds_all_writes() const { return slots_ && slots_->all_writes; }
  // For a gateway's client. The gateway knows when none of the slot's commands is on its way, and then lifts the fence.
  void Raise(Slot slot, bool write);
  // The same for a write that had gone to the backend. Later ones may be there too, and must be stopped there.
  void Bar(Slot slot) {
    Raise(slot, true);
    slots_->barred[slot] = true;
  }
  bool Bars(Slot slot) const { return slots_ && slots_->barred[slot]; }
  void Lift(Slot slot) {
    if (slots_) slots_->barred[slot] = slots_->writes[slot] = slots_->reads[slot] = false;
  }
  void Clear() { slots_.reset(); }

 private:
  struct Asked {
    Instant since;
    uint32_t owed = 0;  // Those that had been given by then, and have not returned.
    uint32_t open = 0;
    uint32_t overtaken = 0;  // They were given before the latest refusal, and so prove nothing about it.

    // Begins to time those that are out, unless earlier ones are being timed.
    void Time(Instant now);
  };
  struct Kept {
    std::string reply;
    uint64_t end = UINT64_MAX;  // The first command that does not get it.
  };
  struct Slots {
    std::bitset<kSlotCount> writes, reads, down, barred;
    bool all_writes = false;
    Error outage;  // The latest.
    Instant outage_at;
    std::map<Slot, Asked> asked;
    std::map<Slot, Kept> redirects;
  };

  std::unique_ptr<Slots> slots_;
};

}  // namespace tercet::resp
