#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <string>

#include "base/prefetch.h"
#include "resp/commands/job.h"
#include "resp/commands/transaction.h"

namespace tercet::resp {

// A command on named keys of one slot, or a MULTI of them.
class KeyJob : public Job {
 public:
  explicit KeyJob(Protocol protocol) : Job(protocol) {}
  // For a MULTI.
  KeyJob(Protocol protocol, Watches& watches) : Job(protocol), watches_(&watches) {}

  Transaction& transaction() { return transaction_; }

  // Ends the adding of commands, and picks the cheapest kind of job that can run them.
  void Seal(Backend& backend) {
    transaction_.Seal();
    if (transaction_.timing() != Timing::kNone) {
      clock_ = &backend;
      counts_from_now = transaction_.timing() == Timing::kFromNow;
      deadlines = transaction_.deadlines();
      lacks_time = !ReadClock() && counts_from_now;
    }
    if (!transaction_.has_keys()) {
      std::vector<Mutation> none;
      Run({}, none);
    } else if (!transaction_.writes()) {
      kind = Kind::kRead;
    } else {
      blind = !transaction_.reads();
      kind = !blind || lacks_time || counts_from_now ? Kind::kUpdate : Kind::kBlindWrite;
      only_deletes = transaction_.only_deletes();
    }
  }

  Query MakeQuery() const override { return transaction_.MakeQuery(); }
  size_t request_bytes() const override { return sizeof(KeyJob) + transaction_.bytes(); }
  std::vector<Bytes> TakeMadeValues() override { return transaction_.TakeEditedValues(); }

  Outcome Run(std::span<const Row> rows, std::vector<Mutation>& changes) override {
    if (clock_ != nullptr) {
      ReadClock();
      if (now_.known()) transaction_.SetTime({now_.earliest, now_.StartIn(clock_->LoggedWall(slot)), now_.doubt_ms});
      if (const UnixMs held = kind == Kind::kRead ? clock_->HeldWall(slot) : 0) transaction_.SetTime({held, held});
    }
    if (watches_ != nullptr && !transaction_.RunGuards(rows, *watches_)) {
      reply.NullArray();
      return Outcome::kDone;
    }
    if (watches_ != nullptr) reply.Array(transaction_.replies());
    if (auto result = transaction_.Run(rows, reply)) {
      changes = std::move(*result);
    } else {
      Refuse(result.error().reply);
    }
    return Outcome::kDone;
  }

 private:
  bool ReadClock() {
    const TimeOfDay now = clock_->Time();
    if (now.known()) now_ = now;
    return now.known();
  }

  Backend* clock_ = nullptr;  // If it has to do with expiry.
  TimeOfDay now_;
  Watches* watches_ = nullptr;
  Transaction transaction_;
};

// A read that shows nothing. Its success proves that no earlier write to the slot can still be applied.
class ProbeJob final : public Job {
 public:
  explicit ProbeJob(Protocol protocol) : Job(protocol) { kind = Kind::kRead; }

  Query MakeQuery() const override {
    return {.range = KeyRange{"", std::string(1, '\0')}, .limit = 1, .keys_only = true};
  }
};

// A lone GET that has to wait, fail or be read again. Others need no job.
class GetJob final : public Job {
 public:
  GetJob(Protocol protocol, std::string_view key) : Job(protocol), key_(key.begin(), key.end()) {
    kind = Kind::kRead;
    gives_values = true;
  }

  Query MakeQuery() const override {
    Query query;
    query.keys.Add({key_.data(), key_.size()});
    return query;
  }
  size_t request_bytes() const override { return sizeof(GetJob) + key_.size(); }

  Outcome Run(std::span<const Row> rows, std::vector<Mutation>& /*changes*/) override {
    rows.front().live ? reply.Bulk(rows.front().value) : reply.Null();
    return Outcome::kDone;
  }

 private:
  boost::container::small_vector<char, 32> key_;
};

// An MGET outside MULTI, which needs no transaction.
class MgetJob final : public Job {
 public:
  // With more, it pays to look for keys that are named twice.
  static constexpr size_t kMostKeys = 32;

  MgetJob(Protocol protocol, Args keys) : Job(protocol) {
    kind = Kind::kRead;
    gives_values = true;
    keys_.Reserve(keys.size(), keys.size() * keys.front().size());
    keys_.Append(keys);
  }

  Query MakeQuery() const override { return {.keys = keys_}; }
  size_t request_bytes() const override { return sizeof(MgetJob) + keys_.bytes() + keys_.size() * sizeof(uint32_t); }

  Outcome Run(std::span<const Row> rows, std::vector<Mutation>& /*changes*/) override {
    for (const Row& row : rows) PrefetchBytes(row.value.data(), std::min(row.value.size(), 4 * kCacheLineBytes));
    reply.Reserve(rows);
    reply.Array(rows.size());
    for (const Row& row : rows) row.live ? reply.Bulk(row.value) : reply.Null();
    if (reply.size() > kMaxRequestBytes) Refuse(kTooManyValues);
    return Outcome::kDone;
  }

 private:
  Strings keys_;
};

}  // namespace tercet::resp
