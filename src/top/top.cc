#include "top/top.h"

#include <bitset>

#include "store/key_search.h"
#include "top/saved_tops.h"
#include "top/shard_top.h"

namespace tercet {
namespace {

constexpr uint64_t kSoonReplayedBytes = 64 * kMiB;

}  // namespace

class Tops::Impl {
 public:
  Impl(Runtime& runtime, const Settings& node_settings, std::shared_ptr<FileStore> scratch, uint64_t cache_bytes,
       Task on_room)
      : settings(node_settings),
        saved(runtime, *scratch, std::min(settings.memtable_bytes / 4, kSoonReplayedBytes)),
        budget(runtime, settings, cache_bytes / 8, std::move(on_room)),
        pacer(runtime, settings),
        versions(cache_bytes / 8),
        searches(runtime, settings.request_timeout),
        context{runtime,
                settings,
                std::move(scratch),
                budget,
                pacer,
                versions,
                std::make_shared<RowCache>(cache_bytes / 4 * 3),
                searches} {}

  // For the keys that no memtable has. It passes down those that no run has either.
  void SeekInRuns(std::span<Sought> group) {
    std::bitset<kKeysAtOnce> given_up;
    Allowance allowance(Io::kMemoryOnly, group.size());
    KeySearch search(allowance, [&given_up](size_t i) { given_up[i] = true; });
    for (size_t i = 0; i < group.size(); ++i) {
      if (group[i].found() || group[i].top->runs()->empty()) continue;
      given_up[i] = context.runtime.Chaos("top.read_on_worker");
      if (!given_up[i]) search.Add(group[i].key, i, *group[i].top->runs());
    }
    states_.clear();
    const Result<> searched = search.Search([&](size_t i, std::string_view state, const LocalRun& run) {
      group[i].entry = {group[i].key, states_.emplace_back(copies_.Copy(run.Effective(state))).view()};
      return Result<>();
    });
    for (size_t i = 0; searched && i < group.size(); ++i) {
      if (!group[i].found() && !given_up[i]) group[i].top->PassDown(group[i]);
    }
  }

  const Settings settings;
  SavedTops saved;
  TopBudget budget;
  HandOffPacer pacer;
  RecentVersions versions;
  TopSearches searches;
  const TopContext context;

 private:
  Slab copies_;
  KeyGroup<Bytes> states_;  // Those that the last search found in runs.
};

Tops::Tops(Runtime& runtime, const Settings& settings, std::shared_ptr<FileStore> scratch, uint64_t cache_bytes,
           Task on_room)
    : impl_(std::make_unique<Impl>(runtime, settings, std::move(scratch), cache_bytes, std::move(on_room))) {}

Tops::~Tops() = default;

std::unique_ptr<Top> Tops::Create(ShardId shard, LogIndex floor, Task on_offer) {
  return std::make_unique<ShardTop>(impl_->context, shard, floor, std::move(on_offer));
}

void Tops::Seek(std::span<Sought> group) {
  SeekInMemtables(group);
  impl_->SeekInRuns(group);
  impl_->context.rows->Find(group);
}

RowCache& Tops::rows() { return *impl_->context.rows; }
ScanPace& Tops::scan_pace() { return impl_->searches.scan_pace(); }
SavedTops& Tops::saved() { return impl_->saved; }
RecentVersions& Tops::versions() { return impl_->versions; }

void Tops::SetDebt(uint64_t bytes) { impl_->budget.SetDebt(bytes); }

bool Tops::has_spare_room() const { return impl_->budget.has_spare_room(); }
bool Tops::has_room() const { return impl_->budget.has_room(); }

uint64_t Tops::bytes() const { return impl_->budget.bytes(); }

}  // namespace tercet
