#include "log/committed_log.h"

#include "log/logs.h"

namespace tercet {
namespace {

void ReadKnownToHaveCommitted(Logs& logs, const FetchCommitted& request, Callback<std::vector<Record>> done) {
  LogStore& store = logs.store();
  if (store.memory(request.shard).salvaged != request.salvaged) return done({});
  if (request.first <= store.memory(request.shard).trimmed)
    return store.ReadHeld(request.shard, request.first, std::move(done));
  const Follower* follower = logs.Of(request.shard).follower();
  if (follower == nullptr || follower->commit() < request.first) return done({});
  const LogIndex last = std::min(follower->commit(), follower->opening().lineage.SpanEnd(request.first));
  store.Read(request.shard, {follower->MakerOf(request.first), request.first, last}, std::move(done));
}

void Read(Logs& logs, const FetchCommitted& request, Callback<std::vector<Record>> done) {
  if (request.shard >= kSlotCount) return done({});
  const LogIndex first = logs.store().FirstKeptOrHeld(request.shard, request.epoch, request.first);
  if (first > request.last) return ReadKnownToHaveCommitted(logs, request, std::move(done));
  const Extent wanted{request.epoch, first, first == request.first ? request.last : first};
  logs.store().ReadKeptOrHeld(request.shard, wanted, std::move(done));
}

bool HoldExpired(const LogStore& store, const FetchCommitted& request) {
  return request.shard < kSlotCount && request.first <= request.last &&
         store.HoldExpired(request.shard, request.epoch, request.first);
}

}  // namespace

void ServeCommitted(Peers& peers, Logs& logs) {
  peers.Serve<FetchCommitted>(
      [&logs](const Process&, const FetchCommitted& request, Responder<FetchCommitted> respond) {
        const bool expired = HoldExpired(logs.store(), request);
        Read(logs, request, [expired, respond = std::move(respond)](const std::vector<Record>& records) mutable {
          if (expired && records.empty()) return respond(Fail(Code::kNotFound, "the record is no longer held"));
          std::vector<Bytes> reply(records.size());
          std::ranges::transform(records, reply.begin(), &Record::bytes);
          respond(std::move(reply));
        });
      });
}

}  // namespace tercet
