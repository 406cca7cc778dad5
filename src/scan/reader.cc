#include "scan/reader.h"

#include "scan/fan_out.h"
#include "scan/limits.h"

namespace tercet {
namespace {

// The parts of a survey share this, so that its work is bounded however many shards it asks.
constexpr size_t kSurveyBytes = 2 * kMiB;
constexpr size_t kLeastPartBytes = 4 * kKiB;
constexpr uint32_t kBytesReadAhead = 128 * kKiB;  // About ten meters.
constexpr uint64_t kMostLastWordBytes = 16 * kKiB;

}  // namespace

ScanReader::ScanReader(Runtime& runtime, Peers& peers, ScanSource& source, Callback<uint64_t> on_release)
    : runtime_(runtime), peers_(peers), source_(source) {
  peers.Serve<scan::Survey>(life_.Bind([this](const Process&, scan::Survey survey, Responder<scan::Survey> respond) {
    Survey(std::move(survey), std::move(respond));
  }));
  peers.Serve<scan::Pin>(life_.Bind([this](const Process&, scan::Pin pin, Responder<scan::Pin> respond) {
    Pin(std::move(pin), runtime_.Random(), std::move(respond));
  }));
  peers.Serve<scan::Fetch>(life_.Bind([this](const Process& from, scan::Fetch fetch, Responder<scan::Fetch> respond) {
    Fetch(from.node, fetch, std::move(respond));
  }));
  peers.On<scan::Release>(
      life_.Bind([this, on_release = std::move(on_release)](const Process&, scan::Release release) mutable {
        pins_.erase(release.attempt);
        if (on_release) on_release(release.attempt);
      }));
}

void ScanReader::Survey(scan::Survey survey, Responder<scan::Survey> respond) {
  // Each survey holds its id, so one that its host drops is counted out too.
  std::erase_if(surveys_, [](const auto& id) { return id.expired(); });
  if (survey.id != 0 && std::ranges::any_of(surveys_, [&survey](const auto& id) { return *id.lock() == survey.id; }))
    return;
  if (surveys_.size() >= scan::kMostUnderWay) return respond(scan::TooManyScans());
  const auto id = std::make_shared<uint64_t>(survey.id);
  surveys_.push_back(id);
  const size_t count = survey.parts.size();
  auto reply = std::make_shared<scan::Survey::Reply>();
  reply->parts.resize(count);
  auto read = [this, survey = std::move(survey), reply](size_t i, scan::Done done) {
    const auto& [shard, after] = survey.parts[i];
    auto range = after ? RangePast(survey.range, *after, survey.reverse) : survey.range;
    if (!range || reply->stopped) return done({});
    const StepSize size{
        static_cast<uint32_t>(std::clamp<size_t>(kSurveyBytes / survey.parts.size(), kLeastPartBytes, kStepBytes)),
        true};
    source_.Read(shard,
                 {.range = std::move(range),
                  .limit = survey.limit,
                  .reverse = survey.reverse,
                  .keys_only = true,
                  .step = survey.may_stop ? std::optional(size) : std::nullopt,
                  .as_logged = true},
                 [reply, i, done = std::move(done)](Result<Answer> answer) mutable {
                   // Without a shard that has moved, the range that is cut is only a little wider.
                   if (!answer) return done(answer.error().code == Code::kMoved ? Result<>() : Fail(answer.error()));
                   reply->stopped |= TakeStop(answer->rows).has_value();
                   for (Row& row : answer->rows) reply->parts[i].push_back({std::move(row.key), row.size});
                   done({});
                 });
  };
  scan::FanOut(count, life_.Bind(std::move(read)), [reply, id, respond = std::move(respond)](Result<> result) mutable {
    respond(result.map([&reply] { return std::move(*reply); }));
  });
}

void ScanReader::Pin(scan::Pin request, uint64_t ticket, Responder<scan::Pin> respond) {
  const uint64_t attempt = request.attempt;
  if (const auto known = pins_.find(attempt); known != pins_.end()) {
    // A repeat. While the first copy is still at work, it will answer.
    if (known->second.complete) respond(scan::Pin::Reply{known->second.ticket});
    return;
  }
  if (pins_.size() >= scan::kMostUnderWay) return respond(scan::TooManyScans());
  Pins& pins = pins_[attempt];
  pins.ticket = ticket;
  pins.request = std::move(request);
  pins.snapshots.resize(pins.request.pieces.size());
  runtime_.After(scan::KeptFor(pins.request.keep_for), pins.life.Bind([this, attempt] {
    runtime_.Count("scan.pin_expired");
    pins_.erase(attempt);
  }));
  runtime_.Count("scan.pieces_pinned", pins.snapshots.size());
  auto pin_one = [this, &pins](size_t i, scan::Done done) {
    const scan::Piece& piece = pins.request.pieces[i];
    Query query = pins.request.query;
    query.range = piece.range;
    source_.Pin(piece.shard, piece.position, std::move(query),
                pins.life.Bind([&pins, i, done = std::move(done)](Result<std::unique_ptr<ReadView>> pinned) mutable {
                  done(std::move(pinned).map([&](auto read_view) { pins.snapshots[i] = std::move(read_view); }));
                }));
  };
  auto finish = [this, &pins, attempt, ticket, respond = std::move(respond)](const Result<>& result) mutable {
    pins.complete = true;
    if (!result) pins_.erase(attempt);
    respond(result.map([ticket] { return scan::Pin::Reply{ticket}; }));
  };
  scan::FanOut(pins.snapshots.size(), pins.life.Bind(pin_one), pins.life.Bind(std::move(finish)));
}

void ScanReader::Fetch(NodeId asker, scan::Fetch fetch, Responder<scan::Fetch> respond) {
  const auto found = pins_.find(fetch.attempt);
  if (found == pins_.end() || found->second.ticket != fetch.ticket || !found->second.complete) {
    return respond(ended_.Find(fetch.ticket + fetch.step));
  }
  Pins& pins = found->second;
  // A repeat. The first copy's answer may still be in the making, or on its way.
  if (pins.fetching || fetch.step != pins.steps) {
    if (!pins.fetching && fetch.step + 1 == pins.steps && peers_.Backlog(asker, Lane::kBulk) < kStepBytes / 2)
      respond(pins.last);
    return;
  }
  if (pins.reads_ahead && (!fetch.without.empty() || !fetch.size)) return respond(scan::Forgotten());
  pins.fetching = true;
  pins.last = {};
  if (!pins.merge) StartMerge(pins, fetch.without);
  if (!fetch.size) return FetchAll(pins, Collector({}), std::move(respond));
  AnswerCallback done = [this, fetch, respond = std::move(respond)](Result<Answer> answer) mutable {
    if (!answer) {
      pins_.erase(fetch.attempt);
      return respond(Fail(std::move(answer.error())));
    }
    scan::Fetch::Reply reply{std::move(answer->rows)};
    respond(reply);
    OnStep(fetch, std::move(reply));
  };
  if (!std::exchange(pins.reads_ahead, false)) return pins.merge->Step(*fetch.size, std::move(done));
  if (pins.first_step) return done(*std::exchange(pins.first_step, std::nullopt));
  pins.first_fetch = std::move(done);
}

void ScanReader::StartMerge(Pins& pins, const std::vector<ShardId>& without) {
  std::vector<scan::Merge::Source> sources;
  sources.reserve(pins.snapshots.size());
  for (size_t i = 0; i < pins.snapshots.size(); ++i) {
    if (Contains(without, pins.request.pieces[i].shard)) continue;
    sources.push_back(
        {pins.request.pieces[i].range, [read_view = std::move(pins.snapshots[i])](StepSize size, AnswerCallback done) {
           read_view->Step(size, std::move(done));
         }});
  }
  pins.merge.emplace(runtime_, pins.request.query, std::move(sources), scan::kWidestFanOut, merge_bytes_);
}

void ScanReader::ReadAhead(uint64_t attempt) {
  const auto found = pins_.find(attempt);
  if (found == pins_.end()) return;
  Pins& pins = found->second;
  // In the next turn, since writes wait until the cut's reply has left.
  runtime_.After({}, pins.life.Bind([this, &pins] {
    if (pins.merge || !pins.complete) return;
    pins.reads_ahead = true;
    StartMerge(pins, {});
    pins.merge->Step({kBytesReadAhead}, [&pins](Result<Answer> step) {
      if (pins.first_fetch) return std::exchange(pins.first_fetch, nullptr)(std::move(step));
      pins.first_step = std::move(step);
    });
  }));
}

void ScanReader::OnStep(const scan::Fetch& fetch, scan::Fetch::Reply reply) {
  if (!reply.rows.empty() && reply.rows.back().stops) {
    Pins& pins = pins_.at(fetch.attempt);
    ++pins.steps;
    pins.fetching = false;
    pins.last = std::move(reply);
    return;
  }
  pins_.erase(fetch.attempt);
  uint64_t bytes = 0;
  for (const Row& row : reply.rows) bytes += StepBytes(row);
  if (bytes <= kMostLastWordBytes) ended_.Keep(fetch.ticket + fetch.step, std::move(reply));
}

void ScanReader::FetchAll(Pins& pins, Collector rows, Responder<scan::Fetch> respond) {
  pins.merge->Step({kStepBytes, true},
                   [this, &pins, rows = std::move(rows), respond = std::move(respond)](Result<Answer> step) mutable {
                     const bool more = step && TakeStop(step->rows);
                     const Result<> added = step ? rows.Add(std::move(step->rows), !more) : Fail(step.error());
                     if (added && more) return FetchAll(pins, std::move(rows), std::move(respond));
                     pins_.erase(uint64_t{pins.request.attempt});
                     respond(added.map([&rows] { return scan::Fetch::Reply{rows.Take()}; }));
                   });
}

}  // namespace tercet
