#include "store/key_search.h"

#include "store/filter.h"

namespace tercet {

Result<> KeySearch::FindPartitions(const Table& table) {
  const auto root = table.Root(allowance_);
  if (!root) return Fail(root.error());
  BlockView view;
  if (!view.Open(root->view())) return table.Malformed();
  probes_.clear();
  for (Wanted& wanted : wanted_) {
    BlockSearch search;
    search.Start(view, wanted.key);
    if (!search.Finish()) return table.Malformed();
    if (!search.found()) continue;
    Probe& probe = probes_.emplace_back();
    probe.wanted = &wanted;
    std::string_view value = search.entry().value;
    if (!TakeExtent(value, probe.place) || !TakeExtent(value, probe.filter)) return table.Malformed();
    PrefetchFilter(table.Prefetch(probe.filter), wanted.hash);
  }
  return {};
}

Result<> KeySearch::Filter(const Table& table) {
  size_t kept = 0;
  for (const Probe& probe : probes_) {
    const auto filter = table.Block(probe.filter, BlockKind::kFilter, allowance_);
    if (!filter) return Fail(filter.error());
    if (!IsFilter(filter->view())) return table.Malformed();
    if (!FilterMayHold(filter->view(), probe.wanted->hash)) continue;
    probes_[kept].wanted = probe.wanted;
    probes_[kept++].place = probe.place;
  }
  probes_.resize(kept);
  return {};
}

template <class OnEnded>
Result<> KeySearch::Descend(const Table& table, BlockKind kind, OnEnded on_ended) {
  // A parent holds its child's last key, so the child must have the place.
  const auto end = [&](Probe& probe) {
    Result<> ended = probe.search.found() ? on_ended(probe) : table.Malformed();
    probe.block = {};
    return ended;
  };
  for (Probe& probe : probes_) probe.cached = !table.Prefetch(probe.place).empty();
  boost::container::static_vector<Probe*, kMostKeys> searching;
  Result<Bytes> block;
  std::optional<uint64_t> offset;
  for (Probe& probe : probes_) {
    // The keys of one meter share blocks, which a full cache may not take.
    if (probe.place.offset != offset) block = table.Block(probe.place, kind, allowance_);
    if (!block) return Fail(block.error());
    offset = probe.place.offset;
    probe.block = *block;
    BlockView view;
    if (!view.Open(probe.block.view())) return table.Malformed();
    probe.search.Start(view, probe.wanted->key);
    if (probe.cached) {
      searching.push_back(&probe);
      continue;
    }
    // A block that was just read is in the processor's cache, and a later one can have the same memory.
    if (!probe.search.Finish()) return table.Malformed();
    if (auto ended = end(probe); !ended) return ended;
  }
  for (size_t left = searching.size(); left > 0;) {
    for (size_t i = 0; i < left;) {
      if (!searching[i]->search.Step()) return table.Malformed();
      searching[i]->search.ended() ? std::swap(searching[i], searching[--left]) : void(++i);
    }
  }
  for (Probe* probe : searching) {
    if (auto ended = end(*probe); !ended) return ended;
  }
  return {};
}

Result<> KeySearch::SearchIn(const Table& table, OnFound on_found) {
  if (auto filtered = FindPartitions(table).and_then([&] { return Filter(table); }); !filtered) return filtered;
  if (probes_.empty()) return {};
  const auto follow = [&](Probe& probe) -> Result<> {
    std::string_view value = probe.search.entry().value;
    if (!TakeExtent(value, probe.place)) return table.Malformed();
    return {};
  };
  const auto report = [&](Probe& probe) {
    probe.wanted->found = probe.search.exact();
    return probe.wanted->found ? on_found(probe.wanted->id, probe.search.entry().value) : Result<>();
  };
  auto searched =
      Descend(table, BlockKind::kIndex, follow).and_then([&] { return Descend(table, BlockKind::kData, report); });
  wanted_.erase(std::ranges::remove_if(wanted_, &Wanted::found).begin(), wanted_.end());
  return searched;
}

}  // namespace tercet
