#pragma once

// What the leader keeps about each node's health, for the rules of this folder to go by.

#include <algorithm>
#include <optional>

#include "control/health/backlog.h"
#include "control/health/diagnosis.h"
#include "control/health/load_share.h"
#include "control/health/weakness.h"
#include "control/nodes/roster.h"

namespace tercet::control {

inline constexpr LoadShare::Pace kDutyPace{.step = 5s, .patience = 10s};
inline constexpr LoadShare::Pace kFilePace{.step = 10s, .patience = 1min};
// Files are dear to move, so they stay this long with a node that is slow or stalled but not behind.
inline constexpr Duration kFileGrace = 20s;
// Replays, copies of logs and listings of tags follow a gain of shards.
inline constexpr Duration kWorkingIn = 30s;

// Of one process, from tick to tick.
struct Chart {
  Process process;
  Diagnosis diagnosis;
  LoadShare duties{kDutyPace};
  LoadShare files{kFilePace};
  Backlog backlog;
  Weakness weakness;
  Instant lagging_until;   // Its machine has lately seemed weak, so its share does not grow.
  Instant useless_until;   // No overload calls it back.
  Instant recalled_until;  // One has lately done so.
  Instant examined_at;
  Instant usual_at;  // When it last did not stand out.
  Instant named_until;
  Duration name_lasts{};              // It grows for a node that is named again and again.
  Instant late_loop_until;            // Its loop explains its link's delay.
  Instant fed_at;                     // When it last got files, had most of them, or had an excuse.
  uint64_t fed_bytes = 0;             // What it had got by then.
  std::optional<Instant> slow_since;  // While it is named.
  bool relieved = false;              // Its last cut was for slowness.
  Instant clients_until;              // It counts as having clients.
  Duration harmed_for{};
  Instant harmed_at;
  double excess_load = 0;  // What it has lately done beyond a fair load, in seconds of a peer's.
  size_t shards = 0;       // That it owns, merges or backs up.
  // It has been gaining shards since then, and is working them in until then.
  Instant gaining_since;
  Instant gaining_until;
  std::optional<Instant> stalled_since;
  Instant stalled_until;
  Instant usual_room_at;  // When it last had that much.
  Instant full_since;
  Instant full_until;
  Instant trailing_until;
  Instant probation_until;
  Instant swamped_until;              // Work has lately stopped its loop.
  uint64_t outage_link_delay_us = 0;  // The most that it reported in its last outage.
};

// A node that is up, during one tick.
struct Patient {
  const Node* node;
  Chart* chart;
  HealthFault before;  // Its Diagnosis::current() as the tick began.
  Delays delays;
  Duration wait{};       // Of its own clients.
  bool starved = false;  // See Starved.

  Role role() const { return node->info().role; }
  MachineId machine() const { return node->info().process.machine; }
  const Vitals& vitals() const { return node->report.load.vitals; }
  // Whether its role can count on it at all.
  bool counts() const { return !chart->diagnosis.disabled() && !node->record.draining; }
  // It shows nothing, and has half a share or more.
  bool sound(Instant now) const {
    return !chart->slow_since && now >= chart->trailing_until && chart->duties.share() >= 0.5;
  }
};

inline Duration FromMicroseconds(uint64_t us) { return std::chrono::microseconds(std::min<uint64_t>(us, 24h / 1us)); }

inline double BusyShare(const Vitals& vitals) { return static_cast<double>(vitals.loop_busy_percent) / 100; }
inline double RequestsOf(const Node& node) { return node.writes.rate() + node.reads.rate(); }
inline double BytesOf(const Node& node) {
  return node.write_bytes.rate() + node.hand_off_bytes.rate() + node.copied_bytes.rate();
}

}  // namespace tercet::control
