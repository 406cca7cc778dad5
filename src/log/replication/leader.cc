#include "log/replication/leader.h"

#include <algorithm>
#include <span>

#include "base/check.h"
#include "cluster/copies.h"

namespace tercet {
namespace {

constexpr Duration kSpentIsToldEvery = 1s;     // At least.
constexpr Duration kFilesAreFoundWithin = 2s;  // If a holder has them.
constexpr Duration kLaggingAfter = 3s;
// Followers that are silent, or only slow to become complete or readable, are asked on every so many ticks.
constexpr uint64_t kSlowTicks = 8;

}  // namespace

Leader::Leader(LogContext& context, Sequencer& sequencer, ShardId shard, Opening opening, Hooks hooks)
    : context_(context),
      sequencer_(sequencer),
      progress_(context.tracks[shard]),
      lead_(context.tracks[shard].lead),
      shard_(shard),
      epoch_(opening.placement.epoch),
      hooks_(std::move(hooks)),
      replica_set_(sequencer.ReplicaSetOf(opening.placement)),
      checkpoint_(opening.checkpoint),
      opening_(std::move(opening)),
      open_record_(Record::Finish(Record::Draft(Encode(opening_)), shard, RecordKind::kOpen, epoch_, opening_.index())),
      ask_members_(context.runtime, [this] { AskMembers(); }),
      announce_(context.runtime, [this] {
        for (const Peer& peer : std::span(peers_).subspan(1)) SendPosition(peer);
      }) {
  const Instant now = context.runtime.Now();
  for (const Process& member : placement().members)
    peers_.push_back({.process = member, .votes = true, .goal_set = now});
  for (const Process& backup : placement().backups) {
    if (!placement().HasMember(backup)) peers_.push_back({.process = backup});
  }
  for (Peer& peer : std::span(peers_).subspan(1)) {
    peer.queue = &context_.outbox.To(peer.process.node);
    if (peer.votes && peer.queue == replica_set_->partner) partner_ = peer.process;
  }
  TERCET_CHECK(progress_.part == LogProgress::Part::kOwner && progress_.epoch == epoch_ && lead_.leader == nullptr);
  lead_ = {.leader = this,
           .replica_set = replica_set_.get(),
           .covered = checkpoint_.covered,
           .sent_to_spare = opening_.index()};
}

void Leader::Start() {
  Append append = AppendFor(peers_.front());
  append.wants_ack = true;
  hooks_.offer(open_record_);
  hooks_.deliver(append, &open_record_);
  for (const Peer& peer : std::span(peers_).subspan(1)) SendOpening(peer);
}

void Leader::Stop() {
  for (const Uncommitted* entry = lead_.oldest; entry != nullptr; entry = entry->next) hooks_.offer(*entry->record);
  sequencer_.Disperse(shard_);
  lead_.leader = nullptr;
}

// A follower would fetch a record that it hears of and has not been sent.
Append Leader::AppendFor(const Peer& peer) const {
  LogIndex sent = last();
  if (!peer.votes) sent = std::max(commit(), opening_.index());
  if (!is_self(peer) && peer.queue == replica_set_->spare) sent = lead_.sent_to_spare;
  return {.shard = shard_, .epoch = epoch_, .last = sent, .commit = commit(), .covered = covered(), .files = files_};
}

void Leader::SendOpening(const Peer& peer) {
  Append append = AppendFor(peer);
  append.wants_ack = true;
  append.record = open_record_.bytes();
  context_.outbox.Send(*peer.queue, std::move(append), Outbox::Priority::kNow);
}

void Leader::SendPosition(const Peer& peer, bool wants_ack) {
  Append append = AppendFor(peer);
  append.round = confirmations_.begun();
  append.answered = peer.answered;
  append.wants_ack = wants_ack;
  context_.outbox.Send(*peer.queue, std::move(append), Outbox::Priority::kNow);
}

void Leader::Activate() {
  if (last() == opening_.index())
    sequencer_.Append(Record::Finish(Record::Draft(), shard_, RecordKind::kActive, epoch_, last() + 1));
}

LogIndex Leader::AppendWrites(std::string_view batch, bool pack) {
  return sequencer_.AppendWrites(shard_, batch, pack).index();
}

void Leader::AppendInstall(Checkpoint checkpoint) {
  TERCET_CHECK(serving());
  checkpoint.salvaged = opening_.checkpoint.salvaged;
  checkpoint.cuts = opening_.checkpoint.cuts;
  sequencer_.Append(
      Record::Finish(Record::Draft(Encode(checkpoint)), shard_, RecordKind::kInstall, epoch_, last() + 1));
  checkpoint_ = std::move(checkpoint);
}

void Leader::Confirm(Task task) {
  confirmations_.Wait(std::move(task));
  confirmations_.Begin();
  // The stamps of one process only rise.
  if (partner_stamp_ == 0 || partner_stamp_ < context_.echoes.StampOf(partner_)) return ask_members_.Request();
  context_.echoes.Await(partner_.node, {shard_, epoch_, confirmations_.begun()});
}

// After any change of the partner's epochs, only the shard's own question shows whether this one stands.
void Leader::OnEcho(uint64_t round, const Process& from, uint64_t stamp) {
  if (!IsConfirmedBy({from, stamp})) return OnEchoOverdue(round);
  if (Leased()) FinishRound(round);
}

void Leader::OnEchoOverdue(uint64_t round) {
  if (confirmations_.Awaits(round)) ask_members_.Request();
}

void Leader::FinishRound(uint64_t round) {
  context_.echoes.OnConfirmed(shard_, round);
  confirmations_.Finish(round);
}

void Leader::AskMembers() {
  context_.runtime.Count("log.confirmed_by_shard");
  for (const Peer& peer : peers_) {
    if (peer.votes && !is_self(peer)) SendPosition(peer);
  }
}

void Leader::Announce() { announce_.Request(); }

void Leader::NoteFilesFound() {
  files_ = DeepFiles::kFound;
  hooks_.deliver(AppendFor(peers_.front()), nullptr);
}

void Leader::OnAck(const Process& from, const Ack& ack) {
  const auto found = std::ranges::find(peers_, from, &Peer::process);
  if (found == peers_.end()) return;
  Peer& peer = *found;
  peer.joined = true;
  if (from == partner_) partner_stamp_ = std::max(partner_stamp_, ack.stamp);
  peer.ack.commit = std::max(peer.ack.commit, ack.commit);
  peer.ack.complete = ack.complete;
  peer.ack.readable = ack.readable;
  peer.ack.fetching = ack.fetching;
  peer.ack.spent = ack.spent;
  peer.ack.awaits_files = ack.awaits_files;
  const auto has_room = [this](size_t i) -> LogIndex { return peers_[i].ack.spent ? 0 : 1; };
  if (ack.spent && HeldTwice(placement().members, has_room) == 0) {
    context_.members_spent_until = members_spent_until_ = context_.runtime.Now() + kSpentIsToldEvery;
  }
  if (const Instant now = context_.runtime.Now(); ack.cramped && now - began_ >= kFilesAreFoundWithin)
    context_.members_spent_until = cramped_until_ = now + kSpentIsToldEvery;
  if (ack.most_debt_bytes != 0) most_debt_bytes_ = std::min(most_debt_bytes_, ack.most_debt_bytes);

  sequencer_.Count(shard_, from, ack.held);
  NoteIfOpened();
  sequencer_.CommitRipe();
  if ((confirmations_.idle() && ack.asked <= peer.answered) || !Leased()) return;
  if (peer.votes && !is_self(peer)) FinishRound(ack.round);
  if (ack.asked > peer.answered && serving()) {
    if (peer.votes) {
      // It was not sealed when it asked, and this node is not now. That is the confirmation.
      Answer(peer, ack.asked);
    } else if (ack.asked > std::exchange(peer.ack.asked, std::max(peer.ack.asked, ack.asked))) {
      Confirm([this, &peer, question = ack.asked] { Answer(peer, question); });
    }
  }
}

void Leader::Answer(Peer& peer, uint64_t question) {
  if (commit() < answers_after_) {
    peer.put_off[answers_after_] = std::max(peer.put_off[answers_after_], question);
    return;
  }
  peer.answered = std::max(peer.answered, question);
  SendPosition(peer);
}

void Leader::NoteIfOpened() {
  if (opened_ || lead_.on_two < opening_.index()) return;
  opened_ = true;
  hooks_.on_opened();
}

void Leader::AdvanceCommit() { sequencer_.Commit(shard_); }

void Leader::OnCommitted(const Record& record) {
  TERCET_CHECK(opened_);
  if (record.kind() != RecordKind::kWrites) Announce();
  hooks_.offer(record);
  hooks_.deliver(AppendFor(peers_.front()), nullptr);
}

void Leader::RestoreUncommitted() {
  for (const Uncommitted* entry = lead_.oldest; entry != nullptr; entry = entry->next)
    context_.store.Add(*entry->record);
}

void Leader::Tick() {
  for (Peer& peer : peers_) {
    while (!peer.put_off.empty() && peer.put_off.begin()->first <= commit()) {
      peer.answered = std::max(peer.answered, peer.put_off.extract(peer.put_off.begin()).mapped());
      SendPosition(peer);
    }
  }
  AdvanceCommit();  // The lease may have been renewed.
  const bool slow_tick = ++ticks_ % kSlowTicks == 0;
  // While records flow, each carries the commit position and shows up any gap.
  const bool quiet = std::exchange(last_at_tick_, last()) == last();
  const bool unconfirmed = confirmations_.Awaits(std::exchange(round_at_tick_, confirmations_.begun()));
  const Instant now = context_.runtime.Now();
  for (Peer& peer : peers_) {
    if (HeldBy(peer) >= peer.goal) {
      peer.goal = commit();
      peer.goal_set = now;
    }
    if (is_self(peer) || (!slow_tick && context_.peers.Suspected(peer.process.node))) continue;
    const bool behind =
        (quiet && peer.ack.commit < commit()) || (peer.votes && ((quiet && HeldBy(peer) < last()) || unconfirmed));
    const bool unready =
        (peer.votes && !peer.ack.complete) || (placement().HasBackup(peer.process) && !peer.ack.readable);
    if (!peer.joined) {
      // It carries a manifest, and repeats must not pile up on a slow link.
      if (context_.peers.Backlog(peer.process.node) == 0) SendOpening(peer);
    } else if (behind || (unready && slow_tick) || (peer.ack.awaits_files && files_found())) {
      SendPosition(peer, true);
    }
  }
}

bool Leader::HasEarlierLog(const Peer& peer) const { return peer.ack.complete && HeldBy(peer) >= opening_.index(); }

bool Leader::Carries(LogIndex index) const {
  return std::ranges::any_of(peers_, [&](const Peer& peer) {
    return peer.votes && context_.outbox.detours().Carries(peer.process.node, shard_, epoch_, index);
  });
}

bool Leader::copied() const {
  return serving() &&
         std::ranges::all_of(peers_, [this](const Peer& peer) { return !peer.votes || HasEarlierLog(peer); });
}

std::vector<NodeId> Leader::Readers() const {
  std::vector<NodeId> readers;
  for (const Peer& peer : peers_) {
    if (peer.ack.readable) readers.push_back(peer.process.node);
  }
  return readers;
}

void Leader::Describe(ShardReport& report) const {
  report.log_copied = copied();
  report.readers = Readers();
  Gaps& gaps = report.gaps.emplace().log;
  const Instant now = context_.runtime.Now();
  for (const Peer& peer : peers_) {
    report.copying_tail |=
        !opened_ && !is_self(peer) && peer.ack.fetching && !context_.peers.Suspected(peer.process.node);
    if (!peer.votes) continue;
    const bool lagging = HeldBy(peer) < peer.goal && now - peer.goal_set > kLaggingAfter;
    if (lagging) report.lagging.push_back(peer.process.node);
    if (lagging || !HasEarlierLog(peer)) {
      gaps.lacking.push_back(peer.process.node);
    } else if (HeldBy(peer) < commit()) {
      gaps.trailing.push_back(peer.process.node);
    }
  }
}

}  // namespace tercet
