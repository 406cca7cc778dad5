#include "node/ready_latch.h"

#include <utility>

#include "cluster/messages.h"

namespace tercet {
namespace {

constexpr Duration kReadyAnswerTimeout = 3 * AskReady::kHeldFor;
constexpr Duration kReadyRetryDelay = 500ms;

// A leader of release 0.5.0 does not know AskReady, so it is asked what `tercet status` asks, which also holds a
// liveness poll. The delay outlasts its cache of that document, which may be from before this process. It grows with
// the document.
constexpr MessageType kOldStatusRequest = TypeNamed("control.admin.1");
constexpr Duration kOldStatusDelay = 1s;
constexpr Duration kOldStatusDelayPerNode = 10ms;

struct OldStatusRequest {};
struct OldStatusReply {
  std::optional<Redirect> redirect;
  bool finished = false;
  std::string json;
};

AskReady::Reply VerdictIn(const OldStatusReply& status) {
  if (status.json.starts_with(R"({"healthy":true,)")) return {.ready = true};
  return {.why_not = "the cluster is not healthy: see `tercet status`"};
}

}  // namespace

// A map shows that its sender has put this process in the place of the last one.
void ReadyLatch::OnMapChanged() {
  if (map_.leader != NodeId{} && !std::exchange(begun_, true)) Ask();
}

void ReadyLatch::Ask() {
  const auto take = [this, leader = map_.leader](Result<AskReady::Reply> reply) {
    if (reply || reply.error().code != Code::kInvalid) return Take(std::move(reply));
    runtime_.After(kOldStatusDelay + kOldStatusDelayPerNode * std::ssize(map_.nodes),
                   life_.Bind([this, leader] { AskForStatus(leader); }));
  };
  peers_.Call(map_.leader, AskReady{peers_.self()}, kReadyAnswerTimeout, life_.Bind(take));
}

void ReadyLatch::AskForStatus(NodeId leader) {
  peers_.CallBytes(
      leader, Lane::kLive, kOldStatusRequest, Bytes(Encode(OldStatusRequest{})), kReadyAnswerTimeout,
      life_.Bind([this](const Result<Bytes>& reply) { Take(reply.and_then(Decode<OldStatusReply>).map(VerdictIn)); }));
}

void ReadyLatch::Take(Result<AskReady::Reply> reply) {
  last_ = reply.value_or(AskReady::Reply{.why_not = "no leading controller answers"});
  if (!last_.ready) runtime_.After(reply ? 0s : kReadyRetryDelay, life_.Bind([this] { Ask(); }));
}

}  // namespace tercet
