#include "resp/connection/known_gateways.h"

#include <algorithm>

#include "base/codec.h"
#include "runtime/small_file.h"

namespace tercet::resp::link {
namespace {

constexpr const char* kGatewaysFolder = "node";
constexpr const char* kGatewaysFile = "gateways";
constexpr uint32_t kGatewaysVersion = 1;
constexpr size_t kLongestHost = 255;

}  // namespace

KnownGateways::Saved KnownGateways::Read(Disk& disk) {
  return ReadSmallFile(disk, kGatewaysFolder, kGatewaysFile, kGatewaysVersion)
      .and_then([](const Bytes& bytes) { return Decode<Saved>(bytes); })
      .value_or(Saved());
}

void KnownGateways::Note(Presence presence, uint64_t roll_call_heard) {
  if (presence.reach.host.size() > kLongestHost) return;
  if (!entries_.contains(presence.gateway)) MakeRoom();
  Entry& entry = entries_[presence.gateway];
  entry.heard = runtime_.Now();
  entry.answered = std::max(entry.answered, roll_call_heard);
  entry.fenced = false;
  // The processes of one run differ in this, and each of their hails would be saved.
  if (entry.presence.gateway == presence.gateway) presence.follows = entry.presence.follows;
  // Hails on other links may be older than the last word.
  if (!entry.presence.stopped && entry.presence != presence) {
    entry.presence = presence;
    changed_ = true;
    if (presence.cleared) Settle(entry);
  }
  SyncFile();
}

void KnownGateways::MakeRoom() {
  const auto stopped = [](const auto& each) { return each.second.presence.stopped; };
  const bool many_stopped = static_cast<size_t>(std::ranges::count_if(entries_, stopped)) >= kMostStopped;
  if (!many_stopped && entries_.size() < kMost) return;
  entries_.erase(std::ranges::min_element(
      entries_, {}, [&](const auto& each) { return std::pair(many_stopped && !stopped(each), each.second.heard); }));
}

void KnownGateways::Settle(const Entry& heir) {
  for (auto& [gateway, entry] : entries_)
    entry.fenced |= heir.presence.MayFollow(entry.presence) && entry.answered < heir.called;
  std::erase_if(entries_, [&heir](const auto& each) {
    const Presence& other = each.second.presence;
    return !other.stopped && other.gateway < heir.presence.gateway && heir.presence.StandsInFor(other);
  });
}

std::optional<Sightings> KnownGateways::Ask(const Presence& asker) {
  const auto own = entries_.find(asker.gateway);
  if (own == entries_.end() || file_ < FileState::kIdle) return std::nullopt;
  uint64_t& called = own->second.called;
  Sightings sightings;
  for (const auto& [gateway, entry] : entries_) {
    if (gateway == asker.gateway || !asker.MayFollow(entry.presence)) continue;
    const bool stopped = entry.presence.stopped;
    if (called == 0 && !stopped) called = ++roll_call_;
    sightings.gateways.push_back({gateway, stopped, !stopped && entry.answered >= called});
  }
  return sightings;
}

void KnownGateways::Tick() {
  if (entries_.empty()) return;
  const auto lapsed = [now = runtime_.Now()](const auto& each) {
    return each.second.fenced && !each.second.presence.stopped && now - each.second.heard >= kKeptFor;
  };
  changed_ |= std::erase_if(entries_, lapsed) > 0;
  SyncFile();
}

// The file is first read when a gateway comes.
void KnownGateways::SyncFile() {
  if (file_ == FileState::kUnread) {
    file_ = FileState::kReading;
    const auto read = [&disk = runtime_.disk()] { return Read(disk); };
    runtime_.Compute(Pool::kRead, read, life_.Bind([this](const Saved& saved) {
      const std::map<uint64_t, Entry> heard = entries_;
      for (const auto* runs : {&saved.running, &saved.stopped}) {
        for (const Presence& run : *runs) entries_.try_emplace(run.gateway, Entry{run, runtime_.Now()});
      }
      for (const auto& [gateway, entry] : heard) {
        if (entry.presence.cleared) Settle(entry);
      }
      file_ = FileState::kIdle;
      Tick();
    }));
  } else if (file_ == FileState::kIdle && std::exchange(changed_, false)) {
    file_ = FileState::kWriting;
    Saved saved;
    for (const auto& [gateway, entry] : entries_)
      (entry.presence.stopped ? saved.stopped : saved.running).push_back(entry.presence);
    const auto write = [&disk = runtime_.disk(), bytes = Encode(saved)] {
      return WriteSmallFile(disk, kGatewaysFolder, kGatewaysFile, kGatewaysVersion, bytes).has_value();
    };
    runtime_.Compute(Pool::kCopy, write, life_.Bind([this](bool written) {
      if (!written) runtime_.Count("resp.link.gateways_not_saved");
      file_ = FileState::kIdle;
      SyncFile();
    }));
  }
}

}  // namespace tercet::resp::link
