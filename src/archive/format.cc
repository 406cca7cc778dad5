#include "archive/format.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "base/calendar.h"

namespace tercet::archive {
namespace {

constexpr size_t kDigits = 16;
constexpr std::string_view kBanPrefix = "void-";  // It sorts after every file, so no sweep takes it.
constexpr std::string_view kGivenPrefix = "given-";

// Every object's name is some numbers in hexadecimal, with dashes between them.
template <size_t N>
std::string NameOf(const std::string& folder, const std::array<uint64_t, N>& numbers) {
  return fmt::format("{}/{:016x}", folder, fmt::join(numbers, "-"));
}

template <size_t N>
std::optional<std::array<uint64_t, N>> NumbersIn(std::string_view leaf) {
  if (leaf.size() != N * (kDigits + 1) - 1) return std::nullopt;
  std::array<uint64_t, N> numbers{};
  for (size_t i = 0; i < N; ++i) {
    const char* digits = leaf.data() + i * (kDigits + 1);
    std::from_chars(digits, digits + kDigits, numbers.at(i), 16);
  }
  return NameOf("", numbers).ends_with(leaf) ? std::optional(numbers) : std::nullopt;
}

}  // namespace

std::optional<LogName> LogName::Parse(std::string_view leaf) {
  const auto numbers = NumbersIn<2>(leaf);
  return numbers ? std::optional(LogName{(*numbers)[0], (*numbers)[1]}) : std::nullopt;
}

std::string LogName::Path() const { return NameOf<2>(fmt::format("{}/{}", kLogFolder, MinuteOf(time)), {time, nonce}); }

std::string ArchivedFile::Path(ShardId shard) const {
  return NameOf<3>(FilesFolder(shard), {copied_for, info.id.maker, info.id.number});
}

std::vector<Ban> Ban::AllIn(const std::vector<std::string>& leaves) {
  std::vector<Ban> bans;
  for (const std::string_view leaf : leaves) {
    if (!leaf.starts_with(kBanPrefix)) continue;
    if (const auto numbers = NumbersIn<2>(leaf.substr(kBanPrefix.size())))
      bans.push_back({(*numbers)[0], (*numbers)[1]});
  }
  return bans;
}

std::string Ban::Path(ShardId shard) const {
  return fmt::format("{}/{}{:016x}-{:016x}", FilesFolder(shard), kBanPrefix, first, last);
}

std::string BaseInfo::Path() const {
  return NameOf<3>(BasesFolder(shard), {version, archived, named_by_chain ? chain.id : from});
}

PromotionFence PromotionFence::Parse(std::string_view path) {
  path.remove_prefix(std::min(path.size(), std::string_view(kFencePrefix).size()));
  if (const auto numbers = NumbersIn<2>(path)) return {(*numbers)[0], (*numbers)[1]};
  if (const auto numbers = NumbersIn<3>(path)) return {.standby = (*numbers)[0], .attempt = (*numbers)[2]};
  return {NumbersIn<1>(path).value_or(std::array<uint64_t, 1>())[0]};
}

std::string PromotionFence::Path() const {
  if (term) return kFencePrefix + NameOf<2>("", {standby, *term}).substr(1);
  return kFencePrefix + (attempt != 0 ? NameOf<3>("", {standby, 0, attempt}) : NameOf<1>("", {standby})).substr(1);
}

uint64_t DigestOf(const std::vector<std::string>& fences) {
  uint64_t digest = 0;
  for (const std::string& path : fences) {
    if (const PromotionFence fence = PromotionFence::Parse(path); !fence.term) digest += fence.standby | 1;
  }
  return digest;
}

bool HasSwitched(const std::vector<std::string>& fences, uint64_t term) {
  return std::ranges::any_of(fences, [term](const std::string& path) {
    const PromotionFence fence = PromotionFence::Parse(path);
    return fence.term && fence.Binds(term);
  });
}

// Not every file system allows a colon.
std::string MinuteOf(UnixMs time) {
  const std::string text = FormatTime(time);
  return text.substr(0, 13) + text.substr(14, 2);
}

std::string BasesFolder(ShardId shard) { return fmt::format("bases/{:05}", shard); }
std::string FilesFolder(ShardId shard) { return fmt::format("files/{:05}", shard); }
std::string VersionPrefix(uint64_t version) { return fmt::format("{:016x}", version); }

std::string SnapshotId(UnixMs time, uint16_t nonce) {
  std::string second = FormatTime(time);
  std::erase_if(second, [](char c) { return c == '-' || c == ':' || c == 'Z'; });
  return fmt::format("{}.{:03}Z-{:04x}", second, time % kSecondMs, nonce);
}

bool IsSnapshotId(std::string_view text) {
  const auto form = [](unsigned char c) { return std::isxdigit(c) != 0 ? '0' : c; };
  return std::ranges::equal(text, SnapshotId(0, 0), {}, form, form);
}

Result<> CheckSnapshotId(std::string_view text) {
  if (IsSnapshotId(text)) return {};
  return Fail(Code::kInvalid, fmt::format("'{}' is not a snapshot's id: `tercet snapshot list` shows them", text));
}

std::string SnapshotPath(const std::string& id) { return fmt::format("{}/{}", kSnapshotsFolder, id); }
std::string GivenPath(const TakenSnapshot& given) {
  return MarkOf(SnapshotPath(fmt::format("{}{}-{:016x}", kGivenPrefix, given.id, given.request)));
}

std::optional<TakenSnapshot> ParseGivenName(std::string_view leaf) {
  if (!leaf.starts_with(kGivenPrefix)) return std::nullopt;
  leaf.remove_prefix(kGivenPrefix.size());
  const size_t dash = leaf.rfind('-');
  const auto request = NumbersIn<1>(leaf.substr(dash + 1));
  if (!request || !IsSnapshotId(leaf.substr(0, dash))) return std::nullopt;
  return TakenSnapshot{request->front(), std::string(leaf.substr(0, dash))};
}

bool IsBaseName(std::string_view leaf) { return NumbersIn<3>(leaf).has_value(); }
LogIndex ArchivedByBase(std::string_view path) { return NumbersIn<3>(path.substr(path.rfind('/') + 1)).value()[1]; }
std::string MarkOf(const std::string& path) { return fmt::format("{}/{}", kMarksFolder, path); }

std::optional<ArchivedFile> ParseFileName(std::string_view leaf) {
  const auto numbers = NumbersIn<3>(leaf);
  if (!numbers) return std::nullopt;
  return ArchivedFile{{.id = {(*numbers)[1], (*numbers)[2]}}, (*numbers)[0]};
}

}  // namespace tercet::archive
