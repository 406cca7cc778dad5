#include "sim/content.h"

#include <algorithm>

#include "runtime/disk.h"

namespace tercet::sim {
namespace {

enum class Fate : uint8_t { kKept, kLost, kTorn };

}  // namespace

void Content::Write(uint64_t offset, std::string_view bytes) {
  if (bytes.empty()) return;
  changes_.push_back({offset, bytes.size(), bytes_.size(),
                      offset < bytes_.size() ? bytes_.substr(offset, bytes.size()) : std::string()});
  Put(offset, bytes);
}

void Content::Truncate(uint64_t size) {
  changes_.push_back({size, 0, bytes_.size(), bytes_.substr(size)});
  bytes_.resize(size);
}

void Content::Sync(const WriteSink& on_durable) {
  for (const Change& change : changes_) {
    if (on_durable && change.state == State::kUnsynced && change.offset < bytes_.size())
      on_durable(change.offset, std::string_view(bytes_).substr(change.offset, change.size));
  }
  const auto abandoned = std::ranges::find(changes_, State::kAbandoned, &Change::state);
  changes_.erase(changes_.begin(), abandoned);
  for (Change& change : changes_) {
    if (change.state == State::kUnsynced) change.state = State::kSynced;
  }
}

void Content::FailSync() {
  for (Change& change : changes_) {
    if (change.state == State::kUnsynced) change.state = State::kAbandoned;
  }
}

void Content::LosePower(Random& random) {
  if (changes_.empty()) return;
  std::vector<std::string> written(changes_.size());
  for (size_t i = changes_.size(); i-- > 0;) {
    const Change& change = changes_[i];
    written[i] = bytes_.substr(change.offset, change.size);
    Put(change.offset, change.old_bytes);
    bytes_.resize(change.old_file_size);
  }
  const auto any_fate = [&random] { return random.OneOf({Fate::kKept, Fate::kLost, Fate::kTorn}); };
  const bool same_fate = random.OneIn(2);
  Fate fate = any_fate();
  for (size_t i = 0; i < changes_.size(); ++i) {
    if (!same_fate) fate = any_fate();
    const bool kept = fate == Fate::kKept || changes_[i].state == State::kSynced;
    if (changes_[i].size == 0) {
      if (kept) bytes_.resize(changes_[i].offset);
    } else if (kept) {
      Put(changes_[i].offset, written[i]);
    } else if (fate == Fate::kTorn) {
      PutSomeSectors(changes_[i].offset, written[i], random);
    }
  }
  changes_.clear();
}

void Content::FlipBit(uint64_t offset, unsigned bit) {
  bytes_.at(offset) = static_cast<char>(static_cast<uint8_t>(bytes_.at(offset)) ^ (1U << bit));
}

void Content::Put(uint64_t offset, std::string_view bytes) {
  if (bytes.empty()) return;
  if (offset > bytes_.size()) bytes_.resize(offset);
  bytes_.replace(offset, bytes.size(), bytes);
}

void Content::PutSomeSectors(uint64_t offset, std::string_view bytes, Random& random) {
  // The new size can reach the disk without the data.
  if (random.OneIn(2)) bytes_.resize(std::max<uint64_t>(bytes_.size(), offset + bytes.size()));
  const bool scattered = random.OneIn(2);
  const uint64_t cut = offset + random.Below(bytes.size());
  while (!bytes.empty()) {
    const std::string_view sector = bytes.substr(0, kDiskSectorBytes - offset % kDiskSectorBytes);
    if (scattered ? random.OneIn(2) : offset + sector.size() <= cut) Put(offset, sector);
    offset += sector.size();
    bytes.remove_prefix(sector.size());
  }
}

}  // namespace tercet::sim
