#include "cli/memory_fit.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/quantity.h"

namespace tercet::cli {
namespace {

// The fixed term of the formula in docs/deployment.md.
constexpr uint64_t kWorkBytes = 96 * kMiB;
constexpr uint64_t kLeastBudget = 8 * kMiB;

std::string Size(uint64_t bytes) { return FormatSize(static_cast<double>(bytes)); }

}  // namespace

uint64_t PerMilleOfLimits(const Settings& settings, Role role, uint64_t limit) {
  constexpr uint64_t kForWholeLimits = 3 * kGiB;
  constexpr uint64_t kForLargestValue = 33;
  const uint64_t taken = kWorkBytes + settings.cache_bytes + (role == Role::kMerge ? 0 : settings.memtable_bytes);
  return std::clamp<uint64_t>((limit - std::min(limit, taken)) / (kForWholeLimits / 1000), kForLargestValue, 1000);
}

std::string FitToMemory(Settings& settings, Role role, uint64_t limit) {
  std::vector<std::pair<std::string_view, uint64_t*>> budgets = {{"cache_bytes", &settings.cache_bytes}};
  if (role != Role::kMerge) budgets.emplace_back("memtable_bytes", &settings.memtable_bytes);
  const auto is_set = [&](const auto& budget) { return std::ranges::count(settings.named, budget.first) > 0; };
  const auto total = [&budgets] {
    uint64_t sum = 0;
    for (const auto& budget : budgets) sum += *budget.second;
    return sum;
  };

  // The other half is for requests, backlogs and the kernel's page cache, which counts toward the limit too.
  uint64_t room = (limit - std::min(limit, kWorkBytes)) / 2;
  for (const auto& budget : budgets) room -= is_set(budget) ? std::min(room, *budget.second) : 0;
  const uint64_t open = budgets.size() - std::ranges::count_if(budgets, is_set);
  const uint64_t before = total();
  std::vector<std::string> sizes;
  for (const auto& budget : budgets) {
    if (!is_set(budget)) *budget.second = std::min(*budget.second, std::max(room / open / kMiB * kMiB, kLeastBudget));
    sizes.push_back(fmt::format("{} is {}", budget.first, Size(*budget.second)));
  }

  if (total() + kWorkBytes > limit) {
    return fmt::format("its memory is limited to {}, but {}, and it needs {} besides: it may be killed under load",
                       Size(limit), fmt::join(sizes, " and "), Size(kWorkBytes));
  }
  if (total() == before) return "";
  return fmt::format("its memory is limited to {}, so {}", Size(limit), fmt::join(sizes, " and "));
}

}  // namespace tercet::cli
