#include "top/top.h"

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

  const Settings settings;
  SavedTops saved;
  TopBudget budget;
  HandOffPacer pacer;
  RecentVersions versions;
  TopSearches searches;
  const TopContext context;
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
  for (Sought& sought : group) {
    if (!sought.found()) sought.top->PassDown(sought);
  }
  impl_->context.rows->Find(group);
}

ScanPace& Tops::scan_pace() { return impl_->searches.scan_pace(); }
SavedTops& Tops::saved() { return impl_->saved; }
RecentVersions& Tops::versions() { return impl_->versions; }

void Tops::SetDebt(uint64_t bytes) { impl_->budget.SetDebt(bytes); }

bool Tops::has_spare_room() const { return impl_->budget.has_spare_room(); }
bool Tops::has_room() const { return impl_->budget.has_room(); }

uint64_t Tops::bytes() const { return impl_->budget.bytes(); }

}  // namespace tercet
