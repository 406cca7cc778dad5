#include "log/outbox.h"

namespace tercet {
namespace {

constexpr size_t kFrameBytes = 1 * kMiB;
constexpr size_t kMostBacklogBytes = 48 * kMiB;

}  // namespace

Outbox::Outbox(Runtime& runtime, Peers& peers)
    : runtime_(runtime), peers_(peers), flush_(runtime, [this] {
        for (auto& [to, pending] : pending_) Flush(to, pending);
        pending_.clear();
      }) {}

void Outbox::Send(NodeId to, Append append) {
  Pending& pending = pending_[to];
  if (pending.record_bytes + append.record.size() > kFrameBytes) Flush(to, pending);
  pending.record_bytes += append.record.size();
  pending.frame.appends.push_back(std::move(append));
  flush_.Request();
}

void Outbox::Send(NodeId to, const Ack& ack) {
  pending_[to].frame.acks.push_back(ack);
  flush_.Request();
}

void Outbox::Flush(NodeId to, Pending& pending) {
  if (peers_.Backlog(to) > kMostBacklogBytes || runtime_.Chaos("log.drop_appends")) {
    runtime_.Count("log.appends_dropped", pending.frame.appends.size());
    pending.frame.appends.clear();
  }
  if (!pending.frame.appends.empty() || !pending.frame.acks.empty()) {
    peers_.SendParts(to, Lane::kLive, TypeOf<LogFrame>(), EncodeSharing(pending.frame));
  }
  pending = {};
}

}  // namespace tercet
