#include "store/local_run.h"

#include <fmt/core.h>

#include "store/local_store.h"

namespace tercet {
namespace {

FileId IdOf(const ValueFile& values) { return values.info.id; }

Result<std::shared_ptr<LocalFile>> FindWhole(const LocalStore& store, ShardId shard, const FileInfo& info) {
  auto file = store.FindLocal(shard, info.id);
  if (!file) {
    return Fail(Code::kNotFound, fmt::format("shard {} has no file {:016x}-{}", shard, info.id.maker, info.id.number));
  }
  if (file->bytes() != info.bytes) return file->Damage("it has the wrong size");
  return file;
}

}  // namespace

Result<> ValueFile::Check(const ValuePointer& pointer, std::string_view stored) const {
  if (ChecksumAt(pointer.file, pointer.offset, stored) == pointer.checksum) return {};
  return file->Damage(fmt::format("the value at offset {} fails its checksum", pointer.offset));
}

Result<std::shared_ptr<const Run>> Run::Open(FileStore& store, ShardId shard, RunInfo info) {
  auto table = FindWhole(LocalStore::Of(store), shard, info.table);
  if (!table) return Fail(table.error());
  std::vector<ValueFile> values;
  for (const ValueFileUse& use : info.values) {
    if (use.lost()) continue;
    auto file = FindWhole(LocalStore::Of(store), shard, use.file);
    if (!file) return Fail(file.error());
    values.push_back({use.file, std::move(*file)});
  }
  return std::make_shared<const LocalRun>(std::move(info), std::move(*table), std::move(values));
}

LocalRun::LocalRun(RunInfo info, std::shared_ptr<LocalFile> table, std::vector<ValueFile> values,
                   std::string_view filter)
    : filter_(filter.size() / kFilterLineBytes),
      info_(std::move(info)),
      table_(std::move(table)),
      values_(std::move(values)) {
  filter.copy(reinterpret_cast<char*>(filter_.data()), filter_bytes());
  std::ranges::sort(values_, {}, IdOf);
  for (const ValueFileUse& use : info_.values) {
    if (use.lost()) lost_.push_back(use.file.id);
  }
  std::ranges::sort(lost_);
}

std::string_view LocalRun::UnlessLost(std::string_view state) const {
  constexpr std::string_view kBareTombstone("\0", 1);
  if (state.empty() || FormOf(state) != Form::kPointer) return state;
  const auto parsed = ParseState(state);
  return parsed && std::ranges::binary_search(lost_, parsed->pointer.file) ? kBareTombstone : state;
}

bool LocalRun::damaged() const {
  return table_.file().damaged() ||
         std::ranges::any_of(values_, [](const ValueFile& values) { return values.file->damaged(); });
}

Result<State> LocalRun::Parse(std::string_view state) const {
  auto parsed = ParseState(Effective(state));
  if (!parsed) parsed = table_.file().Damage(parsed.error().message);
  return parsed;
}

Result<const ValueFile*> LocalRun::Resolve(const ValuePointer& pointer) const {
  const auto found = std::ranges::lower_bound(values_, pointer.file, {}, IdOf);
  if (found == values_.end() || IdOf(*found) != pointer.file || !found->file->Holds(pointer.offset, pointer.bytes)) {
    return table_.file().Damage("it points outside the run's value files");
  }
  return &*found;
}

}  // namespace tercet
