#include "log/wal/given_up.h"

#include <fmt/core.h>

#include <algorithm>

#include "log/wal/loss_note.h"
#include "runtime/set_aside.h"

namespace tercet {
namespace {

std::string DescribeLoss(ShardId shard, const CommitPoint& commit, const CommitPoint& kept, size_t doubtful) {
  const std::string finding = kept < commit
                                  ? fmt::format(
                                        "has lost writes that were acknowledged. This node saw it commit up to record "
                                        "{} of epoch {}, so the disk of another member must have gone back",
                                        commit.index, commit.epoch.number)
                                  : fmt::format(
                                        "may have lost writes. This node has {} records that the shard lacks. They "
                                        "were never acknowledged, unless the disk of another member has gone back",
                                        doubtful);
  return fmt::format(
      "shard {} {}. It went on from record {} of epoch {}. What this node has of those writes is set aside in its "
      "folder {}/",
      shard, finding, kept.index, kept.epoch.number, kSetAsideFolder);
}

}  // namespace

GivenUp::GivenUp(const Known& known, const Lineage& lineage, const std::vector<SalvageCut>& cuts)
    : known_(known), lineage_(lineage) {
  const auto cut = std::ranges::find_if(cuts, [&](const SalvageCut& each) { return known.commit.epoch < each.by; });
  if (cut == cuts.end()) return;
  kept_ = cut->kept;
  missed_cut_ = known.salvaged < cuts.back().by;
  // An earlier cut may have dropped off the list, and nothing then says what that one kept.
  may_have_missed_more_ = cuts.size() >= kMostCuts && cut == cuts.begin();
}

bool GivenUp::Count(Epoch epoch, LogIndex index) {
  if (lineage_.Includes(epoch, index) || (epoch == kept_.epoch && index <= kept_.index)) return false;
  if (epoch < kept_.epoch && NoLeapBetween(index, kept_.index)) return false;  // In the deep files, or uncommitted.
  const bool unacknowledged = epoch == known_.last_commit.epoch && index > known_.last_commit.index;
  if (!unacknowledged && (epoch >= kept_.epoch || may_have_missed_more_)) ++doubtful_;
  ++count_;
  return true;
}

void GivenUp::Report(Runtime& runtime, ShardId shard) const {
  if (const bool certain = kept_ < known_.commit; missed_cut_ && (certain || doubtful_ > 0)) {
    runtime.Count(certain ? "log.lost_commits" : "log.doubtful_records");
    RaiseAlarm(runtime, shard, DescribeLoss(shard, known_.commit, kept_, doubtful_));
  }
  if (count_ == 0) return;
  runtime.Count("log.records_set_aside", count_);
  runtime.Log(Severity::kWarning, fmt::format("shard {}: a salvage went on without {} log records that this node has. "
                                              "They may be the only copy, and are set aside in its folder {}/",
                                              shard, count_, kSetAsideFolder));
}

}  // namespace tercet
