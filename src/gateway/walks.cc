#include "gateway/walks.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "resp/connection/scan_commands.h"

namespace tercet::gateway {
namespace {

using Place = Cursors::Place;

constexpr size_t kShardsCountedAtOnce = 8;
constexpr Duration kLookForLostCounts = 100ms;
constexpr std::string_view kMalformed = "ERR a node has given a malformed page of keys";

// A node's reply to SCANFROM or COUNTFROM.
struct Page {
  std::string error;
  std::optional<Place> rest;
  Bytes found;  // Encoded.
};

// Takes a line of that type from the front of `text`, and returns its number.
std::optional<uint64_t> TakeNumber(std::string_view& text, char type) {
  const size_t end = text.find("\r\n");
  if (!text.starts_with(type) || end == std::string_view::npos) return std::nullopt;
  return resp::ParseUnsigned(std::exchange(text, text.substr(end + 2)).substr(1, end - 1));
}

Page ParsePage(const Bytes& reply) {
  std::string_view text = reply.view();
  if (text.starts_with('-')) return {std::string(text.substr(1, text.find('\r') - 1))};
  for (const std::string_view last : {"*3\r\n$-1\r\n$-1\r\n", "*3\r\n_\r\n_\r\n"}) {
    if (text.starts_with(last)) return {.found = reply.Slice(last.size())};
  }
  const bool three = TakeNumber(text, '*') == 3;
  const std::optional<uint64_t> shard = TakeNumber(text, ':');
  const std::optional<uint64_t> size = TakeNumber(text, '$');
  if (!three || !shard || !size || *size >= text.size() || text.size() - *size < 2) return {std::string(kMalformed)};
  return {.rest = Place{static_cast<ShardId>(*shard), std::string(text.substr(0, *size))},
          .found = reply.Share(text.substr(*size + 2))};
}

resp::Reply ErrorFor(Caller& caller, std::string_view error) {
  resp::Reply reply(caller.client().protocol);
  reply.Error(error);
  return reply;
}

Question About(std::string command, Place place, const std::vector<std::string>& options = {}) {
  Question question{{std::move(command), std::to_string(place.shard), std::move(place.from)}};
  question.words.insert(question.words.end(), options.begin(), options.end());
  return question;
}

// Any node can give a page, but it asks the owner for a shard that it lacks.
void AskForPage(Question question, Caller& caller, Callback<Bytes> done) {
  const uint64_t shard = resp::ParseUnsigned(question.words[1]).value_or(UINT64_MAX);
  if (caller.client().backups_only() && shard < caller.slot_table().shards.size())
    question.shard = static_cast<ShardId>(shard);
  caller.Ask(std::move(question), std::move(done));
}

// `begin` starts the reply, and what the page has found ends it.
LocalTask Fetch(Question question, Caller& caller, Callback<const std::optional<Place>&, resp::Reply&> begin) {
  question.protocol = caller.client().protocol;
  return [&caller, question = std::move(question), begin = std::move(begin)](Callback<resp::Reply> done) mutable {
    AskForPage(std::move(question), caller,
               [&caller, begin = std::move(begin), done = std::move(done)](Bytes bytes) mutable {
                 const Page page = ParsePage(bytes);
                 if (!page.error.empty()) return done(ErrorFor(caller, page.error));
                 resp::Reply reply(caller.client().protocol);
                 begin(page.rest, reply);
                 reply.Encoded(page.found);
                 done(std::move(reply));
               });
  };
}

void Scan(uint64_t cursor, const std::vector<std::string>& options, Caller& caller, Cursors& cursors,
          Callback<resp::Reply> done) {
  std::optional<Place> place = cursors.Find(cursor, caller.slot_table().shards.size());
  if (!place) return done(ErrorFor(caller, resp::kLostWalk));
  const auto begin = [&cursors, &caller, cursor](const std::optional<Place>& rest, resp::Reply& reply) {
    reply.Array(2);
    reply.Bulk(std::to_string(rest ? cursors.Save(*rest, cursor, caller.slot_table().shards.size()) : 0));
  };
  Fetch(About("SCANFROM", std::move(*place), options), caller, begin)(std::move(done));
}

class Tally {
 public:
  Tally(Runtime& runtime, Caller& caller, Callback<const Result<KeyCount>&> done)
      : runtime_(runtime), caller_(caller), done_(std::move(done)) {}

  Instant moved_at() const { return moved_at_; }

  // The first answer brings the slot table, if there was none.
  void Continue() {
    moved_at_ = runtime_.Now();
    const size_t shards = std::max<size_t>(caller_.slot_table().shards.size(), 1);
    while (error_.empty() && under_way_ < kShardsCountedAtOnce && begun_ < shards) Ask({begun_++});
    if (under_way_ > 0) return;
    if (error_.empty() && caller_.slot_table().shards.empty())
      error_ = "ERR no node has told the gateway of the shards";
    done_(error_.empty() ? Result<KeyCount>(count_) : Fail(Code::kUnavailable, error_));
  }

 private:
  void Ask(Place place) {
    ++under_way_;
    AskForPage(About("COUNTFROM", std::move(place)), caller_,
               life_.Bind([this](const Bytes& reply) { Take(ParsePage(reply)); }));
  }

  void Take(Page page) {
    --under_way_;
    std::string_view found = page.found.view();
    const bool two = TakeNumber(found, '*') == 2;
    const std::optional<uint64_t> keys = TakeNumber(found, ':');
    const std::optional<uint64_t> expiring = TakeNumber(found, ':');
    if (!two || !keys || !expiring) error_ = page.error.empty() ? kMalformed : page.error;
    count_.keys += keys.value_or(0);
    count_.expiring += expiring.value_or(0);
    if (page.rest && error_.empty()) Ask(std::move(*page.rest));
    Continue();
  }

  Runtime& runtime_;
  Caller& caller_;
  Callback<const Result<KeyCount>&> done_;
  Instant moved_at_;
  ShardId begun_ = 0;
  size_t under_way_ = 0;
  KeyCount count_;
  std::string error_;
  Lifetime life_;
};

bool MayShare(const resp::Client& one, const resp::Client& other) {
  return one.permit == other.permit && one.read_mode.from_backup == other.read_mode.from_backup &&
         one.read_mode.local_since == other.read_mode.local_since;
}

}  // namespace

std::variant<resp::Reply, LocalTask> Walk(resp::Verb verb, resp::Args args, Caller& caller, Cursors& cursors) {
  if (verb != resp::Verb::kScan) return Fetch({{args.begin(), args.end()}}, caller, resp::ReplyPlace);
  const std::optional<uint64_t> cursor = resp::ParseUnsigned(args[1]);
  if (!cursor) return ErrorFor(caller, resp::kInvalidCursor);
  return [&caller, &cursors, cursor = *cursor,
          options = std::vector<std::string>(args.begin() + 2, args.end())](Callback<resp::Reply> done) {
    if (cursor == 0 || !caller.slot_table().shards.empty())
      return Scan(cursor, options, caller, cursors, std::move(done));
    // A cursor is read by the number of shards. Asking past the last one waits for the slot table, and costs nothing
    // more.
    caller.Ask(About("SCANFROM", {kSlotCount - 1}, options),
               [&caller, &cursors, cursor, options, done = std::move(done)](const Bytes& reply) mutable {
                 if (const Page page = ParsePage(reply); !page.error.empty()) return done(ErrorFor(caller, page.error));
                 Scan(cursor, options, caller, cursors, std::move(done));
               });
  };
}

struct KeyCounts::Asker {
  Caller& caller;
  Function<resp::Reply(KeyCount)> format;
  Callback<resp::Reply> done;    // Null once it has its reply.
  std::shared_ptr<Tally> own;    // It runs in this client's name.
  std::weak_ptr<Tally> awaited;  // It began after this client had asked.
};

KeyCounts::KeyCounts(Runtime& runtime, Duration patience)
    : runtime_(runtime), patience_(patience), advance_(runtime, [this] { Advance(); }) {}

LocalTask KeyCounts::Count(Caller& caller, Function<resp::Reply(KeyCount)> format) {
  return [this, asker = std::make_shared<Asker>(Asker{caller, std::move(format)})](Callback<resp::Reply> done) {
    asker->done = std::move(done);
    askers_.push_back(asker);
    advance_.Request();
  };
}

void KeyCounts::Advance() {
  std::erase_if(askers_, [](const auto& asker) { return asker.expired() || !asker.lock()->done; });
  if (askers_.empty()) return ticker_.reset();
  if (!ticker_) ticker_.emplace(runtime_, kLookForLostCounts, [this] { advance_.Request(); });
  // A count runs in the name of the earliest that it serves.
  std::vector<const resp::Client*> counting;
  for (const auto& weak : askers_) {
    Asker& asker = *weak.lock();
    const resp::Client& client = asker.caller.client();
    if (std::ranges::any_of(counting, [&](const resp::Client* other) { return MayShare(client, *other); })) continue;
    if (!asker.own) Begin(asker);
    if (runtime_.Now() - asker.own->moved_at() < patience_ && asker.caller.takes_replies()) counting.push_back(&client);
  }
}

void KeyCounts::Begin(Asker& leader) {
  runtime_.Count("gateway.keys_counted");
  leader.own = std::make_shared<Tally>(runtime_, leader.caller,
                                       [this, &leader](const Result<KeyCount>& count) { OnCounted(leader, count); });
  for (const auto& weak : askers_) {
    Asker& asker = *weak.lock();
    if (MayShare(asker.caller.client(), leader.caller.client())) asker.awaited = leader.own;
  }
  leader.own->Continue();
}

// An error also ends those that wait for the next count, which would wait out the same outage again.
void KeyCounts::OnCounted(const Asker& leader, const Result<KeyCount>& count) {
  advance_.Request();
  for (const auto& weak : askers_) {
    const std::shared_ptr<Asker> asker = weak.lock();
    if (!asker || !asker->done) continue;
    const bool served = count ? asker.get() == &leader || asker->awaited.lock() == leader.own
                              : MayShare(asker->caller.client(), leader.caller.client());
    if (!served) continue;
    std::exchange(asker->done, nullptr)(count ? asker->format(*count) : ErrorFor(asker->caller, count.error().message));
  }
}

}  // namespace tercet::gateway
