#include "archive/restore/owners.h"

#include <fmt/core.h>

#include <numeric>

#include "peer/command_options.h"
#include "scan/fan_out.h"

namespace tercet::restore {
namespace {

constexpr Duration kChartEvery = 200ms;
constexpr Duration kShortestPause = 10ms;
constexpr Duration kLongestPause = 250ms;
constexpr Duration kPatience = 3min;

}  // namespace

Owners::Owners(Runtime& runtime, std::vector<Address> nodes, std::string secret)
    : runtime_(runtime),
      peers_(runtime, OptionsOfCommand(runtime, std::move(secret))),
      informants_(std::move(nodes)),
      ticker_(runtime, kChartEvery, [this] {
        if (std::exchange(chart_doubted_, false)) FetchChart([](const Result<>&) {});
      }) {
  peers_.SetDirectory([this](NodeId node) {
    const auto found = addresses_.find(node);
    return found != addresses_.end() ? std::optional(found->second) : std::nullopt;
  });
}

std::string Owners::trouble() const { return runtime_.Now() - troubled_at_ <= kAnswerTimeout ? trouble_ : ""; }

void Owners::FetchChart(Callback<Result<>> done) {
  const NodeId informant = peers_.Alias(informants_[informant_++ % informants_.size()]);
  peers_.Call(informant, AskChart{}, kAnswerTimeout,
              life_.Bind([this, done = std::move(done)](Result<Chart> chart) mutable {
                if (!chart) return done(Fail(chart.error()));
                if (owners_.empty()) peers_.SetCluster(cluster_id_ = chart->cluster_id);
                owners_ = std::move(chart->owners);
                for (const NodeInfo& node : chart->nodes) {
                  addresses_[node.process.node] = node.address;
                  if (node.role == Role::kWrite && node.up && !Contains(informants_, node.address))
                    informants_.push_back(node.address);
                }
                done({});
              }));
}

Result<Duration> Owners::PauseAfter(std::string failure, Instant sent, Duration& failed_for) {
  const Duration pause = std::clamp(failed_for / 4, kShortestPause, kLongestPause);
  // A pause of this process is no failure of the cluster's.
  failed_for += std::min(runtime_.Now() - sent, kAnswerTimeout) + pause;
  if (failed_for >= kPatience) return Fail(Code::kUnavailable, std::move(failure));
  if (failed_for >= 1s) {
    trouble_ = std::move(failure);
    troubled_at_ = runtime_.Now();
  }
  return pause;
}

void Owners::FetchFirstChart(Duration failed_for, Callback<Result<>> done) {
  if (!owners_.empty()) return done({});
  FetchChart([this, failed_for, sent = runtime_.Now(), done = std::move(done)](const Result<>& fetched) mutable {
    if (fetched) return done({});
    const Result<Duration> pause = PauseAfter("the write nodes: " + fetched.error().message, sent, failed_for);
    if (!pause) return done(Fail(pause.error()));
    runtime_.After(*pause, life_.Bind([this, failed_for, done = std::move(done)]() mutable {
      FetchFirstChart(failed_for, std::move(done));
    }));
  });
}

void Owners::Try(Errand errand) {
  const auto shared = std::make_shared<Errand>(std::move(errand));
  shared->send(owners_.at(shared->shard), life_.Bind([this, shared, sent = runtime_.Now()](Result<ShardState> state) {
    if (state || state.error().code == Code::kInvalid) return shared->done(std::move(state));
    chart_doubted_ = true;
    const Result<Duration> pause =
        PauseAfter(fmt::format("shard {}: {}", shared->shard, state.error().message), sent, shared->failed_for);
    if (!pause) return shared->done(Fail(pause.error()));
    runtime_.After(*pause, life_.Bind([this, shared] { Try(std::move(*shared)); }));
  }));
}

void Owners::AskEach(States states, std::vector<ShardId> shards,
                     std::function<void(ShardId, const ShardState&, Callback<Result<ShardState>>)> ask,
                     Callback<Result<States>> done) {
  const auto shared = std::make_shared<States>(std::move(states));
  const size_t count = shards.size();
  auto one = [shared, shards = std::move(shards), ask = std::move(ask)](size_t i, scan::Done answered) {
    ShardState& state = shared->at(shards[i]);
    ask(shards[i], state, [shared, &state, answered = std::move(answered)](Result<ShardState> answer) mutable {
      answered(std::move(answer).map([&state](ShardState now) { state = std::move(now); }));
    });
  };
  scan::FanOut(count, std::move(one), [shared, done = std::move(done)](const Result<>& all) mutable {
    done(all.map([&shared] { return *shared; }));
  });
}

void Owners::Survey(Callback<Result<States>> done, Inspect inspect) {
  FetchFirstChart(0s, [this, inspect, done = std::move(done)](const Result<>& got) mutable {
    if (!got) return done(Fail(got.error()));
    std::vector<ShardId> all(owners_.size());
    std::iota(all.begin(), all.end(), ShardId{0});
    const auto ask = [this, inspect](ShardId shard, const ShardState&, Callback<Result<ShardState>> answered) {
      Inspect own = inspect;
      own.shard = shard;
      Ask(own, std::move(answered));
    };
    AskEach(States(owners_.size()), std::move(all), ask, std::move(done));
  });
}

void Owners::ShiftEach(States states, std::vector<ShardId> shards, const Shift& shift, Callback<Result<States>> done) {
  const auto ask = [this, shift](ShardId shard, const ShardState& state, Callback<Result<ShardState>> answered) {
    Shift own = shift;
    own.shard = shard;
    own.round = state.restoration.round;
    Ask(std::move(own), std::move(answered));
  };
  AskEach(std::move(states), std::move(shards), ask, std::move(done));
}

}  // namespace tercet::restore
