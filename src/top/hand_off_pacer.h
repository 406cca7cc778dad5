#pragma once

#include <list>
#include <vector>

#include "base/settings.h"
#include "runtime/schedule.h"

namespace tercet {

// Decides when each of a write node's tops hands over, so that the merge nodes, the backups and their disks get a
// steady stream. Shards that began together would otherwise hand over together, every time.
//
// Past `top_bytes` the largest goes, which happens exactly as fast as writes arrive. Below that, tops whose writes have
// grown old take turns. A turn is as long as its share of the bytes, and many tops spread theirs evenly.
class HandOffPacer {
 public:
  // The writes of one top that are not yet meant for an offer.
  class Account {
   public:
    // `hand_over` must lead to Clear.
    Account(HandOffPacer& pacer, Task hand_over) : pacer_(pacer), hand_over_(std::move(hand_over)) {}
    Account(const Account&) = delete;
    ~Account() { Clear(); }

    // Requires: `bytes` is not zero.
    void Add(uint64_t bytes);
    void RaiseTo(uint64_t bytes) {
      if (!busy_ && bytes > bytes_) Add(bytes - bytes_);
    }
    void Clear();
    // While an earlier hand-off is under way, another would relieve the node of nothing.
    void SetBusy(bool busy);

   private:
    friend HandOffPacer;

    uint64_t ready_bytes() const { return busy_ ? 0 : bytes_; }

    HandOffPacer& pacer_;
    uint64_t bytes_ = 0;
    bool busy_ = false;
    Instant since_;
    size_t place_in_line_ = 0;             // As it was then, from 1.
    std::list<Account*>::iterator place_;  // While it has bytes.
    Task hand_over_;
  };

  HandOffPacer(Runtime& runtime, const Settings& settings)
      : runtime_(runtime), settings_(settings), shed_(runtime, [this] { Shed(); }) {}

 private:
  void ChangeReady(uint64_t from, uint64_t to);
  void Shed();
  void FindLargest();
  Instant NextTurn() const;
  void AwaitTurn();
  void TakeTurn(Account& account);

  Runtime& runtime_;
  const Settings& settings_;
  std::list<Account*> waiting_;    // Those with bytes, oldest first.
  std::vector<Account*> largest_;  // Some of those, as they last were. The largest is last.
  uint64_t bytes_ = 0;
  uint64_t ready_bytes_ = 0;
  Instant turn_ends_ = Instant::min();
  Instant turn_due_ = Instant::min();  // The last one.
  Instant wakes_at_ = Instant::max();
  Deferred shed_;
  Lifetime life_;
};

}  // namespace tercet
