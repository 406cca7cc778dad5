#pragma once

// While the archive is on, an owner begins each second of a shard's log with a record of the kind kSecond. So the
// shard's state at a whole second is that before the first such record whose time is not earlier.

#include <optional>

#include "base/era.h"
#include "base/raw.h"
#include "log/wal/record.h"

namespace tercet {

// Stands for the time in a record that comes before writes of an owner that does not know it.
inline constexpr UnixMs kUnknownSecond = 0;

// Two owners' clocks differ by less, so a time that falls by this much has been set back.
inline constexpr UnixMs kLeastSetBackMs = 5000;
inline bool SetBack(UnixMs from, UnixMs to) { return to + kLeastSetBackMs <= from; }

// Era zero is left out, as it was before there were eras, unless the owner logs no-ops.
inline Record MakeSecond(RestorePoint point, ShardId shard, Epoch epoch, LogIndex index, bool logs_no_ops) {
  std::string body(RawBytes(point.second));
  if (point.era != 0 || logs_no_ops) body += RawBytes(point.era);
  return Record::Finish(Record::Draft(body), shard, RecordKind::kSecond, epoch, index);
}

// The time of a kSecond record.
inline std::optional<UnixMs> SecondOf(const Record& record) {
  if (record.kind() != RecordKind::kSecond) return std::nullopt;
  const Bytes body = record.body();
  return body.size() < sizeof(UnixMs) ? kUnknownSecond : LoadRaw<UnixMs>(body.data());
}

// Both require: it is a kSecond record.
inline bool LogsNoOps(const Record& record) { return record.body().size() > sizeof(UnixMs); }
inline ClockEra EraOf(const Record& record) {
  const Bytes body = record.body();
  return body.size() < sizeof(UnixMs) + sizeof(ClockEra) ? 0 : LoadRaw<ClockEra>(body.data() + sizeof(UnixMs));
}

}  // namespace tercet
