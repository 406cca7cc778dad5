#include "cli/gateway/connection_drain.h"

#include "gateway/context.h"
#include "posix/connection.h"
#include "posix/far_end.h"

namespace tercet::cli {
namespace {

constexpr Duration kDrainSweepEvery = 5ms;
constexpr Duration kStay = 1s;
constexpr int kSweepsOfAPause = 2;

}  // namespace

ConnectionDrain::ConnectionDrain(Runtime& runtime, std::shared_ptr<gateway::SenderQuarantine> fences)
    : runtime_(runtime), fences_(std::move(fences)) {}

void ConnectionDrain::Add(std::unique_ptr<Stream> stream, gateway::Remains remains) {
  Guest& guest = guests_.emplace_back();
  guest.drain = this;
  guest.remains = std::move(remains);
  guest.open.emplace(fences_).Set(guest.remains.unfinished.watched_slot, guest.remains.unfinished.multi_slot);
  guest.stay_until = runtime_.Now() + kStay;
  guest.stream = std::move(stream);
  guest.stream->SetHandler(&guest);
  guest.stream->PauseInput(false);
  if (sweeper_) return;
  sweeper_.emplace(runtime_, kDrainSweepEvery,
                   [this] { guests_.remove_if([now = runtime_.Now()](Guest& each) { return each.MayGo(now); }); });
}

// A stay ends between two pipelines, unless the client never pauses.
bool ConnectionDrain::Guest::StayIsOver(Instant now) const {
  if (now < stay_until) return false;
  if (now - stay_until >= kStay) return true;
  // A busy machine also pauses a client in the middle of a pipeline.
  return quiet_sweeps >= kSweepsOfAPause && posix::FarEndOf(*stream).value_or(FarEnd()).unread == 0;
}

bool ConnectionDrain::Guest::MayGo(Instant now) {
  if (!stream) return true;
  if (!posix::Connection::HasInput(*stream)) ++quiet_sweeps;
  // What a Unix socket has sent is safe at its other end, though it counts as undelivered until it is read.
  if (StayIsOver(now) && stream->queued_bytes() == 0 && (stream->remote().port == 0 || stream->delivered())) End();
  return !stream;
}

// One that is silent behind a long run of commands may be stalled in its pipeline, while a proxy reads for it.
bool ConnectionDrain::Guest::HasFinished() const {
  if (posix::Connection::HasInput(*stream)) return false;
  const std::optional<FarEnd> far = posix::FarEndOf(*stream);
  const bool has_read = far ? far->unread <= refusal_bytes && !far->reset : hung_up && stream->delivered();
  return has_read && (hung_up || !remains.pipelines);
}

void ConnectionDrain::Guest::End() {
  if (!remains.written.empty() && HasFinished()) remains.written.clear();
  drain->fences_->Raise(remains, drain->runtime_.Now(), /*cut_off=*/true);
  open.reset();
  stream.reset();
}

size_t ConnectionDrain::Guest::OnInput(const Bytes& input) {
  using enum resp::Parsed::Kind;
  if (StayIsOver(drain->runtime_.Now())) {
    stream->PauseInput(true);
    return 0;
  }
  quiet_sweeps = 0;
  const std::string refusal = "-" + gateway::Outage("the gateway is stopping, and did not run this command") + "\r\n";
  resp::Words words;
  size_t taken = 0;
  while (taken < input.size()) {
    const resp::Parsed parsed = parser.Next(input.view().substr(taken), true, words);
    if (parsed.kind == kBroken) stay_until = {};
    if (parsed.kind == kBroken || parsed.kind == kIncomplete) break;
    if (parsed.kind != kNothing) {
      stream->Write(refusal);
      refusal_bytes += refusal.size();
    }
    taken += parsed.size;
  }
  return taken;
}

bool ConnectionDrain::Guest::OnInputEnd() {
  hung_up = true;
  stay_until = {};
  return true;
}

}  // namespace tercet::cli
