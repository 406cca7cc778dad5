#include "log/epoch/salvage_mark.h"

#include <algorithm>

#include "cluster/salvage_rank.h"

namespace tercet {
namespace {

void NoteCut(Opening& opening) {
  std::vector<SalvageCut>& cuts = opening.checkpoint.cuts;
  if (cuts.size() >= kMostCuts) cuts.erase(cuts.begin());
  const LogIndex last = opening.index() - 1;
  cuts.push_back({opening.placement.epoch, {opening.lineage.At(last).epoch, last}});
}

}  // namespace

bool MarkIfSalvaged(Opening& opening, Waiver waiver) {
  const Epoch epoch = opening.placement.epoch;
  std::vector<Span>& spans = opening.lineage.spans;
  if (waiver == Waiver::kNone) {
    if (opening.checkpoint.salvaged != Epoch{} || opening.index() < kSalvageLeap) return false;
  } else {
    if (waiver != Waiver::kLoss) NoteCut(opening);
    if (opening.resumes_at() == opening.index()) {
      spans.insert(spans.end() - 1, Span{Epoch{}, opening.index(), {}});
      spans.back().first = LeapFrom(spans.back().first);
    }
    spans.back().first = std::max(spans.back().first, LeastIndexOfSalvage(epoch));
  }
  opening.checkpoint.salvaged = epoch;
  return true;
}

}  // namespace tercet
