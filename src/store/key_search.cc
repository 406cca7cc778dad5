#include "store/key_search.h"

#include "base/prefetch.h"
#include "store/filter.h"

namespace tercet {
namespace {

// The restart points end a block, and its count of references lies just after it.
void PrefetchEnd(std::string_view block) {
  const size_t tail = std::min(block.size(), 2 * kCacheLineBytes);
  PrefetchBytes(block.data() + block.size() - tail, tail + kCacheLineBytes * 3 / 2);
}

}  // namespace

bool KeySearch::Probe::Start() {
  BlockView view;
  if (!view.Open(block.view())) return false;
  search.Start(view, wanted->key);
  return true;
}

void KeySearch::Add(std::string_view key, size_t id, const Runs& runs, uint64_t newer) {
  // Only the oldest runs can be left out: one whose ceiling is low may hide a higher version in an older one.
  size_t count = runs.size();
  while (newer != 0 && count > 0 && runs[count - 1]->info().ceiling.IsBelow(newer, key)) --count;
  if (count == 0) return;
  wanted_.push_back({key, Hash(key), id, {runs.data(), count}});
  PrefetchLine(runs.data());
}

void KeySearch::Aim() {
  room_.clear();
  probes_.clear();
  for (Wanted& wanted : wanted_) {
    while (!wanted.runs.empty()) {
      const LocalRun& run = LocalRun::Of(*wanted.runs.front());
      wanted.runs = wanted.runs.subspan(1);
      if (!run.MayHold(wanted.hash)) continue;
      Probe& probe = room_.emplace_back();
      probe.wanted = &wanted;
      probe.run = &run;
      probes_.push_back(&probe);
      break;
    }
  }
}

Result<> KeySearch::SearchTogether(Probes probes) {
  for (Probe* probe : probes) {
    if (!probe->Start()) return probe->table().Malformed();
  }
  for (size_t left = probes.size(); left > 0;) {
    for (size_t i = 0; i < left;) {
      if (!probes[i]->search.Step()) return probes[i]->table().Malformed();
      probes[i]->search.ended() ? std::swap(probes[i], probes[--left]) : void(++i);
    }
  }
  return {};
}

Result<> KeySearch::FindPartitions() {
  for (Probe* probe : probes_) {
    Result<Bytes> root = probe->table().Root(allowance_);
    if (!root && !GiveUp(*probe)) return Fail(root.error());
    if (!root) continue;
    probe->block = std::move(*root);
    PrefetchEnd(probe->block.view());
  }
  DropLeft();
  if (auto searched = SearchTogether(probes_); !searched) return searched;
  for (Probe* probe : probes_) {
    std::string_view value = probe->search.entry().value;
    if (!probe->search.found()) {
      probe->wanted = nullptr;
    } else if (!TakeExtent(value, probe->place) || !TakeExtent(value, probe->filter)) {
      return probe->table().Malformed();
    }
  }
  DropLeft();
  return {};
}

bool KeySearch::GiveUp(Probe& probe) {
  Wanted& wanted = *std::exchange(probe.wanted, nullptr);
  wanted.runs = {};
  if (on_given_up_) on_given_up_(wanted.id);
  return allowance_.GoesOn() || on_given_up_;
}

void KeySearch::DropLeft() {
  probes_.erase(std::ranges::remove(probes_, nullptr, &Probe::wanted).begin(), probes_.end());
}

void KeySearch::Locate(const Probes& probes, FramePlace Probe::*block) {
  for (const Probe* probe : probes) probe->table().Prefetch(probe->*block);
  for (Probe* probe : probes) probe->cached = probe->table().Locate(probe->*block);
}

Result<> KeySearch::Filter() {
  Probes untested;
  for (Probe* probe : probes_) {
    if (probe->run->filter_bytes() == 0) untested.push_back(probe);
  }
  Locate(untested, &Probe::filter);
  for (const Probe* probe : untested) {
    if (!probe->cached.empty()) PrefetchFilter(probe->cached, probe->wanted->hash);
  }
  for (Probe* probe : untested) {
    const Table& table = probe->table();
    probe->guessed = probe->cached.empty() && probe->wanted->runs.empty();
    if (probe->guessed && table.ExpectsToFind()) continue;
    const Result<bool> may_hold = table.MayHold(probe->filter, probe->wanted->hash, allowance_);
    if (!may_hold && !GiveUp(*probe)) return Fail(may_hold.error());
    if (!may_hold.value_or(false)) probe->wanted = nullptr;
  }
  DropLeft();
  return {};
}

template <class OnEnded>
Result<> KeySearch::Descend(BlockKind kind, OnEnded on_ended) {
  // A parent holds its child's last key, so the child must have the place.
  const auto end = [&](Probe& probe) {
    Result<> ended = probe.search.found() ? on_ended(probe) : probe.table().Malformed();
    probe.block = {};
    return ended;
  };
  Locate(probes_, &Probe::place);
  for (const Probe* probe : probes_) {
    if (!probe->cached.empty()) PrefetchEnd(probe->cached);
  }
  Probes searching;
  Result<Bytes> block;
  std::pair<const LocalRun*, uint64_t> held;
  for (Probe* probe : probes_) {
    // The keys of one meter share blocks, which a full cache may not take.
    if (const std::pair place(probe->run, probe->place.offset); std::exchange(held, place) != place || !block) {
      block = Bytes();  // The next one can then have its memory, which is in the processor's cache.
      block = probe->table().Block(probe->place, kind, allowance_);
    }
    if (!block && !GiveUp(*probe)) return Fail(block.error());
    if (!block) continue;
    probe->block = *block;
    if (!probe->cached.empty()) {
      searching.push_back(probe);
      continue;
    }
    if (!probe->Start() || !probe->search.Finish()) return probe->table().Malformed();
    if (auto ended = end(*probe); !ended) return ended;
  }
  if (auto searched = SearchTogether(searching); !searched) return searched;
  for (Probe* probe : searching) {
    if (auto ended = end(*probe); !ended) return ended;
  }
  DropLeft();
  return {};
}

Result<> KeySearch::Search(OnFound on_found) {
  const auto follow = [](Probe& probe) -> Result<> {
    std::string_view value = probe.search.entry().value;
    if (!TakeExtent(value, probe.place)) return probe.table().Malformed();
    return {};
  };
  const auto report = [&](Probe& probe) {
    if (probe.guessed) probe.table().NoteFound(probe.search.exact());
    if (!probe.search.exact()) return Result<>();
    probe.wanted->runs = {};
    return on_found(probe.wanted->id, probe.search.entry().value, *probe.run);
  };
  for (const Wanted& wanted : wanted_) {
    for (const auto& run : wanted.runs) LocalRun::Of(*run).Prefetch();
  }
  for (const Wanted& wanted : wanted_) {
    for (const auto& run : wanted.runs) LocalRun::Of(*run).PrefetchMayHold(wanted.hash);
  }
  for (Aim(); !probes_.empty(); Aim()) {
    auto searched = FindPartitions()
                        .and_then([&] { return Filter(); })
                        .and_then([&] { return Descend(BlockKind::kIndex, follow); })
                        .and_then([&] { return Descend(BlockKind::kData, report); });
    if (!searched) return searched;
  }
  return {};
}

}  // namespace tercet
