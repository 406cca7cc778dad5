#pragma once

// Every type that is encoded by itself. The types of their fields, and of their replies, need not be listed.

#include <tuple>

#include "archive/format.h"
#include "archive/restore/messages.h"
#include "archive/ship/snapshot_check.h"
#include "cli/gateway/succession.h"
#include "cluster/archive_link.h"
#include "cluster/epoch_announcement.h"
#include "cluster/lease_keeper.h"
#include "cluster/map_step.h"
#include "cluster/readiness.h"
#include "cluster/relay.h"
#include "cluster/saved_settings.h"
#include "cluster/trial.h"
#include "cluster/verify.h"
#include "control/admin/admin_messages.h"
#include "control/admin/archivist.h"
#include "control/admin/node_confirmer.h"
#include "control/admin/purger.h"
#include "control/admin/settings_messages.h"
#include "control/admin/time_confirmer.h"
#include "control/handover.h"
#include "control/lease/messages.h"
#include "control/nodes/control_watch.h"
#include "control/nodes/reachability_poll.h"
#include "control/state/election.h"
#include "control/state/records.h"
#include "deep/common/messages.h"
#include "deep/holder/saved_manifests.h"
#include "deep/scrub/scrub_rounds.h"
#include "log/committed_log.h"
#include "log/epoch/roll_call.h"
#include "log/epoch/successor_probe.h"
#include "log/epoch/watermark_gossip.h"
#include "log/protocol/messages.h"
#include "log/wal/identity.h"
#include "node/known_nodes.h"
#include "resp/connection/known_gateways.h"
#include "resp/link/messages.h"
#include "resp/link/slot_table.h"
#include "scan/messages.h"
#include "shard/common/messages.h"
#include "shard/common/recall.h"
#include "shard/common/timely_read.h"
#include "shard/write/receipt_book.h"
#include "time/cluster_clock.h"
#include "top/saved_tops.h"

namespace tercet {

// clang-format off
using EncodedTypes = std::tuple<
    // Stored.
    Identity, Opening, Checkpoint, CarriedReceipts, ShardMemory, SavedMarks, Manifest, deep::SavedManifest, SavedTopList, deep::ScrubPosition,
    SavedSettings::File, KnownNodes::File,
    control::ClusterRecord, control::NodeRecord, control::ShardRecord, control::Election::Claim, control::ControllerState,
    // Messages.
    Error, MapStep, MapUpdate, CheckIn, AskEntry, Refusal, Probe, AskWallClock, TrustWallClocks, Echo, PingFor, LinkTrial,
    control::AdminRequest, control::AskBuild, control::AskSettings, control::GetSettings, control::ChangeSetting,
    control::ConfirmTime, control::ConfirmNodes, control::AskAddress, control::OutOfReach, Introduction, EpochAnnouncement,
    AskAllegiance, AskLease, control::Confer, RelayQuestion, AskPresence, control::KeepNode, control::ConfirmErased, control::OrderBook, control::Purge, PurgeNode, EmptyNode,
    AskReady, AskErased,
    LogFrame, Seal, FetchRecords, AskStanding, AskReached, AskSuccessors, CallRoll, TellMarks,
    deep::Publish, deep::HolderState, deep::Offer, deep::Stage, deep::Staged, deep::Install, deep::AskRelease,
    deep::ListFiles, deep::FetchChunk, deep::DoubtFile, deep::DeepQueries, deep::DeepKeys, VerifyFiles,
    scan::ReadShard, scan::RelayRead, scan::Locate, scan::Survey, scan::Cut, scan::Pin, scan::Check, scan::Vouch,
    scan::Fetch, scan::Release,
    ReadForOwner, LendCeiling, ShortenLog, AskRoom, RecallManifest, RelayRecall, RelayListing, LogTime,
    // The archive.
    archive::Label, archive::Contents, archive::Receipt, archive::Base, archive::Snapshot, ArchiveLink::File, control::ArchiveRecord, control::StartArchive,
    control::StopArchive, control::TakeSnapshot, FetchCommitted, archive::CheckShare,
    restore::AskChart, restore::Inspect, restore::Begin, restore::Load, restore::Shift, restore::Apply, restore::AskFences,
    // Between a gateway and a node.
    resp::link::Greeting, resp::link::Welcome, resp::link::Hail, resp::link::Sightings, resp::link::KnownGateways::Saved, Settled, resp::SlotTable,
    resp::SlotTableStep,
    // Between a gateway's old and new process.
    cli::Offer, cli::Passenger, cli::SiblingNote>;
// clang-format on

template <class T>
concept Request = requires {
  T::kName;
  typename T::Reply;
};

// Calls `visit.operator()<T>()` for each.
template <class Visit>
void ForEachEncodedType(Visit visit) {
  [&]<class... T>(std::tuple<T...>*) { (visit.template operator()<T>(), ...); }(static_cast<EncodedTypes*>(nullptr));
}

}  // namespace tercet
