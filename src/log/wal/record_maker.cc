#include "log/wal/record_maker.h"

#include <protozero/varint.hpp>

#include "base/prefetch.h"
#include "base/raw.h"

namespace tercet {
namespace {

constexpr size_t kBlockBytes = 28'000;
constexpr size_t kMostSharingBytes = kBlockBytes / 4;

size_t PackingRoom(size_t raw_bytes) { return sizeof(uint32_t) + CompressionRoom(raw_bytes); }

}  // namespace

char* RecordMaker::Room(size_t bytes) {
  if (bytes > room_.size()) {
    FreshBytes fresh(bytes > kMostSharingBytes ? bytes : kBlockBytes);
    block_ = std::move(fresh.bytes);
    room_ = fresh.span;
  }
  return room_.data();
}

size_t RecordMaker::Pack(std::string_view batch, char* into) {
  const size_t head = RawBytes(static_cast<uint32_t>(batch.size())).copy(into, sizeof(uint32_t));
  const size_t used = compressor_.Compress(batch, into + head);
  return used == 0 ? 0 : head + used;
}

Record RecordMaker::Make(std::string_view batch, bool pack, ShardId shard, Epoch epoch, LogIndex index,
                         std::string_view receipts, std::shared_ptr<const void> keeper) {
  const size_t head =
      sizeof(RecordHeader) + (receipts.empty() ? 0 : protozero::length_of_varint(receipts.size()) + receipts.size());
  // A large record gets memory of its own, whose size must be known first.
  const bool in_place = pack && head + PackingRoom(batch.size()) <= kMostSharingBytes;
  size_t packed = 0;
  if (pack) {
    const size_t room = PackingRoom(batch.size());
    packed = Pack(batch, in_place ? Room(head + room) + head : packed_.Reset(room).data());
  }
  const size_t size = head + (packed != 0 ? packed : batch.size());
  char* const start = Room(size);
  room_ = room_.subspan(size);
  PrefetchAhead(room_.data(), size);
  if (!receipts.empty()) receipts.copy(PutVarint(start + sizeof(RecordHeader), receipts.size()), receipts.size());
  if (packed == 0 || !in_place) (packed != 0 ? packed_.view() : batch).copy(start + head, size - head);
  const RecordHeader header{.shard = shard,
                            .kind = packed != 0 ? RecordKind::kPacked : RecordKind::kWrites,
                            .has_receipts = static_cast<uint16_t>(!receipts.empty()),
                            .epoch = epoch,
                            .index = index};
  Record record(Record::WriteHeader({start, size}, header), block_.Share({start, size}));
  record.inside_block_ = start != block_.data();
  if (packed != 0 && keeper) record.expanded_ = Bytes(std::move(keeper), batch);
  if (batch.size() > kKeptScratchBytes) packed_ = {};
  if (room_.empty()) block_ = {};
  return record;
}

}  // namespace tercet
