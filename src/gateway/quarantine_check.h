#pragma once

#include <vector>

#include "gateway/connection_tracker.h"

namespace tercet::gateway {

// Keeps one connection's writes from running if another connection of its sender has ended badly, or the gateway has.
//
// The rule: refuse only what a library could have sent again.
//
//                 A fence refuses                              A lenient one refuses
//   For writes    a write that has one of its marks            that, in a connection's first call that writes
//   For a watch   transactions of its slot with no watch       those of them that write a watched key
//   For a MULTI   writes to its slot                           those outside a transaction, in such a first call
class QuarantineCheck {
 public:
  // A write command, or a transaction.
  struct Write {
    // Whether a repeat of it would always do harm.
    bool guarded() const { return !marks.empty() && marks.front().guarded(); }
    // Only a lost watch can make such a transaction wrong.
    bool only_reads() const { return transaction && marks.empty() && watched.empty(); }
    bool keyless() const { return slot == kSlotCount; }

    Slot slot = 0;
    bool transaction = false;
    // Its own comes first. A check-and-set that is run again may write anything, so those of its watch follow.
    std::vector<Mark> marks;
    std::vector<Mark> watched;
    std::vector<KeyHash> changed;  // By a transaction.
  };
  enum class Verdict : uint8_t {
    kRun,
    kAbort,  // It is a transaction that may have lost a part of its watch.
    kWait,
    kOverloaded,  // The gateway has been too busy to tell.
    kMayRepeat,
    kMayContinue,  // A transaction of a connection that is gone.
    kAfterCrash,
    kDeserted,
  };

  QuarantineCheck(Context& context, SessionId session, ConnectionTracker& connection_tracker)
      : context_(context),
        quarantine_(*context.shared.fences),
        session_(session),
        connection_tracker_(connection_tracker) {}

  void OnInput() { out_of_patience_ = false; }
  // A library hangs up before it sends again. So one look at the sender's other connections serves for all the input
  // that had arrived before it, whatever has come since. The next command ends at `end` of the `received` bytes.
  // Returns how many behind it share its look.
  uint64_t OnCommand(uint64_t end, uint64_t received) {
    if (end > look_serves_until_) {
      look_serves_until_ = received;
      looked_ = false;
    }
    return look_serves_until_ - end;
  }
  void OnOtherSender() { version_ = 0; }

  // If so, any write may run.
  bool open() const {
    return looked_ && hang_up_ == 0 && !awaits_sibling_until_ && older_.empty() && near_.empty() &&
           version_ == quarantine_.version() && !connection_tracker_.deserted() && !after_crash_;
  }
  // If it must wait, `write` must last until the next is judged.
  Verdict Judge(const Write& write);
  // The client is told of the last verdict, which was neither kRun nor kWait.
  void OnTurnedAway(const Write& write, Verdict verdict);
  bool waiting() const { return waiting_ != nullptr; }
  // Whether a new check would give the same verdicts as this one.
  bool calm() const { return !waiting() && warned_by_ == nullptr && !keyless_warned_; }
  // Whether the write that last had to wait still has to.
  bool Waits() { return waiting() && Judge(*waiting_) == Verdict::kWait; }
  // Requires: it is a refusal.
  static std::string_view ErrorOf(Verdict verdict);

 private:
  Verdict Decide(const Write& write);
  bool AwaitsOlderConnections(const Write& write);
  bool AwaitsHangUps();
  // Leaves in `near_` only the fences that can hold a write back.
  void Sift(Instant now);
  // Whether the doubt's client was still there when the present input had arrived, which is then no repeat of its own.
  bool HasAnswered(const SenderQuarantine::Fence& doubt) const { return question_ != 0 && doubt.answered >= question_; }
  Verdict MeetCrash(bool guarded, bool transaction, bool watches) const;
  // Whether a lost connection's transaction may go on in the present call. `however_late` that one has opened.
  bool MayContinue(const SenderQuarantine::Fence& fence, Instant now, bool however_late) const;
  bool Matters(const SenderQuarantine::Fence& fence, Instant now) const;
  Verdict Meet(const SenderQuarantine::Fence& fence, const Write& write, Instant now);
  Verdict MeetDoubt(const SenderQuarantine::Fence& doubt, const Write& write);
  Verdict MeetLostWatch(const SenderQuarantine::Fence& fence, const Write& write, Instant now) const;
  bool MayRepeat(const SenderQuarantine::Fence& fence, const Write& write) const;
  // Whether a fence that stood between these times holds for the present call, or for the connection.
  bool CoversCall(Instant raised, Instant until, Instant now, uint64_t lost_writes = UINT64_MAX,
                  uint64_t unsent = 0) const;
  bool CoversConnection(Instant raised, Instant until, Instant now, bool however_late = false) const;

  Context& context_;
  SenderQuarantine& quarantine_;
  const SessionId session_;
  ConnectionTracker& connection_tracker_;

  uint64_t look_serves_until_ = 0;  // The end of the present input.
  bool looked_ = false;             // For that.
  uint64_t hang_up_ = 0;            // The latest by then, until the threads have noticed all those.
  std::optional<Instant> awaits_sibling_until_;
  std::vector<RemoteCallers::Awaited> older_;
  bool has_called_for_write_ = false;
  bool has_called_for_watch_ = false;
  uint64_t question_ = 0;
  bool after_crash_ = false;
  uint64_t version_ = 0;
  std::vector<SenderQuarantine::Fence*> near_;      // Those that may matter, as of that version.
  std::vector<SenderQuarantine::Fence*> answered_;  // Doubts that have left those until the next look.
  SenderQuarantine::Fence* blamed_ = nullptr;       // For the last verdict.
  SenderQuarantine::Fence* repeats_ = nullptr;      // One that has its mark, whichever is blamed. Strict if any is.
  SenderQuarantine::Fence* warned_by_ = nullptr;  // It counts this connection once, and holds to the end of that call.
  bool keyless_warned_ = false;
  const Write* waiting_ = nullptr;
  Instant waiting_since_;
  bool awaits_client_ = false;     // And not just its thread.
  bool must_not_outwait_ = false;  // A doubt that is about to lapse.
  bool out_of_patience_ = false;   // The rest of the present input waits no more.
};

}  // namespace tercet::gateway
