#include <algorithm>
#include <map>

#include "scan/directory.h"
#include "scan/fan_out.h"
#include "scan/holds.h"
#include "scan/limits.h"
#include "scan/scans.h"
#include "scan/tenures.h"
#include "store/batch.h"
#include "store/paging.h"

namespace tercet {
namespace {

// A member may be sealed a moment before its owner is, so a confirmation that fails is tried again for this long.
constexpr Duration kConfirmAgainFor = 40ms;
constexpr Duration kConfirmAgainAfter = 5ms;

// What some batches mean to a cut.
struct Effect {
  bool written = false;
  UnixMs stamped = 0;

  void Add(const Effect& other) {
    written |= other.written;
    stamped = std::max(stamped, other.stamped);
  }
  void Add(std::string_view batch, const scan::Concern& concern) {
    if (written) return;
    written = scan::Touches(batch, concern);
    stamped = std::max(stamped, TakeStamps(batch).wall);
  }
};

// One attempt's cut on this node.
struct OpenCut {
  uint64_t ticket = 0;
  scan::Concern concern;
  bool outlasts_epochs = false;
  std::vector<ShardEpoch> epochs;  // Sorted by shard.
  std::vector<EpochWitness> witnesses;
  std::optional<scan::Cut::Reply> reply;
  // Of all that the node committed until the check, in any shard. So it covers the shards that it gains meanwhile.
  Effect effect;
  // Of batches that a later epoch may have committed before the check: those left in doubt, and those that committed
  // here after it. The first kind counts for every shard, and the second for those whose epochs are not confirmed.
  std::map<ShardId, Effect> tails;
  std::optional<Instant> checked_at;
  std::vector<Responder<scan::Check>> checks;
  uint64_t confirmations = 0;  // That have been asked for.
  Lifetime life;

  ShardEpoch* Find(ShardId shard) {
    const auto at = std::ranges::lower_bound(epochs, shard, {}, &ShardEpoch::shard);
    return at != epochs.end() && at->shard == shard ? &*at : nullptr;
  }
  void AddToTail(ShardId shard, std::string_view batch) {
    Effect added;
    added.Add(batch, concern);
    if (added.written || added.stamped != 0) tails[shard].Add(added);
  }
};

}  // namespace

class ScanParticipant::Impl {
 public:
  Impl(Runtime& runtime, const Settings& settings, Peers& peers, ScanHost& host)
      : runtime_(runtime),
        host_(host),
        reader_(runtime, peers, host, [this](uint64_t attempt) { Drop(attempt); }),
        directory_(runtime, host, settings.cache_bytes / 2, settings.request_timeout * 2 / 3),
        holds_(runtime, [&host](ShardId shard) { host.ResumeCommits(shard); }),
        confirm_again_(runtime, [this] { ConfirmAgain(); }) {
    Serve<scan::ReadShard>(peers);
    Serve<scan::Locate>(peers);
    Serve<scan::Cut>(peers);
    Serve<scan::Check>(peers);
    Serve<scan::Vouch>(peers);
  }

  scan::Holds& holds() { return holds_; }

  void OnServing(ShardId shard, Epoch epoch, Epoch follows) {
    directory_.OnServing(shard);
    if (!tenures_.OnServing(shard, epoch, follows)) return;
    for (auto& [attempt, cut] : cuts_) {
      ShardEpoch* known = cut.checked_at || !cut.outlasts_epochs ? nullptr : cut.Find(shard);
      if (known != nullptr && known->epoch == follows) known->epoch = epoch;
    }
  }

  void OnSealed(ShardId shard) {
    tenures_.OnSealed(shard, runtime_.Now());
    if (!cuts_.empty()) confirm_again_.Request();
  }

  void OnLeftInDoubt(ShardId shard, std::string_view batch) {
    directory_.OnWritten(shard, batch);
    tenures_.OnLeftInDoubt(shard, batch);
    for (auto& [attempt, cut] : cuts_) cut.AddToTail(shard, batch);
  }

  void ForgetKeys(ShardId shard) {
    directory_.Forget(shard);
    tenures_.Forget(shard);
  }

  void OnCommitted(ShardId shard, std::string_view batch) {
    directory_.OnWritten(shard, batch);
    for (auto& [attempt, cut] : cuts_)
      cut.checked_at ? cut.AddToTail(shard, batch) : cut.effect.Add(batch, cut.concern);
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

  // The directory learns of a tag only at its commit, so an overdue write in any shard may be one of the range.
  void On(scan::Locate locate, Responder<scan::Locate> respond) {
    auto locate_then = [this, locate = std::move(locate), respond = std::move(respond)](const Result<>& ready) mutable {
      if (!ready) return respond(Fail(ready.error()));
      directory_.AfterListing([this, locate = std::move(locate), respond = std::move(respond)]() mutable {
        Locate(locate, std::move(respond));
      });
    };
    AwaitViews(host_.OverdueShards(), life_.Bind(std::move(locate_then)));
  }

  // Until each of the shards could be read.
  void AwaitViews(const std::vector<ShardId>& shards, scan::Done done) {
    scan::FanOut(shards.size(), life_.Bind([this, shards](size_t i, scan::Done one_done) {
      host_.Pin(shards[i], 0, {}, [one_done = std::move(one_done)](Result<std::unique_ptr<ReadView>> pinned) mutable {
        one_done(pinned ? Result<>() : Fail(pinned.error()));
      });
    }),
                 std::move(done));
  }

  void Locate(scan::Locate& locate, Responder<scan::Locate> respond) {
    Result<scan::Tenures::Held> held = tenures_.HeldFor(locate.shards, locate.outlasts_epochs, runtime_.Now());
    if (!held) return respond(Fail(held.error()));
    if (held->shards != locate.shards) locate.cut.reset();
    locate.shards = std::move(held->shards);
    if (IsEmpty(locate.range)) return respond(Fail(Code::kInvalid, "a scan needs a range"));
    if (host_.InDoubt()) return respond(Fail(Code::kUnavailable, "a write's outcome is not yet known"));
    const scan::Directory::Found found = directory_.Find(locate.range, locate.shards);
    scan::Locate::Reply reply{.few_tags = found.by_tag && found.pieces.size() <= scan::kFewTags,
                              .rest = holds_.Rest(),
                              .first_tags = directory_.FirstTags(locate),
                              .holdings = std::move(held->holdings)};
    // A survey would wait for a shard that is sealed.
    for (const scan::Piece& piece : found.pieces) {
      if (tenures_.Serves(piece.shard)) reply.shards.push_back(piece.shard);
    }
    std::ranges::sort(reply.shards);
    reply.shards.erase(std::unique(reply.shards.begin(), reply.shards.end()), reply.shards.end());
    const bool fits_page = locate.tags_wanted == 0 || found.pieces.size() < locate.tags_wanted;
    if (locate.cut && reply.few_tags && fits_page && reply.rest == Duration()) {
      locate.cut->shards = std::move(locate.shards);
      respond = CuttingFirst(std::move(*locate.cut), std::move(respond));
    }
    // A shard that is replaying its log is waited for here, where that holds up no write.
    std::vector<ShardId> awaited = reply.first_tags && !found.by_tag ? std::vector<ShardId>() : reply.shards;
    if (locate.spares_replays) std::erase_if(awaited, [this](ShardId shard) { return host_.ReadsOnBackup(shard); });
    AwaitViews(awaited, [reply, respond = std::move(respond)](const Result<>& ready) mutable {
      respond(ready.map([&reply] { return std::move(reply); }));
    });
  }

  // Adds the cut to a reply, unless that fails.
  Responder<scan::Locate> CuttingFirst(scan::Cut request, Responder<scan::Locate> respond) {
    return life_.Bind(
        [this, request = std::move(request), respond = std::move(respond)](Result<scan::Locate::Reply> reply) mutable {
          if (!reply) return respond(std::move(reply));
          auto on_cut = [this, attempt = request.attempt, reply = std::move(*reply),
                         respond = std::move(respond)](Result<scan::Cut::Reply> cut) mutable {
            if (cut) reply.cut = std::move(*cut);
            respond(std::move(reply));
            if (cut) reader_.ReadAhead(attempt);
          };
          On(std::move(request), std::move(on_cut));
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
    Result<scan::Tenures::Held> held = tenures_.HeldFor(request.shards, request.outlasts_epochs, runtime_.Now());
    if (!held) return respond(Fail(held.error()));
    request.shards = std::move(held->shards);

    OpenCut& cut = Open(request);
    if (request.takes_witnesses) cut.witnesses = host_.WitnessesOf(cut.epochs);
    scan::Cut::Reply reply{.ticket = cut.ticket,
                           .holdings = std::move(held->holdings),
                           .epochs_begun = tenures_.begun(),
                           .witnesses = cut.witnesses};
    std::vector<scan::Piece> own;
    for (scan::Piece& piece : PiecesOf(request)) {
      const bool for_backup = request.for_backups || (request.spares_replays && host_.ReadsOnBackup(piece.shard));
      if (for_backup) piece.position = host_.Announce(piece.shard);
      (for_backup ? reply.pieces : own).push_back(std::move(piece));
    }
    reply.pinned = !own.empty();
    auto finish = cut.life.Bind([this, &cut, attempt, reply = std::move(reply),
                                 respond = std::move(respond)](Result<scan::Pin::Reply> pinned) mutable {
      // Snapshots from an earlier copy of the request belong to another cut.
      if (pinned && pinned->ticket != cut.ticket) pinned = scan::Forgotten();
      if (pinned) return respond(cut.reply.emplace(std::move(reply)));
      Drop(attempt);
      respond(Fail(pinned.error()));
    });
    if (own.empty()) return finish(scan::Pin::Reply{cut.ticket});
    reader_.Pin({attempt, std::move(own), std::move(request.query), request.keep_for, request.surveyed}, cut.ticket,
                std::move(finish));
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
    cut.outlasts_epochs = request.outlasts_epochs;
    for (const ShardId shard : request.shards) {
      cut.epochs.push_back({shard, tenures_.EpochOf(shard)});
      for (const std::string& batch : tenures_.TailOf(shard)) cut.AddToTail(shard, batch);
    }
    holds_.Begin(cut.ticket, cut.concern, request.hold_for);
    runtime_.After(scan::KeptFor(request.keep_for),
                   cut.life.Bind([this, attempt = request.attempt] { Drop(attempt); }));
    return cut;
  }

  void On(scan::Check check, Responder<scan::Check> respond) {
    const auto found = cuts_.find(check.attempt);
    if (found == cuts_.end() || found->second.ticket != check.ticket) return respond(checked_.Find(check.ticket));
    OpenCut& cut = found->second;
    cut.checks.push_back(std::move(respond));
    if (!cut.checked_at) {
      cut.checked_at = runtime_.Now();
      holds_.End(cut.ticket);
      std::erase_if(cut.epochs, [&check](const ShardEpoch& each) { return Contains(check.without, each.shard); });
      for (const auto& [shard, tail] : cut.tails) {
        if (cut.Find(shard) != nullptr) cut.effect.Add(tail);
      }
    }
    Confirm(check.attempt, cut);
  }

  // Any confirmation that was asked for after the check will do, so the first to succeed answers it.
  void Confirm(uint64_t attempt, OpenCut& cut) {
    std::vector<ShardEpoch> standing;
    standing.reserve(cut.epochs.size());
    scan::Check::Reply reply;
    Effect effect = cut.effect;
    for (const ShardEpoch& each : cut.epochs) {
      const bool stands = tenures_.Serves(each.shard) && tenures_.EpochOf(each.shard) == each.epoch;
      (stands ? standing : reply.ended).push_back(each);
      if (!stands && cut.tails.contains(each.shard)) effect.Add(cut.tails[each.shard]);
    }
    reply.written = effect.written;
    reply.stamped = effect.stamped;
    if (reply.written) return EndCheck(attempt, std::move(reply));
    if (!reply.ended.empty() && !cut.outlasts_epochs)
      return EndCheck(attempt, scan::ChangingHands(reply.ended[0].shard));
    if (!cut.witnesses.empty() && host_.WitnessesOf(standing) == cut.witnesses)
      return EndCheck(attempt, std::move(reply));
    auto on_confirmed = [this, attempt, &cut, number = ++cut.confirmations,
                         reply = std::move(reply)](const Result<>& confirmed) mutable {
      if (confirmed) return EndCheck(attempt, std::move(reply));
      if (number != cut.confirmations) return;
      if (runtime_.Now() - *cut.checked_at >= kConfirmAgainFor) return EndCheck(attempt, Fail(confirmed.error()));
      runtime_.After(kConfirmAgainAfter, cut.life.Bind([this, attempt, &cut] { Confirm(attempt, cut); }));
    };
    host_.Confirm(std::move(standing), cut.life.Bind(std::move(on_confirmed)));
  }

  // An epoch that has ended may never be confirmed.
  void ConfirmAgain() {
    for (auto next = cuts_.begin(); next != cuts_.end();) {
      auto& [attempt, cut] = *next++;
      if (cut.checked_at) Confirm(attempt, cut);
    }
  }

  void EndCheck(uint64_t attempt, const Result<scan::Check::Reply>& reply) {
    OpenCut& cut = cuts_.at(attempt);
    if (reply) checked_.Keep(cut.ticket, *reply);
    std::vector<Responder<scan::Check>> checks = std::move(cut.checks);
    Drop(attempt);
    for (Responder<scan::Check>& respond : checks) respond(reply);
  }

  void On(const scan::Vouch& vouch, Responder<scan::Vouch> respond) {
    scan::Vouch::Reply reply{.since = vouch.since.value_or(tenures_.begun())};
    std::vector<ShardEpoch> successors;
    for (const ShardEpoch& ended : vouch.ended) {
      const scan::Tenures::Succession succession = tenures_.SuccessionOf(ended, reply.since);
      if (succession == scan::Tenures::Succession::kUnknown) return respond(scan::ChangingHands(ended.shard));
      if (succession == scan::Tenures::Succession::kNotYet || Contains(reply.shards, ended.shard)) continue;
      reply.shards.push_back(ended.shard);
      successors.push_back({ended.shard, tenures_.EpochOf(ended.shard)});
    }
    if (successors.empty()) return respond(std::move(reply));
    host_.Confirm(std::move(successors), [reply, respond = std::move(respond)](const Result<>& confirmed) mutable {
      respond(confirmed.map([&reply] { return std::move(reply); }));
    });
  }

  void Drop(uint64_t attempt) {
    if (const auto dropped = cuts_.extract(attempt)) holds_.End(dropped.mapped().ticket);
  }

  Runtime& runtime_;
  ScanHost& host_;
  ScanReader reader_;
  scan::Directory directory_;
  scan::Holds holds_;
  Deferred confirm_again_;  // Deferred, since a seal tells of its tail afterwards.
  scan::LastWords<scan::Check::Reply> checked_;
  scan::Tenures tenures_;
  std::map<uint64_t, OpenCut> cuts_;  // By attempt.
  Lifetime life_;
};

ScanParticipant::ScanParticipant(Runtime& runtime, const Settings& settings, Peers& peers, ScanHost& host)
    : impl_(std::make_unique<Impl>(runtime, settings, peers, host)) {}

ScanParticipant::~ScanParticipant() = default;

void ScanParticipant::OnServing(ShardId shard, Epoch epoch, Epoch follows) { impl_->OnServing(shard, epoch, follows); }

void ScanParticipant::OnSealed(ShardId shard) { impl_->OnSealed(shard); }

void ScanParticipant::OnLeftInDoubt(ShardId shard, std::string_view batch) { impl_->OnLeftInDoubt(shard, batch); }

void ScanParticipant::ForgetKeys(ShardId shard) { impl_->ForgetKeys(shard); }

bool ScanParticipant::MayCommit(ShardId shard, std::string_view batch) { return !impl_->holds().Blocks(shard, batch); }

size_t ScanParticipant::shards_put_off() const { return impl_->holds().blocked_shards(); }

void ScanParticipant::OnCommitted(ShardId shard, std::string_view batch) { impl_->OnCommitted(shard, batch); }

}  // namespace tercet
