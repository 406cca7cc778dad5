#pragma once

// What a scan's coordinator asks of owners and backups. Each gets one message for all its shards.

#include "base/units.h"
#include "cluster/call_roll.h"
#include "peer/process.h"
#include "store/query.h"

namespace tercet::scan {

// A linearizable read of one shard, for a node that does not own it.
struct ReadShard {
  static constexpr std::string_view kName = "scan.ReadShard";
  using Reply = Answer;

  ShardId shard = 0;
  Query query;
};

// The same by way of a third node, for one that can't reach the owner. Release 0.3.0 does not answer it.
struct RelayRead {
  static constexpr std::string_view kName = "scan.RelayRead";
  using Reply = Answer;

  NodeId owner{};
  ReadShard read;
};

// How the shards that an owner answers for differ from those that it was asked about.
struct Holdings {
  std::vector<ShardEpoch> gained;
  std::vector<ShardId> lacking;
};

// Which keys lie at the start of a range. The answer only sizes the range that is cut: no safety rests on it.
struct Survey {
  static constexpr std::string_view kName = "scan.Survey";
  struct Part {
    ShardId shard = 0;
    std::optional<std::string> after;
  };
  struct Key {
    std::string key;
    uint64_t value_bytes = 0;
  };
  struct Reply {
    std::vector<std::vector<Key>> parts;
    bool stopped = false;  // A part is incomplete, as it would have taken long.
  };

  KeyRange range;
  bool reverse = false;
  uint32_t limit = 0;  // For each part.
  std::vector<Part> parts;
  bool may_stop = false;
  uint64_t id = 0;  // Unless zero, a repeat is dropped while the first copy is at work.
};

// One read of a scan: a tag's share of the range, or all of the range in one shard.
struct Piece {
  ShardId shard = 0;
  KeyRange range;
  LogIndex position = 0;  // The least at which it may be read.
};

// Put off commits in the query's range for a while, and after that watch for them.
struct Cut {
  static constexpr std::string_view kName = "scan.Cut";
  struct Reply {
    // Names this very cut. A late copy of the request may make another, which must not pass for it.
    uint64_t ticket = 0;
    bool pinned = false;        // The owner has snapshots to fetch, under the same ticket.
    std::vector<Piece> pieces;  // For backups to pin.
    Holdings holdings;
    std::optional<uint64_t> epochs_begun;  // For Vouch::since.
    // The coordinator must call their rolls when it sends the checks, since the owner may then confirm nothing.
    std::vector<EpochWitness> witnesses;
  };

  uint64_t attempt = 0;  // Random.
  std::vector<ShardId> shards;
  Query query;
  bool for_backups = false;
  Duration keep_for{};
  Duration hold_for{};
  bool surveyed = false;
  bool every_shard = false;     // Each gets one piece, even if it has no keys.
  bool reports_stamps = false;  // A stamp of the time of day is no write in the range, and the check tells of it.
  // The owner also cuts the shards that it has sealed or gained, and its check may name epochs that have ended.
  // Release 0.5.0 ignores this and the next, and fails the scan at any change of epoch.
  bool outlasts_epochs = false;
  bool spares_replays = false;  // Backups are to pin the pieces of a shard whose log the owner is replaying.
  bool takes_witnesses = false;
};

// Which of an owner's shards may have keys in a range. It is the first request, and fails if the owner could not be
// cut now. No safety rests on it, but for its `cut`.
struct Locate {
  static constexpr std::string_view kName = "scan.Locate";
  struct Reply {
    std::vector<ShardId> shards;
    bool few_tags = false;  // So few that the range needs no survey.
    Duration rest{};        // For how long its writes should be left alone, after earlier cuts.
    // The first tag prefixes in the range, if it has no other keys among them.
    std::optional<std::vector<std::string>> first_tags;
    Holdings holdings;
    std::optional<Cut::Reply> cut;
  };

  KeyRange range;
  std::vector<ShardId> shards;
  bool reverse = false;
  uint32_t tags_wanted = 0;
  bool outlasts_epochs = false;  // These two are as in Cut.
  bool spares_replays = false;
  // To be made at once, of the same shards, if the owner has little in the range and no reason to wait. That saves a
  // round trip. The owner then begins to read too, so that its rows are ready for the first Fetch.
  std::optional<Cut> cut;
};

// Take snapshots. Sent to backups, while the cuts stand.
struct Pin {
  static constexpr std::string_view kName = "scan.Pin";
  struct Reply {
    uint64_t ticket = 0;  // As for a cut.
  };

  uint64_t attempt = 0;
  std::vector<Piece> pieces;
  Query query;
  Duration keep_for{};
  bool surveyed = false;  // The pieces together hold about one page.
};

// Sent once every owner has cut and every piece is pinned. Ends the cut, and confirms each epoch that has not ended,
// unless the cut's witnesses cover them.
struct Check {
  static constexpr std::string_view kName = "scan.Check";
  struct Reply {
    bool written = false;  // A write in the range committed during the cut.
    UnixMs stamped = 0;    // The highest time of day that did.
    // These were sealed, with no write in the range left in doubt. The scan stands only if each is vouched for.
    std::vector<ShardEpoch> ended;
  };

  uint64_t attempt = 0;
  uint64_t ticket = 0;
  std::vector<ShardId> without;  // Another node's cut counts for these.
};

// Sent after all checks have passed, to the nodes that are expected to own shards whose epochs have ended. A node
// vouches for such an epoch if its own directly follows it, began after `since`, and is confirmed. Then all that the
// shard committed before the checks was seen by the old owner's cut or by this node's. It fails if it never can vouch.
struct Vouch {
  static constexpr std::string_view kName = "scan.Vouch";
  struct Reply {
    std::vector<ShardId> shards;  // The others' epochs have not begun here.
    uint64_t since = 0;           // For the next request.
  };

  std::vector<ShardEpoch> ended;
  std::optional<uint64_t> since;  // From the node's cut or its last reply. Otherwise it is now.
};

// The next step of the merged snapshots. They are let go after the last.
struct Fetch {
  static constexpr std::string_view kName = "scan.Fetch";
  struct Reply {
    std::vector<Row> rows;
  };

  uint64_t attempt = 0;
  uint64_t ticket = 0;
  std::optional<StepSize> size;  // Release 0.2.0 sends none, and asks or answers with all rows at once.
  uint64_t step = 0;             // How many came before.
  std::vector<ShardId> without;  // As in Check.
};

// The attempt has ended. Only saves the wait for its cut and snapshots to expire.
struct Release {
  static constexpr std::string_view kName = "scan.Release";

  uint64_t attempt = 0;
};

}  // namespace tercet::scan
