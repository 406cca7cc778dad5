#include <fmt/core.h>

#include <array>

#include "store/local_store.h"

namespace tercet {
namespace {

class Receiver final : public IncomingFile {
 public:
  // Requires: the arrival's lock is held.
  Receiver(std::shared_ptr<LocalStore> store, std::shared_ptr<Arrival> arrival, const FileInfo& expected)
      : writer_(arrival->file),
        store_(std::move(store)),
        arrival_(std::move(arrival)),
        expected_(expected),
        turn_(++arrival_->receivers) {}

  // Whether what arrived earlier can be built on; if not, it is dropped. Requires: the arrival's lock is held.
  bool Resume() {
    const LocalFile& file = *arrival_->file;
    if (!Current()) return false;
    if (!file.damaged() && file.bytes() <= expected_.bytes && writer_.Resume()) return true;
    Drop();
    return false;
  }

  // Starts with as much of `earlier` as can be copied. Requires: the arrival's lock is held, and nothing has arrived.
  bool CopyFrom(const LocalFile& earlier) {
    const uint64_t end = earlier.bytes() <= expected_.bytes ? earlier.bytes() : 0;
    Buffer piece;
    while (writer_.size() < end) {
      const std::span<char> into = piece.Reset(std::min<uint64_t>(end - writer_.size(), kPieceBytes));
      if (!earlier.Read(writer_.size(), into) || !writer_.Write(piece.view())) break;
    }
    if (!arrival_->file->damaged()) return true;
    Drop();
    return false;
  }

  uint64_t received_bytes() const override { return writer_.size(); }

  Result<> Append(std::string_view bytes) override {
    const std::lock_guard lock(arrival_->mutex);
    if (!Current()) return Stale();
    if (bytes.size() > expected_.bytes - writer_.size()) {
      return Fail(Code::kInvalid, fmt::format("{} would pass its {} bytes", arrival_->file->path(), expected_.bytes));
    }
    Result<> written = writer_.Write(bytes);
    if (!written && arrival_->file->damaged()) Drop();
    return written;
  }

  Result<std::shared_ptr<StoredFile>> Finish() override {
    const std::lock_guard lock(arrival_->mutex);
    if (!Current()) return Stale();
    const Result<> sealed = writer_.info() == expected_ ? store_->Seal(std::array{&writer_})
                                                        : arrival_->file->Damage("it arrived with the wrong content");
    if (!sealed) {
      Drop();
      return Fail(sealed.error());
    }
    if (!store_->EndArrival(*arrival_, true)) return Stale();
    return arrival_->file;
  }

 private:
  bool Current() const { return turn_ == arrival_->receivers && store_->Expects(*arrival_); }
  static tl::unexpected<Error> Stale() {
    return Fail(Code::kStale, "the incoming file was finished, discarded or taken over");
  }

  void Drop() {
    store_->EndArrival(*arrival_, false);
    writer_.Abandon();
  }

  FileWriter writer_;
  const std::shared_ptr<LocalStore> store_;
  const std::shared_ptr<Arrival> arrival_;
  const FileInfo expected_;
  const uint64_t turn_;
};

}  // namespace

Result<std::unique_ptr<IncomingFile>> LocalStore::Receive(ShardId shard, const FileInfo& info) {
  // An earlier process's sync may have failed. The page cache then has bytes that no later sync would write, so they
  // are copied to a new file. Each further round starts from less, and one from nothing can't fail.
  for (std::shared_ptr<LocalFile> earlier;;) {
    const std::shared_ptr<Arrival> arrival = ArrivalOf(shard, info);
    const std::lock_guard lock(arrival->mutex);
    if (arrival->inherited) {
      if (EndArrival(*arrival, false)) earlier = arrival->file;
      continue;
    }
    auto receiver = std::make_unique<Receiver>(shared_from_this(), arrival, info);
    if (!receiver->Resume()) continue;
    if (!earlier || receiver->received_bytes() > 0 || receiver->CopyFrom(*std::exchange(earlier, {}))) return receiver;
  }
}

}  // namespace tercet
