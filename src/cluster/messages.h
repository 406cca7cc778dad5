#pragma once

// What nodes and controllers say to each other. docs/control.md describes the exchange.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"
#include "base/version.h"
#include "cluster/archive_order.h"
#include "cluster/cluster_map.h"
#include "cluster/report.h"
#include "cluster/site.h"

namespace tercet {

// Two reports fit in the second that status may be old.
inline constexpr Duration kReportInterval = 500ms;
inline constexpr int kControllersListedEvery = 20;  // Reports.

// Names one state of the map. A term is drawn at random by each controller that starts to lead; zero means no map.
struct MapVersion {
  uint64_t term = 0;
  uint64_t number = 0;

  friend bool operator==(const MapVersion&, const MapVersion&) = default;
};

// From the leader. Each step is an encoded MapStep, and follows the one before.
struct MapUpdate {
  static constexpr std::string_view kName = "control.map.1";

  uint64_t term = 0;
  std::vector<Bytes> steps;
};

// The answer of a controller that does not lead.
struct Redirect {
  std::optional<Address> leader;
  std::string why;
};

struct CheckInReply {
  enum class Verdict : uint8_t {
    kAccepted,
    kAskAgain,  // The leader is about to have more to say.
    kRefused,   // The process must stop. See `why`.
    kRemoved,   // The operator has removed the process.
  };

  std::optional<Redirect> redirect;
  Verdict verdict = Verdict::kAccepted;
  std::string why;
  uint64_t term = 0;
  bool wants_epochs = false;
  bool wants_map = false;
  bool rebuilding = true;  // The leader may not know every node, so its map is no list of founders.
  std::string machine;     // If set, the node is on this machine, and not on the one that it gave.
  Version version = 0;     // The cluster's, if that is settled.
  ControlState control = ControlState::kOk;
  std::optional<LeaseGrant> lease;     // For a write node.
  std::optional<std::string> zone;     // If set, the node is in this zone, and not in the one that it gave.
  std::string name;                    // If set, the node's empty folder takes this name.
  bool start_again = false;            // The node has had a map, and so can't be corrected until it does.
  std::optional<ArchiveNews> archive;  // Once one has been ordered.
  uint64_t etcd = 0;                   // See Registry::identity.
  std::optional<auth::KeyringVerdict> keyring;
};

// A node's regular report.
struct CheckIn {
  static constexpr std::string_view kName = "control.check_in.1";
  using Reply = CheckInReply;

  NodeInfo node;
  uint64_t sequence = 0;
  bool leaderless = false;  // No leader has answered for seconds.
  uint64_t cluster_id = 0;
  uint32_t shard_count = 0;
  MapVersion map_version;
  bool missed_update = false;
  std::vector<NodeId> hears;  // The watched nodes that are not among the report's suspects.
  NodeReport report;
  std::optional<std::vector<KnownEpoch>> epochs;  // If the leader wants them.
  std::optional<Bytes> map;                       // Likewise: a whole map as a MapStep, for a new leader to go on from.
  std::vector<NodeInfo> founders;    // With the epochs, for a leader that is rebuilding. See ControlLink::Options.
  uint64_t kernel = 0;               // As in `site`, but zero if the node was given a machine.
  std::vector<Address> controllers;  // Its --control, from time to time.
  Build build = ThisBuild();
  Version version = 0;             // The cluster's, as far as the node knows.
  bool removed = false;            // A leader has told this process that it is removed, which etcd may have forgotten.
  std::vector<KnownEpoch> traces;  // With the epochs. See ControlLink::Host::Traces.
  bool lost_leader = false;        // Its last report got no answer from a leader.
  bool hears_only_addressed = true;  // Release 0.5.0 believes `hears` only if this is set.
  GivenSettings given;               // The process's own.
  SharedSettings settings;           // The cluster's, as far as the node knows.
  bool leased = false;               // It serves only under a lease.
  uint64_t marks_seen = 0;           // As in AskLease.
  std::optional<Site> site;
  // The processes whose log its folder has kept. Sent with the epochs, and while it has no map.
  std::vector<Incarnation> kept;
  bool any_name = false;  // Its folder is empty, and the operator has given it no name.
  std::optional<ArchiveNews> archive;
  bool lease_lapsed = false;  // It is `leased`, and has no lease now.
};

struct Admittance {
  std::optional<Redirect> redirect;
  Version version = 0;  // The cluster's.
};

// From a node on a folder of an unspoken version, before it touches that. An error of kInvalid turns it back.
struct AskEntry {
  static constexpr std::string_view kName = "control.ask_entry";
  using Reply = Admittance;

  uint64_t cluster_id = 0;
  Build build;
  uint32_t shard_count = 0;
  Version version = 0;  // As in its Identity.
};

// Tells a process that it must stop, where it can't be told in a reply: of two with one name, only one keeps a link.
struct Refusal {
  static constexpr std::string_view kName = "control.refusal.1";

  Process process;
  std::string why;
};

// From a leader to a listed process that does not report, and may not know where to. It can answer over the same link.
struct Introduction {
  static constexpr std::string_view kName = "control.introduction";

  Process process;
  uint64_t term = 0;  // The sender's.
  // As in CheckInReply. A leader that an operator has confirmed gives none.
  std::optional<uint64_t> etcd;
};

struct Allegiance {
  NodeId node{};      // Zero if it no longer belongs to the cluster.
  bool led = false;   // A leader answers its reports.
  uint64_t term = 0;  // Of the leader that answered last.
};

// From a controller that does not lead. See control::Reachability poll.
struct AskAllegiance {
  static constexpr std::string_view kName = "control.ask_allegiance";
  using Reply = Allegiance;
};

// Asks who is there.
struct Probe {
  static constexpr std::string_view kName = "control.probe.1";
  using Reply = Process;
};

}  // namespace tercet
