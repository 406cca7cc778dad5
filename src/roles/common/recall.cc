#include "roles/common/recall.h"

namespace tercet {
namespace {

constexpr Duration kTimeout = 1s;
// A holder that is down may have seen later versions, and must still take the salvaged manifest as the newest.
constexpr uint64_t kVersionLeap = 1 << 20;

struct Recall {
  size_t unanswered = 1;
  Manifest newest;
  Checkpoint logged;
  Callback<Checkpoint> done;

  void OnAnswer(std::optional<Manifest> manifest) {
    if (manifest && manifest->version > newest.version) newest = std::move(*manifest);
    if (--unanswered > 0) return;
    // Not by what they cover: a merge changes the files and covers no more.
    const auto from_log = Decode<Manifest>(logged.manifest);
    if (from_log && from_log->version >= newest.version) {
      newest = *from_log;
      newest.covered = logged.covered;
    }
    newest.version += kVersionLeap;
    newest.salvaged = newest.version;
    done(Checkpoint{newest.covered, Bytes(Encode(newest))});
  }
};

}  // namespace

void ServeRecalls(Peers& peers, const Holder& holder) {
  peers.Serve<RecallManifest>([&holder](const Process&, const RecallManifest& ask, Responder<RecallManifest> respond) {
    respond(holder.LastManifest(ask.shard));
  });
}

void RecallCheckpoint(Peers& peers, const ClusterMap& map, ShardId shard, const Checkpoint& logged,
                      Callback<Checkpoint> done) {
  const auto recall = std::make_shared<Recall>(Recall{.logged = logged, .done = std::move(done)});
  for (const auto& [id, node] : map.nodes) {
    if (!node.up || node.role == Role::kWrite) continue;
    ++recall->unanswered;
    peers.Call(id, RecallManifest{shard}, kTimeout, [recall](const Result<std::optional<Manifest>>& reply) {
      recall->OnAnswer(reply.value_or(std::nullopt));
    });
  }
  recall->OnAnswer(std::nullopt);
}

}  // namespace tercet
