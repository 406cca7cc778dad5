#include "deep/holder/recollection.h"

#include "deep/common/files.h"
#include "deep/common/rescue.h"
#include "store/run_label.h"

namespace tercet::deep {

std::optional<Manifest> Recollect(const FileStore& store, ShardId shard, const std::optional<Manifest>& last) {
  Manifest manifest = last.value_or(Manifest{});
  std::set<FileId> named;
  for (const FileInfo& file : FilesOf(manifest)) named.insert(file.id);
  std::vector<RunInfo> found;
  for (const FileId id : store.List(shard)) {
    const auto file = named.contains(id) ? nullptr : store.Find(shard, id);
    const RunLabel label = file ? ReadLabel(file).value_or(RunLabel{}) : RunLabel{};
    if (label.run && AllSound(store, shard, label.run->Files())) found.push_back(*label.run);
  }
  manifest = Extend(std::move(manifest), std::move(found));
  for (RunInfo& run : manifest.runs) {
    if (named.contains(run.table.id)) continue;
    const auto table = store.Find(shard, run.table.id);
    run.table.hash = table ? HashOf(*table).value_or(0) : 0;
    if (run.table.hash == 0) return last;
  }
  return manifest.runs.empty() ? last : manifest;
}

}  // namespace tercet::deep
