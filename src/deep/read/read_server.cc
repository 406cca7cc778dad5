#include "deep/read/read_server.h"

#include <algorithm>
#include <atomic>
#include <boost/container/static_vector.hpp>

#include "store/paging.h"
#include "store/room.h"

namespace tercet::deep {
namespace {

// Only an answer that travels alone may be larger. Those from the disk get less, as theirs is reserved unseen.
constexpr uint64_t kReplyBytes = 8 * kMiB;
constexpr uint64_t kColdReplyBytes = 2 * kMiB;
// Past this many unsent bytes for one asker, large replies are refused. Those of a pipeline of large values would
// otherwise pile up until the link is reset.
constexpr uint64_t kMostBacklogBytes = 32 * kMiB;

constexpr uint64_t kLeastSharedRoom = 32 * kKiB;
constexpr size_t kUsualStateBytes = 256;

constexpr uint64_t kQueryBudget = 80 * kMiB;  // The largest message leaves room for others.
constexpr uint64_t kSmallBudget = 48 * kMiB;
constexpr uint64_t kLargeBudget = 64 * kMiB;
constexpr Duration kAskOthersAfter = 100ms;
// A range proves too long for the loop only after up to a millisecond there. Past this many, the turn's others go
// straight to the workers.
constexpr size_t kMostLongRanges = 8;
constexpr uint32_t kMostKeysOnLoop = 1500;  // A longer page of SCAN would nearly always prove too long.

bool NeedsDisk(const Result<Answer>& answer) { return !answer && answer.error().code == Code::kWouldBlock; }
bool IsDiskFault(const Error& error) { return error.code == Code::kCorrupt || error.code == Code::kIo; }
Error Overloaded() { return {Code::kOverloaded, "too many reads are waiting for the disk"}; }
Error Unsent() { return {Code::kOverloaded, "too many answers are waiting to be sent"}; }

// What a search may keep of its files. One that needs more blocks a worker, and keeps nothing.
uint64_t PieceBytes(const Query& query) {
  return query.range ? 256 * kKiB : std::min(64 * kKiB + query.keys.size() * 14 * kKiB, 512 * kKiB);
}

// The room for a query that names none.
uint64_t GuessRoom(const Query& query) { return std::max<uint64_t>(kSmallRoom, query.step ? query.step->bytes : 0); }

// The room with which such a query must be run again, or zero.
uint64_t MoreRoom(const Query& query, const Result<Answer>& answer) {
  if (answer) return NextRoom(query.room, answer->rows);
  if (answer.error().code != Code::kNoSpace) return 0;
  return query.step ? query.room + kMaxValueBytes + kSmallRoom : kMaxRequestBytes;
}

}  // namespace

// Each index belongs to one thread at a time.
struct ReadServer::Request {
  Process asker;
  std::vector<DeepQuery> queries;
  std::vector<bool> guessed;  // The query named no room, and so takes only a whole answer.
  Instant deadline;
  Responder<DeepQueries> respond;

  std::vector<DeepAnswer> answers;
  std::atomic<uint64_t> reply_bytes = 0;
  uint64_t reply_limit = kReplyBytes;
  uint64_t more_room = 0;  // Its only query must be run again.
  size_t cold = 0;         // Queries that wait for the disk.
  std::vector<ReadId> listed;
  ByteBudget::Grant for_queries;
  ByteBudget::Grant for_reading;

  bool full() const { return reply_bytes.load(std::memory_order_relaxed) > reply_limit; }
  ReadId IdOf(size_t index) const { return {asker.node, asker.incarnation, queries[index].id}; }

  void Set(size_t index, Result<Answer> answer) {
    const bool alone = queries.size() == 1;
    if (const uint64_t room = guessed[index] ? MoreRoom(queries[index].query, answer) : 0; room != 0) {
      if (alone) more_room = room;
      answers[index].ask_alone = !alone;
    } else if (!answer) {
      answers[index].error = std::move(answer.error());
    } else {
      reply_bytes.fetch_add(ReplyBytes(*answer), std::memory_order_relaxed);
      answers[index].ask_alone = !alone && full();
      if (!answers[index].ask_alone) answers[index].answer = std::move(*answer);
    }
  }
};

// It ends with the first answer. An error ends it only if no other source is still at work, or its time is up.
struct ReadServer::OwnRead {
  DeepQuery query;
  AnswerCallback done;
  bool reading = true;
  bool asked_others = false;
  std::optional<Error> error_of_others;

  void Finish(Result<Answer> answer) {
    if (done) std::exchange(done, nullptr)(std::move(answer));
  }
};

ReadServer::ReadServer(Runtime& runtime, Peers& peers, RemoteReader& remote, Duration timeout, Hooks hooks)
    : runtime_(runtime),
      peers_(peers),
      remote_(remote),
      timeout_(timeout),
      hooks_(std::move(hooks)),
      queries_(runtime, runtime.Fitted(kQueryBudget), Overloaded()),
      small_(runtime, runtime.Fitted(kSmallBudget), Overloaded()),
      large_(runtime, runtime.Fitted(kLargeBudget), Overloaded()),
      cold_(runtime) {
  peers.Serve<DeepQueries>(life_.Bind([this](const Process& from, DeepQueries message, Responder<DeepQueries> respond) {
    if (message.queries.size() > DeepQueries::kMaxQueries) {
      respond(Fail(Code::kInvalid, "too many queries in one message"));
      return;
    }
    Serve(from, std::move(message.queries), std::move(respond));
  }));
  peers.Serve<DeepKeys>(life_.Bind([this](const Process& from, const DeepKeys& message, Responder<DeepKeys> respond) {
    ServeKeys(from, message, std::move(respond));
  }));
}

void ReadServer::ServeKeys(const Process& asker, const DeepKeys& message, Responder<DeepKeys> respond) {
  boost::container::static_vector<KeyAsk, DeepQueries::kMaxQueries> asks;
  for (std::string_view rest = message.asks.view(); !rest.empty();) {
    if (asks.size() == asks.capacity() || !TakeAsk(rest, asks.emplace_back()))
      return respond(Fail(Code::kInvalid, "a batch of keys is malformed"));
  }
  auto states = std::make_shared<Buffer>();
  states->Room(asks.size() * kUsualStateBytes);
  const std::vector<size_t> unsettled = SearchMemory(runtime_, hooks_.find_tree, {asks.data(), asks.size()}, *states);
  answered_bytes_ += states->size();
  DeepKeys::Reply reply{Bytes(states, states->view())};
  if (unsettled.empty()) return respond(std::move(reply));

  // The values of a pipeline of large GETs are better left until their reader has room for them.
  const uint64_t room = std::max(kLeastSharedRoom, kColdReplyBytes / unsettled.size());
  std::vector<DeepQuery> others;
  others.reserve(unsettled.size());
  for (const size_t i : unsettled) {
    DeepQuery& other = others.emplace_back(QueryOf(asks[i]));
    other.id = message.first_id + i;
    other.query.room = std::min(other.query.room, room);
  }
  Serve(asker, std::move(others),
        [reply = std::move(reply), respond = std::move(respond)](Result<std::vector<DeepAnswer>> answers) mutable {
          if (!answers) return respond(Fail(std::move(answers.error())));
          reply.others = std::move(*answers);
          respond(std::move(reply));
        });
}

void ReadServer::Read(std::span<KeyAsker* const> askers) {
  std::vector<KeyAsk> asks;
  asks.reserve(askers.size());
  for (const KeyAsker* asker : askers) asks.push_back(asker->ask);
  Buffer reply;
  reply.Room(asks.size() * kUsualStateBytes);
  SearchMemory(runtime_, hooks_.find_tree, asks, reply);
  std::string_view rest = reply.view();
  for (KeyAsker* asker : askers) {
    std::string_view states;
    TERCET_CHECK(TakeString(rest, states));
    states.empty() ? asker->OnAnswer(Fail(Code::kWouldBlock, {})) : asker->OnStates(states);
  }
}

void ReadServer::Serve(const Process& asker, std::vector<DeepQuery> queries, Responder<DeepQueries> respond) {
  auto request = std::make_shared<Request>();
  request->asker = asker;
  request->queries = std::move(queries);
  request->deadline = runtime_.Now() + timeout_;
  request->respond = std::move(respond);
  request->answers.resize(request->queries.size());
  for (size_t i = 0; i < request->queries.size(); ++i) {
    Query& query = request->queries[i].query;
    request->guessed.push_back(query.room == 0);
    if (query.room == 0) query.room = GuessRoom(query);
    request->answers[i].under_way = under_way_.contains(request->IdOf(i));
    if (request->answers[i].under_way) runtime_.Count("deep.repeats_dropped");
  }
  Run(request);
}

void ReadServer::Run(const std::shared_ptr<Request>& request) {
  std::vector<ColdSearch> cold = ReadFromMemory(*request);
  if (cold.empty()) return Conclude(request);
  if (!Reserve(request, cold)) return;
  request->cold = cold.size();
  for (ColdSearch& search : cold) {
    auto attempt = [this, request, i = search.index, tree = std::move(search.tree)](Io io) {
      request->answers[i].ask_alone = request->full();
      if (request->answers[i].ask_alone) return true;
      const Query& query = request->queries[i].query;
      Result<Answer> result = io.blocking ? tree->Read(query, io) : TryOnLoop(*tree, query, io);
      if (NeedsDisk(result)) return false;
      request->Set(i, std::move(result));
      return true;
    };
    cold_.Resume(std::move(search.misses), std::move(attempt), [this, request] {
      if (--request->cold == 0) Conclude(request);
    });
  }
}

std::vector<ReadServer::ColdSearch> ReadServer::ReadFromMemory(Request& request) {
  std::vector<ColdSearch> cold;
  for (size_t i = 0; i < request.queries.size(); ++i) {
    if (request.answers[i].under_way) continue;
    request.answers[i].ask_alone = request.full();
    if (request.answers[i].ask_alone) continue;
    const Query& query = request.queries[i].query;
    auto tree = hooks_.find_tree(request.queries[i]);
    if (!tree) {
      request.Set(i, Fail(std::move(tree.error())));
      continue;
    }
    Misses misses(PieceBytes(query));
    Result<Answer> answer = runtime_.Chaos("deep.read_on_worker") ? Fail(Code::kWouldBlock, {})
                                                                  : TryOnLoop(**tree, query, {.misses = &misses});
    if (NeedsDisk(answer)) {
      cold.push_back({i, std::move(*tree), std::move(misses)});
    } else {
      request.Set(i, std::move(answer));
    }
  }
  return cold;
}

Result<Answer> ReadServer::TryOnLoop(const Tree& tree, const Query& query, Io io) {
  const bool long_walk = query.range && query.range->end.empty() && query.bundles && query.limit > kMostKeysOnLoop;
  if (long_walk || (query.range && long_ranges_ >= kMostLongRanges)) return Fail(Code::kWouldBlock, {});
  Result<Answer> answer = tree.Read(query, io);
  if (query.range && NeedsDisk(answer) && io.misses->pending() == 0) {
    runtime_.Count("deep.long_ranges_tried");
    if (long_ranges_++ == 0) runtime_.After({}, life_.Bind([this] { long_ranges_ = 0; }));
  }
  return answer;
}

bool ReadServer::Reserve(const std::shared_ptr<Request>& request, const std::vector<ColdSearch>& cold) {
  uint64_t pieces = 0;
  uint64_t answers = 0;
  uint64_t largest = 0;
  for (const ColdSearch& search : cold) {
    const Query& query = request->queries[search.index].query;
    const uint64_t bytes = query.range ? query.room : MostAnswerBytes(query);
    pieces += PieceBytes(query);
    answers += bytes;
    largest = std::max(largest, bytes);
  }
  const bool large = largest > 2 * kSmallRoom;
  if (large && Backlogged(*request, largest)) {
    Reply(*request, Fail(Unsent()));
    return false;
  }
  const uint64_t reply_limit = request->reply_bytes + std::clamp(kColdReplyBytes, largest, answers);
  if (!request->for_queries) {
    uint64_t bytes = 0;
    for (const DeepQuery& query : request->queries)
      bytes += sizeof(DeepQuery) + sizeof(DeepAnswer) + KeyBytes(query.query);
    request->for_queries = queries_.TryReserve(bytes);
    if (!request->for_queries) {
      Reply(*request, Fail(Overloaded()));
      return false;
    }
    for (size_t i = 0; i < request->queries.size(); ++i) {
      if (request->queries[i].id != 0 && under_way_.insert(request->IdOf(i)).second)
        request->listed.push_back(request->IdOf(i));
    }
  }
  ByteBudget& budget = large ? large_ : small_;
  if (!request->for_reading) request->for_reading = budget.TryReserve(reply_limit + pieces);
  if (request->for_reading) {
    request->reply_limit = reply_limit;
    return true;
  }
  runtime_.Count("deep.reads_put_off");
  for (DeepAnswer& answer : request->answers) answer = {.under_way = answer.under_way};
  request->reply_bytes = 0;
  budget.Reserve(reply_limit + pieces, request->deadline, [this, request](Result<ByteBudget::Grant> grant) {
    if (!grant) return Reply(*request, Fail(std::move(grant.error())));
    request->for_reading = std::move(*grant);
    Run(request);
  });
  return false;
}

void ReadServer::Conclude(const std::shared_ptr<Request>& request) {
  if (request->more_room != 0) {
    request->queries.front().query.room = std::exchange(request->more_room, 0);
    request->for_reading = {};
    return Run(request);
  }
  for (size_t i = 0; i < request->answers.size(); ++i) {
    const std::optional<Error>& error = request->answers[i].error;
    if (error && IsDiskFault(*error)) hooks_.on_failure(request->queries[i].shard);
  }
  if (Backlogged(*request, request->reply_bytes)) return Reply(*request, Fail(Unsent()));
  answered_bytes_ += request->reply_bytes;
  Reply(*request, std::move(request->answers));
}

bool ReadServer::Backlogged(const Request& request, uint64_t reply_bytes) {
  if (reply_bytes <= kSmallRoom || peers_.Backlog(request.asker.node) <= runtime_.Fitted(kMostBacklogBytes))
    return false;
  runtime_.Count("deep.replies_refused");
  return true;
}

void ReadServer::Reply(Request& request, Result<std::vector<DeepAnswer>> reply) {
  for (const ReadId& id : request.listed) under_way_.erase(id);
  request.for_queries = {};
  request.for_reading = {};
  request.answers = {};
  std::exchange(request.respond, nullptr)(std::move(reply));
}

void ReadServer::Read(DeepQuery query, AnswerCallback done) {
  const auto read = std::make_shared<OwnRead>(OwnRead{std::move(query), std::move(done)});
  Serve(peers_.self(), {read->query}, [this, read](Result<std::vector<DeepAnswer>> answers) {
    read->reading = false;
    if (answers && !answers->front().error) return read->Finish(std::move(answers->front().answer));
    Error error = answers ? std::move(*answers->front().error) : std::move(answers.error());
    if (error.code == Code::kStale || error.code == Code::kInvalid) return read->Finish(Fail(std::move(error)));
    read->error_of_others ? read->Finish(Fail(*read->error_of_others)) : AskOthers(read);
  });
  if (!read->reading) return;
  const Duration wait = std::min(kAskOthersAfter + TimeToRead(read->query.query), timeout_ / 2);
  auto look = life_.Bind([this, weak = std::weak_ptr(read), wait] { OnSlow(weak.lock(), wait); });
  runtime_.After(wait, BindTo(read, std::move(look)));
}

void ReadServer::OnSlow(const std::shared_ptr<OwnRead>& read, Duration waited) {
  if (!read->reading) return;
  AskOthers(read);
  runtime_.After(timeout_ - waited, life_.Bind([read] {
    if (read->reading) read->Finish(Fail(Code::kOverloaded, "the disk is slow, and no other node has answered"));
  }));
}

void ReadServer::AskOthers(const std::shared_ptr<OwnRead>& read) {
  if (!read->done || std::exchange(read->asked_others, true)) return;
  runtime_.Count("deep.reads_forwarded");
  remote_.Read(std::move(read->query), [read](Result<Answer> answer) {
    if (answer || !read->reading) return read->Finish(std::move(answer));
    read->error_of_others = std::move(answer.error());
  });
}

}  // namespace tercet::deep
