#include "whole/harness/commit_checker.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <span>

#include "cluster/copies.h"

namespace tercet::whole {
namespace {

std::string RecordLabel(ShardId shard, Epoch epoch, LogIndex index) {
  return fmt::format("record {} of shard {} in epoch {}", index, shard, epoch.number);
}

}  // namespace

void CommitChecker::Abort(const std::string& breach) {
  fmt::print(stderr, "the checker of commits found that {}\n", breach);
  std::abort();
}

CommitChecker::Name CommitChecker::NameOf(const Record& record) {
  return {record.shard(), record.epoch(), record.index(), LoadRaw<RecordHeader>(record.bytes().data()).checksum};
}

void CommitChecker::OnDurable(const Site& site, uint64_t offset, std::string_view bytes) {
  const auto stamp = bytes.size() < kDiskSectorBytes ? std::nullopt : StampOf(bytes.data(), offset);
  if (!stamp || stamp->starts_chunk == 0) return;  // It is not a write to the log.
  RecordSink note = NoteCopiesAt(site);
  std::ignore = SegmentScanner(stamp->segment, offset + bytes.size(), offset).Scan(bytes, note);
}

void CommitChecker::OnStored(const Site& site, const std::string& path, std::string_view content) {
  RecordSink note = NoteCopiesAt(site);
  if (const auto segment = SegmentNamed(path.substr(path.find('/') + 1)))
    std::ignore = ScanSegment(*segment, Bytes(nullptr, content), note);
}

RecordSink CommitChecker::NoteCopiesAt(const Site& site) {
  return [this, site](Location, const Record& record) {
    Copies& copies = copies_[NameOf(record)];
    if (!copies.first) copies.first = site;
    copies.two_machines |= copies.first->machine != site.machine;
    copies.two_zones |= copies.first->zone != site.zone;
    if (record.kind() == RecordKind::kOpen)
      shards_[record.shard()][record.epoch()].opening = Decode<Opening>(record.body()).value();
    return true;
  };
}

void CommitChecker::OnCommit(std::string_view bytes) {
  const Record record = Record::Parse(Bytes(nullptr, bytes)).value();
  auto& epochs = shards_[record.shard()];
  EpochLog& log = epochs[record.epoch()];
  if (!log.opening) {
    return on_breach(RecordLabel(record.shard(), record.epoch(), record.index()) +
                     " committed though no disk has the epoch's opening");
  }
  CheckCopies(record, *log.opening);
  const bool first = std::exchange(log.last_commit, record.index()) == 0;
  if (first) CheckTail(record.shard(), *log.opening);
  if (forks_excused_) return;
  // An owner may still hear of a commit after its successor has begun to serve.
  for (auto other = first ? epochs.begin() : epochs.upper_bound(record.epoch()); other != epochs.end(); ++other) {
    if (other->second.last_commit == 0) continue;
    if (other->first < record.epoch()) CheckSuccession(record.shard(), other->second, log);
    if (other->first > record.epoch()) CheckSuccession(record.shard(), log, other->second);
  }
}

void CommitChecker::CheckCopies(const Record& record, const Opening& opening) {
  const Copies& copies = copies_[NameOf(record)];
  const bool in_zones = SpanTwoZones(opening.placement.members) && copies.first && !copies.first->zone.empty();
  if (copies.two_machines && (copies.two_zones || !in_zones || zones_excused_)) return;
  on_breach(fmt::format("{} committed before two {} had synced it",
                        RecordLabel(record.shard(), record.epoch(), record.index()),
                        copies.two_machines ? "zones" : "machines"));
}

// An epoch's first commit also commits what it took over. Two machines synced all up to the last commit of each span.
void CommitChecker::CheckTail(ShardId shard, const Opening& opening) {
  const Lineage& lineage = opening.lineage;
  for (const Span& span : std::span(lineage.spans).first(lineage.spans.size() - 1)) {
    if (!shards_[shard][span.epoch].opening) continue;  // It is lost, or came on a disk of another cluster.
    const LogIndex checked = std::max(shards_[shard][span.epoch].last_commit, opening.checkpoint.covered);
    for (LogIndex index = std::max(span.first, checked + 1); index <= lineage.SpanEnd(span.first); ++index) {
      const auto last = copies_.upper_bound({shard, span.epoch, index, UINT32_MAX});
      const auto on_two = [](const auto& entry) { return entry.second.two_machines; };
      if (std::any_of(copies_.lower_bound({shard, span.epoch, index, 0}), last, on_two)) continue;
      return on_breach(fmt::format("epoch {} took over {} before two machines had synced it",
                                   opening.placement.epoch.number, RecordLabel(shard, span.epoch, index)));
    }
  }
}

// An epoch's records have no gaps, so its last commit speaks for the others. A lineage tells only of uncovered records.
void CommitChecker::CheckSuccession(ShardId shard, const EpochLog& earlier, const EpochLog& later) {
  const Epoch epoch = earlier.opening->placement.epoch;
  const Opening& next = *later.opening;
  // A new shard whose log has only its open and active records has nothing to lose. No disk says yet that it has begun.
  if (earlier.opening->index() == 1 && earlier.last_commit == 2 && next.index() == 1) return;
  if (next.checkpoint.salvaged > epoch || earlier.last_commit <= next.checkpoint.covered) return;
  if (next.lineage.Includes(epoch, earlier.last_commit)) return;
  on_breach(fmt::format("{} committed, and epoch {} serves without it", RecordLabel(shard, epoch, earlier.last_commit),
                        next.placement.epoch.number));
}

}  // namespace tercet::whole
