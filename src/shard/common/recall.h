#pragma once

#include "deep/common/messages.h"
#include "deep/holder/holder.h"
#include "log/logs.h"

// A salvage's side of the deep levels. It may find no log, or only an old part, and then starts from the last manifest
// that the holders remember. That is settled before its epoch opens, so no node ever sees the shard half salvaged.

namespace tercet {

struct RecallManifest {
  static constexpr std::string_view kName = "salvage.recall";
  using Reply = std::optional<Manifest>;
  ShardId shard = 0;
  bool whole = false;  // Not the newest, but the newest whose files the holder had all of.
};

// These ask a holder to put the question to another, which the owner can't reach, and to pass on its answer.
struct RelayRecall {
  static constexpr std::string_view kName = "salvage.relay_recall";
  using Reply = RecallManifest::Reply;
  NodeId to{};
  RecallManifest request;
};

struct RelayListing {
  static constexpr std::string_view kName = "salvage.relay_listing";
  using Reply = deep::ListFiles::Reply;
  NodeId to{};
  deep::ListFiles request;
};

Manifest ManifestOf(const Checkpoint& checkpoint);

// Answers RecallManifest and AskReached, and relays.
void ServeRecalls(Peers& peers, const Holder& holder, const Logs& logs);

// Asks every merge node and backup that is up. Gives `logged`, or a later manifest if one remembers it, less what none
// of them has; see Rescue for `left`. An operator gives up what is gone and not what is slow, so if one fails to
// answer, `done` never runs.
void RecallCheckpoint(Runtime& runtime, Peers& peers, const ClusterMap& map, ShardId shard, const Checkpoint& logged,
                      const IndexRanges& left, Callback<Checkpoint> done);

// Makes the checkpoint's manifest the first of a new Descent. At a closed site, the loss may have taken the manifest
// that closed the shard, so an open one is demoted.
void MarkManifest(Checkpoint& checkpoint, Waiver waiver, bool site_closed);
// Whether that has closed a shard with no files and no origin. A restore may have had yet to fill it.
bool EmptiedAndClosed(const Manifest& manifest);

}  // namespace tercet
