#include "tools/bench/worker.h"

#include <fmt/format.h>

#include <algorithm>

namespace tercet::bench {
namespace {

constexpr Duration kMaintainEvery = 5ms;
constexpr Duration kRetryAfter = 10ms;
// A dead node that is still listed must not keep a run from starting.
constexpr Duration kConnectPatience = 3s;
// The preload and the read-back outwait an overload or a failover.
constexpr int kSweepPatienceFactor = 6;
constexpr size_t kSweepBytes = 8 * kMiB;
constexpr size_t kMaxSweepRequests = 256;
constexpr size_t kBlockSweepRequests = 12;
// Past this, an open loop counts each new request as failed.
constexpr size_t kMaxOutstanding = 1 << 20;
// A generator that is behind still reads its replies.
constexpr size_t kMaxStartsPerTurn = 1 << 14;

bool IsUncertain(std::string_view code) { return code == "UNCERTAIN" || code == kLostError || code == kBarrierError; }

// Refusals that cluster clients retry.
bool IsPassing(std::string_view code) {
  return code == "CLUSTERDOWN" || code == "TRYAGAIN" || code == "LOADING" || code == "MASTERDOWN" || code == "READONLY";
}

bool IsHopeless(std::string_view error) {
  return error.starts_with("NOAUTH") || error.starts_with("NOPERM") || error.starts_with("ERR unknown") ||
         error.starts_with("ERR syntax");
}

// No sample is empty, so that a read-back never passes without reading.
bool IsSampled(const Options& options, Meter meter) {
  return meter == 0 || Random(options.traffic_seed + meter).Chance(options.sample_share);
}

Error WouldDestroy(std::string_view key) {
  return {Code::kInvalid, fmt::format("{} holds data that no bench wrote, and this run would destroy it; "
                                      "use a cluster without real meters",
                                      key)};
}

}  // namespace

Worker::Worker(Runtime& runtime, const Options& options, Ledger& ledger, uint32_t thread)
    : runtime_(runtime),
      options_(options),
      ledger_(ledger),
      connections_((options.connections + options.threads - 1 - thread) / options.threads),
      referee_(options, ledger,
               {.wrong = [this](std::string description) { scorer_->Wrong(std::move(description)); },
                .unchecked = [this] { scorer_->Unchecked(); },
                .foreign = [this](std::string_view key) { OnFatal(WouldDestroy(key)); }}),
      traffic_(options, ledger, thread),
      router_(runtime, options, referee_, *this, std::max<size_t>(1, connections_),
              thread == 0 && options.barrier != Barrier::kNone),
      feed_(runtime, [this] { Feed(); }) {}

void Worker::Start(Phase phase, Board& board, Task done) {
  phase_ = phase;
  board_ = &board;
  done_ = std::move(done);
  scorer_.emplace(board);
  swept_ = 0;
  next_due_ = traffic_.Gap({});
  ticker_.emplace(runtime_, options_.tick, [this] { Tick(); });
}

void Worker::OnFatal(Error error) {
  if (board_ != nullptr) board_->Abort(std::move(error));
}

Duration Worker::Patience() const { return options_.timeout * (phase_ == Phase::kLoad ? 1 : kSweepPatienceFactor); }

void Worker::Tick() {
  const Instant now = runtime_.Now();
  scorer_->Advance(now);
  if (now - maintained_ >= kMaintainEvery) {
    maintained_ = now;
    std::vector<Request*> expired;
    router_.Maintain(now, now - Patience(), expired);
    for (Request* request : expired) {
      scorer_->CountError("TIMEOUT");
      GiveUp(*request, now);
    }
  }
  while (!retries_.empty() && retries_.front().first <= now) {
    Request& request = *retries_.front().second;
    retries_.pop_front();
    Submit(request, now);
  }
  feed_.Request();
}

void Worker::Feed() {
  if (board_ == nullptr) return;
  const Instant now = runtime_.Now();
  if (!board_->aborted()) {
    const bool more = phase_ == Phase::kConnect ? AwaitConnections(now)
                      : phase_ == Phase::kLoad  ? FeedLoad(now)
                                                : FeedSweep(now);
    if (more || outstanding() > 0) return;
  }
  scorer_->Finish();
  ticker_.reset();
  board_ = nullptr;
  done_();
}

bool Worker::AwaitConnections(Instant now) {
  const Duration waited = now - board_->start();
  if (router_.map_time() >= board_->start()) return !router_.Connected() && waited < kConnectPatience;
  router_.Doubt();
  if (waited > options_.timeout) OnFatal({Code::kUnavailable, "can't get the slot map from " + router_.last_problem()});
  return true;
}

bool Worker::FeedSweep(Instant now) {
  const Dataset& dataset = ledger_.dataset();
  const size_t window = phase_ == Phase::kReadBlocksBack
                            ? kBlockSweepRequests
                            : std::clamp<size_t>(kSweepBytes / dataset.MeanMeterBytes(), 1, kMaxSweepRequests);
  while (swept_ < traffic_.meters() && outstanding() < window) {
    const Meter meter = traffic_.MeterAt(swept_++);
    if (phase_ != Phase::kPreload && !IsSampled(options_, meter)) continue;
    if (phase_ == Phase::kReadBack || phase_ == Phase::kReadBlocksBack) {
      StartReadBack(meter, now);
      continue;
    }
    Request& request = NewRequest(now);
    request.op = phase_ == Phase::kSurvey ? Op::kSurvey : Op::kMset;
    request.meter = meter;
    request.keys = ~uint64_t{0} >> (kMaxKeysPerMeter - dataset.keys_per_meter());
    Launch(request, now);
  }
  return swept_ < traffic_.meters();
}

void Worker::StartReadBack(Meter meter, Instant now) {
  const size_t backups =
      std::max<size_t>(options_.expected_backups, router_.BackupsOf(ledger_.dataset().SlotOfMeter(meter)));
  for (const Op op : {Op::kScan, Op::kGetCounter, Op::kBlocks}) {
    if ((op == Op::kBlocks) != (phase_ == Phase::kReadBlocksBack)) continue;
    if (op == Op::kGetCounter && ledger_.counter(meter).known == 0) continue;
    for (uint32_t copy = 0; copy <= backups; ++copy) {
      Request& request = NewRequest(now);
      request.op = op;
      request.meter = meter;
      request.wants_backup = request.needs_backup = copy > 0;
      request.backup_choice = copy;
      Launch(request, now);
    }
  }
}

bool Worker::FeedLoad(Instant now) {
  const Duration time = now - board_->start();
  const Duration end = 1s * board_->seconds();
  if (options_.rate == 0) {
    for (size_t room = connections_ * options_.depth - outstanding(); room > 0 && time >= 0s && time < end; --room) {
      Request& request = NewRequest(now);
      if (traffic_.Draw(time, request)) {
        Launch(request, now);
      } else {
        free_.push_back(&request);
      }
    }
    return time < end;
  }

  for (size_t starts = 0; next_due_ <= time && next_due_ < end; ++starts) {
    const auto due = std::chrono::duration_cast<Duration>(next_due_);
    if (starts == 0) scorer_->Lagged(time - due);
    if (starts == kMaxStartsPerTurn) break;
    next_due_ += traffic_.Gap(due);
    Request& request = NewRequest(board_->start() + due);
    if (traffic_.Draw(due, request) && outstanding() <= kMaxOutstanding) {
      Launch(request, now);
      continue;
    }
    request.slot = ledger_.dataset().SlotOfMeter(request.meter);
    scorer_->CountError("BACKLOG");
    scorer_->Failed(request, now);
    free_.push_back(&request);
  }
  return next_due_ < end || time < end;
}

Request& Worker::NewRequest(Instant due) {
  if (free_.empty()) free_.push_back(&requests_.emplace_back());
  Request& request = *free_.back();
  free_.pop_back();
  request.due = due;
  request.keys = 0;
  request.redirects = 0;
  request.wants_backup = request.needs_backup = request.was_refused = request.at_backup = false;
  request.error.clear();
  return request;
}

void Worker::Launch(Request& request, Instant now) {
  request.slot = ledger_.dataset().SlotOfMeter(request.meter);
  if (IsWrite(request.op)) referee_.BeginWrite(request);
  Submit(request, now);
}

void Worker::Submit(Request& request, Instant now) {
  if (router_.Submit(request)) return;
  request.error = "too few backups are listed";
  RetryLater(request, now);
}

void Worker::RetryLater(Request& request, Instant now) {
  if (now - request.due > Patience()) return GiveUp(request, now);
  router_.Doubt();
  retries_.emplace_back(now + kRetryAfter, &request);
}

void Worker::OnAttemptEnd(Request& request, Instant now) {
  if (board_ == nullptr) return;
  scorer_->Advance(now);
  if (request.error.empty()) return Succeed(request, now);

  const std::string_view code = std::string_view(request.error).substr(0, request.error.find_first_of(" \t"));
  scorer_->CountError(code);
  if (IsHopeless(request.error)) {
    OnFatal({Code::kInvalid, fmt::format("the server answers {:?}; for another store, see --peer", request.error)});
  }
  request.wants_backup = request.needs_backup;
  if (code == "MOVED") {
    router_.Redirect(request.slot, request.error);
    // Two nodes that point at each other are given time to agree.
    return request.redirects++ == 0 ? Submit(request, now) : RetryLater(request, now);
  }
  if (IsUncertain(code)) {
    // The same write, sent again, could be applied twice. The next version takes its place and its due time.
    if (IsWrite(request.op)) {
      referee_.EndWrite(request, Outcome::kUncertain, now);
      referee_.BeginWrite(request);
    }
    return RetryLater(request, now);
  }
  request.was_refused = true;
  if (IsPassing(code) || phase_ != Phase::kLoad) return RetryLater(request, now);
  GiveUp(request, now);
}

void Worker::Succeed(Request& request, Instant now) {
  if (IsWrite(request.op)) referee_.EndWrite(request, Outcome::kAcknowledged, now);
  scorer_->Succeeded(request, now);
  free_.push_back(&request);
  if (options_.rate == 0 || phase_ != Phase::kLoad) feed_.Request();
}

void Worker::GiveUp(Request& request, Instant now) {
  if (IsWrite(request.op)) referee_.EndWrite(request, Outcome::kRefused, now);
  scorer_->Failed(request, now);
  free_.push_back(&request);
  if (phase_ == Phase::kLoad) return;
  OnFatal({Code::kTimeout,
           fmt::format("gave up on {} meter {} (slot {}): {}", phase_ == Phase::kPreload ? "writing" : "reading",
                       ledger_.dataset().Tag(request.meter).view(), request.slot,
                       request.error.empty() ? router_.last_problem() : fmt::format("{:?}", request.error))});
}

}  // namespace tercet::bench
