#include "base/hash.h"
#include "store/local_run.h"
#include "store/table_stream.h"

namespace tercet {
namespace {

// The index has one key for each block, which says too little of a table with few blocks, or of the large values.
constexpr uint64_t kLeastIndexedBytes = 256 * kKiB;
constexpr uint64_t kTableBytesPerNegligibleValueByte = 16;

// A place in the `i`th of `count` equal stretches of `bytes`. Even steps could keep time with the keys of a meter.
uint64_t Spot(const RunInfo& info, uint64_t bytes, size_t i, size_t count) {
  const uint64_t stretch = std::max<uint64_t>(bytes / count, 1);
  return i * bytes / count + Hash(RawBytes(i), info.table.hash) % stretch;
}

Result<Strings> SampleIndex(const LocalRun& run, size_t count) {
  Allowance allowance(Io::kBlocking);
  Strings keys;
  for (size_t i = 0; i < count; ++i) {
    const auto key = run.table().KeyNear(Spot(run.info(), run.info().table.bytes, i, count), allowance);
    if (!key) return Fail(key.error());
    keys.Add(*key);
  }
  return keys;
}

Result<Strings> SampleEntries(const LocalRun& run, size_t count) {
  const RunInfo& info = run.info();
  const uint64_t live_bytes = info.LiveBytes();
  const double entry_bytes = static_cast<double>(info.table.bytes) / static_cast<double>(info.entries);
  TableStream stream(run.table(), info.entries, kPieceBytes);
  Strings keys;
  double passed = 0;
  auto spot = static_cast<double>(Spot(info, live_bytes, 0, count));
  Result<> step = stream.Start();
  for (; step && stream.valid() && keys.size() < count; step = stream.Next()) {
    passed += entry_bytes;
    if (FormOf(stream.state()) == Form::kPointer) {
      const auto state = run.Parse(stream.state());
      if (!state) return Fail(state.error());
      passed += static_cast<double>(state->pointer.bytes);
    }
    for (; spot < passed && keys.size() < count;
         spot = static_cast<double>(Spot(info, live_bytes, keys.size(), count))) {
      keys.Add(stream.key());
    }
  }
  return step.map([&] { return std::move(keys); });
}

}  // namespace

Result<Strings> SampleKeys(const Run& run, size_t count) {
  const RunInfo& info = run.info();
  if (info.entries == 0) return Strings();
  const uint64_t value_bytes = info.LiveBytes() - info.table.bytes;
  const bool by_index =
      info.table.bytes >= kLeastIndexedBytes && value_bytes <= info.table.bytes / kTableBytesPerNegligibleValueByte;
  return by_index ? SampleIndex(LocalRun::Of(run), count) : SampleEntries(LocalRun::Of(run), count);
}

}  // namespace tercet
