#include "cli/flags/memory_fit.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/quantity.h"
#include "cli/flags/values.h"
#include "posix/control_group.h"

namespace tercet::cli {
namespace {

constexpr uint64_t kLeastBudget = 8 * kMiB;
// What requests, replies and backlogs take at their usual limits, and at the lowest that pass the largest value.
constexpr uint64_t kWholeLimitsBytes = 3 * kGiB;
constexpr uint64_t kLeastPerMille = 33;
constexpr uint64_t kLeastLimitsBytes = kWholeLimitsBytes / 1000 * kLeastPerMille;
// Each stage of a write passes one value of any size, whatever its limit. Those copies take up to 170 MiB on a busy
// machine, and the buffers that the heap keeps ready for the next ones up to 90 more.
constexpr uint64_t kLeastForLooseHeap = 260 * kMiB;
// Memtables keep chunks for reuse: an eighth more, up to this.
constexpr uint64_t kMostSpareChunkBytes = 64 * kMiB;

std::string SizeText(uint64_t bytes) { return FormatSize(static_cast<double>(bytes)); }

uint64_t Less(uint64_t bytes, uint64_t taken) { return bytes - std::min(bytes, taken); }

bool IsNamed(const Settings& settings, std::string_view name) { return std::ranges::count(settings.named, name) > 0; }

// The program, the buffers of its workers and the heap's free pages.
uint64_t WorkBytes(const Settings& settings) { return 96 * kMiB + Less(settings.merge_threads, 2) * 16 * kMiB; }

// A write node's directory of tags may take half as much again.
uint64_t CacheCost(uint64_t cache, Role role) { return role == Role::kWrite ? cache + cache / 2 : cache; }
uint64_t CacheWithin(uint64_t bytes, Role role) { return role == Role::kWrite ? bytes / 3 * 2 : bytes; }

uint64_t MemtableCost(uint64_t memtables, Role role) {
  return role == Role::kMerge ? 0 : memtables + std::min(memtables / 8, kMostSpareChunkBytes);
}
uint64_t MemtablesWithin(uint64_t bytes) { return bytes - std::min(bytes / 9, kMostSpareChunkBytes); }

// All but the requests, replies and backlogs.
uint64_t FixedBytes(const Settings& settings, Role role) {
  return WorkBytes(settings) + CacheCost(settings.cache_bytes, role) + MemtableCost(settings.memtable_bytes, role);
}

// A restart replays what was in memory, so memtables get no more than tops that are handed over in time can use. A
// backup has the tops of several write nodes.
uint64_t MostUsefulMemtables(const Settings& settings, Role role) {
  return std::max(Settings().memtable_bytes,
                  role == Role::kWrite ? settings.top_bytes / 2 * 3 : 4 * settings.top_bytes);
}

// Requests and backlogs come first, with half of a small figure and a quarter of each further byte. The cache gets its
// default, or a sixth of the rest if that is more, and memtables what is left. What none needs is the page cache's.
void Divide(Settings& settings, Role role, uint64_t figure, bool may_grow) {
  const Settings defaults;
  const auto set = [may_grow](uint64_t& budget, uint64_t bytes) {
    bytes = std::max(bytes / kMiB * kMiB, kLeastBudget);
    budget = may_grow ? bytes : std::min(bytes, budget);
  };
  const uint64_t room = Less(figure, WorkBytes(settings));
  const uint64_t limits = std::clamp(std::min(room / 2, room / 4 + 256 * kMiB), kLeastLimitsBytes, kWholeLimitsBytes);
  const uint64_t budgets = Less(room, limits);

  if (!IsNamed(settings, "cache_bytes")) {
    const uint64_t share = role == Role::kMerge ? std::max(budgets / 2, std::min(budgets, defaults.cache_bytes))
                                                : std::max(budgets / 6, std::min(budgets / 3, defaults.cache_bytes));
    const uint64_t taken = IsNamed(settings, "memtable_bytes") ? MemtableCost(settings.memtable_bytes, role) : 0;
    set(settings.cache_bytes, std::min(share, CacheWithin(Less(budgets, taken), role)));
  }
  if (role != Role::kMerge && !IsNamed(settings, "memtable_bytes")) {
    set(settings.memtable_bytes, std::min(MemtablesWithin(Less(budgets, CacheCost(settings.cache_bytes, role))),
                                          MostUsefulMemtables(settings, role)));
  }
}

std::string BudgetsText(const Settings& settings, Role role) {
  const std::string cache = "cache_bytes is " + SizeText(settings.cache_bytes);
  return role == Role::kMerge ? cache : cache + " and memtable_bytes is " + SizeText(settings.memtable_bytes);
}

std::string GivenText(const MemoryFacts& facts) {
  std::string whole = "--memory is " + SizeText(*facts.given);
  if (facts.sharers == 1) return whole;
  return fmt::format("{}, or {} for each of {} nodes", whole, SizeText(*facts.given / facts.sharers), facts.sharers);
}

// The control group may be the node's own, so it need hold only the node's share.
Result<> CheckGiven(const MemoryFacts& facts) {
  const auto refuse = [&facts](std::string_view fact, uint64_t bytes, std::string_view cure) {
    return Fail(Code::kUsage, fmt::format("{}, but {} {}; {}", GivenText(facts), fact, SizeText(bytes), cure));
  };
  constexpr std::string_view kLower = "lower it, or the node may be killed under load";
  const uint64_t share = *facts.given / facts.sharers;
  if (*facts.given > facts.machine_bytes) return refuse("this machine has only", facts.machine_bytes, kLower);
  if (share > facts.group_limit.value_or(share))
    return refuse("its control group allows only", *facts.group_limit, kLower);
  if (share < kLeastNodeMemory) return refuse("a node needs", kLeastNodeMemory, "raise it, or run fewer nodes");
  return {};
}

}  // namespace

Result<MemoryFit> FitToMemory(Settings& settings, Role role, const MemoryFacts& facts) {
  if (auto sound = facts.given ? CheckGiven(facts) : Result<>(); !sound) return Fail(sound.error());
  // The first version of control groups shows the lack of a limit as a huge one.
  const bool is_limited = facts.group_limit.value_or(UINT64_MAX) < facts.machine_bytes;
  if (!facts.given && !is_limited) return MemoryFit();

  const uint64_t figure = facts.given ? *facts.given / facts.sharers : *facts.group_limit;
  const bool is_own = facts.given || facts.alone_in_group;
  Divide(settings, role, figure, is_own);
  const uint64_t fixed = FixedBytes(settings, role);
  MemoryFit fit{std::clamp<uint64_t>(Less(figure, fixed) / (kWholeLimitsBytes / 1000), kLeastPerMille, 1000)};
  fit.tight_heap = Less(figure, fixed) < kLeastForLooseHeap;
  const std::string budgets = BudgetsText(settings, role);

  if (const uint64_t needed = fixed + kLeastLimitsBytes; needed > figure) {
    const std::string need = fmt::format("{}, with which it needs {}", budgets, SizeText(needed));
    if (facts.given) {
      return Fail(Code::kUsage, fmt::format("{}, but {}; raise --memory, or leave cache_bytes, "
                                            "memtable_bytes and merge_threads unset",
                                            GivenText(facts), need));
    }
    fit.note = fmt::format("its memory is limited to {}, but {}: it may be killed under load", SizeText(figure), need);
    fit.is_warning = true;
  } else {
    fit.note = fmt::format("its memory is limited to {}, so {}", SizeText(figure), budgets);
    if (!is_own) fit.note += ". Other processes share that limit: say with --memory how much is this node's";
    fit.is_warning = !is_own;
  }
  return fit;
}

Value NodeMemory(std::optional<uint64_t>& into) {
  const auto take = [&into](std::string_view text) {
    uint64_t bytes = 0;
    return Size(bytes, kLeastNodeMemory, 1024 * 1024 * kGiB).take(text).map([&] { into = bytes; });
  };
  return {.kind = "SIZE", .take = take};
}

MemoryFacts FindMemoryFacts(std::optional<uint64_t> given, uint64_t sharers) {
  return {.given = given,
          .group_limit = posix::MemoryLimit(),
          .alone_in_group = posix::HasMemoryLimitAlone(),
          .machine_bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)),
          .sharers = sharers};
}

}  // namespace tercet::cli
