#pragma once

#include <memory>
#include <vector>

#include "store/filter.h"
#include "store/run.h"
#include "store/table.h"

namespace tercet {

struct ValueFile {
  FileInfo info;
  std::shared_ptr<LocalFile> file;

  // Marks the file damaged unless `stored`, read from where `pointer` says, has the pointer's checksum.
  Result<> Check(const ValuePointer& pointer, std::string_view stored) const;
};

// The one Run.
class LocalRun final : public Run {
 public:
  LocalRun(RunInfo info, std::shared_ptr<LocalFile> table, std::vector<ValueFile> values, std::string_view filter = {});
  static const LocalRun& Of(const Run& run) { return static_cast<const LocalRun&>(run); }

  const RunInfo& info() const override { return info_; }
  bool damaged() const override;
  uint64_t filter_bytes() const override { return filter_.size() * kFilterLineBytes; }

  // False if it surely has no key, and no tag prefix, with this Hash. It reads only memory.
  bool MayHold(uint64_t hash) const { return filter_.empty() || FilterMayHold(filter(), hash); }
  // What a search looks at first.
  void Prefetch() const {
    PrefetchLine(&filter_);
    PrefetchBytes(&table_, sizeof(Table));
  }
  void PrefetchMayHold(uint64_t hash) const {
    if (!filter_.empty()) PrefetchFilter(filter(), hash);
  }
  std::string_view filter() const { return {reinterpret_cast<const char*>(filter_.data()), filter_bytes()}; }
  const Table& table() const { return table_; }
  // What a state from this run's table stands for: itself, or a tombstone if its value is lost.
  std::string_view Effective(std::string_view state) const { return lost_.empty() ? state : UnlessLost(state); }
  // For a state and a pointer from this run's table, which is marked damaged if they are bad.
  Result<State> Parse(std::string_view state) const;
  Result<const ValueFile*> Resolve(const ValuePointer& pointer) const;

 private:
  struct alignas(kFilterLineBytes) FilterLine {
    std::array<char, kFilterLineBytes> bytes;
  };

  std::string_view UnlessLost(std::string_view state) const;

  std::vector<FilterLine> filter_;
  const RunInfo info_;
  const Table table_;
  std::vector<ValueFile> values_;  // In the order of their ids.
  std::vector<FileId> lost_;       // In order.
};

}  // namespace tercet
