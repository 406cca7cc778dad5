#include "deep/read_server.h"

#include <algorithm>
#include <atomic>

#include "store/paging.h"

namespace tercet::deep {
namespace {

constexpr uint64_t kReplyBytes = 8 * kMiB;  // Only an answer that travels alone may be larger.
constexpr size_t kKeysPerJob = 16;          // Few enough that one request's disk reads run side by side.
// Past this many unsent bytes for one asker, large replies are refused. Those of a pipeline of large values would
// otherwise pile up until the link is reset.
constexpr uint64_t kMostBacklogBytes = 32 * kMiB;
constexpr uint64_t kSmallReplyBytes = 256 * kKiB;
constexpr size_t kMaxDiskJobs = 16384;  // Past this, reads that need the disk are refused.

bool NeedsDisk(const Result<Answer>& answer) { return !answer && answer.error().code == Code::kWouldBlock; }
bool IsDiskFault(const Error& error) { return error.code == Code::kCorrupt || error.code == Code::kIo; }
Error Overloaded() { return {Code::kOverloaded, "too many reads are waiting for the disk"}; }

}  // namespace

// Each index belongs to one thread at a time.
struct ReadServer::Request {
  std::vector<DeepQuery> queries;
  std::vector<std::shared_ptr<const Tree>> trees;
  std::vector<DeepAnswer> answers;
  std::atomic<uint64_t> reply_bytes = 0;
  size_t jobs = 0;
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
    : runtime_(runtime), peers_(peers), remote_(remote), hooks_(std::move(hooks)) {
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
  request->trees.resize(request->queries.size());
  request->answers.resize(request->queries.size());
  request->respond = std::move(respond);
  std::vector<size_t> blocked;
  size_t blocked_keys = 0;
  for (size_t i = 0; i < request->queries.size(); ++i) {
    if (request->full()) {
      request->answers[i].ask_alone = true;
      continue;
    }
    auto tree = hooks_.find_tree(request->queries[i]);
    Result<Answer> answer = tree ? ReadFromMemory(**tree, request->queries[i].query) : Fail(std::move(tree.error()));
    if (!NeedsDisk(answer)) {
      request->Set(i, std::move(answer));
      continue;
    }
    request->trees[i] = std::move(*tree);
    blocked.push_back(i);
    blocked_keys += std::max<size_t>(request->queries[i].query.keys.size(), 1);
    if (blocked_keys < kKeysPerJob) continue;
    ReadFromDisk(request, std::exchange(blocked, {}));
    blocked_keys = 0;
  }
  if (!blocked.empty()) ReadFromDisk(request, std::move(blocked));
  if (request->jobs == 0) Reply(*request);
}

void ReadServer::ReadFromDisk(const std::shared_ptr<Request>& request, std::vector<size_t> indexes) {
  if (disk_jobs_ >= kMaxDiskJobs) {
    for (const size_t i : indexes) request->Set(i, Fail(Overloaded()));
    return;
  }
  ++disk_jobs_;
  ++request->jobs;
  runtime_.Offload(
      Pool::kRead,
      [request, indexes = std::move(indexes)] {
        for (const size_t i : indexes) {
          request->answers[i].ask_alone = request->full();
          if (request->answers[i].ask_alone) continue;
          request->Set(i, request->trees[i]->Read(request->queries[i].query, Io::kBlocking));
        }
      },
      life_.Bind([this, request] {
        --disk_jobs_;
        if (--request->jobs == 0) Reply(*request);
      }));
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
  Result<Answer> answer = tree ? ReadFromMemory(**tree, query.query) : Fail(std::move(tree.error()));
  if (!NeedsDisk(answer)) {
    Conclude(std::move(query), std::move(answer), std::move(done));
    return;
  }
  if (disk_jobs_ >= kMaxDiskJobs) {
    done(Fail(Overloaded()));
    return;
  }
  ++disk_jobs_;
  const auto shared = std::make_shared<DeepQuery>(std::move(query));
  runtime_.Compute(
      Pool::kRead, [shared, tree = std::move(*tree)] { return tree->Read(shared->query, Io::kBlocking); },
      life_.Bind([this, shared, done = std::move(done)](Result<Answer> result) mutable {
        --disk_jobs_;
        Conclude(std::move(*shared), std::move(result), std::move(done));
      }));
}

void ReadServer::Conclude(DeepQuery query, Result<Answer> answer, AnswerCallback done) {
  if (answer || answer.error().code == Code::kStale || answer.error().code == Code::kInvalid) {
    done(std::move(answer));
    return;
  }
  if (IsDiskFault(answer.error())) hooks_.on_failure(query.shard);
  runtime_.Count("deep.reads_forwarded");
  remote_.Read(std::move(query), std::move(done));
}

Result<Answer> ReadServer::ReadFromMemory(const Tree& tree, const Query& query) {
  if (runtime_.Chaos("deep.read_on_worker")) return Fail(Code::kWouldBlock, {});
  return tree.Read(query, Io::kMemoryOnly);
}

}  // namespace tercet::deep
