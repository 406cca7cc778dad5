#pragma once

#include "gateway/connection_state.h"
#include "gateway/orders.h"

namespace tercet::gateway {

// Follows one connection's calls, and fences its sender if it ends badly: with a transaction unfinished, or with a
// write that may have run while the client may lack the replies of that call.
//
// Between a hang-up and that verdict, the sender's other connections must wait. They do so first for the Lookout, and
// then for a doubt among the Fences.
class Trail {
 public:
  // How things stand with the connection.
  struct Flow {
    bool answered = false;  // All commands that were taken are, and the replies are with the kernel.
    bool consumed = false;  // All input that was read is.
    bool paused = false;
    bool closing = false;  // No more commands will be taken.
  };
  enum class End : uint8_t { kClosed, kFailed, kHandedOn };

  // `stream` must last until OnEnd.
  Trail(Context& context, SessionId session, const ConnectionState& state, const Stream& stream,
        const resp::Client& client, Orders& orders, Function<Unfinished()> unfinished);
  Trail(const Trail&) = delete;
  Trail& operator=(const Trail&) = delete;

  uint64_t client() const { return client_.id; }
  const Sender& sender() const { return sender_; }
  Instant opened_at() const { return opened_at_; }
  // Since then the client has been owed a reply.
  Instant call_began_at() const { return call_began_at_; }
  bool has_written() const { return has_written_; }
  // The client has hung up, and is not known to read on.
  bool may_be_gone() const { return hung_up_ && !reads_; }
  // It has long waited too, so its library may have sent the rest of its input elsewhere, and that must not run.
  bool deserted() const { return deserted_; }
  // Nothing that it is owed can reach it any more.
  bool gone() const { return deserted_ && closed_; }
  // Whether a client that has hung up has only closed its sending side, as far as can be told.
  bool ReadsOn() const;
  // Whether it is known, after a hang-up, if the client gets its replies.
  bool settled() const { return !wrote_ || !owed_ || reads_ || closed_ || gave_up_; }
  // Its socket has just vanished, or its call ended in QUIT, and a reset may yet show that replies were unread.
  bool AwaitsReset() const;
  // Whether input must be read though it can't be run, so that its end is seen.
  bool listening() const { return stalled_; }
  // Whether it must wait for that.
  bool Hesitates() const { return context_.now < listens_until_; }

  // Returns whether that changes the sender.
  bool SetUser(std::string_view user);
  // Completes the sender, as far as that can be done. Returns false while it must be called again.
  bool Identify();
  // The connection has had `received` bytes. `at_rest` says that all before the latest input are dealt with.
  void OnInput(uint64_t received, bool at_rest);
  // A write is `guarded` unless a repeat of it is harmless.
  void OnWrite(bool guarded) {
    has_written_ = true;
    wrote_ |= guarded;
  }
  // A write has met a fence. If it is a repeat, it may be repeated again.
  void OnFenced(Slot slot, bool guarded);
  // As in Remains. A refusal warns only once its call is over, or it is old and has been read.
  bool warned() const { return warned_; }
  void Warn(bool at_once) { (at_once ? warned_ : warning_) = true; }
  bool write_warned() const { return write_warned_; }
  void WarnWrite() { write_warning_ = true; }
  void OnQuit();
  void OnHangUp(const Flow& flow);
  // Call the first after each step, and the second ten times a second.
  void Watch(const Flow& flow);
  void Tick(const Flow& flow);
  // Call it before input that has waited is run.
  void OnResume(const Flow& flow);
  void OnEnd(const Flow& flow, End end);
  // Call the first before the second, if the connection leaves whole.
  void ForgetWhatPrecededARest(const Flow& flow);
  Remains Export();

 private:
  struct Refusal {
    Instant at;
    uint64_t orders = 0;  // Up to its own.
    bool warning = false;
    bool write_warning = false;
  };

  std::optional<FarEnd> Look() const;
  void LookForLostReplies();
  // Both are false where the kernel can't tell.
  bool HasUnread() const;
  bool HasReadAll() const;
  bool FindsHangUp(bool thoroughly) const;
  void LookAfterHangUp(const Flow& flow);
  bool MayLackReplies(const Flow& flow, End end);
  bool ResetIsInnocent() const;
  void NoteRefusalRead();
  bool Pipelines() const;
  uint64_t Replies() const { return orders_.written_replies().for_client; }
  Sender SenderOfWrites() const;
  void Forget();
  void Fence(bool writes);
  void ProlongFences();
  void RestartFences();
  void KeepDoubt(bool has_input, uint64_t question);
  void WithdrawDoubt();

  Context& context_;
  Fences& fences_;
  Lookout& lookout_;
  const SessionId session_;
  const resp::Client& client_;
  const Stream* stream_;
  Orders& orders_;
  Function<Unfinished()> unfinished_;
  Sender sender_;
  std::optional<std::shared_ptr<const FoundImage>> image_;
  const Instant opened_at_;
  std::shared_ptr<void> watched_;  // By the Lookout, until a hang-up shows among the fences.
  Fences::Fence* doubt_ = nullptr;
  uint64_t doubted_orders_ = 0;
  std::optional<Refusal> refusal_;  // The first that NoteRefusalRead has yet to count.

  uint64_t received_ = 0;
  uint64_t call_offset_ = 0;
  uint64_t call_orders_ = 0;  // Those before it.
  uint64_t replies_ = 0;
  uint64_t replies_at_hang_up_ = 0;
  std::optional<uint64_t> replies_while_reading_;  // After that.
  Instant call_began_at_;
  Instant moved_at_;  // A call began, or a reply left.
  Instant aged_at_;
  Instant input_at_;
  Instant prolonged_at_;
  Instant hung_up_at_;
  Instant listens_until_;
  Instant sounded_at_;
  size_t undelivered_ = 0;  // As it was then.
  bool has_written_;
  bool warned_;
  bool warning_ = false;
  bool write_warned_;
  bool write_warning_ = false;
  bool pipelined_;                // At the gateway before this one.
  bool wrote_ = false;            // It has lately sent a guarded write.
  bool many_users_ = false;       // Those were not all of one user.
  bool fenced_ = false;           // In this call.
  std::optional<bool> read_all_;  // As it was found soon after the last reply.
  bool stalled_ = false;          // It has waited long enough to give up.
  bool visible_ = false;          // The kernel has described its socket.
  bool cut_off_ = false;  // Its machine has stopped acknowledging replies, so a hang-up would not arrive either.
  bool older_precede_pause_ = false;  // Of the slots that it has written.
  bool quit_ = false;
  bool hung_up_ = false;
  bool owed_ = false;  // When it hung up.
  bool reads_ = false;
  bool acknowledges_ = false;
  bool gave_up_ = false;  // Though a proxy may still read for it.
  bool closed_ = false;
  bool deserted_ = false;
  bool ended_ = false;  // Its unfinished transaction has been fenced.
};

}  // namespace tercet::gateway
