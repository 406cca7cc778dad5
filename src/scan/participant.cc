#include <algorithm>
#include <map>

#include "scan/directory.h"
#include "scan/fan_out.h"
#include "scan/holds.h"
#include "scan/limits.h"
#include "scan/scans.h"
#include "store/batch.h"
#include "store/paging.h"

namespace tercet {
namespace {

// One attempt's cut on this node.
struct OpenCut {
  uint64_t ticket = 0;
  scan::Concern concern;
  UnixMs stamped = 0;
  std::vector<ShardEpoch> epochs;
  std::optional<scan::Cut::Reply> reply;
  bool watching = true;
  bool written = false;
  Lifetime life;
};

}  // namespace

class ScanParticipant::Impl {
 public:
  Impl(Runtime& runtime, const Settings& settings, Peers& peers, ScanHost& host)
      : runtime_(runtime),
        host_(host),
        reader_(runtime, peers, host, [this](uint64_t attempt) { Drop(attempt); }),
        directory_(runtime, host, settings.cache_bytes / 2, settings.request_timeout * 2 / 3),
        holds_(runtime, [&host](ShardId shard) { host.ResumeCommits(shard); }) {
    Serve<scan::ReadShard>(peers);
    Serve<scan::Locate>(peers);
    Serve<scan::Cut>(peers);
    Serve<scan::Check>(peers);
  }

  scan::Holds& holds() { return holds_; }
  scan::Directory& directory() { return directory_; }

  void SetEpoch(ShardId shard, Epoch epoch) {
    if (serving_.size() <= shard) serving_.resize(shard + 1);
    serving_[shard] = epoch;
  }

  void OnCommitted(ShardId shard, std::string_view batch) {
    directory_.OnWritten(shard, batch);
    if (cuts_.empty()) return;
    UnixMs stamped = 0;
    VisitBatch(
        batch, [&stamped](const ShardTime& stamp) { stamped = std::max(stamped, stamp.wall); }, [](const Entry&) {});
    for (auto& [attempt, cut] : cuts_) {
      if (!cut.watching || cut.written) continue;
      cut.written = scan::Touches(batch, cut.concern);
      cut.stamped = std::max(cut.stamped, stamped);
    }
  }

 private:
  template <class M>
  void Serve(Peers& peers) {
    peers.Serve<M>(life_.Bind(
        [this](const Process&, M request, Responder<M> respond) { On(std::move(request), std::move(respond)); }));
  }

  Result<> CheckServing(const std::vector<ShardId>& shards) const {
    if (!std::ranges::is_sorted(shards)) return Fail(Code::kInvalid, "a scan's shards are out of order");
    for (const ShardId shard : shards) {
      if (shard >= serving_.size() || serving_[shard] == Epoch{}) return scan::ChangingHands(shard);
    }
    return {};
  }

  void On(scan::ReadShard read, Responder<scan::ReadShard> respond) {
    host_.Read(read.shard, std::move(read.query), std::move(respond));
  }

  void On(scan::Locate locate, Responder<scan::Locate> respond) {
    directory_.AfterListing([this, locate = std::move(locate), respond = std::move(respond)]() mutable {
      Locate(locate, std::move(respond));
    });
  }

  void Locate(const scan::Locate& locate, Responder<scan::Locate> respond) {
    if (const Result<> serving = CheckServing(locate.shards); !serving) return respond(Fail(serving.error()));
    if (IsEmpty(locate.range)) return respond(Fail(Code::kInvalid, "a scan needs a range"));
    if (host_.InDoubt()) return respond(Fail(Code::kUnavailable, "a write's outcome is not yet known"));
    const scan::Directory::Found found = directory_.Find(locate.range, locate.shards);
    scan::Locate::Reply reply{.few_tags = found.by_tag && found.pieces.size() <= scan::kFewTags,
                              .rest = holds_.Rest(),
                              .first_tags = directory_.FirstTags(locate)};
    for (const scan::Piece& piece : found.pieces) reply.shards.push_back(piece.shard);
    std::ranges::sort(reply.shards);
    reply.shards.erase(std::unique(reply.shards.begin(), reply.shards.end()), reply.shards.end());
    // A shard that is replaying its log is waited for here, where that holds up no write.
    scan::FanOut(reply.first_tags && !found.by_tag ? 0 : reply.shards.size(),
                 life_.Bind([this, shards = reply.shards](size_t i, scan::Done done) {
                   host_.Pin(shards[i], 0, {},
                             [done = std::move(done)](Result<std::unique_ptr<ReadView>> pinned) mutable {
                               done(pinned ? Result<>() : Fail(pinned.error()));
                             });
                 }),
                 [reply, respond = std::move(respond)](const Result<>& ready) mutable {
                   respond(ready.map([&reply] { return std::move(reply); }));
                 });
  }

  void On(scan::Cut request, Responder<scan::Cut> respond) {
    const uint64_t attempt = request.attempt;
    if (const auto known = cuts_.find(attempt); known != cuts_.end()) {
      // A repeat. While the first copy is still at work, it will answer.
      if (known->second.reply) respond(*known->second.reply);
      return;
    }
    if (!request.query.range) return respond(Fail(Code::kInvalid, "a scan needs a range"));
    if (cuts_.size() >= scan::kMostUnderWay) return respond(scan::TooManyScans());
    if (const Result<> serving = CheckServing(request.shards); !serving) return respond(Fail(serving.error()));

    OpenCut& cut = Open(request);
    auto finish =
        cut.life.Bind([this, &cut, attempt, respond = std::move(respond)](Result<scan::Cut::Reply> reply) mutable {
          reply ? void(cut.reply = *reply) : Drop(attempt);
          respond(std::move(reply));
        });
    std::vector<scan::Piece> pieces = PiecesOf(request);
    if (request.for_backups || pieces.empty()) {
      return finish(Announce(pieces).map([&] { return scan::Cut::Reply{cut.ticket, false, std::move(pieces)}; }));
    }
    reader_.Pin({attempt, std::move(pieces), std::move(request.query), request.keep_for, request.surveyed}, cut.ticket,
                [ticket = cut.ticket, finish = std::move(finish)](const Result<scan::Pin::Reply>& pinned) mutable {
                  // Snapshots from an earlier copy of the request belong to another cut.
                  if (pinned && pinned->ticket != ticket) return finish(scan::Forgotten());
                  finish(pinned.map([](scan::Pin::Reply pins) { return scan::Cut::Reply{pins.ticket, true}; }));
                });
  }

  std::vector<scan::Piece> PiecesOf(const scan::Cut& request) {
    if (!request.every_shard) return directory_.Find(*request.query.range, request.shards).pieces;
    std::vector<scan::Piece> pieces;
    pieces.reserve(request.shards.size());
    for (const ShardId shard : request.shards) pieces.push_back({shard});
    return pieces;
  }

  OpenCut& Open(const scan::Cut& request) {
    OpenCut& cut = cuts_[request.attempt];
    cut.ticket = runtime_.Random();
    cut.concern = {*request.query.range, !request.reports_stamps};
    cut.epochs.reserve(request.shards.size());
    for (const ShardId shard : request.shards) cut.epochs.push_back({shard, serving_[shard]});
    holds_.Begin(cut.ticket, cut.concern, request.hold_for);
    runtime_.After(scan::KeptFor(request.keep_for),
                   cut.life.Bind([this, attempt = request.attempt] { Drop(attempt); }));
    return cut;
  }

  Result<> Announce(std::vector<scan::Piece>& pieces) {
    for (scan::Piece& piece : pieces) {
      const Result<LogIndex> position = host_.Announce(piece.shard);
      if (!position) return Fail(position.error());
      piece.position = *position;
    }
    return {};
  }

  void On(scan::Check check, Responder<scan::Check> respond) {
    const auto found = cuts_.find(check.attempt);
    if (found == cuts_.end() || found->second.ticket != check.ticket) return respond(checked_.Find(check.ticket));
    OpenCut& cut = found->second;
    cut.watching = false;
    holds_.End(cut.ticket);
    auto finish = cut.life.Bind([this, check, reply = scan::Check::Reply{cut.written, cut.stamped},
                                 respond = std::move(respond)](const Result<>& stands) mutable {
      if (stands) checked_.Keep(check.ticket, reply);
      Drop(check.attempt);
      respond(stands.map([reply] { return reply; }));
    });
    if (cut.written) return finish(Result<>());
    // A later epoch, here or elsewhere, may have committed writes that the cut has not seen.
    for (const auto& [shard, epoch] : cut.epochs) {
      if (serving_[shard] != epoch) return finish(scan::ChangingHands(shard));
    }
    host_.Confirm(cut.epochs, std::move(finish));
  }

  void Drop(uint64_t attempt) {
    if (const auto dropped = cuts_.extract(attempt)) holds_.End(dropped.mapped().ticket);
  }

  Runtime& runtime_;
  ScanHost& host_;
  ScanReader reader_;
  scan::Directory directory_;
  scan::Holds holds_;
  scan::LastWords<scan::Check::Reply> checked_;
  std::vector<Epoch> serving_;        // By shard. Zero for one that this node does not serve.
  std::map<uint64_t, OpenCut> cuts_;  // By attempt.
  Lifetime life_;
};

ScanParticipant::ScanParticipant(Runtime& runtime, const Settings& settings, Peers& peers, ScanHost& host)
    : impl_(std::make_unique<Impl>(runtime, settings, peers, host)) {}

ScanParticipant::~ScanParticipant() = default;

void ScanParticipant::OnServing(ShardId shard, Epoch epoch) { impl_->SetEpoch(shard, epoch); }

void ScanParticipant::OnSealed(ShardId shard) { impl_->SetEpoch(shard, {}); }

void ScanParticipant::OnLeftInDoubt(ShardId shard, std::string_view batch) {
  impl_->directory().OnWritten(shard, batch);
}

void ScanParticipant::ForgetKeys(ShardId shard) { impl_->directory().Forget(shard); }

bool ScanParticipant::MayCommit(ShardId shard, std::string_view batch) { return !impl_->holds().Blocks(shard, batch); }

size_t ScanParticipant::shards_put_off() const { return impl_->holds().blocked_shards(); }

void ScanParticipant::OnCommitted(ShardId shard, std::string_view batch) { impl_->OnCommitted(shard, batch); }

}  // namespace tercet
