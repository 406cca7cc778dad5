#include "gateway/connection_tracker.h"

#include <fmt/core.h>

#include <algorithm>
#include <initializer_list>

#include "gateway/link.h"

namespace tercet::gateway {
namespace {

// Few libraries are set to time out, and send their call again, sooner than this.
constexpr Duration kCancelsWithin = 100ms;
// No library's default timeout for a repeat is below twice this.
constexpr Duration kStalledAfter = 400ms;
// Input that follows a reply so closely was sent because of it.
constexpr Duration kPrompt = 2ms;
// No library pauses so long within a call.
constexpr Duration kLongestPause = 5s;
// A client that waits for a reply has read it by then.
constexpr Duration kReadsWithin = 15ms;
constexpr Duration kRefusesAfter = 200ms;
constexpr Duration kShowsMarksAfter = 50ms;
constexpr Duration kListensFor = 50ms;
constexpr Duration kResetWithin = 100ms;

bool IsOneOf(const resp::Client& client, std::initializer_list<std::string_view> libraries) {
  return std::ranges::any_of(libraries, [&client](std::string_view name) { return client.library.starts_with(name); });
}

// These send the commands of many callers on one connection, which may never rest. Each command is a call of its own:
// they never send one again whose reply they have read.
bool SharesConnection(const resp::Client& client) {
  return IsOneOf(client, {"ioredis", "node-redis", "Glide", "Lettuce"});
}

// These write a part of a pipeline only when their buffer is full, or a large value follows. So of two pieces in a row,
// one is large. Others may write each command by itself.
bool BuffersPipelines(const resp::Client& client) { return IsOneOf(client, {"redis-py", "go-redis", "jedis"}); }

ConnectionTracker::Knowledge KnowledgeOf(const Remains& remains) {
  using enum ConnectionTracker::Knowledge;
  return remains.warned         ? kOfLostWatch
         : remains.write_warned ? kOfLostMulti
         : remains.has_written  ? kHasWritten
                                : kNothing;
}

}  // namespace

ConnectionTracker::ConnectionTracker(Context& context, SessionId session, const ConnectionState& state,
                                     const Stream& stream, const resp::Client& client, RequestQueue& orders,
                                     Function<Unfinished()> unfinished)
    : context_(context),
      quarantine_(*context.shared.fences),
      socket_inspector_(*context.shared.socket_inspector),
      session_(session),
      client_(client),
      stream_(&stream),
      requests_(orders),
      unfinished_(std::move(unfinished)),
      sender_(state.remains.sender),
      opened_at_(Duration(state.remains.opened_ns)),
      watched_(socket_inspector_.Watch(stream, state.id)),
      known_(KnowledgeOf(state.remains)),
      piece_bytes_(state.remains.pipelines ? kLeastPiece : 0),
      call_began_at_(context.now),
      attempt_{context.now},
      moved_at_(context.now),
      input_at_(context.now) {
  state.trail ? Follow(*state.trail) : Greet(state);
  if (local_) return;
  caller_ = context.shared.remote_callers.Enter(sender_.host, state.id, opened_at_);
  if (state.trail) Show({.answered = true});
}

void ConnectionTracker::Greet(const ConnectionState& state) {
  requests_.written().ImportSlots(state.remains.written, context_.now);
  many_users_ = wrote() && sender_.user == 0;
  first_call_ = !Knows(Knowledge::kHasWritten);
  const std::optional<FarEnd> far = Look();
  // A socket that has failed is described wherever its client is.
  local_ = far && !(far->reset && state.from_afar);
  const bool handed_over = sender_.host != 0;
  const std::optional<Duration> age = socket_inspector_.AgeOfInput(*stream_);
  if (handed_over || (age ? *age >= kCancelsWithin / 2 : far && !far->reads))
    old_input_until_ = context_.now + kCancelsWithin;
  carried_bytes_ = handed_over ? 1 : 0;  // An older release does not tell how many.
  if (handed_over) return;
  sender_ = {Hash(state.from_afar ? client_.address.host : "") | 1, 0, far ? far->program : 0};
  // While it waited to be accepted, nobody could see its hang-up, so its repeat may have run already.
  deserted_ = context_.StoodStill() > (far && far->reads ? 2 * kStalledAfter : Duration()) && FindsHangUp(true);
}

bool ConnectionTracker::SetUser(std::string_view user) {
  const uint64_t before = std::exchange(sender_.user, Hash(user) | 1);
  if (caller_) caller_->user = sender_.user;
  many_users_ |= wrote() && before != sender_.user;
  return before != sender_.user;
}

// Input that waits for a first login may be anybody's.
Sender ConnectionTracker::SenderOfWrites() const {
  return {sender_.host, many_users_ ? 0 : sender_.user, sender_.program};
}

// A socket that is closed with input unread vanishes a moment before its reset comes. One that is closed in order
// vanishes too, if the kernel's table of such sockets is full.
std::optional<FarEnd> ConnectionTracker::Look() const {
  const std::optional<FarEnd> far = socket_inspector_.FarEndOf(*stream_);
  if (far || !local_) return far;
  return FarEnd{.reset = !hung_up() || context_.now - hung_up_at_ < kResetWithin || !stream_->delivered()};
}

bool ConnectionTracker::AwaitsReset() const {
  return wrote() && owed() && local_ && context_.now - hung_up_at_ < kResetWithin &&
         !socket_inspector_.FarEndOf(*stream_);
}

// Replies that are unread prove that a call goes on. That all are read proves nothing, since a proxy reads at once.
ConnectionTracker::Seam ConnectionTracker::FindSeam(uint64_t bytes) const {
  const bool may_go_on = Pipelines() || context_.now - moved_at_ >= kPrompt || SharesConnection(client_);
  if (local_ && (refusal_ || (wrote() && may_go_on)) && HasUnread()) return Seam::kSameCall;
  if (requests_.written().empty() || (wrote() && local_ && SharesConnection(client_))) return Seam::kNewCall;
  return !Pipelines() && bytes < kLeastPiece && BuffersPipelines(client_) ? Seam::kNewCall : Seam::kEither;
}

// A repeat is mostly refused, but for the writes that its lost call never got out.
bool ConnectionTracker::ResemblesRepeat() const {
  if (attempt_.refused > attempt_.admitted) return true;
  const std::optional<uint64_t> unsent =
      quarantine_.UnsentFor(sender_, attempt_.began, attempt_.unrefused_at, context_.now);
  return unsent && attempt_.admitted <= attempt_.refused + *unsent;
}

// A library that shares its connection reads while it writes, so it has had the older replies. But ioredis reads none
// for as long as its program computes.
void ConnectionTracker::ForgetOldCalls(Duration rest) {
  const Instant now = context_.now;
  RecentWrites& written = requests_.written();
  if (rest >= kLongestPause) written.ForgetBefore(std::exchange(pause_ended_at_, now));
  // The client may have stood still, and have yet to read the replies from before that.
  if (now - pause_ended_at_ < kLongestPause) return;
  const bool has_read = SharesConnection(client_) && (local_ || !IsOneOf(client_, {"ioredis"}));
  const Duration longest = has_read ? kLongestPause : SenderQuarantine::kLongestCall;
  written.ForgetBefore(std::max(pause_ended_at_, now - longest));
}

// When the gateway has too many, each connection that has more than its share gives up the excess.
void ConnectionTracker::KeepMarksInBounds() {
  RecentWrites& written = requests_.written();
  if (written.empty() && mark_bytes_ == 0) return;
  Shared& shared = context_.shared;
  written.Date(context_.now);
  if (!written.has_guarded()) written.ForgetBefore(context_.now - kLongestPause);
  const size_t room = context_.options.room_for_marks();
  const size_t others = shared.mark_bytes - mark_bytes_;
  written.Coarsen(std::max(room - std::min(room, others), room / std::max<uint64_t>(shared.connections, 1)),
                  context_.now);
  if (written.bytes() != mark_bytes_)
    shared.mark_bytes += written.bytes() - std::exchange(mark_bytes_, written.bytes());
}

void ConnectionTracker::OnInput(uint64_t bytes, bool at_rest, Duration waited) {
  input_behind_ = true;
  if (std::exchange(marks_shown_, false)) caller_->ShowMarks(std::nullopt);
  const uint64_t carried = std::min(bytes, carried_bytes_);
  carried_bytes_ -= carried;
  bytes -= carried;
  if (bytes == 0) return;
  const Instant now = context_.now;
  input_at_ = now;
  // Another process may have run its repeat meanwhile. Over TLS, a hang-up may show only once the input is read on.
  stalled_ = context_.StoodStill() > 2 * kStalledAfter && context_.shared.has_siblings;
  if (stalled_) listens_until_ = now + kListensFor;
  // A client that always has a command under way never ends its call.
  if (refusal_ && now - refusal_->at >= SenderQuarantine::kLength && RepliesRead() >= refusal_->orders)
    Learn(std::exchange(refusal_, std::nullopt)->own);
  read_all_ = left_unread_ = false;
  if (!at_rest || carried > 0) {
    piece_bytes_ += bytes;
    attempt_.surplus_bytes += bytes;
    if (!local_ && SharesConnection(client_)) ForgetOldCalls({});
    return;
  }
  const Seam seam = FindSeam(bytes);
  const Duration rest = now - std::exchange(moved_at_, now);
  const bool follows_piece = Pipelines();
  piece_bytes_ = bytes;
  if (seam == Seam::kSameCall) return;
  // Over a thin link, a repeat is refused faster than it arrives. Its pieces are large, though not each of them.
  const bool large = follows_piece || Pipelines() || (seam == Seam::kEither && attempt_.surplus_bytes >= kLeastPiece);
  const bool goes_on = large && rest < kStalledAfter;
  if (local_ || !goes_on || !ResemblesRepeat()) attempt_ = {now};
  if (attempt_.refused == 0) attempt_.unrefused_at = now;
  attempt_.surplus_bytes = std::max(attempt_.surplus_bytes + bytes, kLeastPiece) - kLeastPiece;
  first_call_ &= now < first_call_until_ || (follows_piece && goes_on && attempt_.refused > 0);
  call_began_at_ = now;
  cancels_until_ = now < old_input_until_ ? Instant() : now + kCancelsWithin - waited - context_.Lag(kLinkTick);
  if (refusal_) Learn(std::exchange(refusal_, std::nullopt)->in_all);
  seam == Seam::kNewCall ? requests_.written().Forget() : ForgetOldCalls(rest);
  many_users_ &= wrote();
}

bool ConnectionTracker::PutsOffRefusal(bool lenient) const {
  return (lenient || !local_) && context_.now - call_began_at_ < kRefusesAfter && !hung_up() && !Pipelines() &&
         !SharesConnection(client_) && !wrote() && !input_behind_ && !socket_inspector_.HasInput(*stream_);
}

void ConnectionTracker::OnRefused(Knowledge knowledge) {
  ++attempt_.refused;
  // A refusal takes no time, so the rest of its call may still be on its way.
  first_call_until_ = std::min(first_call_until_, context_.now + kStalledAfter);
  if (!refusal_) refusal_ = Refusal{context_.now, requests_.taken() + 1, knowledge};
  refusal_->in_all = std::max(refusal_->in_all, knowledge);
}

// A small call is repeated well within its fence. And refusals make programs cancel such calls, which would keep it up.
void ConnectionTracker::OnTakenForRepeat(Instant until, bool lenient) {
  ++attempt_.repeated;
  if (Pipelines() && !lenient)
    requests_.written().OnRefused({std::min(context_.now, until), context_.now, requests_.taken() + 1});
}

std::optional<uint64_t> ConnectionTracker::RepliesRead() const {
  constexpr size_t kShortestReply = 3;
  const uint64_t written = requests_.written_replies().all;
  const uint64_t unread = (socket_inspector_.Unread(*stream_) + kShortestReply - 1) / kShortestReply;
  return unread <= written ? std::optional(written - unread) : std::nullopt;
}

bool ConnectionTracker::HidesUnreadReplies() const { return !local_ && BuffersPipelines(client_); }

void ConnectionTracker::OnHangUp(const Flow& flow) {
  if (hung_up()) return;
  peer_ = Peer::kServed;
  hung_up_at_ = context_.now;
  replies_at_hang_up_ = Replies();
  // No step follows the last reply's leaving, so a stall may have ended unseen.
  const bool served = flow.answered && flow.consumed && stream_->delivered();
  stalled_ = stalled_ && (!served || HasUnread());
  if (stalled_) quarantine_.Restart(AsSlowCall(), context_.now);
  // Had their replies been left unread, it would have ended with a reset.
  if (wrote() && pause_ended_at_ != Instant() && !HasUnread()) requests_.written().ForgetBefore(pause_ended_at_);
  const bool has_read = !wrote() || (stream_->delivered() && !HasUnread());
  if (has_read && flow.closing && flow.answered && flow.consumed) {
    // No doubt will hold its sender's writes back until the end.
    Fence(flow.revoked, /*in_order=*/!flow.revoked);
    stake_ = flow.revoked ? Stake::kNothing : stake_;
    return;
  }
  if (has_read && wrote()) OnReadAll(flow);
  // One that means to read on closes its sending side right behind its commands.
  const bool sent_since = socket_empty_at_ > input_at_ && socket_inspector_.HasInput(*stream_);
  const Duration silence =
      socket_inspector_.AgeOfInput(*stream_).value_or(context_.now - (sent_since ? socket_empty_at_ : input_at_));
  const bool late = silence >= kStalledAfter || context_.StoodStill() > 2 * kStalledAfter;
  peer_ = late ? Peer::kGaveUp : Peer::kHungUp;
  cancelled_ = !local_ && cancels();
  if (local_) LookAfterHangUp(flow);
}

bool ConnectionTracker::ReadsOn() const {
  const std::optional<FarEnd> far = Look();
  return far ? far->reads : peer_ != Peer::kGaveUp;
}

// The end of a client's output may be stuck behind input that is not being read.
bool ConnectionTracker::FindsHangUp(bool thoroughly) const {
  if (socket_inspector_.HasHungUp(client_.id)) return true;
  const std::optional<FarEnd> far = thoroughly ? Look() : std::nullopt;
  return far && !far->reads;
}

// A client that has closed only its sending side still takes replies. One that has closed both answers with a reset.
void ConnectionTracker::LookAfterHangUp(const Flow& flow) {
  const std::optional<FarEnd> far = Look();
  const bool replied = (flow.answered && flow.closing) || Replies() > replies_at_hang_up_;
  if (far && !far->reads) {
    peer_ = Peer::kClosed;
    cancelled_ |= cancels();
  } else if (peer_ == Peer::kHungUp && (far || (replied && stream_->delivered()))) {
    peer_ = Peer::kReadsOn;
  }
  if (peer_ == Peer::kReadsOn) replies_while_reading_ = Replies();
}

void ConnectionTracker::Show(const Flow& flow) {
  constexpr auto kRelaxed = std::memory_order_relaxed;
  caller_->user.store(sender_.user, kRelaxed);
  caller_->summary.store(wrote() ? requests_.written().summary() : 0, kRelaxed);
  caller_->active_at.store(flow.answered ? moved_at_ : Instant::max(), kRelaxed);
  caller_->input_at.store(input_at_, kRelaxed);
  caller_->pipelines.store(Pipelines(), kRelaxed);
}

void ConnectionTracker::Watch(const Flow& flow) {
  if (std::exchange(replies_, requests_.given().for_client) != requests_.given().for_client) moved_at_ = context_.now;
  if (caller_) Show(flow);
  if (local_ && flow.answered && context_.now - opened_at_ < 1s) LookForUnreadReplies();
  if (!stalled_) prolonged_at_ = moved_at_;
  // Some libraries time a whole call, so a few replies do not end a stall.
  stalled_ = (!flow.answered || flow.paused) && (stalled_ || context_.now - moved_at_ >= kStalledAfter);
  // It is read before the look that answers it.
  const uint64_t question = doubt_ != nullptr ? quarantine_.questions() : SenderQuarantine::kNoQuestion;
  const bool asked = doubt_ != nullptr && doubt_->answered < question;
  if (!hung_up() && (flow.paused || asked) && FindsHangUp(flow.paused && asked)) OnHangUp(flow);

  if (owed() && (wrote() || !flow.closing)) LookAfterHangUp(flow);
  deserted_ |= may_be_gone() && stalled_;
  const bool has_input = hung_up() && !flow.closing && !deserted_ && stake_ != Stake::kNothing;
  if (owed() && may_be_gone() && !has_input && stake_ == Stake::kWritesAndTransaction) Fence(false);
  if (deserted_ && wrote() && requests_.OnlyAsks()) {
    // It may yet get true replies, but its sender must not wait for that.
    Fence(true);
    stake_ = Stake::kNothing;
  }
  cut_off_ = cut_off_ && stream_->undelivered_bytes() >= undelivered_;
  const bool doubtful = has_input || (wrote() && (hung_up() ? owed() : stalled_ || cut_off_));
  doubtful ? KeepDoubt(has_input, question) : WithdrawDoubt();
  if (stalled_ && !deserted_) ProlongFences();
  if (hung_up() && watched_ && doubtful && doubt_ == nullptr) {
    // There is no room for a doubt, and others must not wait.
    deserted_ = true;
    peer_ = Peer::kClosed;
    return;
  }
  if (hung_up()) watched_.reset();
  if (doubtful || flow.paused) context_.switchboard.LookAgain(session_);
}

void ConnectionTracker::Tick(const Flow& flow) {
  KeepMarksInBounds();
  if (flow.paused && client_.address.port == 0 && !socket_inspector_.HasInput(*stream_))
    socket_empty_at_ = context_.now;
  if (caller_ && RemoteCallers::HasFallenSilent(*caller_, socket_inspector_, context_.now)) {
    const Stake stake = stake_;
    Fence(true);
    stake_ = stake;  // It may yet go on.
    caller_->fenced = true;
  }
  // A writer's stall may keep its sender's fences, though this call has sent no write.
  if (!wrote() && (flow.answered || !(refusal_ || Knows(Knowledge::kHasWritten) || MayPrecedeRepeat()))) return;
  if (!local_ && wrote()) LookForLostReplies();
  if (caller_ && flow.answered && Pipelines() && context_.now - moved_at_ >= kShowsMarksAfter &&
      !std::exchange(marks_shown_, true)) {
    caller_->ShowMarks(requests_.written().AllMarks(RemoteCallers::kMostMarks));
  }
  if (local_ && wrote() && SharesConnection(client_) && HasReadAll()) OnReadAll(flow);
  Watch(flow);
  if (!local_ || !wrote() || hung_up() || !flow.answered || !flow.consumed) return;
  read_all_ = read_all_ || (client_.library.empty() && HasReadAll());
  if (context_.now - moved_at_ >= kLongestPause && HasReadAll() && !socket_inspector_.HasInput(*stream_))
    requests_.written().Forget();
}

void ConnectionTracker::BeforeReplies() {
  RecentWrites& written = requests_.written();
  if (!local_ || written.bytes() == 0 || !wrote() || requests_.empty() || !SharesConnection(client_)) return;
  if (stream_->queued_bytes() == 0 && HasReadAll()) written.Forget();
}

void ConnectionTracker::OnReadAll(const Flow& flow) {
  if (!SharesConnection(client_) || stream_->queued_bytes() > 0) return;
  requests_.written().Forget();
  if (!stalled_ && !flow.paused && moved_at_ > call_began_at_)
    cancels_until_ = moved_at_ + kCancelsWithin - context_.Lag(kLinkTick);
}

// Until the first tick, this tells a new connection that is closed with a reset from one that leaves its reply unread.
void ConnectionTracker::LookForUnreadReplies() {
  if (!wrote() || !cancels() || hung_up() || read_all_ || !client_.library.empty()) return;
  context_.switchboard.LookAgain(session_);
  const std::optional<FarEnd> far = context_.now - moved_at_ >= kReadsWithin ? Look() : std::nullopt;
  if (!far || far->reset) return;
  read_all_ = far->unread == 0;
  left_unread_ = !read_all_;
}

void ConnectionTracker::LookForLostReplies() {
  const Instant now = context_.now;
  if (now - std::max(moved_at_, sounded_at_) < kStalledAfter / 2) return;
  const bool again = std::exchange(sounded_at_, now) > moved_at_;
  if (again && undelivered_ == 0) return;
  const size_t before = std::exchange(undelivered_, stream_->undelivered_bytes());
  cut_off_ = again && before == undelivered_ && now - moved_at_ < SenderQuarantine::kLongestCall &&
             stream_->bytes_in_window() > 0;
}

SenderQuarantine::SlowCall ConnectionTracker::AsSlowCall() const {
  return {sender_, call_began_at_, context_.now - requests_.outage_at() < kStalledAfter};
}

// An attempt that has got to its writes stays under its fences anyway.
void ConnectionTracker::ProlongFences() {
  if (context_.now - prolonged_at_ < kStalledAfter || !MayPrecedeRepeat()) return;
  const Instant since = std::max(std::exchange(prolonged_at_, context_.now), call_began_at_);
  const std::optional<Slot> awaited = requests_.AwaitedSlot();
  const SenderQuarantine::SlowCall call = AsSlowCall();
  if (awaited && (call.in_outage || awaited != link::kNoSlot)) quarantine_.Prolong(call, *awaited, since, context_.now);
}

void ConnectionTracker::ReviveFences() {
  const std::optional<RecentWrites::Refusals>& refusals = requests_.written().refusals();
  if (refusals && !cancelled_) quarantine_.Revive(SenderOfWrites(), *refusals, context_.now);
}

void ConnectionTracker::OnResume(const Flow& flow) {
  if (!stalled_ || hung_up() || !FindsHangUp(true)) return;
  OnHangUp(flow);
  Watch(flow);
}

// A writer that meets the doubt of a client which is still there only waits for a look, so that need not be exact.
void ConnectionTracker::KeepDoubt(bool has_input, uint64_t question) {
  constexpr size_t kFewMarks = 512;
  const bool renewed = doubt_ != nullptr && quarantine_.Renew(*doubt_, client_.id, context_.now);
  const bool exact = may_be_gone() || cut_off_ || requests_.written().size() <= kFewMarks;
  SenderQuarantine::Fence* const before = renewed ? doubt_ : nullptr;
  if (!renewed || (exact && !doubted_.exact) || cancelled_ != doubted_.lenient) {
    SenderQuarantine::Fence* posted = quarantine_.PostDoubt(SenderOfWrites(), client_.id, context_.now, cancelled_);
    if (posted != nullptr) doubted_ = {exact, cancelled_};
    doubt_ = posted != nullptr ? posted : before;
    if (doubt_ == nullptr) return;
  }
  if (std::exchange(doubted_.orders, requests_.taken()) != requests_.taken()) {
    doubted_.exact &= exact;
    const LostWrites writes =
        doubted_.exact ? requests_.Lost(/*held=*/true, doubted_.marks)
                       : LostWrites{.slots = {kSlotCount}, .versioned_too = requests_.written().has_versioned()};
    doubted_.marks = requests_.written().end();
    quarantine_.Widen(*doubt_, writes, context_.now);
  }
  const bool lost = may_be_gone() || cut_off_;
  if (!std::exchange(doubted_.lost, lost) && lost) ReviveFences();
  doubt_->has_input = has_input;
  doubt_->answered = lost ? 0 : question;
  if (before != nullptr && before != doubt_) SenderQuarantine::Withdraw(*before, client_.id);
}

void ConnectionTracker::WithdrawDoubt() {
  if (doubt_ != nullptr) SenderQuarantine::Withdraw(*std::exchange(doubt_, nullptr), client_.id);
}

bool ConnectionTracker::MayLackReplies(const Flow& flow, End end) {
  if (!flow.answered || !flow.consumed || flow.revoked) return true;
  if (replies_while_reading_ == Replies()) return false;
  if (end == End::kFailed) {
    // Jedis closes every connection with a reset, so its pools would fence their last writes again and again. Before
    // version 5 it gives no name. A Unix socket has no such resets.
    if (owed()) return true;
    if (IsOneOf(client_, {"jedis"})) return moved_at_ - call_began_at_ >= kStalledAfter / 2;
    return !read_all_ && !(cancelled_ && client_.library.empty() && client_.address.port != 0 && !left_unread_);
  }
  if (owed()) LookAfterHangUp(flow);
  return hung_up() ? owed() && may_be_gone() && !HasReadAll() : Pipelines() || !HasReadAll();
}

// After a long rest, only a reset says that another machine's client has left replies unread.
void ConnectionTracker::ForgetIfRested(const Flow& flow) {
  if (!local_) requests_.written().ForgetBefore(pause_ended_at_);
  if (!local_ && flow.answered && flow.consumed && context_.now - moved_at_ >= kLongestPause && stream_->delivered())
    requests_.written().Forget();
}

void ConnectionTracker::OnEnd(const Flow& flow, End end) {
  if (end != End::kHandedOn) {
    if (stalled_ && !hung_up()) quarantine_.Restart(AsSlowCall(), context_.now);
    if (end == End::kClosed) ForgetIfRested(flow);
    // A client that cancels a call with its reply unread sends a reset. From another address, the network may have.
    cancelled_ |= end == End::kFailed && local_ && cancels();
    const bool lacks = wrote() && MayLackReplies(flow, end);
    const bool in_order =
        end == End::kClosed && hung_up() && flow.answered && flow.consumed && !(owed() && may_be_gone());
    Fence(lacks, in_order && !lacks);
  }
  context_.shared.mark_bytes -= std::exchange(mark_bytes_, 0);
  WithdrawDoubt();
  watched_.reset();
  caller_.reset();
  stream_ = nullptr;
}

void ConnectionTracker::Fence(bool writes, bool in_order) {
  using enum SenderQuarantine::Ending;
  if (stake_ == Stake::kNothing || (stake_ == Stake::kWrites && !writes)) return;
  Remains remains = Describe();
  if (std::exchange(stake_, Stake::kWrites) == Stake::kWrites) remains.unfinished = {};
  const LostWrites lost = writes ? requests_.Lost(/*held=*/false) : LostWrites();
  if (writes) ReviveFences();
  const SenderQuarantine::Ending ending = cancelled_ || in_order ? kLenient : hung_up() ? kHungUp : kCutOff;
  if (quarantine_.Raise(remains, lost, context_.now, ending)) context_.runtime.Count("gateway.sender_fenced");
}

void ConnectionTracker::Export(ConnectionState& state) {
  state.remains = Describe();
  state.remains.written = requests_.written().GuardedSlots();
  state.trail = Trail{.user = sender_.user,
                      .many_users = many_users_,
                      .local = local_,
                      .read_all = read_all_,
                      .carried_bytes = carried_bytes_,
                      .piece_bytes = piece_bytes_,
                      .call_began_at = call_began_at_.time_since_epoch(),
                      .cancels_until = cancels_until_.time_since_epoch(),
                      .moved_at = moved_at_.time_since_epoch(),
                      .input_at = input_at_.time_since_epoch(),
                      .pause_ended_at = pause_ended_at_.time_since_epoch(),
                      .attempt_began_at = attempt_.began.time_since_epoch(),
                      .admitted = attempt_.admitted,
                      .refused = attempt_.refused,
                      .first_call = first_call_,
                      .first_call_until = first_call_until_.time_since_epoch(),
                      .surplus_bytes = attempt_.surplus_bytes,
                      .repeated = attempt_.repeated,
                      .unrefused_at = attempt_.unrefused_at.time_since_epoch()};
  requests_.written().Export(*state.trail);
}

void ConnectionTracker::Follow(const Trail& trail) {
  requests_.written().Import(trail);
  sender_.user = trail.user;
  many_users_ = trail.many_users;
  local_ = trail.local;
  read_all_ = trail.read_all;
  carried_bytes_ = trail.carried_bytes;
  piece_bytes_ = trail.piece_bytes;
  call_began_at_ = Instant(trail.call_began_at);
  cancels_until_ = Instant(trail.cancels_until);
  old_input_until_ = context_.now + kCancelsWithin;
  moved_at_ = Instant(trail.moved_at);
  input_at_ = Instant(trail.input_at);
  pause_ended_at_ = Instant(trail.pause_ended_at);
  attempt_ = {Instant(trail.attempt_began_at), trail.admitted, trail.refused, trail.repeated, trail.surplus_bytes};
  attempt_.unrefused_at = std::max(attempt_.began, Instant(trail.unrefused_at));
  first_call_ = trail.first_call;
  first_call_until_ = Instant(trail.first_call_until);
}

Remains ConnectionTracker::Describe() {
  const Knowledge known = std::max(known_, refusal_ && !Pipelines() ? refusal_->in_all : Knowledge::kNothing);
  const std::string& program = client_.name.empty() ? client_.library : client_.name;
  return {.sender = SenderOfWrites(),
          .opened_ns = opened_at_.time_since_epoch().count(),
          .unfinished = unfinished_(),
          .has_written = known >= Knowledge::kHasWritten,
          .pipelines = Pipelines(),
          .warned = known >= Knowledge::kOfLostWatch,
          .write_warned = known >= Knowledge::kOfLostMulti,
          .name = fmt::format("{} at {}{}{}", client_.permit ? client_.permit->user() : "anybody",
                              client_.address.port == 0 ? "the Unix socket" : client_.address.host,
                              program.empty() ? "" : " with ", program)};
}

}  // namespace tercet::gateway
