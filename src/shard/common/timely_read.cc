#include "shard/common/timely_read.h"

#include <algorithm>

#include "base/slot.h"
#include "scan/fan_out.h"
#include "shard/common/shard_clock.h"
#include "store/steps.h"

namespace tercet {
namespace {

// A scan across shards that is repeated until no overdue key is left on its page. Keys that go make way for those of
// other shards, so after a few rounds it has every shard log the time.
class TimelyGather : public std::enable_shared_from_this<TimelyGather> {
 public:
  TimelyGather(NodeContext& node, ScanCoordinator& scans, const Lifetime& life, Query query, AnswerCallback done)
      : node_(node),
        scans_(scans),
        life_(life),
        query_(std::move(query)),
        done_(std::move(done)),
        deadline_(node.runtime.Now() + kTimeoutsPerScan * node.settings.request_timeout) {}

  void Read() {
    if (!done_) return;
    scans_.Gather(
        query_, [self = shared_from_this()](Result<Answer> answer) { self->OnAnswer(std::move(answer)); },
        [this] {
          cut_at_ = node_.runtime.Now();
          cut_wall_ = GuessOwnersTime(node_, {}).wall;
        });
  }

 private:
  static constexpr int kChoosyRounds = 2;

  void Finish(Result<Answer> answer) {
    if (done_) std::exchange(done_, nullptr)(std::move(answer));
  }

  // Each round would take a scan's whole time.
  void LimitRounds(Error error) {
    node_.runtime.After(deadline_ - std::min(deadline_, node_.runtime.Now()),
                        life_.Bind([weak = weak_from_this(), error = std::move(error)] {
                          if (const auto self = weak.lock()) self->Finish(Fail(error));
                        }));
  }

  void OnAnswer(Result<Answer> answer) {
    const auto overdue = [this](const Row& row) { return row.live && HasPassed(row.expires_at, cut_wall_); };
    // Expired keys may be what made it too large.
    if (answer ? std::ranges::none_of(answer->rows, overdue) : !IsTooLarge(answer)) return Finish(std::move(answer));
    logged_at_.resize(node_.map().shards.size());
    std::vector<ShardId> shards;
    const auto ask = [&](ShardId shard) {
      std::optional<Instant>& logged = logged_at_[shard];
      if (logged && (!answer || refusal_ || cut_at_ - *logged <= kStampServesFor)) return;
      shards.push_back(shard);
      logged = node_.runtime.Now();
    };
    bool all = ++rounds_ > kChoosyRounds || !answer;
    for (const Row& row : answer ? std::span(answer->rows) : std::span<Row>()) {
      if (overdue(row)) row.bundled > 0 ? void(all = true) : ask(ShardOf(SlotOf(row.key), logged_at_.size()));
    }
    for (size_t shard = 0; all && shard < logged_at_.size(); ++shard) ask(static_cast<ShardId>(shard));
    if (rounds_ == 1)
      LimitRounds(answer ? Error{Code::kOverloaded, "the scan ran out of time while keys expired"} : answer.error());
    if (!shards.empty()) return LogTimes(std::move(shards));
    // Unless an owner could not say, what is left is not yet due by its owner's clock.
    Finish(refusal_ && answer ? Fail(Code::kUnavailable, refusal_->message) : std::move(answer));
  }

  void LogTimes(std::vector<ShardId> shards) {
    node_.runtime.Count("time.asked_by_read");
    const size_t count = shards.size();
    auto ask = [self = shared_from_this(), shards = std::move(shards)](size_t i, scan::Done done) {
      constexpr ShardTime kInAnyCase{.wall = 1};
      AskOwnerToLogTime(
          self->node_, shards[i], kInAnyCase,
          self->life_.Bind([self, shard = shards[i], done = std::move(done)](const Result<bool>& logged) mutable {
            if (!logged) self->refusal_ = logged.error();
            self->logged_at_[shard] = self->node_.runtime.Now();
            done({});
          }));
    };
    scan::FanOut(count, std::move(ask), [self = shared_from_this()](const Result<>&) { self->Read(); });
  }

  NodeContext& node_;
  ScanCoordinator& scans_;
  const Lifetime& life_;
  const Query query_;
  AnswerCallback done_;
  const Instant deadline_;
  Instant cut_at_;
  UnixMs cut_wall_ = 0;                            // No later deadline had passed then.
  std::vector<std::optional<Instant>> logged_at_;  // By shard: when its owner last answered.
  int rounds_ = 0;
  std::optional<Error> refusal_;
};

}  // namespace

void AskOwnerToLogTime(NodeContext& node, ShardId shard, const ShardTime& due, Callback<Result<bool>> done) {
  const std::optional<Placement>& active = node.map().shards[shard].active;
  if (!active) return done(Fail(Down()));
  node.peers.Call(active->owner().node, LogTime{shard, due.measured, due.wall, due.forgotten},
                  node.settings.request_timeout, std::move(done));
}

ShardTime GuessOwnersTime(const NodeContext& node, const Answer& answer) {
  const UnixMs wall = node.clock.Earliest();
  const auto keep = static_cast<UnixMs>(node.settings.keep_versions_for / 1ms);
  const UnixMs latest = std::max(wall, node.clock.UnsureUpTo());
  return {answer.time + ShardClock::kLongestUnlogged / 1ms, latest, latest - std::min(latest, keep)};
}

void GatherInTime(NodeContext& node, ScanCoordinator& scans, const Lifetime& life, Query query, AnswerCallback done) {
  std::make_shared<TimelyGather>(node, scans, life, std::move(query), std::move(done))->Read();
}

}  // namespace tercet
