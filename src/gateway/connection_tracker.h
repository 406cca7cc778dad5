#pragma once

#include "gateway/connection_state.h"
#include "gateway/request_queue.h"

namespace tercet::gateway {

// Follows one connection's calls, and when it ends fences only what its library can still repeat or continue:
//
//  - the unfinished call's writes that may have reached a node, if the client may lack a reply of it;
//  - those of the earlier call that it repeats, if it is a pipeline and has been refused for that;
//  - its watch and its open MULTI.
//
// The fence is lenient if the client has closed in order with every reply read, or has itself hung up within 100 ms of
// its call's start. A client that has sent QUIT repeats nothing.
//
// A pipeline may be written in pieces, each answered before the next comes, and a proxy or another machine takes
// replies that the client has yet to read. So writes are forgotten only on proof that their call is over: a long rest,
// the habits of a library that gives its name, or an age of SenderQuarantine::kLongestCall.
//
// Between a hang-up and that verdict, the sender's other connections must wait. They do so first for the
// SocketInspector, and then for a doubt among the SenderQuarantine.
class ConnectionTracker {
 public:
  // How things stand with the connection.
  struct Flow {
    bool answered = false;  // All commands that were taken are, and the replies are with the kernel.
    bool consumed = false;  // All input that was read is.
    bool paused = false;
    bool closing = false;  // No more commands will be taken.
    bool revoked = false;  // A library that is told so closes in order, logs in again, and repeats its call.
  };
  enum class End : uint8_t { kClosed, kFailed, kHandedOn };
  // What the client has learnt on this connection. Each includes those before it.
  enum class Knowledge : uint8_t {
    kNothing,
    kHasWritten,   // Or has tried to.
    kOfLostMulti,  // An earlier connection's MULTI is over. It may still trust a watch.
    kOfLostWatch,
  };

  // The calls that may be the pieces of one repeat.
  struct Attempt {
    Instant began;
    uint64_t admitted = 0;       // Its guarded writes that a quarantine check has let pass,
    uint64_t refused = 0;        // and all that it has not.
    uint64_t repeated = 0;       // Those of them that equal a lost one.
    uint64_t surplus_bytes = 0;  // What its pieces have had beyond kLeastPiece each.
    // When its last piece began that follows no refusal. A repeat may have begun with any piece up to that one.
    Instant unrefused_at = began;
  };

  // `stream` must last until OnEnd.
  ConnectionTracker(Context& context, SessionId session, const ConnectionState& state, const Stream& stream,
                    const resp::Client& client, RequestQueue& orders, Function<Unfinished()> unfinished);
  ConnectionTracker(const ConnectionTracker&) = delete;
  ConnectionTracker& operator=(const ConnectionTracker&) = delete;

  uint64_t client() const { return client_.id; }
  const Sender& sender() const { return sender_; }
  Instant opened_at() const { return opened_at_; }
  // Since then the client has been owed a reply.
  Instant call_began_at() const { return call_began_at_; }
  // Null unless it comes from another machine or container.
  RemoteCallers::Caller* caller() const { return caller_.get(); }
  // Whether its last input may be a piece of a longer call.
  bool Pipelines() const { return piece_bytes_ >= kLeastPiece; }
  Instant input_at() const { return input_at_; }
  const Attempt& attempt() const { return attempt_; }
  // Whether it has yet to finish a call that writes.
  bool in_first_call() const { return first_call_; }
  // A refusal makes a program cancel its other calls, and that may raise fences, and so on for ever. So a refusal waits
  // until those have ended, unless others share the connection. The wait may make the client give up, so it must have
  // no other write that would then be fenced. It is asked for a fence that is `lenient`, or not.
  bool PutsOffRefusal(bool lenient) const;
  bool may_be_gone() const { return hung_up() && peer_ != Peer::kReadsOn; }
  // It has long waited too, so its library may have sent the rest of its input elsewhere, and that must not run.
  bool deserted() const { return deserted_; }
  // Nothing that it is owed can reach it any more.
  bool gone() const { return deserted_ && peer_ == Peer::kClosed; }
  // Whether a client that has hung up has only closed its sending side, as far as can be told.
  bool ReadsOn() const;
  // Whether it is known, after a hang-up, if the client gets its replies.
  bool settled() const { return !wrote() || peer_ != Peer::kHungUp; }
  // Its socket has just vanished, and a reset may yet show that replies were unread.
  bool AwaitsReset() const;
  // Whether input must be read though it can't be run, so that its end is seen.
  bool listening() const { return stalled_; }
  // Whether it must wait for that.
  bool Hesitates() const { return context_.now < listens_until_; }

  bool Knows(Knowledge knowledge) const { return known_ >= knowledge; }
  void Learn(Knowledge knowledge) { known_ = std::max(known_, knowledge); }
  // The client learns from a refusal only once its call is over, or the refusal is old and has been read.
  void OnRefused(Knowledge knowledge);
  // The refusal is of a fence for writes that stands, or stood, until then.
  void OnTakenForRepeat(Instant until, bool lenient);
  void OnAdmitted(bool guarded) {
    attempt_.admitted += guarded ? 1 : 0;
    first_call_until_ = std::min(first_call_until_, context_.now);
  }

  // At least how many of its replies the client has read.
  std::optional<uint64_t> RepliesRead() const;
  // Its machine takes replies that its library reads only once it has written the whole call.
  bool HidesUnreadReplies() const;

  // Returns whether that changes the sender.
  bool SetUser(std::string_view user);
  // The connection was `at_rest` before these bytes, which may have `waited` so long for a round.
  void OnInput(uint64_t bytes, bool at_rest, Duration waited);
  void OnCommand(bool input_behind) { input_behind_ = input_behind; }
  void OnQuit() { stake_ = Stake::kNothing; }
  void OnHangUp(const Flow& flow);
  // Call the first after each step, and the second ten times a second.
  void Watch(const Flow& flow);
  void Tick(const Flow& flow);
  // Call it before replies may leave. Once they have, nothing shows that the earlier ones were read.
  void BeforeReplies();
  // Call it before input that has waited is run.
  void OnResume(const Flow& flow);
  void OnEnd(const Flow& flow, End end);
  // Call the first before the second, if the connection leaves whole.
  void ForgetIfRested(const Flow& flow);
  void Export(ConnectionState& state);
  // Whether nothing is being judged.
  bool calm() const {
    return !hung_up() && stake_ == Stake::kWritesAndTransaction && !refusal_ && doubt_ == nullptr && !stalled_ &&
           !cut_off_ && !deserted_ && !Hesitates() && (!caller_ || caller_->missed_since.load() == Instant::max());
  }
  // For a connection that changes threads. See SocketInspector.
  std::shared_ptr<void> WatchInTransit() { return socket_inspector_.WatchInTransit(*stream_, client_.id); }

 private:
  // Less than a library's buffer, and than the first packet of a piece that fills it.
  static constexpr size_t kLeastPiece = 1 * kKiB;

  enum class Peer : uint8_t {
    kConnected,
    kServed,   // It has closed in order, with every reply read.
    kHungUp,   // It is owed replies, and may have closed only its sending side.
    kReadsOn,  // That is so.
    kGaveUp,   // It hung up long after it had sent, though a proxy may still read for it.
    kClosed,
  };
  // What is left to fence.
  enum class Stake : uint8_t { kNothing, kWrites, kWritesAndTransaction };
  // What input is that finds the connection at rest.
  enum class Seam : uint8_t { kNewCall, kEither, kSameCall };
  struct Refusal {
    Instant at;
    uint64_t orders = 0;                     // Up to its own.
    Knowledge own = Knowledge::kNothing;     // What it teaches,
    Knowledge in_all = Knowledge::kNothing;  // and what the later ones do too.
  };

  bool hung_up() const { return peer_ != Peer::kConnected; }
  bool owed() const { return peer_ > Peer::kServed; }
  bool wrote() const { return stake_ != Stake::kNothing && requests_.written().has_guarded(); }
  // A check-and-set that is run again watches and reads before it gets to its repeat.
  bool MayPrecedeRepeat() { return !Knows(Knowledge::kHasWritten) && !refusal_ && unfinished_().watched_slot; }
  bool cancels() const { return context_.now < cancels_until_; }
  uint64_t Replies() const { return requests_.written_replies().for_client; }
  void Greet(const ConnectionState& state);
  Seam FindSeam(uint64_t bytes) const;
  bool ResemblesRepeat() const;
  void Show(const Flow& flow);
  void Follow(const Trail& trail);
  void ForgetOldCalls(Duration rest);
  void KeepMarksInBounds();
  std::optional<FarEnd> Look() const;
  // Both are false where the kernel can't tell.
  bool HasUnread() const { return !Look().value_or(FarEnd()).has_read_all(); }
  bool HasReadAll() const { return Look().value_or(FarEnd{.reset = true}).has_read_all(); }
  // The client has read all the replies that have left.
  void OnReadAll(const Flow& flow);
  void LookForLostReplies();
  void LookForUnreadReplies();
  bool FindsHangUp(bool thoroughly) const;
  void LookAfterHangUp(const Flow& flow);
  bool MayLackReplies(const Flow& flow, End end);
  Sender SenderOfWrites() const;
  Remains Describe();
  void Fence(bool writes, bool in_order = false);
  SenderQuarantine::SlowCall AsSlowCall() const;
  void ProlongFences();
  void ReviveFences();
  void KeepDoubt(bool has_input, uint64_t question);
  void WithdrawDoubt();

  Context& context_;
  SenderQuarantine& quarantine_;
  SocketInspector& socket_inspector_;
  const SessionId session_;
  const resp::Client& client_;
  const Stream* stream_;
  RequestQueue& requests_;
  Function<Unfinished()> unfinished_;
  Sender sender_;
  const Instant opened_at_;
  std::shared_ptr<void> watched_;  // By the SocketInspector, until a hang-up shows among the fences.
  std::shared_ptr<RemoteCallers::Caller> caller_;
  SenderQuarantine::Fence* doubt_ = nullptr;
  struct Doubted {
    bool exact = false;  // Otherwise it has every slot.
    bool lenient = false;
    bool lost = false;  // The client may be gone, or cut off.
    uint64_t orders = UINT64_MAX;
    uint64_t marks = 0;
  } doubted_;

  Peer peer_ = Peer::kConnected;
  Stake stake_ = Stake::kWritesAndTransaction;
  Knowledge known_;
  std::optional<Refusal> refusal_;  // The first that the client has yet to learn from.

  uint64_t carried_bytes_ = 0;  // The next input begins with these, which another session has had.
  size_t mark_bytes_ = 0;       // Its part of Shared::mark_bytes.
  uint64_t piece_bytes_;        // Since the last rest.
  uint64_t replies_ = 0;
  uint64_t replies_at_hang_up_ = 0;
  std::optional<uint64_t> replies_while_reading_;  // After that.
  Instant call_began_at_;
  Attempt attempt_;
  bool first_call_ = true;
  Instant first_call_until_ = Instant::max();  // At least.
  Instant cancels_until_;
  Instant old_input_until_;  // What is read until then may have waited for long.
  Instant moved_at_;         // A call began, or a reply left.
  Instant pause_ended_at_;   // Of the last long rest.
  Instant input_at_;
  Instant socket_empty_at_;  // A Unix socket last had no input then, while it was not being read.
  Instant prolonged_at_;
  Instant hung_up_at_;
  Instant listens_until_;
  Instant sounded_at_;
  size_t undelivered_ = 0;    // As it was then.
  bool local_ = false;        // The kernel describes the client's socket.
  bool read_all_ = false;     // A look has seen that since its last input.
  bool left_unread_ = false;  // The last look since then has seen the opposite.
  bool cancelled_ = false;    // The client itself has hung up, too soon for most timeouts.
  bool many_users_ = false;   // The recent writes are not all of one user.
  bool stalled_ = false;      // It has waited long enough to give up.
  bool cut_off_ = false;      // Its machine has stopped acknowledging replies, so a hang-up would not arrive either.
  bool deserted_ = false;
  bool input_behind_ = false;  // Of the command that is being judged.
  bool marks_shown_ = false;   // In `caller_`, since its last input.
};

}  // namespace tercet::gateway
