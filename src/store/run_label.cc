#include "store/run_label.h"

#include "base/codec.h"
#include "store/table.h"

namespace tercet {

Result<RunLabel> ReadLabel(const std::shared_ptr<StoredFile>& file) {
  if (file->bytes() < sizeof(Footer)) return RunLabel{};
  const Table table(std::static_pointer_cast<LocalFile>(file));
  const auto end = file->ReadRaw(file->bytes() - sizeof(Footer), sizeof(Footer));
  if (!end) return Fail(end.error());
  if (!IsFooter(table.file(), LoadRaw<Footer>(end->view().data()))) return RunLabel{};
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
