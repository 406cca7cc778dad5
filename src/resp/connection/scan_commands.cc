#include "resp/connection/scan_commands.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/bulk.h"
#include "base/glob.h"
#include "base/slot.h"
#include "resp/commands/cell.h"
#include "resp/connection/count_prefix.h"
#include "store/bundle.h"
#include "store/key.h"
#include "store/steps.h"

namespace tercet::resp {
namespace {

// COUNT is a hint. Longer pages would hold up the event loop.
constexpr uint64_t kMaxPageKeys = 10'000;
// A page costs a round trip or two, which is as much as reading hundreds of keys. So the default is above that of
// Redis, and a page passes over this many keys that don't match before it counts them.
constexpr uint64_t kDefaultPageKeys = 100;
constexpr uint64_t kFreeMisses = 2000;
constexpr uint64_t kMaxPageValueBytes = 2 * kStepBytes;
constexpr uint64_t kMaxMatchSteps = 16'000'000;
// Each shard takes a round trip, even if it has no key that matches.
constexpr ShardId kMaxPageShards = 64;
constexpr uint64_t kMaxCountedKeys = 10 * kMaxPageKeys;

std::shared_ptr<Job> Refused(const Client& client, std::string_view error) {
  auto job = std::make_shared<Job>(client.protocol);
  job->Refuse(error);
  return job;
}

std::string BadOption(std::string_view command, std::string_view option) {
  return fmt::format("{}: {} has no option '{}', or its value is missing", kSyntaxError, command, Excerpt(option));
}

std::string Successor(std::string_view key) { return std::string(key) + '\0'; }

// What each row of a range shows after its key.
struct Columns {
  bool value = true;
  bool version = false;

  size_t count() const { return 1 + (value ? 1 : 0) + (version ? 1 : 0); }
  // Whether a Row can hold many of them, ready to send. Others take far more memory, so a reply has few.
  bool bundle() const { return !version; }
};

// PREFIX and RANGE.
class RangeJob final : public Job {
 public:
  RangeJob(Protocol protocol, Query query, Columns columns, size_t bytes)
      : Job(protocol), query_(std::move(query)), columns_(columns), bytes_(bytes) {}

  Query MakeQuery() const override { return query_; }
  size_t request_bytes() const override { return sizeof(RangeJob) + bytes_; }

  Outcome Run(std::span<const Row> rows, std::vector<Mutation>& /*changes*/) override {
    if (!columns_.bundle() && rows.size() > kMaxKeys) {
      Refuse("ERR a reply with these options may have at most 65536 rows: set a LIMIT and page with AFTER");
      return Outcome::kDone;
    }
    reply.Reserve(rows);
    size_t count = 0;
    for (const Row& row : rows) count += std::max<size_t>(row.bundled, 1);
    reply.Array(count * columns_.count());
    for (const Row& row : rows) {
      if (row.bundled > 0) {
        reply.Encoded(row.value);
      } else {
        reply.Bulk(row.key);
        if (columns_.value) reply.Bulk(row.value);
        if (columns_.version) ReplyVersion(row.version, reply);
      }
    }
    return Outcome::kDone;
  }

 private:
  Query query_;
  Columns columns_;
  size_t bytes_;
};

// Narrows `range` to what lies past `key`. Returns whether anything may be left.
bool ContinueAfter(KeyRange& range, std::string_view key, bool reverse) {
  if (!reverse) {
    range.start = std::max(range.start, Successor(key));
  } else if (range.end.empty() || key < range.end) {
    range.end = key;
  }
  return !reverse || !key.empty();
}

// Has the job read one slot if its range lies in one tag, and else all shards.
std::shared_ptr<Job> Routed(std::shared_ptr<Job> job, Verb verb, Args args, const Client& client,
                            const Context& context) {
  const Slot slot = SlotOf(args[1]);
  const bool one_slot = SlotOfScan(verb, args).has_value();
  if (!one_slot && context.options.role == Role::kBackup && !client.read_mode.from_backup) {
    return Refused(client, context.topology.Refusal({Code::kMoved}, slot));
  }
  job->kind = one_slot ? Job::Kind::kRead : Job::Kind::kBarrier;
  job->slot = slot;
  job->read_mode = client.read_mode;
  return job;
}

std::shared_ptr<Job> MakeRange(Verb verb, Args args, const Client& client, const Context& context) {
  const bool prefix = verb == Verb::kPrefix;
  Query query;
  Columns columns;
  std::optional<std::string_view> after;
  for (size_t i = prefix ? 2 : 3; i < args.size(); ++i) {
    const bool has_value = i + 1 < args.size();
    if (Is(args[i], "rev")) {
      query.reverse = true;
    } else if (Is(args[i], "novalues")) {
      columns.value = false;
    } else if (Is(args[i], "withversions")) {
      columns.version = true;
    } else if (Is(args[i], "after") && has_value) {
      after = args[++i];
    } else if (Is(args[i], "limit") && has_value) {
      const std::optional<uint64_t> limit = ParseUnsigned(args[++i]);
      if (!limit) return Refused(client, "ERR LIMIT must be an integer, 0 or more");
      query.limit = static_cast<uint32_t>(std::min<uint64_t>(*limit, UINT32_MAX));
    } else {
      return Refused(client, BadOption(prefix ? "PREFIX" : "RANGE", args[i]));
    }
  }
  // A bound may be one byte longer than a key, to name the key that follows the longest.
  if (std::ranges::any_of(args, [](std::string_view word) { return word.size() > kMaxKeyBytes + 1; })) {
    return Refused(client, "ERR a key may be at most 4 KiB");
  }

  KeyRange range = prefix ? RangeOfPrefix(args[1]) : KeyRange{std::string(args[1]), std::string(args[2])};
  const bool open = !after || ContinueAfter(range, *after, query.reverse);
  if (!open || query.limit == 0 || (!range.end.empty() && range.start >= range.end)) {
    auto nothing = std::make_shared<Job>(client.protocol);
    nothing->reply.Array(0);
    return nothing;
  }
  const size_t bytes = range.start.size() + range.end.size();
  query.range = std::move(range);
  query.keys_only = !columns.value;
  query.bundles = columns.bundle();
  if (!query.bundles) query.limit = std::min<uint32_t>(query.limit, kMaxKeys + 1);
  return Routed(std::make_shared<RangeJob>(client.protocol, std::move(query), columns, bytes), verb, args, client,
                context);
}

using Place = CursorTable::Place;

// Goes through the keys of some shards in their order, a page of one at a time. What this node can't read, it asks of
// the owner.
class Walk : public Job {
 public:
  Walk(const Client& client, Context& context, KeyRange bounds)
      : Job(client.protocol),
        context_(context),
        bounds_(std::move(bounds)),
        spares_owners_(client.backups_only() && client.via_gateway) {
    // As with Redis, a replica lists its keys without READONLY.
    read_mode = client.read_mode;
    read_mode.from_backup = true;
  }

  void Begin(Place place, uint64_t wanted) {
    place_ = std::move(place);
    first_shard_ = place_.shard;
    wanted_ = wanted;
    if (Continue() == Outcome::kReadAgain) kind = Kind::kBarrier;
  }

  std::optional<ShardId> shard() const override { return place_.shard; }

  Query MakeQuery() const override {
    return {.range = KeyRange{std::max(place_.from, bounds_.start), bounds_.end},
            .limit = page(),
            .keys_only = true,
            .step = StepSize{2 * kStepBytes, true}};
  }

  Outcome Run(std::span<const Row> rows, std::vector<Mutation>& /*changes*/) override {
    const Row* stop = !rows.empty() && rows.back().stops ? &rows.back() : nullptr;
    if (stop != nullptr) rows = rows.first(rows.size() - 1);
    size_t count = 0;
    for (const Row& row : rows) count += std::max<size_t>(row.bundled, 1);
    const bool full = count == page();
    size_t seen = 0;
    std::string_view last;
    Row bundled{.live = true};
    for (auto row = rows.begin(); row != rows.end() && wanted_ > 0; ++row) {
      const auto take = [&](std::string_view key) {
        ++seen;
        last = key;
        if (row->bundled > 0) bundled.key = key;
        Note(Visit(row->bundled > 0 ? bundled : *row));
        return wanted_ > 0;
      };
      row->bundled > 0 ? VisitKeys(*row, take) : void(take(row->key));
    }
    if (full || seen < count) {
      place_.from = Successor(last);
    } else if (stop != nullptr) {
      place_.from = stop->key;
      if (Pauses()) wanted_ = 0;
    } else {
      EndShard();
      if (++shards_ended_ == kMaxPageShards && Pauses()) wanted_ = 0;
    }
    return Continue();
  }

  // Never MOVED: a client would take its cursor to the other node, and miss the rest of this one.
  Outcome Recover(const Error& error, const Topology& topology) override {
    const bool moved = error.code == Code::kMoved;
    if (moved && !std::exchange(read_mode.through_owner, true)) return Outcome::kReadAgain;
    GiveUp(moved ? Error{Code::kUnavailable, error.message} : error, topology);
    return Outcome::kDone;
  }

 protected:
  enum class Sighting : uint8_t { kHit, kMiss, kLast };

  virtual bool Covers(ShardId shard, const Topology& topology) const = 0;
  virtual Sighting Visit(const Row& row) = 0;
  // Whether it ends where a read has stopped short, and leaves the rest to another command.
  virtual bool Pauses() const = 0;
  // Fills in the reply. `rest` is where the walk stopped, unless it reached the end.
  virtual void Finish(std::optional<Place> rest, Context& context) = 0;
  virtual void GiveUp(const Error& error, const Topology& topology) { Job::Recover(error, topology); }

 private:
  uint32_t page() const {
    // The more keys it has passed over, the more it expects to.
    const uint64_t expected_misses = std::min(8 * misses_, kFreeMisses - misses_);
    return static_cast<uint32_t>(std::min(wanted_ + expected_misses, kMaxPageKeys));
  }

  void Note(Sighting sighting) {
    if (sighting == Sighting::kMiss && misses_ < kFreeMisses) {
      ++misses_;
    } else {
      wanted_ = sighting == Sighting::kLast ? 0 : wanted_ - 1;
    }
  }

  void EndShard() { place_ = {static_cast<ShardId>(place_.shard + 1)}; }

  Outcome Continue() {
    if (!bounds_.end.empty() && place_.from >= bounds_.end) EndShard();
    const Topology& topology = context_.topology;
    while (place_.shard < topology.shard_count() && !Covers(place_.shard, topology)) EndShard();
    const bool more = place_.shard < topology.shard_count();
    if (more && spares_owners_ && !topology.Holds(place_.shard) && place_.shard != first_shard_) wanted_ = 0;
    if (more && wanted_ > 0) {
      read_mode.through_owner = !topology.Holds(place_.shard);
      return Outcome::kReadAgain;
    }
    Finish(more ? std::optional(place_) : std::nullopt, context_);
    return Outcome::kDone;
  }

  Context& context_;
  KeyRange bounds_;
  const bool
      spares_owners_;  // The page ends at a shard that is not here, and the gateway takes the next to its backup.
  ShardId first_shard_ = 0;
  Place place_;
  uint64_t wanted_ = 0;
  uint64_t misses_ = 0;
  size_t shards_ended_ = 0;
};

struct Listing {
  Verb verb = Verb::kScan;
  uint64_t cursor = 0;  // Of SCAN.
  std::string pattern = "*";
  Slots slots;
};

// SCAN, SCANFROM or EXPORTFROM. It lists every shard: a node can't tell which others the client will ask.
class ScanJob final : public Walk {
 public:
  ScanJob(const Client& client, Context& context, Listing listing)
      : Walk(client, context, RangeOfPrefix(GlobPrefix(listing.pattern))), listing_(std::move(listing)) {
    if (TagOf(GlobPrefix(listing_.pattern))) only_slot_ = SlotOf(GlobPrefix(listing_.pattern));
  }

  size_t request_bytes() const override { return sizeof(ScanJob) + 3 * listing_.pattern.size(); }

  Query MakeQuery() const override {
    Query query = Walk::MakeQuery();
    query.with_deletions = exports();
    query.keys_only = query.bundles = !exports();
    return query;
  }

 private:
  bool exports() const { return listing_.verb == Verb::kExportFrom; }

  bool Covers(ShardId shard, const Topology& topology) const override {
    const Slots slots = only_slot_ ? Slots{*only_slot_, *only_slot_} : listing_.slots;
    return ShardOf(slots.first, topology.shard_count()) <= shard &&
           shard <= ShardOf(slots.last, topology.shard_count());
  }
  bool Pauses() const override { return true; }

  Sighting Visit(const Row& row) override {
    const bool matches =
        (row.live || row.version) && listing_.slots.Has(row.key) && GlobMatches(listing_.pattern, row.key);
    if (matches && exports()) value_bytes_ += rows_.emplace_back(row).value.size();
    if (matches && !exports()) {
      char* const start = keys_.Room(row.key.size() + kFraming);
      keys_.Advance(PutBulk(start, row.key) - start);
      ++key_count_;
    }
    steps_ += row.key.size() * listing_.pattern.size();
    if (steps_ >= kMaxMatchSteps || value_bytes_ >= kMaxPageValueBytes) return Sighting::kLast;
    return matches ? Sighting::kHit : Sighting::kMiss;
  }

  void Finish(std::optional<Place> rest, Context& context) override {
    if (listing_.verb == Verb::kScan) {
      reply.Array(2);
      reply.Bulk(std::to_string(
          rest ? context.cursors.Save(std::move(*rest), listing_.cursor, context.topology.shard_count()) : 0));
    } else {
      ReplyPlace(rest, reply);
    }
    reply.Array(4 * rows_.size() + std::exchange(key_count_, 0));
    reply.Encoded(std::exchange(keys_, {}).view());
    for (const Row& row : std::exchange(rows_, {})) {
      reply.Bulk(row.key);
      row.live ? reply.Bulk(row.value) : reply.Null();
      ReplyVersion(row.version, reply);
      reply.Integer(row.live ? static_cast<int64_t>(row.expires_at) : 0);
    }
  }

  Listing listing_;
  std::optional<Slot> only_slot_;
  std::vector<Row> rows_;  // Of an export.
  Buffer keys_;            // Otherwise, as the reply has them.
  size_t key_count_ = 0;
  uint64_t value_bytes_ = 0;
  uint64_t steps_ = 0;
};

class CountFromJob final : public Walk {
 public:
  CountFromJob(const Client& client, Context& context, ShardId shard) : Walk(client, context, {}), shard_(shard) {}

 private:
  bool Covers(ShardId shard, const Topology& /*topology*/) const override { return shard == shard_; }
  bool Pauses() const override { return true; }

  Sighting Visit(const Row& row) override {
    ++keys_;
    expiring_ += row.expires_at != 0 ? 1 : 0;
    return Sighting::kHit;
  }

  void Finish(std::optional<Place> rest, Context& /*context*/) override {
    ReplyPlace(rest, reply);
    reply.Array(2);
    reply.Integer(keys_);
    reply.Integer(expiring_);
  }

  ShardId shard_;
  int64_t keys_ = 0;
  int64_t expiring_ = 0;
};

// No count of keys is kept, since plain writes don't look at what they replace. DBSIZE has to walk.
class Count final : public Walk {
 public:
  explicit Count(Context& context)
      : Walk({}, context, {}), keys_(context.topology.shard_count()), rounds_(keys_.size()) {
    Begin({}, UINT64_MAX);
  }

  // It is no connection's job, so it reads by itself, a page in each turn of the loop.
  static void Drive(std::shared_ptr<Count> count, Context& context, Census::Done done) {
    context.runtime.After({}, context.census.life().Bind([count, &context, done = std::move(done)]() mutable {
      if (count->total_) return done(*count->total_);
      count->rounds_[*count->shard()] = count->round_;
      Query query = count->MakeQuery();
      query.bundles = true;
      context.backend.Read(
          *count->shard(), std::move(query), count->read_mode,
          context.census.life().Bind([count, &context, done = std::move(done)](const Result<Answer>& page) mutable {
            std::vector<Mutation> none;
            page ? count->Run(page->rows, none) : count->Recover(page.error(), context.topology);
            Drive(count, context, std::move(done));
          }));
    }));
  }

 private:
  bool Covers(ShardId shard, const Topology& topology) const override {
    return (rounds_[shard] == 0 || rounds_[shard] == round_) && topology.Holds(shard);
  }
  bool Pauses() const override { return false; }

  Sighting Visit(const Row& /*row*/) override {
    ++keys_[*shard()];
    return Sighting::kHit;
  }

  void Finish(std::optional<Place> /*rest*/, Context& context) override {
    // A shard may have arrived behind the walk.
    ++round_;
    for (ShardId shard = 0; shard < keys_.size(); ++shard) {
      if (Covers(shard, context.topology)) return Begin({shard}, UINT64_MAX);
    }
    uint64_t total = 0;
    for (ShardId shard = 0; shard < keys_.size(); ++shard) total += context.topology.Holds(shard) ? keys_[shard] : 0;
    total_ = total;
  }
  void GiveUp(const Error& error, const Topology& /*topology*/) override { total_ = Fail(error); }

  std::vector<uint64_t> keys_;    // By shard.
  std::vector<uint32_t> rounds_;  // By shard: the pass of the walk that counts it, or zero.
  uint32_t round_ = 1;
  std::optional<Result<uint64_t>> total_;
};

class SizeJob final : public Job {
 public:
  SizeJob(Protocol protocol, Context& context) : Job(protocol), context_(context) { kind = Kind::kBarrier; }

  std::optional<ShardId> shard() const override { return 0; }  // It needs this node's shards, and no others.

  bool Await(AnswerCallback& done) override {
    context_.census.Ask(
        [&context = context_](Census::Done counted) {
          Count::Drive(std::make_shared<Count>(context), context, std::move(counted));
        },
        [this, done = std::move(done)](const Result<uint64_t>& keys) mutable {
          if (keys) reply.Integer(static_cast<int64_t>(*keys));
          done(keys.map([](uint64_t) { return Answer(); }));
        });
    return true;
  }

 private:
  Context& context_;
};

std::shared_ptr<Job> MakeListing(Place place, Listing listing, Args args, const Client& client, Context& context) {
  uint64_t count = kDefaultPageKeys;
  bool strings = true;
  for (size_t i = 0; i < args.size(); i += 2) {
    const bool has_value = i + 1 < args.size();
    if (Is(args[i], "match") && has_value) {
      listing.pattern = args[i + 1];
    } else if (Is(args[i], "slots") && has_value && listing.verb != Verb::kScan) {
      const std::optional<Slots> slots = ParseSlots(args[i + 1]);
      if (!slots) return Refused(client, "ERR SLOTS takes a range such as 0-8191");
      listing.slots = *slots;
    } else if (Is(args[i], "type") && has_value) {
      strings = Is(args[i + 1], "string");
    } else if (Is(args[i], "count") && has_value) {
      const std::optional<int64_t> given = ParseInteger(args[i + 1]);
      if (!given || *given < 1) return Refused(client, given ? kSyntaxError : kNotAnInteger);
      count = std::min(static_cast<uint64_t>(*given), kMaxPageKeys);
    } else {
      return Refused(client, BadOption("SCAN", args[i]));
    }
  }
  if (listing.pattern.size() > kMaxKeyBytes) return Refused(client, "ERR a MATCH pattern may be at most 4 KiB");
  auto job = std::make_shared<ScanJob>(client, context, std::move(listing));
  // Every key is a string, so a scan for another type starts at its end.
  job->Begin(strings ? std::move(place) : Place{kSlotCount}, count);
  return job;
}

std::shared_ptr<Job> MakeWalk(Verb verb, Args args, const Client& client, Context& context) {
  const std::optional<uint64_t> number = ParseUnsigned(args[1]);
  if (verb == Verb::kScan) {
    if (!number) return Refused(client, kInvalidCursor);
    std::optional<Place> place = context.cursors.Find(*number, context.topology.shard_count());
    if (!place) return Refused(client, kLostWalk);
    return MakeListing(std::move(*place), {verb, *number}, args.subspan(2), client, context);
  }
  if (!number || *number >= kSlotCount || args[2].size() > kMaxKeyBytes + 1) {
    return Refused(client, "ERR expected the number of a shard, and a key of at most 4 KiB");
  }
  Place place{static_cast<ShardId>(*number), std::string(args[2])};
  if (verb != Verb::kCountFrom) return MakeListing(std::move(place), {verb}, args.subspan(3), client, context);
  auto job = std::make_shared<CountFromJob>(client, context, place.shard);
  job->Begin(std::move(place), kMaxCountedKeys);
  return job;
}

}  // namespace

void ReplyPlace(const std::optional<Place>& rest, Reply& reply) {
  reply.Array(3);
  rest ? reply.Integer(rest->shard) : reply.Null();
  rest ? reply.Bulk(rest->from) : reply.Null();
}

std::optional<Slot> SlotOfScan(Verb verb, Args args) {
  if (verb != Verb::kPrefix && verb != Verb::kCountPrefix && verb != Verb::kRange) return std::nullopt;
  const std::string_view common = verb != Verb::kRange ? args[1] : args[1].substr(0, CommonPrefix(args[1], args[2]));
  return TagOf(common) ? std::optional(SlotOf(common)) : std::nullopt;
}

std::shared_ptr<Job> MakeScan(Verb verb, Args args, const Client& client, Context& context) {
  if (IsWalk(verb)) return MakeWalk(verb, args, client, context);
  if (verb == Verb::kCountPrefix) {
    Parse<std::shared_ptr<Job>> job = CountPrefix(args, client.protocol);
    return job ? Routed(std::move(*job), verb, args, client, context) : Refused(client, job.error().reply);
  }
  if (verb != Verb::kDbsize) return MakeRange(verb, args, client, context);
  return std::make_shared<SizeJob>(client.protocol, context);
}

}  // namespace tercet::resp
