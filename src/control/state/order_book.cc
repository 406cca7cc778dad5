#include "control/state/order_book.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

namespace tercet::control {
namespace {

using Entry = OrderBook::Entry;

// An entry that no longer stands is kept only to overrule old copies.
constexpr ptrdiff_t kMostEndedKept = 1024;

auto SubjectOf(const Entry& entry) { return std::pair(entry.node, entry.run); }

}  // namespace

std::optional<bool> OrderBook::Page::Stands(NodeId node, Incarnation run) const {
  const auto found = std::ranges::find(entries, std::pair(node, run), SubjectOf);
  return found == entries.end() ? std::nullopt : std::optional(found->stands);
}

void OrderBook::Page::Enter(Entry entry) {
  const auto former = std::ranges::find(entries, SubjectOf(entry), SubjectOf);
  if (former != entries.end()) entry.number = std::max(entry.number, former->number + 1);
  Merge({{std::move(entry)}});
}

void OrderBook::Page::Merge(const Page& other) {
  if (*this == other) return;
  entries.insert(entries.end(), other.entries.begin(), other.entries.end());
  std::ranges::sort(entries, std::greater());
  entries.erase(std::unique(entries.begin(), entries.end(),
                            [](const Entry& a, const Entry& b) { return SubjectOf(a) == SubjectOf(b); }),
                entries.end());
  std::ranges::stable_sort(entries, std::greater(),
                           [](const Entry& each) { return std::tie(each.stands, each.number); });
  entries.resize(std::min(std::ssize(entries), std::ranges::count_if(entries, &Entry::stands) + kMostEndedKept));
  std::ranges::sort(entries);
}

void OrderBook::Merge(const OrderBook& other) {
  drains.Merge(other.drains);
  unerased.Merge(other.unerased);
  commands.Merge(other.commands);
}

}  // namespace tercet::control
