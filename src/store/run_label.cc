#include "store/run_label.h"

#include "base/codec.h"
#include "store/table.h"

namespace tercet {
namespace {

// That tells a table whose footer is damaged from a file of values.
Result<bool> StartsWithFrame(const StoredFile& file) {
  return file.ReadRaw(0, sizeof(FrameHeader)).and_then([&](const Bytes& start) -> Result<bool> {
    const auto header = LoadRaw<FrameHeader>(start.view().data());
    const uint64_t bytes = sizeof(header) + header.stored_bytes;
    if (header.kind > BlockKind::kFilter || bytes > file.bytes()) return false;
    return file.ReadRaw(0, bytes).map([&](const Bytes& frame) {
      return header.checksum == ChecksumAt(file.id(), 0, frame.view().substr(sizeof(header.checksum)));
    });
  });
}

}  // namespace

Result<RunLabel> ReadLabel(const std::shared_ptr<StoredFile>& file) {
  if (file->bytes() < sizeof(Footer)) return RunLabel{};
  const Table table(std::static_pointer_cast<LocalFile>(file));
  const auto end = file->ReadRaw(file->bytes() - sizeof(Footer), sizeof(Footer));
  if (!end) return Fail(end.error());
  if (!IsFooter(table.file(), LoadRaw<Footer>(end->view().data())))
    return StartsWithFrame(*file).map([](bool is_table) { return RunLabel{is_table}; });
  Allowance allowance(Io::kBlocking);
  return table.Label(allowance).and_then([&](const Bytes& label) -> Result<RunLabel> {
    if (label.empty()) return RunLabel{true};
    return Decode<RunInfo>(label).map([&](RunInfo run) {
      run.table = {file->id(), file->bytes()};
      return RunLabel{true, std::move(run)};
    });
  });
}

Result<uint64_t> HashOf(const StoredFile& file) {
  ContentHash hash;
  return static_cast<const LocalFile&>(file).HashMore(hash, file.bytes()).map([&] { return hash.value(); });
}

}  // namespace tercet
