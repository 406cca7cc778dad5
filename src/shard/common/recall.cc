#include "shard/common/recall.h"

#include <fmt/core.h>

#include "cluster/relay.h"
#include "cluster/salvage_rank.h"
#include "deep/common/files.h"
#include "deep/common/rescue.h"

namespace tercet {
namespace {

constexpr Duration kTimeout = 30s;
// A holder that is down may have seen later versions, and must still take the salvaged manifest as the newest.
constexpr uint64_t kVersionLeap = 1 << 20;

// Asks first for the manifests, and then for their files. It lives as long as one of its calls does.
class Recall : public std::enable_shared_from_this<Recall> {
 public:
  Recall(Runtime& runtime, Peers& peers, ShardId shard, Manifest logged, IndexRanges left, Callback<Checkpoint> done)
      : runtime_(runtime),
        peers_(peers),
        shard_(shard),
        newest_(std::move(logged)),
        left_(std::move(left)),
        done_(std::move(done)) {}

  void AskForManifests(std::vector<NodeId> holders, NodeId leader) {
    leader_ = leader;
    holders_ = std::move(holders);
    for (const NodeId node : holders_) {
      for (const bool whole : {false, true}) {
        Ask(RelayRecall{node, {shard_, whole}}, &Recall::AskForFiles,
            [this, node, whole](std::optional<Manifest> manifest) {
              if (manifest && manifest->WellFormed()) OnManifest(node, whole, std::move(*manifest));
            });
      }
    }
    if (unanswered_ == 0) AskForFiles();
  }

 private:
  template <class Relay, class OnReply>
  void Ask(const Relay& question, void (Recall::*next)(), OnReply on_reply) {
    ++unanswered_;
    auto done = [self = shared_from_this(), next, on_reply](Result<typename Relay::Reply> reply) {
      if (!reply) return;
      on_reply(std::move(*reply));
      if (--self->unanswered_ == 0) ((*self).*next)();
    };
    if (const std::optional<NodeId> relay = RelayTo(question.to)) {
      runtime_.Count("deep.recall_relayed");
      if (*relay == leader_)
        return CallThroughLeader(peers_, leader_, question.to, question.request, kTimeout, std::move(done));
      peers_.Call(*relay, question, kTimeout, std::move(done));
    } else {
      peers_.Call(question.to, question.request, kTimeout, std::move(done));
    }
  }

  // A holder that is out of reach may have the only copy, so it is asked through another, or the leader. That one may
  // not reach it either, so each recall draws its own.
  std::optional<NodeId> RelayTo(NodeId holder) {
    if (!peers_.Suspected(holder)) return std::nullopt;
    std::vector<NodeId> relays = holders_;
    std::erase_if(relays, [this](NodeId node) { return peers_.Suspected(node); });
    relays.insert(relays.end(), std::max<size_t>(relays.size(), 1), leader_);  // Every other time.
    if (!draw_) draw_ = runtime_.Random();
    return relays[*draw_ % relays.size()];
  }

  // Not by what they cover: a merge changes the files and covers no more.
  void OnManifest(NodeId node, bool whole, Manifest manifest) {
    remember_.insert(node);
    std::ranges::copy(manifest.runs, std::back_inserter(runs_[manifest.salvaged]));
    if (whole) {
      earlier_.push_back(std::move(manifest));
    } else if (manifest.version > newest_.version) {
      newest_ = std::move(manifest);
    }
  }

  void AskForFiles() {
    newest_ = deep::Extend(newest_, runs_[newest_.salvaged]);
    deep::ListFiles list{shard_, deep::FilesOf(newest_)};
    for (const Manifest& manifest : earlier_)
      std::ranges::copy(deep::FilesOf(manifest), std::back_inserter(list.files));
    for (const NodeId node : holders_) {
      const bool source = Contains(newest_.sources, node);
      if (!source && !remember_.contains(node)) continue;
      if (!source) newest_.sources.push_back(node);
      Ask(RelayListing{node, list}, &Recall::Finish,
          [this](const std::vector<FileId>& files) { sound_.insert(files.begin(), files.end()); });
    }
    if (unanswered_ == 0) Finish();
  }

  void Finish() {
    const LogIndex covered = newest_.covered;
    const deep::Rescued rescued = deep::Rescue(std::move(newest_), earlier_, sound_, left_);
    if (rescued.manifest.covered < covered) {
      runtime_.Count("deep.rebuilt_from_log");
      runtime_.Log(
          Severity::kWarning,
          fmt::format("shard {}: salvage replays what is left of log records {} to {}, in place of files that are lost",
                      shard_, rescued.manifest.covered + 1, covered));
    }
    for (const RunInfo& run : rescued.lost_runs) {
      runtime_.Count("deep.runs_lost");
      runtime_.Log(Severity::kWarning,
                   fmt::format("shard {}: salvage gives up at most {} keys, written by log records {} to {}", shard_,
                               run.entries, run.after + 1, run.upto));
    }
    if (rescued.lost_value_files > 0) {
      runtime_.Count("deep.value_files_lost", rescued.lost_value_files);
      runtime_.Log(Severity::kWarning,
                   fmt::format("shard {}: salvage gives up {} files of large values, whose keys now read as deleted",
                               shard_, rescued.lost_value_files));
    }
    done_(Checkpoint{rescued.manifest.covered, Bytes(Encode(rescued.manifest))});
  }

  Runtime& runtime_;
  Peers& peers_;
  const ShardId shard_;
  Manifest newest_;
  const IndexRanges left_;
  Callback<Checkpoint> done_;
  std::vector<NodeId> holders_;
  NodeId leader_{};
  std::set<NodeId> remember_;  // Those that have any manifest of the shard.
  std::vector<Manifest> earlier_;
  std::map<uint64_t, std::vector<RunInfo>> runs_;  // That holders know of, by the salvage that began their history.
  std::set<FileId> sound_;
  size_t unanswered_ = 0;
  std::optional<uint64_t> draw_;
};

template <class Relay>
void ServeRelay(Peers& peers) {
  peers.Serve<Relay>([&peers](const Process&, const Relay& relay, Responder<Relay> respond) {
    peers.Call(
        relay.to, relay.request, kTimeout,
        [respond = std::move(respond)](Result<typename Relay::Reply> reply) mutable { respond(std::move(reply)); });
  });
}

}  // namespace

Manifest ManifestOf(const Checkpoint& checkpoint) {
  Manifest manifest = checkpoint.manifest.empty() ? Manifest{} : Decode<Manifest>(checkpoint.manifest).value();
  manifest.covered = checkpoint.covered;
  return manifest;
}

void ServeRecalls(Peers& peers, const Holder& holder, const Logs& logs) {
  peers.Serve<AskReached>([&holder, &logs](const Process&, const AskReached& ask, Responder<AskReached> respond) {
    const std::optional<Manifest> last = holder.LastManifest(ask.shard);
    const CommitPoint reached = std::max(logs.ReachedIn(ask.shard),
                                         last ? CommitPoint{holder.EpochOf(ask.shard), last->covered} : CommitPoint{});
    respond(AskReached::Reply{reached.epoch, reached.index, logs.marks().Of(ask.parties)});
  });
  peers.Serve<RecallManifest>([&holder](const Process&, const RecallManifest& ask, Responder<RecallManifest> respond) {
    holder.Recall(ask.shard, ask.whole, [respond = std::move(respond)](std::optional<Manifest> manifest) mutable {
      respond(std::move(manifest));
    });
  });
  ServeRelay<RelayRecall>(peers);
  ServeRelay<RelayListing>(peers);
}

void RecallCheckpoint(Runtime& runtime, Peers& peers, const ClusterMap& map, ShardId shard, const Checkpoint& logged,
                      const IndexRanges& left, Callback<Checkpoint> done) {
  std::vector<NodeId> holders;
  for (const auto& [id, node] : map.nodes) {
    if (node.up && node.role != Role::kWrite) holders.push_back(id);
  }
  std::make_shared<Recall>(runtime, peers, shard, ManifestOf(logged), left, std::move(done))
      ->AskForManifests(std::move(holders), map.leader);
}

void MarkManifest(Checkpoint& checkpoint, Waiver waiver, bool site_closed) {
  Manifest manifest = ManifestOf(checkpoint);
  const bool keeps = waiver == Waiver::kSilence || waiver == Waiver::kUnaided;
  std::vector<KeptVersions>& earlier = manifest.kept_earlier;
  if (manifest.kept_upto != 0) earlier.push_back({manifest.kept_from, manifest.kept_upto});
  if (earlier.size() > kMostCuts) earlier.erase(earlier.begin());
  if (!keeps) earlier.clear();
  manifest.salvaged_whole = keeps && (manifest.salvaged == 0 || manifest.salvaged_whole);
  manifest.kept_from = keeps ? manifest.salvaged : 0;
  manifest.kept_upto = keeps ? manifest.version : 0;
  manifest.kept_log = keeps && !checkpoint.cuts.empty() ? checkpoint.cuts.back().kept.index : 0;
  manifest.version = std::max(manifest.version + kVersionLeap, LeastVersionOfSalvage(checkpoint.salvaged));
  manifest.salvaged = manifest.version;
  manifest.erasure = {};  // Older runs may have been brought back.
  if (Restoration& restoration = manifest.restoration;
      !keeps && site_closed && restoration.stage == Restoration::Stage::kOpen) {
    restoration.stage = Restoration::Stage::kDemoted;
    restoration.recalled = true;  // No switch may rely on it.
    ++restoration.round;
  }
  checkpoint.manifest = Bytes(Encode(manifest));
}

bool EmptiedAndClosed(const Manifest& manifest) {
  const Restoration& shard = manifest.restoration;
  return manifest.salvaged != 0 && manifest.runs.empty() && shard.recalled && shard.origin.label_id == 0 &&
         shard.demoted_in == 0;
}

}  // namespace tercet
