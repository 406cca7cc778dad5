#include "deep/holder/proposer.h"

#include <algorithm>
#include <ranges>

#include "cluster/copies.h"
#include "deep/common/install_check.h"

namespace tercet::deep {
namespace {

constexpr Duration kInstallTimeout = 1s;
constexpr Duration kRoomStaleAfter = 5s;

}  // namespace

Proposer::Proposer(HolderParts& parts, ShardId shard, const Manifest& committed)
    : parts_(parts), shard_(shard), committed_(committed) {}

void Proposer::BeginEpoch(Placement placement) {
  life_.Reset();
  placement_ = std::move(placement);
  sequence_ = 0;
  targets_.clear();
  for (const Process& holder : placement_.Holders()) {
    if (holder == parts_.peers.self()) continue;
    const bool seconds = AreTwoCopies(parts_.peers.self(), holder, placement_.Holders());
    targets_.push_back({.process = holder, .seconds = seconds, .has_all = true});
  }
  for (Job& job : std::exchange(jobs_, {})) {
    if (job.edit.IsHandOff()) continue;
    parts_.runtime.Count("deep.merges_carried_over");
    Add(std::move(job.edit));
  }
}

void Proposer::Add(Edit edit) {
  TERCET_CHECK(std::ranges::none_of(edit.inputs, [this](FileId input) { return HasInput(input); }));
  TERCET_CHECK(!edit.IsHandOff() || hand_off() == nullptr);
  jobs_.push_back({.edit = std::move(edit), .staged_from = NextStage()});
}

void Proposer::Withdraw(Function<bool(const Edit&)> unwanted) {
  if (jobs_.remove_if([&](const Job& job) { return !job.proposed && unwanted(job.edit); }) == 0) return;
  parts_.runtime.Count("deep.edits_withdrawn");
  NextStage();
}

void Proposer::Settle() {
  const size_t settled = jobs_.remove_if([this](const Job& job) {
    if (!Settled(committed_, job.edit)) return false;
    if (job.edit.output ? HasRun(committed_, job.edit.output->table.id) : job.proposed) CountInstalled(job.edit);
    return true;
  });
  if (settled > 0) NextStage();
}

void Proposer::CountAllRefused() {
  for (Job& job : jobs_) CountRefused(job);
}

void Proposer::Advance() {
  SendStages();
  for (Job& job : jobs_) {
    if (job.accepted || (!job.copy && !job.edit.new_files.empty())) continue;
    const bool patient = job.refused || parts_.peers.Suspected(placement_.owner().node);
    if (job.resend.Due(parts_.runtime.Now(), patient)) Propose(job);
  }
}

void Proposer::OnStaged(const Process& from, const Staged& staged) {
  const auto target = std::ranges::find(targets_, from, &Target::process);
  if (staged.epoch != placement_.epoch || target == targets_.end()) return;
  if (staged.stale) {
    target->stale = true;
    CountAllRefused();
    return;
  }
  const std::set<FileId> synced(staged.synced.begin(), staged.synced.end());
  bool has_all = true;
  for (Job& job : jobs_) {
    // An answer to an earlier Stage may speak of a copy that was un-staged, and deleted, before this job began.
    const bool has_files =
        staged.sequence >= job.staged_from &&
        std::ranges::all_of(job.edit.new_files, [&](const auto& f) { return synced.contains(f.id); });
    has_all = has_all && has_files;
    if (has_files && !job.copy && target->seconds) job.copy = from;
  }
  if (staged.sequence == sequence_) {
    target->heard_sequence = sequence_;
    target->has_all = has_all;
    target->refuses_merges = staged.refuses_merges;
    if (staged.room) target->room = staged.room;
    target->room_told_at = parts_.runtime.Now();
  }
  Advance();
}

bool Proposer::idle() const {
  return jobs_.empty() && std::ranges::all_of(targets_, [this](const Target& target) {
           return target.stale || target.heard_sequence == sequence_;
         });
}

const RunInfo* Proposer::hand_off() const {
  for (const Job& job : jobs_) {
    if (job.edit.IsHandOff() && job.edit.output) return &*job.edit.output;
  }
  return nullptr;
}

uint64_t Proposer::second_room_bytes() const {
  std::optional<uint64_t> most;
  for (const Target& target : targets_ | std::views::filter(&Target::seconds)) {
    if (!target.room || parts_.runtime.Now() - target.room_told_at > kRoomStaleAfter) continue;
    most = std::max(most.value_or(0), target.room->free_bytes);
  }
  return most.value_or(UINT64_MAX);
}

uint64_t Proposer::least_spare_bytes(Duration told_within) const {
  uint64_t least = parts_.room.lasting_spare_bytes();
  for (const Target& target : targets_) {
    if (target.room && parts_.runtime.Now() - target.room_told_at <= std::max(told_within, kRoomStaleAfter))
      least = std::min(least, target.room->spare_bytes);
  }
  return least;
}

bool Proposer::merges_refused() const {
  const auto refuses = [this](const Target& each) { return each.refuses_merges && each.heard_sequence == sequence_; };
  auto seconds = targets_ | std::views::filter(&Target::seconds);
  return std::ranges::any_of(seconds, refuses) && std::ranges::all_of(seconds, [&](const Target& target) {
           return refuses(target) || parts_.peers.Suspected(target.process.node);
         });
}

bool Proposer::HasInput(FileId table) const {
  return std::ranges::any_of(jobs_, [table](const Job& job) { return Contains(job.edit.inputs, table); });
}

void Proposer::AddFilesTo(std::vector<FileInfo>& files) const {
  for (const Job& job : jobs_) std::ranges::copy(job.edit.new_files, std::back_inserter(files));
}

uint64_t Proposer::NextStage() {
  for (Target& target : targets_) target.resend.Reset();
  return ++sequence_;
}

void Proposer::SendStages() {
  for (Target& target : targets_) {
    const bool heard = target.heard_sequence == sequence_;
    if ((heard && target.has_all) || (target.stale && jobs_.empty())) continue;
    const bool patient = target.stale || parts_.peers.Suspected(target.process.node);
    if (!target.resend.Due(parts_.runtime.Now(), patient)) continue;
    Stage stage{shard_, placement_.epoch, sequence_, committed_.version, {}};
    for (const Job& job : jobs_) {
      if (job.edit.new_files.empty()) continue;
      const std::map<FileId, ValueGuide> guides = ValueGuide::AllOf(*job.edit.output);
      for (const FileInfo& file : job.edit.new_files) {
        stage.files.push_back(file);
        if (const auto guide = guides.find(file.id); guide != guides.end()) stage.guides.push_back(guide->second);
      }
    }
    if (const RunInfo* run = hand_off()) {
      stage.hand_off_need = NeedOf(committed_, *run);
      for (const FileInfo& file : run->Files()) stage.hand_off_files.push_back(file.id);
    }
    parts_.peers.Send(target.process.node, stage);
  }
}

void Proposer::Propose(Job& job) {
  if (parts_.runtime.Chaos("deep.propose_late")) return;
  TERCET_CHECK(job.edit.new_files.empty() || (job.copy && placement_.HasHolder(*job.copy)));
  job.proposed = true;
  Install install{shard_, placement_.epoch, job.edit, {parts_.peers.self()}};
  if (job.copy) install.synced_by.push_back(*job.copy);
  parts_.peers.Call(placement_.owner().node, install, kInstallTimeout,
                    life_.Bind([this, name = job.staged_from](const Result<Verdict>& verdict) {
                      const auto found = std::ranges::find(jobs_, name, &Job::staged_from);
                      if (!verdict || found == jobs_.end()) return;
                      found->accepted |= *verdict == Verdict::kAccepted || *verdict == Verdict::kDuplicate;
                      if (!found->accepted) CountRefused(*found);
                    }));
}

void Proposer::CountRefused(Job& job) {
  if (!std::exchange(job.refused, true)) ++parts_.totals.installs_refused;
}

void Proposer::CountInstalled(const Edit& edit) {
  DeepLoad& totals = parts_.totals;
  ++(edit.IsHandOff() ? totals.hand_offs_installed : totals.merges_installed);
  uint64_t& bytes = edit.IsHandOff() ? totals.hand_off_bytes : totals.merged_bytes;
  for (const FileInfo& file : edit.new_files) {
    bytes += file.bytes;
    const char* merged = file == edit.output->table ? "deep.merged_table_bytes" : "deep.moved_value_bytes";
    parts_.runtime.Count(edit.IsHandOff() ? "deep.handed_over_bytes" : merged, file.bytes);
  }
}

}  // namespace tercet::deep
