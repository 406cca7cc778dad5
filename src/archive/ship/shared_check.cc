#include "archive/ship/shared_check.h"

namespace tercet::archive {
namespace {

constexpr Duration kShareTimeout = 2 * CheckShare::kAnsweredWithin;
constexpr Duration kShareRetryAfter = 1s;
constexpr int kFailuresOfAChecker = 3;

}  // namespace

SharedCheck::SharedCheck(Runtime& runtime, Peers& peers, uint64_t run, Draft draft,
                         Callback<Result<std::vector<LogFinding>>> done)
    : runtime_(runtime),
      peers_(peers),
      draft_(std::move(draft.snapshot)),
      done_(std::move(done)),
      findings_(draft_.shards.size()) {
  for (const auto& [base, position] : draft_.shards) {
    shares_[draft.checkers.at(base.info.shard)].ask.shards.push_back({base.info, position});
    for (const ArchivedFile& file : base.files) file_bytes_ += file.info.bytes;
  }
  for (auto& [node, share] : shares_) {
    share.ask = {run,
                 draft_.request,
                 runtime_.Random(),
                 draft_.log,
                 std::move(share.ask.shards),
                 std::move(draft.objects[node])};
    share.checker = nodes_.size();
    nodes_.push_back(node);
    Ask(share);
  }
  if (!shares_.contains(peers_.self().node)) nodes_.push_back(peers_.self().node);
  shares_left_ = shares_.size();
}

uint64_t SharedCheck::checked_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [node, share] : shares_) bytes += share.checked_bytes;
  return bytes;
}

std::string SharedCheck::error() const {
  const auto failing = std::ranges::find_if(shares_, [](const auto& each) { return !each.second.error.empty(); });
  return failing != shares_.end() ? failing->second.error : "";
}

void SharedCheck::Ask(Share& share) {
  peers_.Call(nodes_[share.checker], share.ask, kShareTimeout,
              life_.Bind([this, &share](const Result<CheckShare::Reply>& reply) { OnReply(share, reply); }));
}

void SharedCheck::OnReply(Share& share, const Result<CheckShare::Reply>& reply) {
  if (reply && reply->checked_bytes > share.checked_bytes) {
    share.checked_bytes = reply->checked_bytes;
    share.failures = 0;
    share.error.clear();
  }
  if (reply && reply->findings && reply->findings->size() == share.ask.shards.size()) {
    share.error.clear();
    for (size_t i = 0; i < share.ask.shards.size(); ++i)
      findings_[share.ask.shards[i].base.shard] = reply->findings->at(i);
    if (--shares_left_ == 0) End(std::move(findings_));
    return;
  }
  if (reply && !reply->error && !reply->findings) return Ask(share);
  if (reply && reply->error) {
    const Error& error = *reply->error;
    if (error.code == Code::kCorrupt || error.code == Code::kStale) return End(Fail(error));
    share.error = error.message;
    share.ask.id = runtime_.Random();
  }
  if (++share.failures >= kFailuresOfAChecker) {
    runtime_.Count("archive.shares_passed_on");
    share.checker = (share.checker + 1) % nodes_.size();
    share.checked_bytes = 0;
    share.failures = 0;
  }
  runtime_.After(kShareRetryAfter, life_.Bind([this, &share] { Ask(share); }));
}

void SharedCheck::End(Result<std::vector<LogFinding>> outcome) {
  life_.Reset();
  std::exchange(done_, {})(std::move(outcome));
}

}  // namespace tercet::archive
