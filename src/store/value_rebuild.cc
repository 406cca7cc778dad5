#include "store/value_rebuild.h"

#include <algorithm>
#include <array>
#include <deque>

#include "base/hash.h"
#include "base/prefetch.h"
#include "store/file_writer.h"
#include "store/key_search.h"
#include "store/table_stream.h"

namespace tercet {
namespace {

constexpr uint64_t kAllTheRest = UINT64_MAX;
constexpr uint64_t kListedBytes = 512 * kKiB;

// Each entry says where the next begins. So several batches are walked in turns, and their cache misses overlap.
template <class OnEntry>
void VisitInAnyOrder(std::span<const std::string_view> batches, const OnEntry& on_entry) {
  std::array<std::string_view, 16> walks;
  for (bool more = true; std::exchange(more, false);) {
    for (std::string_view& walk : walks) {
      const bool understood = walk.empty() || VisitFirst(walk, kSkipStamps, on_entry);
      TERCET_CHECK(understood);
      for (; walk.empty() && !batches.empty(); batches = batches.subspan(1)) walk = batches.front();
      if (walk.empty()) continue;
      PrefetchLine(walk.data());
      PrefetchLine(walk.data() + std::min(kCacheLineBytes, walk.size()));
      more = true;
    }
  }
}

class Rebuild final : public ValueRebuild {
 public:
  Rebuild(const ValueGuide& guide, std::shared_ptr<LocalFile> table, ValueStock stock, uint64_t large_value_bytes)
      : guide_(guide),
        large_value_bytes_(large_value_bytes),
        stock_(std::move(stock)),
        table_(std::move(table)),
        stream_(table_, guide.entries, kPieceBytes) {
    // A run from outside the guide's stretch of the log has only other values.
    std::erase_if(stock_.runs,
                  [&](const auto& run) { return run->info().after >= guide.upto || run->info().upto <= guide.after; });
  }

  Result<uint64_t> Step(IncomingFile& file, uint64_t most_bytes) override {
    if (!std::exchange(started_, true)) Start();
    uint64_t gap_end = 0;
    for (worked_ = 0; gap_end == 0 && (worked_ < most_bytes || !wanted_.empty());) {
      gap_end = Advance(file.received_bytes() + piece_.size());
      const auto append = [&file](std::string_view bytes) { return file.Append(bytes); };
      if (auto written = WriteWholePieces(piece_, file.received_bytes(), append); !written)
        return Fail(written.error());
    }
    if (gap_end == 0) return 0;
    return Write(file).map([gap_end] { return gap_end; });
  }

 private:
  // One value of the file, and where this node has it.
  struct Wanted {
    std::string key;
    ValuePointer pointer;
    std::string_view stored;  // Empty unless it was found.
    const LocalFile* in_file = nullptr;
    uint64_t offset = 0;  // In `in_file`.
  };

  struct Recent {
    uint64_t key_hash = 0;
    std::string_view state;
  };

  void Start() {
    streaming_ = stream_.Start().has_value();
    VisitInAnyOrder(stock_.Between(guide_.after, guide_.upto), [this](const Entry& entry) {
      if (FormOf(entry.state) == Form::kCompressed || entry.state.size() >= large_value_bytes_)
        recent_.push_back({Hash(entry.key), entry.state});
    });
    std::ranges::sort(recent_, {}, &Recent::key_hash);
  }

  // Deals with one value, or finds the next few. Returns the end of a gap at `position`, or zero.
  uint64_t Advance(uint64_t position) {
    if (wanted_.empty()) {
      if (!streaming_ || !stream_.valid()) return kAllTheRest;
      ListNext(position);
      Locate();
      return 0;
    }
    const Wanted& next = wanted_.front();
    const uint64_t end = next.pointer.offset + next.pointer.bytes;
    if (next.pointer.offset > position) return next.pointer.offset;
    const bool lacking = position < end && next.stored.empty();
    // Its first bytes may have been fetched.
    if (position < end && !lacking) piece_.Append(next.stored.substr(position - next.pointer.offset));
    wanted_.pop_front();
    return lacking ? end : 0;
  }

  // A value file is in the order of its keys, so the table gives its values from first to last.
  void ListNext(uint64_t position) {
    for (const uint64_t until = worked_ + kListedBytes;
         streaming_ && stream_.valid() && wanted_.size() < KeySearch::kMostKeys && worked_ < until;
         streaming_ = stream_.Next().has_value()) {
      worked_ += stream_.key().size() + stream_.state().size();
      if (stream_.state().empty() || FormOf(stream_.state()) != Form::kPointer) continue;
      const auto state = ParseState(stream_.state());
      if (state && state->pointer.file == guide_.values && state->pointer.offset + state->pointer.bytes > position) {
        wanted_.push_back({std::string(stream_.key()), state->pointer});
        worked_ += state->pointer.bytes;
      }
    }
  }

  void Locate() {
    Allowance allowance(Io::kBlocking);
    KeySearch search(allowance);
    for (size_t i = 0; i < wanted_.size(); ++i) {
      if (!LocateInMemory(wanted_[i])) search.Add(wanted_[i].key, i, stock_.runs);
    }
    // What it fails to locate is sent again.
    std::ignore = search.Search(
        [this](size_t i, std::string_view state, const LocalRun& run) { return LocateIn(run, state, wanted_[i]); });
    ReadLocated();
  }

  bool LocateInMemory(Wanted& wanted) const {
    for (const Recent& entry : std::ranges::equal_range(recent_, Hash(wanted.key), {}, &Recent::key_hash)) {
      const auto state = ParseState(entry.state);
      if (!state || !Fits(wanted.pointer, state->stored)) continue;
      wanted.stored = state->stored;
      return true;
    }
    return false;
  }

  static Result<> LocateIn(const LocalRun& run, std::string_view encoded, Wanted& wanted) {
    const auto state = run.Parse(encoded);
    if (!state) return Fail(state.error());
    if (state->form != Form::kPointer || state->pointer.bytes != wanted.pointer.bytes) return {};
    return run.Resolve(state->pointer).map([&](const ValueFile* values) {
      wanted.in_file = values->file.get();
      wanted.offset = state->pointer.offset;
    });
  }

  static bool Fits(const ValuePointer& pointer, std::string_view stored) {
    return stored.size() == pointer.bytes && ChecksumAt(pointer.file, pointer.offset, stored) == pointer.checksum;
  }

  void ReadLocated() {
    size_t bytes = 0;
    for (const Wanted& wanted : wanted_) bytes += wanted.in_file != nullptr ? wanted.pointer.bytes : 0;
    std::span<char> room = read_.Reset(bytes);
    // A refused read sets the disk going, so those that the kernel lacks are waited for side by side.
    std::vector<std::pair<Wanted*, std::span<char>>> cold;
    for (Wanted& wanted : wanted_) {
      if (wanted.in_file == nullptr) continue;
      const std::span<char> into = room.first(wanted.pointer.bytes);
      room = room.subspan(into.size());
      wanted.stored = {into.data(), into.size()};
      if (!wanted.in_file->ReadCached(wanted.offset, into)) cold.emplace_back(&wanted, into);
    }
    for (const auto& [wanted, into] : cold) {
      if (!wanted->in_file->Read(wanted->offset, into)) wanted->stored = {};
    }
    for (Wanted& wanted : wanted_) {
      if (wanted.in_file != nullptr && !Fits(wanted.pointer, wanted.stored)) wanted.stored = {};
    }
  }

  Result<> Write(IncomingFile& file) {
    Result<> written = piece_.empty() ? Result<>() : file.Append(piece_.view());
    piece_.Clear();
    return written;
  }

  const ValueGuide guide_;
  const uint64_t large_value_bytes_;
  ValueStock stock_;
  std::vector<Recent> recent_;  // The large values of the stock's batches, by hash.
  const Table table_;
  TableStream stream_;
  bool started_ = false;
  bool streaming_ = false;  // No read of the table has failed.
  std::deque<Wanted> wanted_;
  Buffer read_;  // The values of `wanted_` that were in files.
  Buffer piece_;
  uint64_t worked_ = 0;  // In this step.
};

}  // namespace

std::map<FileId, ValueGuide> ValueGuide::AllOf(const RunInfo& run) {
  std::map<FileId, ValueGuide> guides;
  for (const ValueFileUse& use : run.values) {
    if (use.live_bytes >= run.table.bytes)
      guides.emplace(use.file.id, ValueGuide{use.file.id, run.table, run.entries, run.after, run.upto});
  }
  return guides;
}

std::unique_ptr<ValueRebuild> ValueRebuild::Start(const ValueGuide& guide, StoredFile& table, ValueStock stock,
                                                  uint64_t large_value_bytes) {
  return std::make_unique<Rebuild>(guide, static_cast<LocalFile&>(table).shared_from_this(), std::move(stock),
                                   large_value_bytes);
}

}  // namespace tercet
