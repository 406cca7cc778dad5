#include "tools/bench/load/dataset.h"

#include <algorithm>
#include <bitset>
#include <cstring>

#include "base/hash.h"
#include "base/slot.h"
#include "tools/bench/load/load_profile.h"
#include "tools/bench/load/random.h"

namespace tercet::bench {
namespace {

// State values are log-uniform between these, but for one in 1,024 that is a short block.
constexpr double kLeastSmallBytes = 32;
constexpr double kMostSmallBytes = 512;
constexpr size_t kMeanSmallBytes = 175;
constexpr size_t kLeastBlockBytes = 1 * kKiB;
constexpr size_t kMostShortBlockBytes = 4 * kKiB;
constexpr size_t kMostBlockBytes = 64 * kKiB;
// This share of keys, at a mean of 32.5 KiB, makes 15 KB a key.
constexpr double kHistoryKeyShare = 0.46;
constexpr size_t kLargeBytes = 16 * kKiB;

constexpr uint64_t kYearMs = 365 * 24h / 1ms;
constexpr uint32_t kMostYearsAhead = 20;

constexpr size_t kPieceBytes = 128;
constexpr size_t kVersionChars = 6;
constexpr unsigned kBitsPerChar = 6;
constexpr char kFirstChar = '0';

// Eight of the 64 characters from '0' up.
uint64_t Printable(uint64_t word) { return (word & 0x3f3f3f3f3f3f3f3f) + 0x3030303030303030; }

Name TagOf(uint32_t number) { return Name().Add("{m").AddDigits(number, 8).Add("}"); }

size_t SizeUpTo(size_t most, uint64_t draw) { return kLeastBlockBytes + (draw >> 32) % (most - kLeastBlockBytes + 1); }

// The value starts with `mark`.
void AppendDrawn(uint64_t draw, size_t size, uint64_t mark, BlockForm form, std::string& out) {
  const size_t start = out.size();
  out.resize(start + size);
  Random random(draw);
  const size_t text_size = form == BlockForm::kText ? size : std::min(size, 2 * kPieceBytes);
  for (size_t done = 0; done < text_size;) {
    char* piece = &out[start + done];
    const size_t length = std::min(2 * kPieceBytes, text_size - done);
    const size_t fresh = (length + 1) / 2;
    for (size_t i = 0; i < fresh; i += sizeof(uint64_t)) {
      const uint64_t word = Printable(random.Next());
      if (i + sizeof word <= length) {
        std::memcpy(piece + i, &word, sizeof word);
      } else {
        std::memcpy(piece + i, &word, length - i);
      }
    }
    for (size_t i = 0; done == 0 && i < kVersionChars; ++i, mark >>= kBitsPerChar) {
      piece[i] = static_cast<char>(kFirstChar + mark % (1U << kBitsPerChar));
    }
    std::memcpy(piece + fresh, piece, length - fresh);
    done += length;
  }
  if (text_size < size) FillWithLoadProfile(form, random, std::span(out).subspan(start + text_size));
}

}  // namespace

uint32_t ShareOfGroups(uint32_t meters, uint32_t which, uint32_t takers) {
  const uint64_t round = uint64_t{takers} * kGroupMeters;
  const uint64_t before = uint64_t{which} * kGroupMeters;
  return meters / round * kGroupMeters + std::clamp(meters % round, before, before + kGroupMeters) - before;
}

Name& Name::Add(std::string_view text) {
  std::memcpy(&bytes_[size_], text.data(), text.size());
  size_ += text.size();
  return *this;
}

Name& Name::AddDigits(uint64_t number, size_t digits) {
  for (size_t i = digits; i-- > 0; number /= 10) bytes_[size_ + i] = static_cast<char>('0' + number % 10);
  size_ += digits;
  return *this;
}

Dataset::Dataset(const DataShape& shape)
    : shape_(shape), meters_(ShareOfGroups(shape.meters, shape.part, shape.parts)), small_keys_(shape.keys_per_meter) {
  if (shape.parts_by_slot) {
    for (uint32_t number = 0; number < shape.meters; ++number) {
      if (PartOfSlot(SlotOf(TagOf(number).view()), shape.parts) == shape.part) numbers_.push_back(number);
    }
    meters_ = numbers_.size();
  }
  if (shape.mix == Mix::kHistory)
    small_keys_ -= shape.block_keys != 0 ? shape.block_keys : std::lround(kHistoryKeyShare * shape.keys_per_meter);
  const size_t last = small_sizes_.size() - 1;
  for (size_t i = 0; i < last; ++i) {
    const double position = static_cast<double>(i) / static_cast<double>(last - 1);
    small_sizes_[i] = std::lround(kLeastSmallBytes * std::pow(kMostSmallBytes / kLeastSmallBytes, position));
  }
}

size_t Dataset::MeanMeterBytes() const {
  if (shape_.mix == Mix::kLarge) return keys_per_meter() * kLargeBytes;
  return small_keys_ * kMeanSmallBytes + (keys_per_meter() - small_keys_) * (kLeastBlockBytes + kMostBlockBytes) / 2;
}

uint32_t Dataset::Number(Meter meter) const {
  if (shape_.parts_by_slot) return numbers_[meter];
  return PlaceInGroups(meter, shape_.part, shape_.parts);
}

Slot Dataset::SlotOfMeter(Meter meter) const { return SlotOf(Tag(meter).view()); }
Name Dataset::Tag(Meter meter) const { return TagOf(Number(meter)); }
Name Dataset::Prefix(Meter meter) const { return Tag(meter).Add(":reg:"); }
Name Dataset::NameOf(Key key) const { return Prefix(key.meter).AddDigits(key.index, 2); }
Name Dataset::AbsentName(Key key) const { return NameOf(key).Add("x"); }
Name Dataset::CounterName(Meter meter) const { return Name().Add("bench-count:").Add(Tag(meter).view()); }

Name Dataset::BlockPrefix(Meter meter) const {
  return Name().Add("bench-block:").Add(Tag(meter).view()).Add(":").AddDigits(shape_.clock_origin_ms, 8).Add(":");
}

Name Dataset::BlockName(Meter meter, UnixMs deadline) const { return BlockPrefix(meter).AddDigits(deadline, 13); }

bool Dataset::IsSurplusKey(Meter meter, std::string_view name) const {
  if (!name.starts_with(Prefix(meter).view())) return false;
  for (uint32_t index = keys_per_meter(); index < kMaxKeysPerMeter; ++index) {
    if (name == NameOf({meter, index}).view()) return true;
  }
  return false;
}

uint64_t Dataset::Draw(Key key, Version version) const {
  const std::array<uint32_t, 3> words = {Number(key.meter), key.index, version};
  return Hash({reinterpret_cast<const char*>(words.data()), sizeof words}, shape_.seed);
}

uint64_t Dataset::ClockOf(Meter meter, Stamp stamp) const {
  Random random(shape_.seed << 32 | Number(meter));
  const uint64_t years = random.Chance(shape_.ahead_share) ? 1 + random.Below(kMostYearsAhead) : 0;
  const auto skew = static_cast<uint32_t>(shape_.clock_skew / 1ms);
  return shape_.clock_origin_ms + stamp + years * kYearMs + random.Below(2 * skew + 1) - skew;
}

size_t Dataset::ValueSize(Key key, Version version) const {
  if (shape_.mix == Mix::kLarge) return kLargeBytes;
  const uint64_t draw = Draw(key, version);
  if (key.index >= small_keys_) return SizeUpTo(kMostBlockBytes, draw);
  const size_t size = small_sizes_[draw % small_sizes_.size()];
  return size != 0 ? size : SizeUpTo(kMostShortBlockBytes, draw);
}

void Dataset::AppendValue(Key key, Version version, std::string& out) const {
  const bool block = shape_.mix == Mix::kLarge || key.index >= small_keys_;
  // The version is masked, or all values would start alike.
  AppendDrawn(Draw(key, version), ValueSize(key, version), version ^ static_cast<Version>(Draw(key, 0)),
              block ? shape_.block_form : BlockForm::kText, out);
}

uint64_t Dataset::DrawBlock(Meter meter, UnixMs deadline) const {
  return Draw({meter, kMaxKeysPerMeter}, static_cast<Version>(deadline));
}

size_t Dataset::BlockSize(Meter meter, UnixMs deadline) const {
  return SizeUpTo(kMostBlockBytes, DrawBlock(meter, deadline));
}

void Dataset::AppendBlock(Meter meter, UnixMs deadline, std::string& out) const {
  const uint64_t draw = DrawBlock(meter, deadline);
  AppendDrawn(draw, BlockSize(meter, deadline), draw, shape_.block_form, out);
}

std::optional<Version> Dataset::VersionOf(Key key, std::string_view value, std::string& scratch) const {
  if (value.size() < kVersionChars) return std::nullopt;
  Version version = 0;
  for (size_t i = kVersionChars; i-- > 0;)
    version = version << kBitsPerChar | static_cast<Version>(value[i] - kFirstChar);
  version ^= static_cast<Version>(Draw(key, 0));
  scratch.clear();
  AppendValue(key, version, scratch);
  return scratch == value ? std::optional(version) : std::nullopt;
}

bool Dataset::LooksGenerated(std::string_view value) {
  const std::string_view piece = value.substr(0, 2 * kPieceBytes);
  // A run of zeros or a short pattern repeats itself too.
  constexpr size_t kLeastDistinctChars = 5;
  std::bitset<256> seen;
  for (const char c : piece) seen.set(static_cast<unsigned char>(c));
  return piece.size() >= static_cast<size_t>(kLeastSmallBytes) && seen.count() >= kLeastDistinctChars &&
         piece.ends_with(piece.substr(0, piece.size() / 2));
}

}  // namespace tercet::bench
