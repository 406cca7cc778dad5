#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "api/receipts.h"
#include "base/prefetch.h"
#include "runtime/turn_share.h"

namespace tercet {

// For a gateway that has gone silent. It is three times their usual deadline.
inline constexpr Duration kReceiptsKeptFor = 30s;

// What a checkpoint keeps of the receipts of the records that it covers.
struct CarriedReceipts {
  Moment forgotten;  // As ReceiptBook has it.
  Moment latest;     // Of their records.
  std::string runs;
};

// The receipts of one shard that a gateway may still ask for. They are kept as their records had them, and are indexed
// only while somebody asks.
class ReceiptBook {
 public:
  // Its size counts in `node_bytes`.
  ReceiptBook(ShardId shard, uint64_t& node_bytes) : node_bytes_(node_bytes), shard_(shard) {}
  ReceiptBook(const ReceiptBook&) = delete;
  ReceiptBook& operator=(const ReceiptBook&) = delete;
  ~ReceiptBook() { Clear(); }

  void PrefetchEnd() const { PrefetchLine(pages_.data() + pages_.size()); }
  bool empty() const { return pages_.empty(); }
  // Requires: the record has committed. To add one twice is harmless.
  void Add(LogIndex index, Moment logged, std::string_view runs);
  // Indexes as much as `share` allows. Returns whether that was all.
  [[nodiscard]] bool PrepareToFind(TurnShare& share);
  // The reply. It lasts until the book changes. Requires: it has been prepared since it last changed.
  std::optional<std::string_view> Find(WriteId id) const;

  // A receipt from this moment or before may have been dropped though its write was not settled.
  const Moment& forgotten() const { return forgotten_; }
  void ForgetUpTo(const Moment& moment) { forgotten_ = std::max(forgotten_, moment); }
  // Drops what is settled, and forgets what is old or takes too much memory. Returns whether it forgot any.
  bool Tick(const Senders& senders, const Runtime& runtime, Instant now);
  void Clear();

  // Both are of the unsettled receipts of the records up to `covered`. Those that pass `room` are given as forgotten.
  size_t BytesUpTo(const Senders& senders, LogIndex covered) const;
  CarriedReceipts Carry(const Senders& senders, LogIndex covered, size_t room) const;

 private:
  // In `pages_`, each is followed by its runs.
  struct Page {
    LogIndex index = 0;
    uint64_t epoch = 0;
    uint32_t time = 0;
    uint32_t size = 0;
    Instant seen;  // When it first outlasted a tick, or else zero.
  };
  struct Move {
    size_t from = 0;
    size_t to = 0;
  };
  struct Index {
    static constexpr size_t kDropped = SIZE_MAX;
    struct Spot {
      uint32_t run = 0;
      uint32_t offset = 0;  // Among the run's receipts.
    };

    // `moves` are of the runs that a sift has kept, in order.
    void Follow(std::span<const Move> moves);

    boost::unordered_flat_map<std::pair<uint64_t, uint64_t>, Spot> spots;  // By sender and number.
    std::vector<size_t> runs;                                              // Their offsets in `pages_`, in order.
    size_t end = 0;                                                        // Of the pages that it covers.
    size_t bytes = 0;                                                      // Of all pages that it has ever covered.
    bool used = true;                                                      // Since the last sift.
  };

  template <class Visit>
  void ForEachPage(const Visit& visit) const;
  template <class Visit>
  void ForEachUnsettled(const Senders& senders, std::string_view runs, const Visit& visit) const;
  void Truncate(size_t size);

  std::string pages_;
  uint64_t& node_bytes_;
  const ShardId shard_;
  std::unique_ptr<Index> index_;
  Moment forgotten_;
  size_t sifted_bytes_ = 0;
  Instant sifted_at_;
};

}  // namespace tercet
