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

void KnownGateways::Note(const Presence& presence, uint64_t roll_call_heard) {
  if (presence.reach.host.size() > kLongestHost) return;
  if (entries_.size() >= kMost && !entries_.contains(presence.gateway)) {
    entries_.erase(std::ranges::min_element(entries_, {}, [this](const auto& each) {
      return std::pair(!each.second.presence.stopped, LastHeard(each.second));
    }));
  }
  Entry& entry = entries_[presence.gateway];
  changed_ |= !entry.heard || entry.presence != presence;
  entry.presence = presence;
  entry.heard = runtime_.Now();
  entry.answered = std::max(entry.answered, roll_call_heard);
  SyncFile();
}

std::optional<Sightings> KnownGateways::Ask(const Presence& asker) {
  const auto own = entries_.find(asker.gateway);
  if (own == entries_.end() || file_ < FileState::kIdle) return std::nullopt;
  uint64_t& called = own->second.called;
  Sightings sightings;
  for (const auto& [gateway, entry] : entries_) {
    if (gateway == asker.gateway || !entry.presence.reach.Overlaps(asker.reach)) continue;
    if (called == 0) called = ++roll_call_;
    sightings.gateways.push_back(
        {.gateway = gateway,
         .age_ms = entry.heard ? static_cast<uint32_t>((runtime_.Now() - *entry.heard) / 1ms) : Sighting::kLongAgo,
         .stopped = entry.presence.stopped,
         .lives = entry.answered >= called});
  }
  return sightings;
}

void KnownGateways::Tick() {
  if (entries_.empty()) return;
  const Instant now = runtime_.Now();
  changed_ |= std::erase_if(entries_, [&](const auto& each) { return now - LastHeard(each.second) >= kKeptFor; }) > 0;
  SyncFile();
}

// The file is first read when a gateway comes.
void KnownGateways::SyncFile() {
  if (file_ == FileState::kUnread) {
    file_ = FileState::kReading;
    const auto read = [&disk = runtime_.disk()] { return Read(disk); };
    runtime_.Compute(Pool::kRead, read, life_.Bind([this](const Saved& saved) {
      for (const Presence& presence : saved.running) entries_.try_emplace(presence.gateway, Entry{presence});
      file_ = FileState::kIdle;
      Tick();
    }));
  } else if (file_ == FileState::kIdle && std::exchange(changed_, false)) {
    file_ = FileState::kWriting;
    Saved saved;
    for (const auto& [gateway, entry] : entries_) {
      if (!entry.presence.stopped) saved.running.push_back(entry.presence);
    }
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
