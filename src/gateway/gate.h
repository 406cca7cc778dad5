#pragma once

#include <vector>

#include "gateway/trail.h"

namespace tercet::gateway {

// Keeps one connection's writes from running if another connection of its sender has ended badly, or the gateway has.
class Gate {
 public:
  struct Write {
    Slot slot = 0;         // It is kSlotCount for a transaction with no key, which only reads.
    bool guarded = false;  // A repeat of it would do harm.
    bool transaction = false;
    uint64_t watched_keys = 0;  // As in Unfinished.
    bool only_reads = false;    // It is a transaction, which only a lost watch can make wrong.
  };
  enum class Verdict : uint8_t {
    kRun,
    kAbort,  // It is a transaction that may have lost a part of its watch.
    kWait,
    kMayRepeat,
    kMayContinue,  // A transaction of a connection that is gone.
    kAfterCrash,
    kDeserted,
  };

  Gate(Context& context, SessionId session, Trail& trail)
      : context_(context), fences_(*context.shared.fences), session_(session), trail_(trail) {}

  // A library hangs up before it sends again. So what has arrived by now must wait for each hang-up until now.
  void OnInput() { looked_ = false; }
  void OnOtherSender() { version_ = 0; }

  // If so, any write may run.
  bool open() const {
    return looked_ && hang_up_ == 0 && !awaits_sibling_until_ && near_.empty() && version_ == fences_.version() &&
           !trail_.deserted() && !after_crash_;
  }
  Verdict Judge(const Write& write);
  // The verdict was kMayContinue, and the client is told.
  void OnWarning() {
    if (blamed_ != nullptr && !trail_.warned() && std::exchange(warned_by_, blamed_) != blamed_)
      blamed_->OnWarned(/*keyless=*/false);
  }
  void OnKeylessWarning() {
    if (!std::exchange(keyless_warned_, true) && blamed_ != nullptr) blamed_->OnWarned(/*keyless=*/true);
  }
  bool waiting() const { return waiting_.has_value(); }
  // Whether the write that last had to wait still has to.
  bool Waits() { return waiting_ && Judge(Write(*waiting_)) == Verdict::kWait; }
  // Requires: it is a refusal.
  static std::string_view ErrorOf(Verdict verdict);

 private:
  Verdict Decide(const Write& write);
  bool AwaitsHangUps();
  Verdict MeetCrash(const Write& write) const;
  // Whether a lost connection's transaction may go on in the present call. `however_late` that one has opened.
  bool MayContinue(const Fences::Fence& fence, Instant now, bool however_late) const;
  bool Matters(const Fences::Fence& fence, Instant now) const;
  Verdict Meet(const Fences::Fence& fence, const Write& write, Instant now);
  // Whether a fence that stood between these times holds for the present call, or for the connection.
  bool CoversCall(Instant raised, Instant until, Instant now) const;
  bool CoversConnection(Instant raised, Instant until, Instant now, bool however_late = false) const;

  Context& context_;
  Fences& fences_;
  const SessionId session_;
  Trail& trail_;

  bool looked_ = false;   // For the present input.
  uint64_t hang_up_ = 0;  // The latest by then, until the threads have noticed all those.
  std::optional<Instant> awaits_sibling_until_;
  uint64_t question_ = 0;
  bool after_crash_ = false;
  bool keyless_warned_ = false;
  uint64_t version_ = 0;
  std::vector<Fences::Fence*> near_;    // Those that may matter, as of that version.
  Fences::Fence* blamed_ = nullptr;     // For the last verdict.
  Fences::Fence* warned_by_ = nullptr;  // It counts this connection once, and holds to the end of that call.
  std::optional<Write> waiting_;
  Instant waiting_since_;
  bool awaits_client_ = false;    // And not just its thread.
  bool out_of_patience_ = false;  // The rest of the present input waits no more.
};

}  // namespace tercet::gateway
