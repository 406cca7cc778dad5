#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <span>

#include "base/units.h"
#include "gateway/quarantine/mark_table.h"
#include "gateway/quarantine/recent_writes.h"

namespace tercet::gateway {

// What the senders of connections that have ended badly, or may have, must not do on another connection: send the same
// writes again, or go on with half of a transaction. journal/exact-repeats.md has the reasons for each rule.
//
// Any thread may use it, and a gateway's processes share it in three files, so none may hold a lock that another waits
// for.
class SenderQuarantine {
 public:
  // Stock libraries connect again, and send again what was not answered, within this time.
  static constexpr Duration kLength = 10s;
  // A call that began under a fence stays under it for this long, since it may be a long repeat. Slow calls keep a
  // fence for no longer either, unless they wait for an outage.
  static constexpr Duration kLongestCall = 60s;
  // A connection that opened under one stays so for this long, until it is warned, since it may continue a transaction.
  static constexpr Duration kLongestThought = 600s;
  // A call may begin, or a connection open, while the end of another is still being judged. Writes wait this long for
  // a client that may be gone, and until the deadline for a thread that is only busy.
  static constexpr Duration kLongestWait = 2s;
  static constexpr uint64_t kNoQuestion = 1;
  static constexpr size_t kMost = 768;

  enum class Kind : uint8_t {
    kNone,
    kDoubt,  // The connection is still open, but its client may have given up. Its thread must be asked.
    kWrote,
    kWatched,
    kInMulti,
  };

  // A fence is lenient if the client itself ended the connection, at once or in order. Most such clients have cancelled
  // their call, finished or died, so it refuses only the likeliest sequels. See QuarantineCheck.
  enum class Ending : uint8_t { kLenient, kHungUp, kCutOff };

  struct SlotSet {
    bool Has(Slot slot) const { return (words[slot / 64 % words.size()] >> (slot % 64) & 1) != 0; }
    // kSlotCount stands for all.
    void Add(Slot slot);
    void Clear();

    std::array<std::atomic<uint64_t>, kSlotCount / 64> words;
  };

  // A Bloom filter that stays in the cache, which the MarkTable does not.
  struct MarkFilter {
    bool MayHave(Mark mark) const { return (words[PlaceOf(mark)] & mark.summary()) == mark.summary(); }
    void Add(Mark mark) {
      if (!MayHave(mark)) words[PlaceOf(mark)] |= mark.summary();
    }
    size_t PlaceOf(Mark mark) const { return static_cast<uint32_t>(mark.identity() >> 13) % words.size(); }

    std::array<std::atomic<uint64_t>, 62> words;
  };

  struct Fence {
    bool IsOf(const Sender& sender) const {
      return host == sender.host && user == sender.user && program == sender.program;
    }
    bool MayBeOf(const Sender& sender) const;
    bool Has(Slot slot) const { return slots.Has(slot); }
    // When it stops mattering to anybody.
    Instant forgotten_at() const;
    // A connection has had its first call refused by it.
    void OnWarned(bool keyless);
    void AwaitWarnings(uint32_t connections);

    std::atomic<bool> claimed;  // It is being filled in.
    std::atomic<Kind> kind;
    std::atomic<bool> has_input;  // For a doubt: the connection may yet write any key.
    // For a watch or a MULTI: how many connections were cut off, less those that have been warned since. A library may
    // connect again only for its next call, so until this is zero it holds for connections that open however late.
    std::atomic<uint32_t> unwarned;
    std::atomic<uint32_t> unwarned_keyless;  // The same, for transactions with no key.
    std::atomic<uint64_t> host;
    std::atomic<uint64_t> user;
    std::atomic<uint64_t> program;
    std::atomic<uint64_t> image;  // Zero, unless release 0.5.0 has raised it.
    std::atomic<Instant> opened;  // The connection was.
    std::atomic<Instant> raised;
    std::atomic<Instant> until;
    std::atomic<Instant> stood_until;  // Its time last stood still until then.
    std::atomic<uint64_t> stamp;       // See Detail.
    std::atomic<uint64_t> client;      // For a doubt.
    std::atomic<uint64_t> answered;    // For a doubt: its client was still there after this question, unless zero.
    SlotSet slots;
  };

  // Narrows the fence of the same index to its marks, while both have the same client, and each other's stamp inverted.
  // Whoever widens a fence without marks changes one of those, and so do the releases up to 0.6.0. The fence then
  // covers its slots whole, as it always does for those releases.
  struct Detail {
    std::atomic<uint64_t> stamp;
    std::atomic<uint64_t> client;
    std::atomic<uint64_t> lives;  // How often the place has been taken.
    std::atomic<Instant> refused_at;
    std::atomic<uint64_t> count;  // Of its writes, or its watched keys. kUncounted or more if some slots count whole.
    SlotSet whole;
    MarkFilter filter;                // Of its marks in the MarkTable.
    std::atomic<bool> versioned_too;  // As in LostWrites.
    std::atomic<bool> lenient;
    std::atomic<uint32_t> unsent;  // As in LostWrites.
    std::array<char, 4> unused;
    std::array<std::atomic<char>, 64> name;  // As in Remains.
  };

  // Each of these is a file, and is empty when all zeros. If its layout changes, so must that file's name. The first is
  // as release 0.5.0 has it, and the second but for its Detail as 0.6.0, so that all obey each other's fences.
  struct Table {
    std::atomic<Instant> refuse_writes_until;
    std::atomic<uint64_t> version;
    std::atomic<size_t> used;
    std::atomic<bool> has_seen_open_multi;
    alignas(64) std::atomic<uint64_t> questions;
    std::atomic<Instant> kept_at;
    std::array<Fence, kMost> fences;
    std::array<std::atomic<uint32_t>, kSlotCount> open_watches;
  };
  struct Details {
    std::atomic<uint64_t> stamps;
    std::atomic<Instant> resumed_at;  // The fences last began anew then.
    std::array<Detail, kMost> of_fences;
    std::array<std::atomic<uint32_t>, kSlotCount + 1> open_multis;
  };

  explicit SenderQuarantine(std::shared_ptr<Table> table = std::make_shared<Table>(),
                            std::shared_ptr<Details> details = std::make_shared<Details>(),
                            MarkTable marks = MarkTable())
      : refuse_writes_until(table->refuse_writes_until),
        table_(std::move(table)),
        details_(std::move(details)),
        marks_(std::move(marks)) {}

  // Returns whether there was anything to fence. Of `remains`, what was written plays no part.
  bool Raise(const Remains& remains, const LostWrites& lost, Instant now, Ending ending = Ending::kHungUp);
  bool Covers(const Fence& fence, Mark mark) const;
  // Whether it is known to cover nothing but these. Requires: they differ.
  bool CoversOnly(const Fence& fence, std::span<const Mark> marks) const;
  // At least as many as the writes that it stands for.
  uint64_t CountOf(const Fence& fence) const;
  // At least as many as the other writes of their calls, which it lets pass.
  uint64_t UnsentOf(const Fence& fence) const;
  // The same for a repeat that began between these times, whichever lost call it is of. Empty if no fence for writes
  // stood then.
  std::optional<uint64_t> UnsentFor(const Sender& sender, Instant earliest, Instant latest, Instant now) const;
  bool IsLenient(const Fence& fence) const;
  void OnRefused(const Fence& fence, Instant now);

  // Counts a watch or a MULTI at another slot, or none.
  void MoveOpen(Kind kind, std::optional<Slot> from, std::optional<Slot> to);
  // Fences those that were open, for every sender. If the crashed gateway's files are `forgotten`, any may have been.
  void OnCrash(Instant now, bool forgotten = false);
  // Whether a client has ever paused inside MULTI. Unlike the counts, this outlasts a power cut.
  bool has_seen_open_multi() const { return table_->has_seen_open_multi; }

  // A library that is kept waiting has yet to get to its repeat. So the fences for writes under which a call began
  // stand still while it waits behind a watch, and begin anew if it is given up.
  struct SlowCall {
    Sender sender;
    Instant began;
    bool in_outage = false;
  };
  // Unless it is in an outage, only for the fences that have the slot.
  void Prolong(const SlowCall& call, Slot slot, Instant since, Instant now);
  void Restart(const SlowCall& call, Instant now);
  // A repeat that is lost too will be sent again, however long it took. So the fences for writes that stood when it
  // was refused begin anew, even if they have ended, but last no longer than kLongestCall in all.
  void Revive(const Sender& sender, const RecentWrites::Refusals& refusals, Instant now);

  struct Tally {
    size_t fences = 0;
    Instant refused_at;
  };
  // Those that stand, by their senders' names.
  std::map<std::string, Tally> Standing(Instant now) const;

  // A doubt lapses unless it is renewed within kLength, as its process may have died. Null if there is no room.
  Fence* PostDoubt(const Sender& sender, uint64_t client, Instant now, bool lenient = false);
  void Widen(Fence& fence, const LostWrites& lost, Instant now);
  // These two do nothing, and the first returns false, if it has lapsed and its place has been taken.
  bool Renew(Fence& doubt, uint64_t client, Instant now);
  static void Withdraw(Fence& doubt, uint64_t client);
  // Asks the threads of all doubts to look at their clients. Returns the question's number.
  uint64_t Ask() { return kNoQuestion + ++table_->questions; }
  uint64_t questions() const { return kNoQuestion + table_->questions; }

  // The process that accepts clients calls this several times a second. Libraries can repeat nothing while none does,
  // or while it can't `serve` them, so the fences begin anew after such a time.
  void KeepTime(Instant now, bool serves);
  // The time by which fences end.
  Instant TimeAt(Instant now) const;

  // It rises with each new fence.
  uint64_t version() const { return table_->version; }
  std::span<Fence> all() const { return {table_->fences.data(), table_->used}; }

  // Until then, no write is sent: a library may be repeating what a crashed gateway had sent.
  std::atomic<Instant>& refuse_writes_until;

 private:
  static constexpr uint64_t kUncounted = uint64_t{1} << 48;

  struct Cause {
    const Remains& remains;
    Instant now;
    bool lenient = false;
    uint32_t unwarned = 0;
  };

  // Null if the fence has none.
  Detail* DetailOf(const Fence& fence) const;
  MarkTable::Owner OwnerOf(const Fence& fence, const Detail& detail) const;
  bool Lives(uint32_t owner, Instant time) const;
  void Raise(Kind kind, const Cause& cause, const LostWrites& lost);
  bool Fold(const Fence& fence, Instant time);
  // Until when the call may keep the fence. Instant::min() if it has nothing to do with it.
  Instant LatestEnd(const Fence& fence, const SlowCall& call, Instant now) const;
  Instant EndOfLongestCall(const Fence& fence) const;
  // For a sender that has found no place: one of its user, which then holds for all programs, or else one for
  // everybody.
  Fence& Overflow(Kind kind, const Sender& sender, Instant now);
  Fence* Claim(Kind kind, const Sender& sender, uint64_t client, Instant now, bool lenient);
  void Publish(Fence& fence, Kind kind);

  const std::shared_ptr<Table> table_;
  const std::shared_ptr<Details> details_;
  MarkTable marks_;
};

}  // namespace tercet::gateway
