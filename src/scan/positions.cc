#include "scan/positions.h"

#include <map>

#include "scan/fan_out.h"
#include "scan/limits.h"
#include "scan/messages.h"

namespace tercet::scan {
namespace {

constexpr Duration kTimeout = 1s;

struct Owner {
  NodeId node{};
  std::vector<ShardId> shards;
  uint64_t ticket = 0;
};

class Attempt : public std::enable_shared_from_this<Attempt> {
 public:
  Attempt(Peers& peers, uint64_t id) : peers_(peers), id_(id) {}

  // An attempt that is sure to fail must hold up no write.
  Result<> Plan(const ClusterMap& map) {
    std::map<NodeId, std::vector<ShardId>> owned;
    for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
      const ShardEntry& entry = map.shards[shard];
      if (!entry.active || entry.proposal || peers_.Suspected(entry.active->owner().node)) return ChangingHands(shard);
      owned[entry.active->owner().node].push_back(shard);
      positions_.push_back({entry.active->epoch});
    }
    for (auto& [node, shards] : owned) owners_.push_back({node, std::move(shards)});
    return {};
  }

  void Run(Callback<Result<std::vector<CommitPoint>>> done) {
    auto finish = [self = shared_from_this(), done = std::move(done)](const Result<>& checked) mutable {
      for (const Owner& owner : self->owners_) self->peers_.Send(owner.node, Release{self->id_});
      done(checked.map([&] { return self->positions_; }));
    };
    AskAll(&Attempt::AskToCut, [self = shared_from_this(), finish = std::move(finish)](const Result<>& cut) mutable {
      cut ? self->AskAll(&Attempt::AskToCheck, std::move(finish)) : finish(cut);
    });
  }

 private:
  void AskAll(void (Attempt::*ask)(Owner&, Done), Done done) {
    const auto start = [self = shared_from_this(), ask](size_t i, Done each) {
      ((*self).*ask)(self->owners_[i],
                     [self, each = std::move(each)](Result<> result) mutable { each(std::move(result)); });
    };
    FanOut(owners_.size(), start, std::move(done));
  }

  void AskToCut(Owner& owner, Done done) {
    const Cut cut{.attempt = id_,
                  .shards = owner.shards,
                  .query = {.range = KeyRange{}},
                  .for_backups = true,
                  .keep_for = 2 * kTimeout,
                  .hold_for = kLongestHold,
                  .every_shard = true};
    peers_.Call(owner.node, cut, kTimeout, [this, &owner, done = std::move(done)](const auto& reply) mutable {
      if (!reply) return done(Fail(reply.error()));
      if (!std::ranges::equal(reply->pieces, owner.shards, {}, &Piece::shard)) return done(Forgotten());
      owner.ticket = reply->ticket;
      for (const Piece& piece : reply->pieces) positions_[piece.shard].index = piece.position;
      done({});
    });
  }

  void AskToCheck(Owner& owner, Done done) {
    peers_.Call(owner.node, Check{id_, owner.ticket}, kTimeout, [done = std::move(done)](const auto& reply) mutable {
      if (!reply) return done(Fail(reply.error()));
      done(reply->written ? Fail(Code::kOverloaded, "an owner answered later than writes may wait") : Result<>());
    });
  }

  Peers& peers_;
  const uint64_t id_;
  std::vector<Owner> owners_;
  std::vector<CommitPoint> positions_;
};

}  // namespace

void CutPositions(Runtime& runtime, Peers& peers, const ClusterMap& map,
                  Callback<Result<std::vector<CommitPoint>>> done) {
  const auto attempt = std::make_shared<Attempt>(peers, runtime.Random());
  if (const Result<> planned = attempt->Plan(map); !planned) return done(Fail(planned.error()));
  attempt->Run(std::move(done));
}

}  // namespace tercet::scan
