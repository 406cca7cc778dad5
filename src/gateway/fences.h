#pragma once

#include <array>
#include <atomic>
#include <span>

#include "base/units.h"
#include "gateway/remains.h"
#include "gateway/slot_set.h"

namespace tercet::gateway {

// The senders whose connections have ended badly, or may have. Their libraries may send writes again, or go on with
// half of a transaction, on another connection. journal/sender-fence.md has the reasons for each rule.
//
// It is empty when all zeros. Any thread may use it, and a gateway's processes share it in a file, so none may hold a
// lock that another waits for. If its layout changes, so must that file's name.
class Fences {
 public:
  // Stock libraries connect again, and send again what was not answered, within this time.
  static constexpr Duration kLength = 10s;
  // A call that began under a fence stays under it for this long, since it may be a long repeat.
  static constexpr Duration kLongestCall = 60s;
  // So does a connection that was opened under one, until it is warned, since it may continue a transaction.
  static constexpr Duration kLongestThought = 600s;

  // A call may begin, or a connection open, while the end of another is still being judged. Writes wait this long for
  // a client that may be gone, and until the deadline for a thread that is only busy.
  static constexpr Duration kLongestWait = 2s;
  static constexpr uint64_t kNoQuestion = 1;

  enum class Kind : uint8_t {
    kNone,
    kDoubt,  // The connection is still open, but its client may have given up. Its thread must be asked.
    kWrote,
    kWatched,
    kInMulti,
  };

  struct Fence {
    bool IsOf(const Sender& sender) const { return Sender{host, user, program, image} == sender; }
    bool MayBeOf(const Sender& sender) const;
    bool Has(Slot slot) const { return (slots[SlotSet::WordOf(slot)] & SlotSet::BitOf(slot)) != 0; }
    void Add(const SlotSet& more);
    // When it stops mattering to anybody.
    Instant forgotten_at() const;
    // So many more connections were cut off.
    void AwaitWarnings(uint32_t connections);
    // A connection has had its first call refused by it.
    void OnWarned(bool keyless);

    std::atomic<bool> claimed;  // It is being filled in.
    std::atomic<Kind> kind;
    std::atomic<bool> has_input;  // For a doubt: the connection may yet write to any slot.
    // For a watch or a MULTI: how many connections were cut off, less those that have been warned since. A library may
    // connect again only for its next call, so until this is zero it holds for connections that open however late.
    std::atomic<uint32_t> unwarned;
    std::atomic<uint32_t> unwarned_keyless;  // The same for transactions with no key, which may be only heartbeats.
    std::atomic<uint64_t> host;
    std::atomic<uint64_t> user;
    std::atomic<uint64_t> program;
    std::atomic<uint64_t> image;
    std::atomic<Instant> opened;  // The connection was.
    std::atomic<Instant> raised;
    std::atomic<Instant> until;
    std::atomic<Instant> stood_until;  // Its time last stood still until then.
    std::atomic<uint64_t> watched_keys;
    std::atomic<uint64_t> client;    // For a doubt.
    std::atomic<uint64_t> answered;  // For a doubt: its client was still there after this question, unless zero.
    std::array<std::atomic<uint64_t>, SlotSet::kWords> slots;
  };

  // Returns whether there was anything to fence. A connection was `cut_off` unless its client has closed it.
  bool Raise(const Remains& remains, Instant now, bool cut_off = false);
  void OnWatchBegun(Slot slot) { ++open_watches_[slot]; }
  void OnWatchEnded(Slot slot);
  // Fences the watches that were open, for every sender.
  void OnCrash(Instant now);
  // These two are for those that were raised for writes, and under which this call began.
  // The call has waited `since` then, which does not count. Only for those of `slot`, unless that is kSlotCount.
  void Prolong(const Sender& sender, Instant call_began, Slot slot, Instant since, Instant now);
  // The call was given up, so their time begins anew.
  void Restart(const Sender& sender, Instant call_began, Instant now);
  bool AnyStands(Instant now);

  // A doubt lapses unless it is renewed within kLength, as its process may have died. Null if there is no room.
  Fence* PostDoubt(const Sender& sender, uint64_t client, Instant now);
  // These two do nothing, and the first returns false, if it has lapsed and its place has been taken.
  bool Renew(Fence& doubt, uint64_t client, Instant now);
  static void Withdraw(Fence& doubt, uint64_t client);
  // Asks the threads of all doubts to look at their clients. Returns the question's number.
  uint64_t Ask() { return kNoQuestion + ++questions_; }
  uint64_t questions() const { return kNoQuestion + questions_; }

  // The process that accepts clients calls this several times a second. Libraries can repeat nothing while none does,
  // or while it can't `serve` them, so the fences begin anew after such a time.
  void KeepTime(Instant now, bool serves);
  // The time by which fences end.
  Instant TimeAt(Instant now) const;

  // It rises with each new fence.
  uint64_t version() const { return version_; }
  std::span<Fence> all() { return {fences_.data(), used_}; }

  // Until then, no write is sent: a library may be repeating what a crashed gateway had sent.
  std::atomic<Instant> refuse_writes_until;

  // Whether a client has ever paused inside MULTI, so that a crash may cut a transaction in two. It is not taken back,
  // since a power cut may lose the file's latest changes.
  bool has_seen_open_multi() const { return has_seen_open_multi_; }
  void OnOpenMulti() {
    if (!has_seen_open_multi_) has_seen_open_multi_ = true;
  }

 private:
  static constexpr size_t kMost = 768;

  bool Covers(const Fence& fence, const Sender& sender, Instant call_began, Instant now) const;
  void Raise(Kind kind, const Remains& remains, const SlotSet& slots, Instant now, uint32_t unwarned = 0);
  // For a sender that has found no place: one of its user, which then holds for all programs, or else one for
  // everybody.
  Fence& Overflow(Kind kind, const Sender& sender, Instant now);
  Fence* Claim(Kind kind, const Sender& sender, Instant now);
  void Publish(Fence& fence, Kind kind);

  std::atomic<uint64_t> version_;
  std::atomic<size_t> used_;
  std::atomic<bool> has_seen_open_multi_;
  alignas(64) std::atomic<uint64_t> questions_;
  std::atomic<Instant> kept_at_;
  std::array<Fence, kMost> fences_;
  std::array<std::atomic<uint32_t>, kSlotCount> open_watches_;
};

}  // namespace tercet::gateway
