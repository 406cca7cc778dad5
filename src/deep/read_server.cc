#include "deep/read_server.h"

#include <algorithm>
#include <atomic>

#include "store/paging.h"

namespace tercet::deep {
namespace {

constexpr uint64_t kReplyBytes = 8 * kMiB;  // Only an answer that travels alone may be larger.
// Past this many unsent bytes for one asker, large replies are refused. Those of a pipeline of large values would
// otherwise pile up until the link is reset.
constexpr uint64_t kMostBacklogBytes = 32 * kMiB;
constexpr uint64_t kSmallReplyBytes = 256 * kKiB;
constexpr size_t kMaxColdQueries = 65536;  // Past this, reads that need the disk are refused.

bool NeedsDisk(const Result<Answer>& answer) { return !answer && answer.error().code == Code::kWouldBlock; }
bool IsDiskFault(const Error& error) { return error.code == Code::kCorrupt || error.code == Code::kIo; }
Error Overloaded() { return {Code::kOverloaded, "too many reads are waiting for the disk"}; }

}  // namespace

// Each index belongs to one thread at a time.
struct ReadServer::Request {
  std::vector<DeepQuery> queries;
  std::vector<DeepAnswer> answers;
  std::atomic<uint64_t> reply_bytes = 0;
  size_t cold = 0;  // Queries that wait for the disk.
  NodeId asker{};
  Responder<DeepQueries> respond;

  bool full() const { return reply_bytes.load(std::memory_order_relaxed) > kReplyBytes; }

  void Set(size_t index, Result<Answer> answer) {
    if (!answer) {
      answers[index].error = std::move(answer.error());
      return;
    }
    reply_bytes.fetch_add(ReplyBytes(*answer), std::memory_order_relaxed);
    answers[index].ask_alone = queries.size() > 1 && full();
    if (!answers[index].ask_alone) answers[index].answer = std::move(*answer);
  }
};

ReadServer::ReadServer(Runtime& runtime, Peers& peers, RemoteReader& remote, Hooks hooks)
    : runtime_(runtime), peers_(peers), remote_(remote), hooks_(std::move(hooks)), cold_(runtime) {
  peers.Serve<DeepQueries>(life_.Bind([this](const Process& from, DeepQueries message, Responder<DeepQueries> respond) {
    if (message.queries.size() > DeepQueries::kMaxQueries) {
      respond(Fail(Code::kInvalid, "too many queries in one message"));
      return;
    }
    Serve(from.node, std::move(message.queries), std::move(respond));
  }));
}

void ReadServer::Serve(NodeId asker, std::vector<DeepQuery> queries, Responder<DeepQueries> respond) {
  const auto request = std::make_shared<Request>();
  request->asker = asker;
  request->queries = std::move(queries);
  request->answers.resize(request->queries.size());
  request->respond = std::move(respond);
  for (size_t i = 0; i < request->queries.size(); ++i) {
    if (request->full()) {
      request->answers[i].ask_alone = true;
      continue;
    }
    auto tree = hooks_.find_tree(request->queries[i]);
    Misses misses;
    Result<Answer> answer =
        tree ? ReadFromMemory(**tree, request->queries[i].query, misses) : Fail(std::move(tree.error()));
    if (!NeedsDisk(answer)) {
      request->Set(i, std::move(answer));
      continue;
    }
    ++request->cold;
    auto attempt = [request, i, tree = std::move(*tree)](Io io) {
      request->answers[i].ask_alone = request->full();
      if (request->answers[i].ask_alone) return true;
      Result<Answer> result = tree->Read(request->queries[i].query, io);
      if (NeedsDisk(result)) return false;
      request->Set(i, std::move(result));
      return true;
    };
    cold_.Resume(std::move(misses), std::move(attempt), [this, request] {
      if (--request->cold == 0) Reply(*request);
    });
  }
  if (request->cold == 0) Reply(*request);
}

void ReadServer::Reply(Request& request) {
  for (size_t i = 0; i < request.answers.size(); ++i) {
    const std::optional<Error>& error = request.answers[i].error;
    if (error && IsDiskFault(*error)) hooks_.on_failure(request.queries[i].shard);
  }
  Result<std::vector<DeepAnswer>> reply = std::move(request.answers);
  if (request.reply_bytes > kSmallReplyBytes && peers_.Backlog(request.asker) > kMostBacklogBytes) {
    runtime_.Count("deep.replies_refused");
    reply = Fail(Code::kOverloaded, "too many answers are waiting to be sent");
  }
  std::exchange(request.respond, {})(std::move(reply));
}

void ReadServer::Read(DeepQuery query, AnswerCallback done) {
  auto tree = hooks_.find_tree(query);
  Misses misses;
  Result<Answer> answer = tree ? ReadFromMemory(**tree, query.query, misses) : Fail(std::move(tree.error()));
  if (!NeedsDisk(answer)) {
    Conclude(std::move(query), std::move(answer), std::move(done));
    return;
  }
  const auto read = std::make_shared<std::pair<DeepQuery, Result<Answer>>>(std::move(query), std::move(answer));
  auto attempt = [read, tree = std::move(*tree)](Io io) {
    read->second = tree->Read(read->first.query, io);
    return !NeedsDisk(read->second);
  };
  cold_.Resume(std::move(misses), std::move(attempt), [this, read, done = std::move(done)]() mutable {
    Conclude(std::move(read->first), std::move(read->second), std::move(done));
  });
}

void ReadServer::Conclude(DeepQuery query, Result<Answer> answer, AnswerCallback done) {
  if (answer || answer.error().code == Code::kStale || answer.error().code == Code::kInvalid ||
      answer.error().code == Code::kOverloaded) {
    done(std::move(answer));
    return;
  }
  if (IsDiskFault(answer.error())) hooks_.on_failure(query.shard);
  runtime_.Count("deep.reads_forwarded");
  remote_.Read(std::move(query), std::move(done));
}

Result<Answer> ReadServer::ReadFromMemory(const Tree& tree, const Query& query, Misses& misses) {
  Result<Answer> answer =
      runtime_.Chaos("deep.read_on_worker") ? Fail(Code::kWouldBlock, {}) : tree.Read(query, {.misses = &misses});
  if (NeedsDisk(answer) && cold_.waiting() >= kMaxColdQueries) answer = Fail(Overloaded());
  return answer;
}

}  // namespace tercet::deep
