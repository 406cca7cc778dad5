#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "base/slot.h"
#include "scan/scans.h"
#include "sim/world.h"
#include "store/batch.h"
#include "support/steps.h"

namespace tercet::test {

// A write node in miniature. Writes take a moment to sync, and then commit unless a scan puts that off. It does not
// learn that it has lost a shard until it tries to confirm.
class FakeOwner : public ScanHost {
 public:
  struct Shard {
    Epoch epoch;
    Model data;
    bool deposed = false;
  };

  FakeOwner(sim::World& world, const std::string& name, const ClusterMap& map, const Settings& settings)
      : host(world.AddHost(name)),
        runtime(host.Boot()),
        peers(runtime, {{NodeIdOf(name), Incarnation{1}, MachineIdOf(name)}, "secret"}),
        participant(runtime, settings, peers, *this),
        coordinator(runtime, settings, peers, map, Role::kWrite),
        map_(map),
        listener_(*runtime.network().Listen({name, 1}, [this](auto stream) { peers.Accept(std::move(stream)); })) {
    peers.SetDirectory([&map](NodeId node) { return map.nodes.at(node).address; });
    peers.Serve<CallRoll>(
        [this](const Process&, CallRoll, Responder<CallRoll> respond) { respond(CallRoll::Reply{stamp}); });
  }

  void Serve(ShardId id, Shard shard, Epoch follows = {}) {
    const auto last = shards.find(id);
    if (last != shards.end()) Seal(id);
    if (last == shards.end() || last->second.epoch != follows) participant.ForgetKeys(id);
    participant.OnServing(id, shard.epoch, follows);
    shards[id] = std::move(shard);
  }

  void Seal(ShardId id) {
    shards.at(id).deposed = true;
    participant.OnSealed(id);
  }

  // `done` says whether it was committed.
  void Write(std::string key, std::optional<std::string> value, Callback<bool> done) {
    runtime.After(kCommitTime, [=, this, done = std::move(done)]() mutable { Commit(key, value, std::move(done)); });
  }

  void Read(ShardId shard, Query query, AnswerCallback done) override {
    if (!shards.contains(shard)) return done(Fail(Code::kMoved, "not here"));
    Answer answer = Ask(shards[shard].data, query);
    surveyed_keys += answer.rows.size();
    if (!query.one_per_tag || listing_time == Duration::zero()) return done(std::move(answer));
    runtime.After(listing_time, [done = std::move(done), answer]() mutable { done(answer); });
  }

  void Pin(ShardId shard, LogIndex, Query query, SnapshotCallback done) override {
    if (runtime.Now() < replays_until) {
      return runtime.After(replays_until - runtime.Now(),
                           [=, this, done = std::move(done)]() mutable { Pin(shard, 0, query, std::move(done)); });
    }
    if (!query.range) return done(nullptr);
    if (auto hook = std::exchange(before_pin, nullptr)) hook();
    if (!shards.contains(shard)) return done(Fail(Code::kMoved, "not here"));
    done(std::make_unique<Copy>(*this, shards[shard].data, std::move(query)));
  }

  LogIndex Announce(ShardId) override { return 0; }
  bool ReadsOnBackup(ShardId) override { return false; }
  bool InDoubt() override { return false; }
  std::vector<ShardId> OverdueShards() override { return {}; }

  void Confirm(std::vector<ShardEpoch> epochs, Callback<Result<>> done) override {
    if (auto hook = std::exchange(before_confirm, nullptr)) hook();
    for (const auto& [shard, epoch] : epochs) {
      if (!shards.at(shard).deposed) continue;
      Seal(shard);
      participant.ForgetKeys(shard);
      shards.erase(shard);
      return done(Fail(Code::kMoved, "the epoch has ended"));
    }
    done({});
  }

  std::vector<EpochWitness> WitnessesOf(const std::vector<ShardEpoch>&) override { return witnesses; }

  void ResumeCommits(ShardId shard) override {
    for (Task& write : std::exchange(held_[shard], {})) write();
  }

  std::shared_ptr<char> snapshots = std::make_shared<char>();  // Each has a copy.
  sim::Host& host;
  Runtime& runtime;
  Peers peers;
  ScanParticipant participant;
  ScanCoordinator coordinator;
  std::map<ShardId, Shard> shards;
  std::vector<EpochWitness> witnesses;
  uint64_t stamp = 1;  // As a witness.
  Task before_pin;
  Task before_confirm;
  Instant replays_until;
  size_t surveyed_keys = 0;
  Duration held_for{};
  bool takes_steps = true;  // Otherwise its snapshots give all their rows at once.
  Duration step_time{};
  Duration listing_time{};  // Of each page.
  uint64_t read_bytes = 0;
  std::optional<Error> next_step_fails;
  std::map<std::string, UnixMs> deadlines;  // That the rows of steps show.

 private:
  static constexpr Duration kCommitTime = 300us;

  void Commit(const std::string& key, const std::optional<std::string>& value, Callback<bool> done) {
    const ShardId id = ShardOf(SlotOf(key), map_.shards.size());
    if (!shards.contains(id) || shards[id].deposed) return done(false);
    std::string batch;
    AppendMutation(batch, {key, value}, kKiB);
    if (!participant.MayCommit(id, batch)) {
      held_[id].emplace_back([=, this, since = runtime.Now(), done = std::move(done)]() mutable {
        held_for += runtime.Now() - since;
        Commit(key, value, std::move(done));
      });
      return;
    }
    participant.OnCommitted(id, batch);
    value ? void(shards[id].data[key] = *value) : void(shards[id].data.erase(key));
    done(true);
  }

  class Copy : public ReadView {
   public:
    Copy(FakeOwner& owner, const Model& data, Query query)
        : owner_(owner), query_(std::move(query)), token_(owner.snapshots) {
      query_.bundles = false;  // A top's view gives its steps a row for each key.
      for (auto at = data.lower_bound(query_.range->start); at != data.end() && query_.range->Contains(at->first); ++at)
        rows_.Add(at->first, at->second);
    }

    void Read(AnswerCallback done) override { done(rows_.Ask(query_)); }

    void Step(StepSize size, AnswerCallback done) override {
      if (!owner_.takes_steps) return Read(std::move(done));
      if (auto error = std::exchange(owner_.next_step_fails, std::nullopt)) return done(Fail(*error));
      query_.step = size;
      Answer answer = rows_.Ask(query_).value();
      for (Row& row : answer.rows) {
        if (owner_.deadlines.contains(row.key)) row.expires_at = owner_.deadlines[row.key];
      }
      owner_.read_bytes += ReplyBytes(answer);
      if (!answer.rows.empty() && answer.rows.back().stops) {
        query_.range = RangeFrom(*query_.range, answer.rows.back().key, query_.reverse);
        query_.limit -= answer.rows.size() - 1;
      }
      if (owner_.step_time == Duration::zero()) return done(std::move(answer));
      owner_.runtime.After(owner_.step_time, [done = std::move(done), answer]() mutable { done(answer); });
    }

   private:
    FakeOwner& owner_;
    Query query_;
    Searchable rows_;
    std::shared_ptr<char> token_;
  };

  const ClusterMap& map_;
  std::unique_ptr<Listener> listener_;
  std::map<ShardId, std::vector<Task>> held_;
};

// Owners, and the map that they share.
class Cluster {
 public:
  Cluster(uint64_t seed, size_t shard_count, size_t owner_count = 3, const Settings& settings = {}) : world(seed) {
    map.shards.resize(shard_count);
    for (size_t i = 0; i < owner_count; ++i) {
      const std::string name = std::string(1 + i / 26, static_cast<char>('a' + i % 26));
      const Process self = owners.emplace_back(world, name, map, settings).peers.self();
      map.nodes[self.node] = {.process = self, .address = {name, 1}};
    }
    for (ShardId shard = 0; shard < shard_count; ++shard) {
      owner_of_.push_back(&owners[shard % owners.size()]);
      owner_of_[shard]->Serve(shard, {.epoch = {1}});
      Publish(shard);
    }
  }

  ShardId ShardOfKey(const std::string& key) const { return ShardOf(SlotOf(key), map.shards.size()); }
  FakeOwner& OwnerOf(const std::string& key) { return *owner_of_[ShardOfKey(key)]; }
  Model& DataOf(const std::string& key) { return OwnerOf(key).shards.at(ShardOfKey(key)).data; }

  // Neither the old owner nor the map hears of it yet.
  void Move(ShardId shard, FakeOwner& to) {
    FakeOwner::Shard moved = owner_of_[shard]->shards.at(shard);
    owner_of_[shard]->shards.at(shard).deposed = true;
    moved.deposed = false;
    const Epoch follows = std::exchange(moved.epoch, {moved.epoch.number + 1});
    to.Serve(shard, std::move(moved), follows);
    owner_of_[shard] = &to;
  }

  // The map tells of a move that has not happened yet.
  void Propose(ShardId shard, FakeOwner& to) {
    map.shards[shard].proposal = Proposal{.next = Placement{.members = {to.peers.self()}}};
    ++map.version;
  }

  void Publish(ShardId shard) {
    map.shards[shard].proposal.reset();
    map.shards[shard].active =
        Placement{.epoch = owner_of_[shard]->shards.at(shard).epoch, .members = {owner_of_[shard]->peers.self()}};
    ++map.version;
  }

  Result<Answer> Scan(const Query& query) {
    std::optional<Result<Answer>> answer;
    owners[0].coordinator.Gather(query, [&answer](Result<Answer> result) { answer = std::move(result); });
    EXPECT_TRUE(world.RunUntil([&answer] { return answer.has_value(); }, 10s));
    return answer.value();
  }

  // Has every owner fill its directory.
  void List() {
    EXPECT_TRUE(Scan({.range = KeyRange{}, .limit = 1}));
    world.RunFor(1s);
  }

  bool AnyPins() const {
    return std::ranges::any_of(owners, [](const FakeOwner& owner) { return owner.snapshots.use_count() > 1; });
  }

  sim::World world;
  ClusterMap map;
  std::deque<FakeOwner> owners;

 private:
  std::vector<FakeOwner*> owner_of_;
};

}  // namespace tercet::test
