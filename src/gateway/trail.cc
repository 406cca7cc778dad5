#include "gateway/trail.h"

#include <algorithm>

#include "base/hash.h"

namespace tercet::gateway {
namespace {

// No library's default timeout for a repeat is below twice this.
constexpr Duration kStalledAfter = 400ms;
// No library pauses so long within a call, with every reply read.
constexpr Duration kLongestPause = 5s;
// It costs too much to find the process of each connection that lives no longer.
constexpr Duration kShortLife = 50ms;
constexpr Duration kReadWithin = 50ms;
constexpr Duration kResetWithin = 100ms;
constexpr Duration kShorterThanTimeouts = 250ms;
// Libraries write a long pipeline in larger pieces.
constexpr size_t kLeastPiece = 2 * kKiB;

bool IsJedis(const resp::Client& client) { return client.library.starts_with("jedis"); }

}  // namespace

Trail::Trail(Context& context, SessionId session, const ConnectionState& state, const Stream& stream,
             const resp::Client& client, Orders& orders, Function<Unfinished()> unfinished)
    : context_(context),
      fences_(*context.shared.fences),
      lookout_(*context.shared.lookout),
      session_(session),
      client_(client),
      stream_(&stream),
      orders_(orders),
      unfinished_(std::move(unfinished)),
      sender_(state.remains.sender),
      opened_at_(Duration(state.remains.opened_ns)),
      watched_(lookout_.Watch(stream, state.id)),
      call_began_at_(context.now),
      moved_at_(context.now),
      aged_at_(context.now),
      input_at_(context.now),
      has_written_(state.remains.has_written),
      warned_(state.remains.warned),
      write_warned_(state.remains.write_warned),
      pipelined_(state.remains.pipelines),
      wrote_(!state.remains.written.empty()),
      many_users_(wrote_ && sender_.user == 0) {
  for (const Slot slot : state.remains.written) orders_.written().Add(slot);
  const std::optional<FarEnd> far = Look();
  visible_ = far.has_value();
  if (sender_.host != 0) return;
  sender_ = {Hash(state.from_afar ? client.address.host : "") | 1, 0, far ? far->program : 0};
  // While it waited to be accepted, nobody could see its hang-up, so its repeat may have run already.
  deserted_ = context.StoodStill() > (far && far->reads ? 2 * kStalledAfter : Duration()) && FindsHangUp(true);
}

bool Trail::SetUser(std::string_view user) {
  const uint64_t before = std::exchange(sender_.user, Hash(user) | 1);
  many_users_ |= wrote_ && before != sender_.user;
  return before != sender_.user;
}

bool Trail::Identify() {
  if (sender_.image != 0) return true;
  if (!image_) image_ = lookout_.FindImage(*stream_);
  const FoundImage* found = image_->get();
  if (found != nullptr && !found->ready) return false;
  if (found != nullptr) sender_.image = found->image;
  return true;
}

// Input that waits for a login may be anybody's.
Sender Trail::SenderOfWrites() const {
  Sender sender = sender_;
  if (many_users_ || !client_.permit) sender.user = 0;
  return sender;
}

// A socket that is closed with input unread vanishes a moment before its reset comes. One that is closed in order
// vanishes too, if the kernel's table of such sockets is full.
std::optional<FarEnd> Trail::Look() const {
  const std::optional<FarEnd> far = lookout_.FarEndOf(*stream_);
  if (far || !visible_) return far;
  return FarEnd{.reset = !hung_up_ || context_.now - hung_up_at_ < kResetWithin || !stream_->delivered()};
}

bool Trail::AwaitsReset() const {
  if (quit_ && wrote_ && !hung_up_) return visible_ ? HasUnread() : context_.now - moved_at_ < kStalledAfter;
  return wrote_ && owed_ && visible_ && context_.now - hung_up_at_ < kResetWithin && !lookout_.FarEndOf(*stream_);
}

void Trail::LookForLostReplies() {
  const Instant now = context_.now;
  if (now - std::max(moved_at_, sounded_at_) < kStalledAfter / 2) return;
  const bool again = std::exchange(sounded_at_, now) > moved_at_;
  if (again && undelivered_ == 0) return;
  const size_t before = std::exchange(undelivered_, stream_->undelivered_bytes());
  cut_off_ =
      again && before == undelivered_ && now - moved_at_ < Fences::kLongestCall && stream_->bytes_in_window() > 0;
}

bool Trail::HasUnread() const {
  const std::optional<FarEnd> far = Look();
  return far && (far->unread > 0 || far->reset);
}

bool Trail::HasReadAll() const {
  const std::optional<FarEnd> far = Look();
  return far && far->unread == 0 && !far->reset;
}

// A long pipeline is written in pieces, and one may be answered before the next comes. So a rest need not end a call.
void Trail::OnInput(uint64_t received, bool at_rest) {
  const uint64_t offset = std::exchange(received_, received);
  const Instant now = context_.now;
  input_at_ = now;
  read_all_.reset();
  pipelined_ = false;
  // Another process may have run its repeat meanwhile. Over TLS, a hang-up may show only once the input is read on.
  stalled_ = context_.StoodStill() > 2 * kStalledAfter && context_.shared.has_siblings;
  if (stalled_) listens_until_ = now + kReadWithin;
  if (refusal_ && now - refusal_->at >= Fences::kLength) NoteRefusalRead();
  if (!at_rest) return;
  const bool paused = now - std::exchange(moved_at_, now) >= kLongestPause;
  call_offset_ = offset;
  call_orders_ = orders_.taken();
  const bool ages = now - aged_at_ >= kLongestPause;
  if (((wrote_ && ages) || fenced_) && HasUnread()) return;
  call_began_at_ = now;
  has_written_ |= std::exchange(fenced_, false);
  warned_ |= warning_;
  write_warned_ |= write_warning_;
  if (!ages) return;
  aged_at_ = now;
  older_precede_pause_ = paused;
  orders_.written().Age();
  if (orders_.written().empty()) Forget();
}

// A client that always has a command under way never ends its call.
void Trail::NoteRefusalRead() {
  constexpr size_t kShortestReply = 3;
  const uint64_t unread = (lookout_.Unread(*stream_) + kShortestReply - 1) / kShortestReply;
  if (orders_.written_replies().all < refusal_->orders + unread) return;
  has_written_ = true;
  warned_ |= refusal_->warning;
  write_warned_ |= refusal_->write_warning;
  refusal_.reset();
}

void Trail::OnFenced(Slot slot, bool guarded) {
  if (!refusal_) refusal_ = Refusal{context_.now, orders_.taken() + 1, warning_, write_warning_};
  fenced_ = true;
  wrote_ |= guarded;
  if (guarded) orders_.written().Add(slot);
}

void Trail::Forget() {
  orders_.written() = {};
  wrote_ = many_users_ = false;
}

// Some libraries close without waiting for its reply.
void Trail::OnQuit() {
  if (wrote_ && orders_.taken() == call_orders_ + 1 && !HasUnread()) Forget();
  quit_ = ended_ = true;
}

void Trail::OnHangUp(const Flow& flow) {
  if (std::exchange(hung_up_, true)) return;
  hung_up_at_ = context_.now;
  RestartFences();
  // Had their replies been left unread, it would have ended with a reset.
  if (older_precede_pause_ && !HasUnread()) orders_.written().DropOlder();
  owed_ = !flow.closing || !flow.answered || !flow.consumed || (wrote_ && (!stream_->delivered() || HasUnread()));
  replies_at_hang_up_ = Replies();
  // One that means to read on closes its sending side right behind its commands.
  gave_up_ = owed_ && (context_.now - input_at_ >= kStalledAfter || context_.StoodStill() > 2 * kStalledAfter);
}

bool Trail::ReadsOn() const {
  const std::optional<FarEnd> far = Look();
  return far ? far->reads : !gave_up_;
}

// The end of a client's output may be stuck behind input that is not being read.
bool Trail::FindsHangUp(bool thoroughly) const {
  if (lookout_.HasHungUp(client_.id)) return true;
  const std::optional<FarEnd> far = thoroughly ? Look() : std::nullopt;
  return far && !far->reads;
}

// A client that has closed only its sending side still takes replies. One that has closed both answers with a reset.
void Trail::LookAfterHangUp(const Flow& flow) {
  const std::optional<FarEnd> far = Look();
  acknowledges_ |= !far && ((flow.answered && flow.closing) || Replies() > replies_at_hang_up_) && stream_->delivered();
  closed_ |= far && !far->reads;
  reads_ = !closed_ && !gave_up_ && (far || acknowledges_);
  if (reads_) replies_while_reading_ = Replies();
}

void Trail::Watch(const Flow& flow) {
  if (std::exchange(replies_, orders_.given().for_client) != orders_.given().for_client) moved_at_ = context_.now;
  if (!stalled_) prolonged_at_ = moved_at_;
  // Some libraries time a whole call, so a few replies do not end a stall.
  stalled_ = (!flow.answered || flow.paused) && (stalled_ || context_.now - moved_at_ >= kStalledAfter);
  // It is read before the look that answers it.
  const uint64_t question = doubt_ != nullptr ? fences_.questions() : Fences::kNoQuestion;
  const bool asked = doubt_ != nullptr && doubt_->answered < question;
  if (!hung_up_ && (flow.paused || asked) && FindsHangUp(flow.paused && asked)) OnHangUp(flow);

  if (hung_up_ && owed_ && (wrote_ || !flow.closing)) LookAfterHangUp(flow);
  deserted_ |= may_be_gone() && stalled_;
  const bool has_input = hung_up_ && !flow.closing && !deserted_;
  if (hung_up_ && !has_input && !ended_) Fence(false);
  if (deserted_ && wrote_ && orders_.OnlyAsks()) {
    // It may yet get true replies, but its sender must not wait for that.
    Fence(true);
    Forget();
  }
  cut_off_ = cut_off_ && stream_->undelivered_bytes() >= undelivered_;
  const bool doubtful = has_input || (wrote_ && (hung_up_ ? owed_ : stalled_ || cut_off_));
  doubtful ? KeepDoubt(has_input, question) : WithdrawDoubt();
  if (stalled_ && !deserted_) ProlongFences();
  if (hung_up_ && watched_ && doubtful && doubt_ == nullptr) {
    // There is no room for a doubt, and others must not wait.
    deserted_ = closed_ = true;
    return;
  }
  if (hung_up_) watched_.reset();
  if (doubtful || flow.paused) context_.switchboard.LookAgain(session_);
}

// A library that is kept waiting has yet to get to its repeat.
void Trail::ProlongFences() {
  if (context_.now - prolonged_at_ < kStalledAfter) return;
  const Instant since = std::max(std::exchange(prolonged_at_, context_.now), call_began_at_);
  const std::optional<Slot> awaited = orders_.AwaitedSlot();
  if (awaited && context_.now - orders_.outage_at() < kStalledAfter) {
    fences_.Prolong(sender_, call_began_at_, kSlotCount, since, context_.now);
  } else if (awaited && awaited != link::kNoSlot) {
    fences_.Prolong(sender_, call_began_at_, *awaited, since, context_.now);
  }
}

// One that gives up waiting will make another.
void Trail::RestartFences() {
  if (stalled_) fences_.Restart(sender_, call_began_at_, context_.now);
}

void Trail::OnResume(const Flow& flow) {
  if (!stalled_ || hung_up_ || !FindsHangUp(true)) return;
  OnHangUp(flow);
  Watch(flow);
}

void Trail::KeepDoubt(bool has_input, uint64_t question) {
  if (doubt_ == nullptr || !fences_.Renew(*doubt_, client_.id, context_.now)) {
    doubt_ = fences_.PostDoubt(SenderOfWrites(), client_.id, context_.now);
    doubted_orders_ = UINT64_MAX;
    if (doubt_ == nullptr) return;
  }
  if (std::exchange(doubted_orders_, orders_.taken()) != orders_.taken()) doubt_->Add(orders_.MayHaveWritten(true));
  doubt_->has_input = has_input;
  doubt_->answered = may_be_gone() || cut_off_ ? 0 : question;
}

void Trail::WithdrawDoubt() {
  if (doubt_ != nullptr) Fences::Withdraw(*std::exchange(doubt_, nullptr), client_.id);
}

void Trail::Tick(const Flow& flow) {
  if (context_.now - opened_at_ >= kShortLife) Identify();
  if (!wrote_) return;
  if (!visible_) LookForLostReplies();
  if (!flow.answered || !flow.consumed || cut_off_) return Watch(flow);
  const Duration quiet = context_.now - moved_at_;
  // Another machine takes replies for a program that stands still, so only its next calls let the slots age.
  if (!visible_) return;
  if (!read_all_ && quiet >= kReadWithin && (client_.library.empty() || IsJedis(client_))) read_all_ = HasReadAll();
  if (hung_up_ || quiet < kLongestPause || context_.now - aged_at_ < kLongestPause) return;
  aged_at_ = context_.now;
  if (HasReadAll()) Forget();
}

// The gateway may have seen that all was read. Else only Jedis, which closes every connection so, is trusted.
bool Trail::ResetIsInnocent() const {
  return read_all_.value_or(IsJedis(client_) && moved_at_ - call_began_at_ < kShorterThanTimeouts);
}

bool Trail::Pipelines() const {
  return pipelined_ || (received_ - call_offset_ >= kLeastPiece && orders_.taken() > call_orders_ + 1);
}

bool Trail::MayLackReplies(const Flow& flow, End end) {
  if (!flow.answered || !flow.consumed) return true;
  if (replies_while_reading_ == Replies()) return false;
  if (end == End::kFailed) return owed_ || !ResetIsInnocent();
  if (hung_up_ && owed_) LookAfterHangUp(flow);
  if (hung_up_) return owed_ && !reads_ && !HasReadAll();
  return quit_ ? HasUnread() : Pipelines() || !HasReadAll();
}

// After a long rest, only a reset says that another machine's client has left replies unread.
void Trail::ForgetWhatPrecededARest(const Flow& flow) {
  if (visible_) return;
  if (older_precede_pause_) orders_.written().DropOlder();
  if (flow.answered && flow.consumed && context_.now - moved_at_ >= kLongestPause && stream_->delivered()) Forget();
}

void Trail::OnEnd(const Flow& flow, End end) {
  if (image_) Identify();
  if (end != End::kHandedOn && !hung_up_) RestartFences();
  if (end != End::kFailed) ForgetWhatPrecededARest(flow);
  if (end != End::kHandedOn) Fence(wrote_ && MayLackReplies(flow, end));
  WithdrawDoubt();
  watched_.reset();
  stream_ = nullptr;
}

void Trail::Fence(bool writes) {
  Remains remains = writes ? Export() : Remains{sender_, opened_at_.time_since_epoch().count(), {}, unfinished_()};
  if (std::exchange(ended_, true)) remains.unfinished = {};
  // A script that ends with an empty MULTI, too soon to be told from other programs, must not shut them out.
  const bool fleeting = hung_up_ && !owed_ && sender_.image == 0 && context_.now - opened_at_ < kStalledAfter;
  if (fleeting && remains.unfinished.multi_slot == kSlotCount) remains.unfinished.multi_slot.reset();
  if (fences_.Raise(remains, context_.now, !hung_up_)) context_.runtime.Count("gateway.sender_fenced");
}

Remains Trail::Export() {
  return {.sender = SenderOfWrites(),
          .opened_ns = opened_at_.time_since_epoch().count(),
          .written = orders_.MayHaveWritten(false).List(),
          .unfinished = unfinished_(),
          .has_written = has_written_,
          .pipelines = Pipelines(),
          .warned = warned_ || (warning_ && !Pipelines()),
          .write_warned = write_warned_ || (write_warning_ && !Pipelines())};
}

}  // namespace tercet::gateway
