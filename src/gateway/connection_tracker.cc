#include "gateway/connection_tracker.h"

#include <fmt/core.h>

#include <algorithm>
#include <initializer_list>

#include "gateway/link.h"

namespace tercet::gateway {
namespace {

// No library times out, and sends its call again, sooner than this.
constexpr Duration kCancelsWithin = 100ms;
// No library's default timeout for a repeat is below twice this.
constexpr Duration kStalledAfter = 400ms;
// Input that follows a reply so closely was sent because of it.
constexpr Duration kPrompt = 2ms;
// No library pauses so long within a call.
constexpr Duration kLongestPause = 5s;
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
      moved_at_(context.now),
      aged_at_(context.now),
      input_at_(context.now),
      many_users_(!state.remains.written.empty() && sender_.user == 0) {
  requests_.written().Import(state.remains);
  const std::optional<FarEnd> far = Look();
  // A socket that has failed is described wherever its client is.
  local_ = far && !(far->reset && state.from_afar);
  const bool handed_over = sender_.host != 0;
  if (handed_over || socket_inspector_.AgeOfInput(stream) >= kCancelsWithin / 2)
    old_input_until_ = context.now + kCancelsWithin;
  if (handed_over) return;
  sender_ = {Hash(state.from_afar ? client.address.host : "") | 1, 0, far ? far->program : 0};
  // While it waited to be accepted, nobody could see its hang-up, so its repeat may have run already.
  deserted_ = context.StoodStill() > (far && far->reads ? 2 * kStalledAfter : Duration()) && FindsHangUp(true);
}

bool ConnectionTracker::SetUser(std::string_view user) {
  const uint64_t before = std::exchange(sender_.user, Hash(user) | 1);
  many_users_ |= wrote() && before != sender_.user;
  return before != sender_.user;
}

// Input that waits for a login may be anybody's.
Sender ConnectionTracker::SenderOfWrites() const {
  return {sender_.host, many_users_ || !client_.permit ? 0 : sender_.user, sender_.program};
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
  if (!wrote() || (local_ && SharesConnection(client_))) return Seam::kNewCall;
  return !Pipelines() && bytes < kLeastPiece && BuffersPipelines(client_) ? Seam::kNewCall : Seam::kEither;
}

void ConnectionTracker::AgeKeys(Duration rest) {
  if (context_.now - aged_at_ < kLongestPause) return;
  aged_at_ = context_.now;
  older_precede_pause_ = rest >= kLongestPause;
  requests_.written().Age();
}

void ConnectionTracker::OnInput(uint64_t received, bool at_rest, Duration waited) {
  const uint64_t bytes = received - std::exchange(received_, received);
  const Instant now = context_.now;
  input_at_ = now;
  // Another process may have run its repeat meanwhile. Over TLS, a hang-up may show only once the input is read on.
  stalled_ = context_.StoodStill() > 2 * kStalledAfter && context_.shared.has_siblings;
  if (stalled_) listens_until_ = now + kListensFor;
  // A client that always has a command under way never ends its call.
  if (refusal_ && now - refusal_->at >= SenderQuarantine::kLength && RepliesRead() >= refusal_->orders)
    Learn(std::exchange(refusal_, std::nullopt)->own);
  read_all_ = false;
  if (!at_rest) {
    piece_bytes_ += bytes;
    if (!local_ && SharesConnection(client_)) AgeKeys({});
    return;
  }
  const Seam seam = FindSeam(bytes);
  const Duration rest = now - std::exchange(moved_at_, now);
  piece_bytes_ = bytes;
  if (seam == Seam::kSameCall) return;
  call_began_at_ = now;
  cancels_until_ = now < old_input_until_ ? Instant() : now + kCancelsWithin - waited - context_.Lag(kLinkTick);
  if (refusal_) Learn(std::exchange(refusal_, std::nullopt)->in_all);
  seam == Seam::kNewCall ? requests_.written().Forget() : AgeKeys(rest);
  many_users_ &= wrote();
}

void ConnectionTracker::OnRefused(Knowledge knowledge) {
  if (!refusal_) refusal_ = Refusal{context_.now, requests_.taken() + 1, knowledge};
  refusal_->in_all = std::max(refusal_->in_all, knowledge);
}

std::optional<uint64_t> ConnectionTracker::RepliesRead() const {
  constexpr size_t kShortestReply = 3;
  const uint64_t written = requests_.written_replies().all;
  const uint64_t unread = (socket_inspector_.Unread(*stream_) + kShortestReply - 1) / kShortestReply;
  return unread <= written ? std::optional(written - unread) : std::nullopt;
}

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
  if (older_precede_pause_ && !HasUnread()) requests_.written().DropOlder();
  const bool has_read = !wrote() || (stream_->delivered() && !HasUnread());
  if (has_read && flow.closing && flow.answered && flow.consumed) return;
  if (has_read && wrote()) OnReadAll(flow);
  // One that means to read on closes its sending side right behind its commands.
  const bool late = context_.now - input_at_ >= kStalledAfter || context_.StoodStill() > 2 * kStalledAfter;
  peer_ = late ? Peer::kGaveUp : Peer::kHungUp;
  if (!local_ && cancels()) stake_ = Stake::kNothing;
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
    if (cancels()) stake_ = Stake::kNothing;
  } else if (peer_ == Peer::kHungUp && (far || (replied && stream_->delivered()))) {
    peer_ = Peer::kReadsOn;
  }
  if (peer_ == Peer::kReadsOn) replies_while_reading_ = Replies();
}

void ConnectionTracker::Watch(const Flow& flow) {
  if (std::exchange(replies_, requests_.given().for_client) != requests_.given().for_client) moved_at_ = context_.now;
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
  // A writer's stall keeps its sender's fences, though this call has sent no write.
  const bool writer_waits = !flow.answered && (refusal_ || Knows(Knowledge::kHasWritten));
  if (!wrote() && !writer_waits) return;
  if (!local_ && wrote()) LookForLostReplies();
  if (local_ && wrote() && SharesConnection(client_) && HasReadAll()) OnReadAll(flow);
  Watch(flow);
  if (!local_ || !wrote() || hung_up() || !flow.answered || !flow.consumed) return;
  read_all_ = read_all_ || (client_.library.empty() && HasReadAll());
  if (context_.now - moved_at_ >= kLongestPause && HasReadAll() && !socket_inspector_.HasInput(*stream_))
    requests_.written().Forget();
}

void ConnectionTracker::OnReadAll(const Flow& flow) {
  if (!SharesConnection(client_) || stream_->queued_bytes() > 0) return;
  requests_.written().Forget();
  if (!stalled_ && !flow.paused && moved_at_ > call_began_at_)
    cancels_until_ = moved_at_ + kCancelsWithin - context_.Lag(kLinkTick);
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

void ConnectionTracker::ProlongFences() {
  if (context_.now - prolonged_at_ < kStalledAfter) return;
  const Instant since = std::max(std::exchange(prolonged_at_, context_.now), call_began_at_);
  const std::optional<Slot> awaited = requests_.AwaitedSlot();
  const SenderQuarantine::SlowCall call = AsSlowCall();
  if (awaited && (call.in_outage || awaited != link::kNoSlot)) quarantine_.Prolong(call, *awaited, since, context_.now);
}

void ConnectionTracker::OnResume(const Flow& flow) {
  if (!stalled_ || hung_up() || !FindsHangUp(true)) return;
  OnHangUp(flow);
  Watch(flow);
}

void ConnectionTracker::KeepDoubt(bool has_input, uint64_t question) {
  if (doubt_ == nullptr || !quarantine_.Renew(*doubt_, client_.id, context_.now)) {
    doubt_ = quarantine_.PostDoubt(SenderOfWrites(), client_.id, context_.now);
    doubted_orders_ = UINT64_MAX;
    if (doubt_ == nullptr) return;
  }
  if (std::exchange(doubted_orders_, requests_.taken()) != requests_.taken()) {
    Remains remains;
    requests_.ExportWritten(remains, /*held=*/true);
    quarantine_.Widen(*doubt_, remains);
  }
  doubt_->has_input = has_input;
  doubt_->answered = may_be_gone() || cut_off_ ? 0 : question;
}

void ConnectionTracker::WithdrawDoubt() {
  if (doubt_ != nullptr) SenderQuarantine::Withdraw(*std::exchange(doubt_, nullptr), client_.id);
}

bool ConnectionTracker::MayLackReplies(const Flow& flow, End end) {
  if (!flow.answered || !flow.consumed) return true;
  if (replies_while_reading_ == Replies()) return false;
  if (end == End::kFailed) {
    // Jedis closes every connection with a reset, so its pools would fence their last writes again and again. Before
    // version 5 it gives no name.
    return owed() || !(IsOneOf(client_, {"jedis"}) ? moved_at_ - call_began_at_ < kStalledAfter / 2 : read_all_);
  }
  if (owed()) LookAfterHangUp(flow);
  return hung_up() ? owed() && may_be_gone() && !HasReadAll() : Pipelines() || !HasReadAll();
}

// A client that cancels a call with its reply unread sends a reset, but from another address the network may have too.
// Refusals make programs cancel other calls, so such fences could raise each other for ever. Hence one that follows a
// refusal inherits that fence's origin, and none is raised once the origin is older than a fence lasts.
Instant ConnectionTracker::JudgeReset() {
  if (!cancels() || stake_ == Stake::kNothing) return Instant::max();
  const Instant origin =
      local_ ? Instant::min() : quarantine_.OriginOfRefusals(sender_, call_began_at_ - kCancelsWithin);
  if (origin <= context_.now - SenderQuarantine::kLength) stake_ = Stake::kNothing;
  return origin;
}

// After a long rest, only a reset says that another machine's client has left replies unread.
void ConnectionTracker::ForgetIfRested(const Flow& flow) {
  if (!local_ && older_precede_pause_) requests_.written().DropOlder();
  if (!local_ && flow.answered && flow.consumed && context_.now - moved_at_ >= kLongestPause && stream_->delivered())
    requests_.written().Forget();
}

void ConnectionTracker::OnEnd(const Flow& flow, End end) {
  if (end != End::kHandedOn) {
    if (stalled_ && !hung_up()) quarantine_.Restart(AsSlowCall(), context_.now);
    if (end == End::kClosed) ForgetIfRested(flow);
    const Instant origin = end == End::kFailed ? JudgeReset() : Instant::max();
    const bool lacks = wrote() && MayLackReplies(flow, end);
    const bool in_order =
        end == End::kClosed && hung_up() && flow.answered && flow.consumed && !(owed() && may_be_gone());
    if (lacks || !in_order) Fence(lacks, origin);
  }
  WithdrawDoubt();
  watched_.reset();
  stream_ = nullptr;
}

void ConnectionTracker::Fence(bool writes, Instant origin) {
  if (stake_ == Stake::kNothing) return;
  Remains remains = Export();
  if (!writes) remains.written.clear();
  if (std::exchange(stake_, Stake::kWrites) == Stake::kWrites) remains.unfinished = {};
  if (quarantine_.Raise(remains, context_.now, !hung_up(), origin)) context_.runtime.Count("gateway.sender_fenced");
}

ConnectionTracker::Trail ConnectionTracker::Leave() {
  TERCET_CHECK(calm() && requests_.empty());
  return {.watched = socket_inspector_.WatchInTransit(*stream_, client_.id),
          .written = std::exchange(requests_.written(), {}),
          .sender = sender_,
          .received = received_,
          .piece_bytes = piece_bytes_,
          .call_began_at = call_began_at_,
          .cancels_until = cancels_until_,
          .moved_at = moved_at_,
          .aged_at = aged_at_,
          .input_at = input_at_,
          .local = local_,
          .read_all = read_all_,
          .older_precede_pause = older_precede_pause_,
          .many_users = many_users_};
}

void ConnectionTracker::Follow(Trail trail) {
  requests_.written() = std::move(trail.written);
  sender_ = trail.sender;
  received_ = trail.received;
  piece_bytes_ = trail.piece_bytes;
  call_began_at_ = trail.call_began_at;
  cancels_until_ = trail.cancels_until;
  moved_at_ = trail.moved_at;
  aged_at_ = trail.aged_at;
  input_at_ = trail.input_at;
  local_ = trail.local;
  read_all_ = trail.read_all;
  older_precede_pause_ = trail.older_precede_pause;
  many_users_ = trail.many_users;
}

Remains ConnectionTracker::Export() {
  const Knowledge known = std::max(known_, refusal_ && !Pipelines() ? refusal_->in_all : Knowledge::kNothing);
  const std::string& program = client_.name.empty() ? client_.library : client_.name;
  Remains remains{.sender = SenderOfWrites(),
                  .opened_ns = opened_at_.time_since_epoch().count(),
                  .unfinished = unfinished_(),
                  .has_written = known >= Knowledge::kHasWritten,
                  .pipelines = Pipelines(),
                  .warned = known >= Knowledge::kOfLostWatch,
                  .write_warned = known >= Knowledge::kOfLostMulti,
                  .name = fmt::format("{} at {}{}{}", client_.permit ? client_.permit->user() : "anybody",
                                      client_.address.port == 0 ? "the Unix socket" : client_.address.host,
                                      program.empty() ? "" : " with ", program)};
  requests_.ExportWritten(remains, /*held=*/false);
  return remains;
}

}  // namespace tercet::gateway
