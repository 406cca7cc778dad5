#include <algorithm>
#include <map>

#include "scan/fan_out.h"
#include "scan/holds.h"
#include "scan/messages.h"
#include "scan/page.h"
#include "scan/scans.h"
#include "store/batch.h"
#include "store/paging.h"

namespace tercet {
namespace {

// Past these, requests are refused with kOverloaded.
constexpr size_t kMostPins = 256;
constexpr size_t kMostSurveys = 256;
constexpr Duration kLongestPin = 30s;

// One attempt's snapshots on this node.
struct PinSet {
  uint64_t ticket = 0;
  Query query;
  std::vector<ShardId> shards;
  std::map<ShardId, ScanHost::Pinned> pinned;
  bool watching = true;
  bool written = false;
  bool fetching = false;
  Lifetime life;

  bool complete() const { return pinned.size() == shards.size(); }
};

bool Touches(std::string_view batch, const KeyRange& range) {
  while (const auto entry = TakeEntry(batch)) {
    if (range.Contains(entry->key)) return true;
  }
  return false;
}

tl::unexpected<Error> TooManyScans() { return Fail(Code::kOverloaded, "an owner has too many scans under way"); }
tl::unexpected<Error> PinLost() { return Fail(Code::kStale, "an owner no longer has the scan's snapshot"); }

}  // namespace

class ScanParticipant::Impl {
 public:
  Impl(Runtime& runtime, Peers& peers, ScanHost& host)
      : runtime_(runtime), host_(host), holds_(runtime, [&host] { host.OnHoldEnded(); }) {
    Serve<scan::ReadShard>(peers);
    Serve<scan::Survey>(peers);
    Serve<scan::Pin>(peers);
    Serve<scan::Check>(peers);
    Serve<scan::Fetch>(peers);
    peers.On<scan::Release>(life_.Bind([this](const Process&, scan::Release release) { Drop(release.attempt); }));
  }

  scan::Holds& holds() { return holds_; }

  void OnCommitted(ShardId shard, std::string_view batch) {
    for (auto& [attempt, pins] : pins_) {
      if (pins.watching && !pins.written && pins.pinned.contains(shard))
        pins.written = Touches(batch, *pins.query.range);
    }
  }

 private:
  template <class M>
  void Serve(Peers& peers) {
    peers.Serve<M>(life_.Bind(
        [this](const Process&, M request, Responder<M> respond) { On(std::move(request), std::move(respond)); }));
  }

  void On(scan::ReadShard read, Responder<scan::ReadShard> respond) {
    host_.Read(read.shard, std::move(read.query), std::move(respond));
  }

  void On(scan::Survey survey, Responder<scan::Survey> respond) {
    // Each survey holds a copy of the token, so one that its host drops is counted out too.
    if (static_cast<size_t>(survey_token_.use_count()) > kMostSurveys) return respond(TooManyScans());
    const size_t count = survey.parts.size();
    auto reply = std::make_shared<scan::Survey::Reply>();
    reply->parts.resize(count);
    auto read = [this, survey = std::move(survey), reply](size_t i, scan::Done done) {
      const auto& [shard, after] = survey.parts[i];
      auto range = after ? RangePast(survey.range, *after, survey.reverse) : survey.range;
      if (!range) return done({});
      host_.Read(shard,
                 {.range = std::move(range), .limit = survey.limit, .reverse = survey.reverse, .keys_only = true},
                 [reply, i, done = std::move(done)](Result<Answer> answer) mutable {
                   if (!answer) return done(Fail(answer.error()));
                   for (Row& row : answer->rows) reply->parts[i].push_back({std::move(row.key), row.size});
                   done({});
                 });
    };
    scan::FanOut(count, life_.Bind(std::move(read)),
                 [reply, token = survey_token_, respond = std::move(respond)](Result<> result) mutable {
                   respond(result.map([&reply] { return std::move(*reply); }));
                 });
  }

  void On(scan::Pin request, Responder<scan::Pin> respond) {
    if (const auto known = pins_.find(request.attempt); known != pins_.end()) {
      // A repeat. While the first copy is still at work, it will answer.
      if (known->second.complete()) respond(scan::Pin::Reply{known->second.ticket});
      return;
    }
    if (!request.query.range) return respond(Fail(Code::kInvalid, "a scan needs a range"));
    if (pins_.size() >= kMostPins) return respond(TooManyScans());
    const uint64_t attempt = request.attempt;
    const uint64_t ticket = runtime_.Random();
    const bool hold = request.hold_for > Duration::zero();
    if (hold && !holds_.Begin(ticket, *request.query.range, request.hold_for, request.refusals)) {
      runtime_.Count("scan.hold_refused");
      return respond(Fail(Code::kOverloaded, "scans have held writes back for their full share of time"));
    }

    PinSet& pins = pins_[attempt];
    pins.ticket = ticket;
    pins.query = std::move(request.query);
    pins.shards = std::move(request.shards);
    runtime_.After(std::clamp(request.keep_for, Duration::zero(), kLongestPin), pins.life.Bind([this, attempt] {
      runtime_.Count("scan.pin_expired");
      Drop(attempt);
    }));
    auto pin_one = [this, &pins, hold](size_t i, scan::Done done) {
      if (!hold) return PinShard(pins, pins.shards[i], std::move(done));
      host_.Drain(pins.shards[i], pins.life.Bind([this, &pins, i, done = std::move(done)](Result<> drained) mutable {
        if (!drained) return done(std::move(drained));
        PinShard(pins, pins.shards[i], std::move(done));
      }));
    };
    scan::FanOut(pins.shards.size(), pins.life.Bind(pin_one),
                 [this, attempt, ticket, respond = std::move(respond)](Result<> result) mutable {
                   if (!result) Drop(attempt);
                   respond(result.map([ticket] { return scan::Pin::Reply{ticket}; }));
                 });
  }

  void PinShard(PinSet& pins, ShardId shard, scan::Done done) {
    host_.Pin(shard, pins.query,
              pins.life.Bind([&pins, shard, done = std::move(done)](Result<ScanHost::Pinned> pinned) mutable {
                if (!pinned) return done(Fail(pinned.error()));
                pins.pinned.emplace(shard, std::move(*pinned));
                done({});
              }));
  }

  void On(scan::Check check, Responder<scan::Check> respond) {
    PinSet* const pins = Find(check.attempt, check.ticket);
    if (pins == nullptr) return respond(PinLost());
    pins->watching = false;
    holds_.End(check.ticket);
    if (pins->written) return respond(scan::Check::Reply{true});
    // Were another epoch active, its owner could have committed writes that this node has not seen.
    auto confirm = [this, pins](size_t i, scan::Done done) {
      host_.Confirm(pins->shards[i], pins->pinned.at(pins->shards[i]).epoch, std::move(done));
    };
    scan::FanOut(pins->shards.size(), pins->life.Bind(confirm),
                 [respond = std::move(respond)](Result<> result) mutable {
                   respond(result.map([] { return scan::Check::Reply{false}; }));
                 });
  }

  void On(scan::Fetch fetch, Responder<scan::Fetch> respond) {
    PinSet* const pins = Find(fetch.attempt, fetch.ticket);
    if (pins == nullptr) return respond(PinLost());
    if (std::exchange(pins->fetching, true)) return;  // A repeat.
    auto page = std::make_shared<scan::Page>(pins->query);
    auto read = [pins, page](size_t i, scan::Done done) {
      const auto snapshot = std::move(pins->pinned.at(pins->shards[i]).snapshot);
      snapshot->Read([page, done = std::move(done)](Result<Answer> answer) mutable {
        if (!answer) return done(Fail(answer.error()));
        page->Add(std::move(answer->rows));
        done({});
      });
    };
    auto finish = [this, attempt = fetch.attempt, page, respond = std::move(respond)](Result<> result) mutable {
      respond(result.and_then([&page] { return page->Take(); }).map([](std::vector<Row> rows) {
        return scan::Fetch::Reply{std::move(rows)};
      }));
      Drop(attempt);
    };
    scan::FanOut(pins->shards.size(), pins->life.Bind(read), pins->life.Bind(std::move(finish)));
  }

  PinSet* Find(uint64_t attempt, uint64_t ticket) {
    const auto found = pins_.find(attempt);
    return found != pins_.end() && found->second.ticket == ticket && found->second.complete() ? &found->second
                                                                                              : nullptr;
  }

  void Drop(uint64_t attempt) {
    if (const auto dropped = pins_.extract(attempt)) holds_.End(dropped.mapped().ticket);
  }

  Runtime& runtime_;
  ScanHost& host_;
  scan::Holds holds_;
  std::map<uint64_t, PinSet> pins_;  // By attempt.
  std::shared_ptr<char> survey_token_ = std::make_shared<char>();
  Lifetime life_;
};

ScanParticipant::ScanParticipant(Runtime& runtime, Peers& peers, ScanHost& host)
    : impl_(std::make_unique<Impl>(runtime, peers, host)) {}

ScanParticipant::~ScanParticipant() = default;

bool ScanParticipant::holding() const { return impl_->holds().any(); }

bool ScanParticipant::Holds(std::string_view key) const { return impl_->holds().Blocks(key); }

void ScanParticipant::OnCommitted(ShardId shard, std::string_view batch) { impl_->OnCommitted(shard, batch); }

}  // namespace tercet
