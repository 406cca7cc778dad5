#include "peer/link.h"

#include <algorithm>

#include "base/codec.h"

namespace tercet::peer {
namespace {

// TCP doubles its wait at each loss, so a link kept through a partition would stay dead long after it.
constexpr Duration kLeastPatience = 1s;
constexpr Duration kStrangerDeadline = 5s;
constexpr Duration kIdleAfter = 60s;
// In a large cluster each node asks all machines for the time in turn, and would soon have a link to each. This
// outlasts the gap between two questions to those that it asks for a vote.
constexpr Duration kErrandIdleAfter = 7s;
constexpr size_t kLongFrameBytes = 256 * kKiB;

}  // namespace

Link::Link(const Local& local, Owner& owner, std::unique_ptr<Stream> stream, const Address& address,
           std::optional<Handshake::Dial> dial)
    : local_(local),
      owner_(&owner),
      stream_(std::move(stream)),
      address_(address),
      handshake_(std::make_unique<Handshake>(local, dial)),
      dialled_(dial.has_value()) {
  local_.runtime.Count("peer.link_opened");
  stream_->SetHandler(this);
  if (dialled_) stream_->Write(handshake_->TakeOutput());
}

void Link::Send(const FrameHeader& header, std::span<const Bytes> body) {
  local_.runtime.Count("peer.frame_sent");
  if (!open()) return;
  if (backlog() > kMaxBacklogBytes) {
    local_.runtime.Count("peer.backlog_overflow");
    Close({Code::kOverloaded, "it takes messages more slowly than they are sent"});
    return;
  }
  if (header.kind <= Kind::kFailure) ++carried_;
  pulse_.OnSent(header.kind);
  stream_->Write(RawBytes(header));
  for (const Bytes& part : body) stream_->WriteShared(part);
}

void Link::Tick(bool watched, bool late) {
  if (!open()) return;
  if (!shaken_) return TickHandshake();
  pulse_.Tick(late);
  if (pulse_.unanswered_ticks() > PatienceTicks()) {
    local_.runtime.Count("peer.silent_link_abandoned");
    Close({Code::kTimeout, "it went silent"});
  } else if (const auto due = pulse_.Due(watched)) {
    Signal(*due);
  } else if (pulse_.idle_ticks() <= std::max(PatienceTicks(), local_.Ticks(IdleAfter()))) {
    return;
  } else if (std::exchange(retired_, true)) {
    local_.runtime.Count("peer.idle_link_closed");
    Close({Code::kTimeout, "the link was idle"});
  } else {
    // Closing takes two steps, so that a message that crosses the first is not lost.
    Signal(Kind::kRetire);
  }
}

void Link::TickHandshake() {
  using enum DialClock::Verdict;
  const int64_t limit = dialled_ ? PatienceTicks() : std::max(PatienceTicks(), local_.Ticks(kStrangerDeadline));
  // The first tick may come at once.
  const DialClock::Verdict verdict = handshake_clock_.Tick(stream_->holdup(), local_.tick, (limit + 1) * local_.tick);
  if (verdict == kWait) return;
  const Error why{Code::kTimeout, "it does not answer"};
  if (verdict == kLate && dialled_) {
    local_.runtime.Count("peer.handshake_late");
    return owner_->OnLate(*this, why);
  }
  local_.runtime.Count("peer.handshake_timeout");
  Close(why);
}

Duration Link::IdleAfter() const {
  if (!local_.crowded || carried_ != 2 || !answered_) return kIdleAfter;
  return retired_ ? Duration() : kErrandIdleAfter;
}

int64_t Link::PatienceTicks() const {
  const int64_t ticks = std::max(2 * kTicksToSuspect, local_.Ticks(kLeastPatience));
  // A bulk link fills the network's queues, so it meets more loss, and nothing fails over on its account.
  return lane() == Lane::kBulk ? 2 * ticks : ticks;
}

void Link::CheckCluster() {
  if (!ready()) return;
  if (!local_.SameCluster(theirs_.cluster)) {
    Close({Code::kInvalid, "it belongs to another cluster"});
  } else if (std::exchange(told_cluster_, local_.cluster) != local_.cluster) {
    const Bytes body(Encode(local_.cluster));
    Send(HeaderFor(Kind::kCluster, {}, {}, {&body, 1}), {&body, 1});
  }
}

void Link::CheckSecret() {
  if (!ready()) return;
  if (!handshake_->Stands()) {
    local_.runtime.Count("peer.secret_withdrawn");
    Close({Code::kInvalid, "the secret that it proved is no longer in this process's secret file"});
  } else if (std::optional<std::string> proof = handshake_->ProveAgain()) {
    SendProof(std::move(*proof));
  }
}

void Link::SendProof(std::string proof) {
  const Bytes body(std::move(proof));
  Send(HeaderFor(Kind::kProof, {}, {}, {&body, 1}), {&body, 1});
}

void Link::RefuseTwin() {
  Signal(Kind::kTwin);
  Close({Code::kInvalid, "another running process has the same node name; stop one of the two"});
}

void Link::Close(const Error& why) {
  if (!open()) return;
  const auto self = shared_from_this();
  stream_.reset();
  local_.runtime.Count("peer.link_closed");
  owner_->OnLost(*this, why);
}

size_t Link::OnInput(const Bytes& input) {
  const auto self = shared_from_this();
  const Bytes buffer = input.Slice(0);  // `input` may end with the stream.
  std::string_view rest = buffer.view();
  if (!shaken_) AdvanceHandshake(rest);
  if (ready()) {
    pulse_.OnInput(buffer.size() - unconsumed_);
    if (pulse_.two_way()) {
      heard_at_ = local_.runtime.Now();
      owner_->OnHeard(*this);
    }
    TakeFrames(buffer, rest);
  }
  if (ready()) {
    if (const auto due = pulse_.Due(false)) Signal(*due);
  }
  unconsumed_ = rest.size();
  return buffer.size() - rest.size();
}

void Link::AdvanceHandshake(std::string_view& input) {
  const size_t before = input.size();
  const auto advanced = handshake_->Advance(input);
  if (const std::string output = handshake_->TakeOutput(); !output.empty()) stream_->Write(output);
  if (!advanced) {
    local_.runtime.Count("peer.handshake_refused");
    Close(advanced.error());
    return;
  }
  if (input.size() < before) handshake_clock_ = {};
  if (!handshake_->finished()) return;
  theirs_ = handshake_->theirs();
  told_cluster_ = handshake_->ours().cluster;
  shaken_ = true;
  stream_->Trust();
  stream_->ExpectCopies(1);
  CheckCluster();
  CheckSecret();
  if (std::optional<std::string> proof = handshake_->ProveAdmin()) SendProof(std::move(*proof));
  if (open()) owner_->OnReady(*this);
}

void Link::TakeFrames(const Bytes& buffer, std::string_view& input) {
  while (open() && input.size() >= sizeof(FrameHeader)) {
    const auto header = LoadRaw<FrameHeader>(input.data());
    if (header.body_bytes > kMaxBodyBytes || header.kind > Kind::kProof) {
      local_.runtime.Count("peer.malformed_frame");
      Close({Code::kCorrupt, "it sent a malformed or oversized frame"});
      return;
    }
    pulse_.OnFrame(header.kind);
    const size_t size = sizeof(FrameHeader) + header.body_bytes;
    long_reply_arriving_ = input.size() < size && header.kind == Kind::kReply && size > kLongFrameBytes;
    if (input.size() < size) {
      stream_->Expect(size);
      return;
    }
    const Bytes body = buffer.Share(input.substr(sizeof(FrameHeader), header.body_bytes));
    input.remove_prefix(size);
    TakeFrame(header, body);
  }
}

void Link::TakeFrame(const FrameHeader& header, const Bytes& body) {
  if (header.kind <= Kind::kFailure) {
    ++carried_;
    answered_ = header.kind == Kind::kReply;
    owner_->OnFrame(*this, header, body);
  } else if (header.kind == Kind::kMark) {
    Send({.kind = Kind::kEcho, .call = header.call}, {});
  } else if (header.kind == Kind::kEcho) {
    owner_->OnEcho(*this, header.call);
  } else if (header.kind == Kind::kProof) {
    handshake_->TakeNewProof(body.view());
  } else if (header.kind == Kind::kRetire) {
    retired_ = true;
  } else if (header.kind == Kind::kTwin) {
    Close({Code::kInvalid,
           "a node with this one's name is already running; stop it first, or give this one another name and its own "
           "data folder"});
  } else if (header.kind == Kind::kCluster) {
    const auto cluster = Decode<uint64_t>(body);
    if (!cluster) {
      Close(cluster.error());
      return;
    }
    theirs_.cluster = *cluster;
    CheckCluster();
  }
}

}  // namespace tercet::peer
