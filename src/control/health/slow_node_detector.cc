#include "control/health/slow_node_detector.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/quantity.h"

namespace tercet::control {
namespace {

constexpr LoadShare::Pace kDutyPace{.step = 5s, .patience = 10s};
constexpr LoadShare::Pace kFilePace{.step = 10s, .patience = 1min};
// Files are dear to move, so they stay this long with a node that is slow or stalled but not behind.
constexpr Duration kFileGrace = 20s;
constexpr double kBusyWithRoom = 0.6;

// A disk near its limit is full and not full by turns.
constexpr Duration kFullProbation = 3s;
constexpr Duration kLongestStallProbation = 1min;
constexpr Duration kReportLife = 2 * kReportInterval;

// A node is slow when a delay of its own is this many times the usual one, and above the floor for its kind.
constexpr double kOutlier = 4;
// A ping waits for a few turns of the loop that answers it, and a timer for half a turn. So where a whole role is busy,
// a round trip of this many times its lateness says nothing of the link.
constexpr double kRoundTripPerLateness = 8;
// In a disturbed cluster a late loop must stand out this many times further.
constexpr double kDisturbedLeeway = 3;
// Slowness may cost a role this many shares, or this part of all if that is more.
constexpr double kLeastBound = 2;
constexpr double kBoundPerNode = 0.125;
// Nodes measure and report at different moments, so one is always the first to tell of a spell that they all have.
constexpr Duration kStandsOutFor = 2 * kReportInterval + 200ms;
// Roles differ in their work, so only a severe delay that lasts counts against those of other roles.
constexpr Duration kLoneStandsOutFor = 15s;
// No probe shows whether a node without votes would still trail, unless one has found the cause.
constexpr Duration kTrailingProbation = 45s;
// Nor do they all report the end of a common spell at once, so what was usual is forgotten slowly.
constexpr Duration kUsualHalfLife = 1s;
// Loads far below these slow nobody, however unequal.
constexpr double kTriflingRequests = 2000;
constexpr double kTriflingBytes = 4.0 * kMiB;
// What a write node sends, against the bytes of its writes: the log twice, and hand-offs.
constexpr double kLinkBytesPerByte = 3;
// A trial can be wrong about a link with long round trips, so in the end the node gets another chance.
constexpr Duration kLongestTrial = 10min;
// By then the queue on a relieved link has drained, and a node that is still silent is simply down.
constexpr Duration kLongestFlood = 30s;
// For a node that is back to dial its peers, take two new readings of its link, and report them.
constexpr Duration kOutageEcho = 3s;
// A write node that is back is tried for long enough to be named.
constexpr Duration kReturnTrial = kOutageEcho + kStandsOutFor + kReportInterval;
// Less padding than this rate gives shows nothing, and more would wait for a new connection's window to grow.
constexpr double kLeastReturnTrialRate = 128.0 * kKiB;
constexpr double kMostReturnTrialRate = 8.0 * kMiB;

struct DelayKind {
  Ailment ailment;
  uint64_t Vitals::*us;
  Duration floor;
  Duration severe;  // No client should wait for the node at all.
  // Queues grow much faster than load, so the delay that is allowed grows with this power of it.
  double load_exponent;
  const char* words;
};

// A late loop delays the other two probes as well, so it is blamed first.
constexpr std::array<DelayKind, 3> kDelayKinds = {{
    {Ailment::kSlowCpu, &Vitals::loop_delay_us, 1500us, 25ms, 6,
     "its event loop runs {} late, against {} for its peers"},
    {Ailment::kSlowLink, &Vitals::link_delay_us, 10ms, 50ms, 4, "a round trip takes {}, against {} for its peers"},
    {Ailment::kSlowDisk, &Vitals::disk_delay_us, 50ms, 250ms, 4, "a sync takes {}, against {} for its peers"},
}};

double Microseconds(Duration duration) { return Seconds(duration) * 1e6; }
std::string Words(double us) { return FormatDuration(std::llround(us) * 1us); }

// The lower one, so that of two nodes the better is the norm.
double Median(std::vector<double> values) {
  if (values.empty()) return 0;
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

void UpdateUsual(double& usual, double median, Duration elapsed) {
  usual = std::max(median, usual * std::exp2(-Seconds(elapsed) / Seconds(kUsualHalfLife)));
}

double RequestsOf(const Node& node) { return node.writes.rate() + node.reads.rate(); }
double BytesOf(const Node& node) {
  return node.write_bytes.rate() + node.hand_off_bytes.rate() + node.copied_bytes.rate();
}

bool Behind(const Symptoms& symptoms) {
  return symptoms.Has(Symptom::kHoldingHandOffs) || symptoms.Has(Symptom::kStaleBackup);
}

bool HasRoomForFiles(const Node& node, const Diagnosis& diagnosis) {
  return !node.record.draining && !diagnosis.disabled() && !Behind(diagnosis.symptoms) &&
         !node.report.deep.refusing_hand_offs && node.report.deep.merge_busy < kBusyWithRoom;
}

bool LacksMostFiles(const Node& node) { return node.report.deep.missing_bytes > node.report.deep.deep_bytes; }

void Blame(Diagnosis& diagnosis, Ailment ailment, std::string evidence = "") {
  diagnosis.ailment = ailment;
  diagnosis.evidence = std::move(evidence);
  diagnosis.recovering = false;
}

}  // namespace

SlowNodeDetector::Chart::Chart() : duties(kDutyPace), files(kFilePace) {}

SlowNodeDetector::SlowNodeDetector(Runtime& runtime, const Roster& roster, const Detector& detector)
    : runtime_(runtime), roster_(roster), detector_(detector), ticked_at_(runtime.Now()) {
  for (Norm& norm : norms_) norm.files_tight_at = ticked_at_;
  for (const auto& [id, node] : roster.nodes()) ChartOf(node);
}

Ration SlowNodeDetector::RationOf(NodeId node) const {
  const Chart& chart = charts_.at(node);
  if (chart.duties.full() && chart.files.full()) return {};
  return {chart.diagnosis.ailment, chart.duties.Keep(), chart.files.Keep()};
}

const Diagnosis& SlowNodeDetector::Of(NodeId node) const {
  static const Diagnosis kSound;
  const auto found = charts_.find(node);
  return found == charts_.end() ? kSound : found->second.diagnosis;
}

// A restart is how an operator applies most cures, so it wipes the chart.
SlowNodeDetector::Chart& SlowNodeDetector::ChartOf(const Node& node) {
  const Process& process = node.info().process;
  Chart& chart = charts_[node.id()];
  if (chart.process != process) {
    chart = {};
    chart.process = process;
    chart.usual_at = chart.fed_at = runtime_.Now();
    const Ration& ration = node.record.ration;
    chart.duties.Resume(ration.duties, runtime_.Now());
    chart.files.Resume(ration.files, runtime_.Now());
    chart.diagnosis = {
        .ailment = ration.ailment, .capacity = chart.duties.share(), .file_capacity = chart.files.share()};
  }
  return chart;
}

bool SlowNodeDetector::InOutage(NodeId node) const {
  const Detector::Finding& finding = detector_.Of(node);
  return finding.health == Detector::Health::kDown ||
         (finding.outages > 0 && runtime_.Now() - finding.since < kOutageEcho);
}

bool SlowNodeDetector::NewlyBack(NodeId node) const { return runtime_.Now() - detector_.Of(node).since < kFileGrace; }

// A link that floods at once passes for a partition, and is prompt again by the time that its node is back.
bool SlowNodeDetector::Unproven(const Node& node) const {
  const Detector::Finding& finding = detector_.Of(node.id());
  const bool back =
      finding.outages > 0 && finding.health != Detector::Health::kDown && runtime_.Now() - finding.since < kReturnTrial;
  const bool froze = std::chrono::microseconds(node.report.load.vitals.stalls.longest_us) >= kReportInterval;
  return back && !froze && node.info().role == Role::kWrite &&
         kLinkBytesPerByte * norms_[static_cast<size_t>(Role::kWrite)].bytes >= kLeastReturnTrialRate;
}

// Pings that one outage lost say nothing of the link that has come back. A link that fails again as soon as it is used
// is prompt only between its outages, so those are what it is judged by.
uint64_t SlowNodeDetector::LinkDelayOf(const Node& node, const Chart& chart) const {
  // What the node would say, if its reports got through.
  if (detector_.Choked(node.id())) return kReportInterval / 1us;
  if (!InOutage(node.id())) return node.report.load.vitals.link_delay_us;
  return detector_.Of(node.id()).outages > 1 || chart.diagnosis.ailment == Ailment::kSlowLink
             ? chart.outage_link_delay_us
             : 0;
}

SlowNodeDetector::Patient SlowNodeDetector::Admit(const Node& node) {
  Patient patient{&node, &ChartOf(node)};
  Vitals vitals = node.report.load.vitals;
  vitals.link_delay_us = LinkDelayOf(node, *patient.chart);
  for (size_t i = 0; i < kDelays; ++i) patient.delays_us[i] = static_cast<double>(vitals.*kDelayKinds[i].us);
  return patient;
}

void SlowNodeDetector::OnReport(NodeId node, const NodeReport& report) {
  const Instant now = runtime_.Now();
  Chart& chart = ChartOf(*roster_.Find(node));
  const bool replaying = std::ranges::any_of(report.shards, &ShardReport::replaying) ||
                         (Shows(report, Symptom::kStaleBackup) && NewlyBack(node));
  // Not every report tells of every shard.
  if (replaying && now - std::exchange(chart.replaying_at, now) > kReportLife) chart.replaying_since = now;
  // The vitals remember a long replay for a little while.
  if (replaying) chart.replaying_until = now + std::min(now - chart.replaying_since, 2 * kReportLife);
  const bool in_outage = InOutage(node);
  chart.outage_link_delay_us = in_outage ? std::max(chart.outage_link_delay_us, report.load.vitals.link_delay_us) : 0;
  // The word of an owner that is slow, or was cut off, says little of others.
  if (chart.slow_since || in_outage) return;
  for (const ShardReport& shard : report.shards) {
    for (const NodeId id : shard.lagging) {
      const Node* member = roster_.Find(id);
      if (member != nullptr && !InOutage(id)) ChartOf(*member).trailing_until = now + kReportLife;
    }
  }
}

void SlowNodeDetector::Tick() {
  const Duration elapsed = std::min(runtime_.Now() - std::exchange(ticked_at_, runtime_.Now()), kReportLife);
  std::array<std::vector<Patient>, 3> by_role;
  std::vector<Patient> all;
  std::vector<double> disk_waits;
  std::vector<double> commits_us;
  withholders_ = 0;
  for (const auto& [id, node] : roster_.nodes()) {
    if (MayWithholdFiles(node)) ++withholders_;
    const bool reports = node.reported() && detector_.Of(id).health == Detector::Health::kUp;
    // One that has said that it is leaving stops answering pings too, and its link is not why.
    if (!reports && (!detector_.Choked(id) || node.report.leaving)) {
      Chart& chart = ChartOf(node);
      chart.diagnosis.news = false;
      chart.duties.Hold(ticked_at_);
      chart.files.Hold(ticked_at_);
      chart.fed_at = ticked_at_;
      if (InOutage(id)) chart.lone_slow_since.reset();
      if (ticked_at_ - chart.examined_at > kLongestFlood) chart.diagnosis.explains_silence = false;
      continue;
    }
    by_role[static_cast<size_t>(node.info().role)].push_back(all.emplace_back(Admit(node)));
    const Vitals& vitals = node.report.load.vitals;
    disk_waits.push_back(static_cast<double>(std::max(vitals.disk_wait_us, vitals.disk_delay_us)));
    if (node.info().role == Role::kWrite) commits_us.push_back(static_cast<double>(node.report.load.commit_p99_us));
  }
  disturbance_.Note(std::llround(Median(std::move(commits_us))) * 1us, elapsed);
  UpdateUsual(usual_disk_wait_us_, Median(std::move(disk_waits)), elapsed);

  Survey(all, elapsed, norm_of_all_);
  surge_us_ = 0;
  for (size_t role = 0; role < by_role.size(); ++role) {
    Survey(by_role[role], elapsed, norms_[role]);
    if (norms_[role].nodes > 1) surge_us_ = std::max(surge_us_, norms_[role].delays_us[0]);
  }
  for (size_t role = 0; role < by_role.size(); ++role) {
    for (const Patient& patient : by_role[role]) {
      Diagnosis& diagnosis = patient.chart->diagnosis;
      const Ailment before = diagnosis.current();
      diagnosis.symptoms.Note(patient.node->report, elapsed);
      diagnosis.recovering = true;
      CheckAbility(patient);
      if (!diagnosis.disabled()) RationDuties(patient, norms_[role]);
      if (patient.node->info().role != Role::kWrite) RationFiles(patient, norms_[role]);
      CheckLoneNode(patient, norms_[role]);
      Conclude(patient, norms_[role], before);
      patient.chart->examined_at = ticked_at_;
    }
  }
}

void SlowNodeDetector::Survey(const std::vector<Patient>& patients, Duration elapsed, Norm& norm) {
  // A node that has been relieved is prompt because it is idle.
  std::vector<const Patient*> working;
  bool room = false;
  bool copying = false;
  norm.nodes = norm.sound = 0;
  norm.lost = norm.severely_lost = 0;
  for (const Patient& patient : patients) {
    const Node* node = patient.node;
    const Chart* chart = patient.chart;
    room = room || (!chart->slow_since && HasRoomForFiles(*node, chart->diagnosis));
    copying = copying || node->copied_bytes.rate() > 0;
    if (chart->diagnosis.disabled() || node->record.draining) continue;
    ++norm.nodes;
    const double lost = Disables(chart->diagnosis.ailment) ? 0 : 1 - chart->duties.share();
    norm.lost += lost;
    if (chart->severe) norm.severely_lost += lost;
    if (chart->duties.share() < 0.5) continue;
    working.push_back(&patient);
    if (!chart->slow_since && runtime_.Now() >= chart->trailing_until) ++norm.sound;
  }
  if (!room || copying) norm.files_tight_at = runtime_.Now();

  const auto median = [&working](const auto& figure) {
    std::vector<double> values;
    values.reserve(working.size());
    for (const Patient* patient : working) values.push_back(figure(*patient));
    return Median(std::move(values));
  };
  norm.requests = median([](const Patient& patient) { return RequestsOf(*patient.node); });
  norm.bytes = median([](const Patient& patient) { return BytesOf(*patient.node); });
  norm.client_bytes = median([](const Patient& patient) { return patient.node->client_bytes.rate(); });
  for (size_t i = 0; i < kDelays; ++i) {
    const auto delay = [i](const Patient& patient) { return patient.delays_us[i]; };
    UpdateUsual(norm.delays_us[i], median(delay), elapsed);
  }
}

void SlowNodeDetector::CheckAbility(const Patient& patient) {
  const Instant now = runtime_.Now();
  const Node& node = *patient.node;
  Chart& chart = *patient.chart;
  Diagnosis& diagnosis = chart.diagnosis;
  const Vitals& vitals = node.report.load.vitals;
  const auto wait_us = static_cast<double>(vitals.disk_wait_us);
  const bool hung = DiskAilment(vitals) == Ailment::kHungDisk && wait_us > kOutlier * usual_disk_wait_us_;

  if (node.report.load.disk_full) chart.full_until = now + kFullProbation;
  if (hung || !vitals.disk_error.empty()) {
    chart.duties.Cut(now, true);
    chart.stalled_until = now + std::min(chart.duties.patience() / 4, kLongestStallProbation);
    hung ? Blame(diagnosis, Ailment::kHungDisk, fmt::format("a call to its disk has waited for {}", Words(wait_us)))
         : Blame(diagnosis, Ailment::kFailingDisk, vitals.disk_error);
  } else if (!node.record.address_fault.empty()) {
    // A dial also times out on a link that is flooded, as a thin one is by its trial.
    const bool flooded = diagnosis.trial_bytes_per_second > 0 || detector_.Choked(node.id()) ||
                         static_cast<double>(vitals.link_delay_us) >= Microseconds(kReportInterval);
    Blame(diagnosis, flooded && diagnosis.ailment == Ailment::kSlowLink ? Ailment::kSlowLink : Ailment::kWrongAddress,
          node.record.address_fault);
  } else if (now < chart.full_until && now >= chart.stalled_until) {
    Blame(diagnosis, Ailment::kFullDisk);
  }
  const uint64_t room = node.report.deep.room_bytes;
  if (std::max(room, diagnosis.room_bytes) - std::min(room, diagnosis.room_bytes) > diagnosis.room_bytes / 10) {
    diagnosis.room_bytes = room;
  }
  diagnosis.disk_full = now < chart.full_until;
  diagnosis.stalled = now < chart.stalled_until || !node.record.address_fault.empty();
  chart.stalled_since = diagnosis.stalled ? chart.stalled_since.value_or(now) : std::optional<Instant>();
}

SlowNodeDetector::Sign SlowNodeDetector::WorstSign(const Patient& patient, const Norm& norm) {
  const Node& node = *patient.node;
  const double load = std::max({1.0, (RequestsOf(node) + kTriflingRequests) / (norm.requests + kTriflingRequests),
                                (BytesOf(node) + kTriflingBytes) / (norm.bytes + kTriflingBytes),
                                (node.client_bytes.rate() + kTriflingBytes) / (norm.client_bytes + kTriflingBytes)});
  const bool replaying = runtime_.Now() < patient.chart->replaying_until;
  Sign worst;
  for (size_t i = 0; i < kDelays; ++i) {
    const DelayKind& kind = kDelayKinds[i];
    const double us = patient.delays_us[i];
    const double leeway = std::pow(load, kind.load_exponent) * (replaying ? kOutlier : 1) *
                          (disturbance_.on() && kind.ailment == Ailment::kSlowCpu ? kDisturbedLeeway : 1);
    const double explained = kind.ailment == Ailment::kSlowLink ? kRoundTripPerLateness * surge_us_ : 0;
    const double excess =
        us / std::max(explained, leeway * std::max(Microseconds(kind.floor), kOutlier * norm.delays_us[i]));
    if (excess > 1) {
      return {kind.ailment, excess, us > Microseconds(kind.severe),
              fmt::format(fmt::runtime(kind.words), Words(us), Words(norm.delays_us[i]))};
    }
    worst.excess = std::max(worst.excess, excess);
  }
  // A backup's votes cost nothing to move. A write node's go with its shards.
  const bool owns = node.info().role == Role::kWrite;
  if (runtime_.Now() < patient.chart->trailing_until && !(owns && disturbance_.on()))
    return {Ailment::kTrailingLog, 2, !owns};
  return worst;
}

// Milder cases must not use up the relief of a severe one. A node that can't work is relieved whatever the bound.
void SlowNodeDetector::CutWithinBound(Chart& chart, bool severe, Norm& norm) {
  const Instant now = runtime_.Now();
  const double bound = std::max(kLeastBound, kBoundPerNode * static_cast<double>(norm.nodes));
  if ((severe ? norm.severely_lost : norm.lost) >= bound) return chart.duties.Hold(now);
  const double before = chart.duties.share();
  // If half the load has not helped, load is not the cause.
  chart.duties.Cut(now, severe || now - *chart.slow_since >= kDutyPace.step);
  chart.severe = severe;
  norm.lost += before - chart.duties.share();
  if (severe) norm.severely_lost += before - chart.duties.share();
}

void SlowNodeDetector::RationDuties(const Patient& patient, Norm& norm) {
  const Instant now = runtime_.Now();
  Chart& chart = *patient.chart;
  Sign sign = WorstSign(patient, norm);
  const bool counted = !chart.slow_since && now >= chart.trailing_until && chart.duties.share() >= 0.5;
  const size_t other_sound = norm.sound - std::min<size_t>(norm.sound, counted ? 1 : 0);
  const bool trailing = sign.ailment == Ailment::kTrailingLog;
  if (sign.excess <= 1) chart.usual_at = now;
  // Rounds of late pings have taken their time already, and a node that floods on is soon taken for dead.
  const bool choked = sign.ailment == Ailment::kSlowLink && detector_.Choked(patient.node->id());
  if ((trailing || choked || now - chart.usual_at > kStandsOutFor) &&
      other_sound >= std::max<size_t>(norm.nodes / 2, 1)) {
    norm.sound = other_sound;
    chart.slow_since = chart.slow_since.value_or(now);
    CutWithinBound(chart, sign.severe || (sign.ailment == Ailment::kSlowLink && Unproven(*patient.node)), norm);
    chart.probation_until = trailing ? now + kTrailingProbation : now;
    Blame(chart.diagnosis, sign.ailment, std::move(sign.evidence));
    return;
  }
  chart.slow_since.reset();
  const bool waits = now < chart.probation_until || (disturbance_.on() && !Disables(chart.diagnosis.ailment));
  sign.excess > 0.5 || waits ? chart.duties.Hold(now) : chart.duties.Climb(now);
}

void SlowNodeDetector::CheckLoneNode(const Patient& patient, const Norm& norm) {
  const Instant now = runtime_.Now();
  Chart& chart = *patient.chart;
  Sign sign = norm.nodes == 1 && !patient.node->record.draining ? WorstSign(patient, norm_of_all_) : Sign();
  // The only backup may be far away by design.
  const bool distant = sign.ailment == Ailment::kSlowLink && patient.node->info().role == Role::kBackup;
  const bool slow = sign.severe && sign.ailment != Ailment::kTrailingLog && !distant;
  chart.lone_slow_since = slow ? chart.lone_slow_since.value_or(now) : std::optional<Instant>();
  const bool lasts = now - chart.lone_slow_since.value_or(now) > kLoneStandsOutFor;
  chart.diagnosis.lone_ailment = lasts ? sign.ailment : Ailment::kNone;
  chart.diagnosis.lone_evidence = std::move(sign.evidence);
}

// Files that a merge node lacks may be lost.
bool SlowNodeDetector::MayWithholdFiles(const Node& node) const {
  if (node.info().role == Role::kWrite) return false;
  const bool lacks = node.info().role == Role::kMerge ? node.report.deep.missing_bytes > 0 : LacksMostFiles(node);
  return lacks || InOutage(node.id()) || Of(node.id()).ailment != Ailment::kNone;
}

// As behind a link that drops large packets, which no probe shows. Only a backup that lacks more than it has is judged,
// so a wrong verdict at most doubles the copying that was due.
bool SlowNodeDetector::GetsNoFiles(const Patient& patient) {
  const Node& node = *patient.node;
  Chart& chart = *patient.chart;
  const bool gains = std::exchange(chart.deep_bytes, node.report.deep.deep_bytes) < node.report.deep.deep_bytes ||
                     node.copied_bytes.rate() > 0;
  const bool excused = withholders_ > 1 || chart.diagnosis.disabled() || node.info().role != Role::kBackup;
  if (gains || excused || !LacksMostFiles(node)) chart.fed_at = runtime_.Now();
  return runtime_.Now() - chart.fed_at > kFileGrace;
}

void SlowNodeDetector::RationFiles(const Patient& patient, const Norm& norm) {
  const Instant now = runtime_.Now();
  Chart& chart = *patient.chart;
  Diagnosis& diagnosis = chart.diagnosis;
  const bool merges = patient.node->info().role == Role::kMerge;
  const bool behind = Behind(diagnosis.symptoms);
  const bool lags = Shows(patient.node->report, Symptom::kStaleBackup);
  if (lags) {
    chart.backlog.Note(now, patient.node->report.load.backup_backlog);
  } else if (!behind) {
    chart.backlog = {};
  }
  // Moving files would be more work than what is left, and they would only come back.
  const bool catching_up = !merges && behind && (!lags || !chart.backlog.stuck() || NewlyBack(patient.node->id()));
  // A distant backup that keeps up is a good one.
  const bool weak = chart.slow_since && now - *chart.slow_since > kFileGrace &&
                    (merges || diagnosis.ailment == Ailment::kSlowCpu || diagnosis.ailment == Ailment::kSlowDisk);
  // Its link has cost it every file, and copying them back at once is what would break the link again.
  const Detector::Finding& finding = detector_.Of(patient.node->id());
  const bool cut_off = InOutage(patient.node->id()) || !finding.unreachable.empty();
  const bool flaps = !merges && diagnosis.ailment == Ailment::kSlowLink && finding.outages > 1 &&
                     patient.node->report.shards_kept == 0 && cut_off;
  if (GetsNoFiles(patient)) {
    chart.files.Cut(now, true);
    if (diagnosis.recovering) Blame(diagnosis, Ailment::kSlowLink, "none of the files that it lacks get through");
  } else if (flaps || (chart.stalled_since && now - *chart.stalled_since > kFileGrace)) {
    chart.files.Cut(now, true);
  } else if (!behind && !weak) {
    const bool link_broken = cut_off && diagnosis.ailment == Ailment::kSlowLink;
    link_broken ? chart.files.Hold(now) : chart.files.Climb(now);
  } else if (catching_up || now - norm.files_tight_at < kFilePace.step) {
    // The last moves must have had time to tell. A newcomer has room only until its share reaches it.
    chart.files.Hold(now);
  } else {
    chart.files.Cut(now, false);
    if (diagnosis.recovering) Blame(diagnosis, merges ? Ailment::kSlowMerges : Ailment::kTrailingLog);
  }
}

void SlowNodeDetector::Conclude(const Patient& patient, const Norm& norm, Ailment before) {
  const Chart& chart = *patient.chart;
  Diagnosis& diagnosis = patient.chart->diagnosis;
  const double capacity = std::exchange(diagnosis.capacity, chart.duties.share());
  const double file_capacity = std::exchange(diagnosis.file_capacity, chart.files.share());
  if (diagnosis.capacity < capacity || diagnosis.file_capacity < file_capacity) runtime_.Count("control.share_cut");
  if (diagnosis.recovering && !diagnosis.stalled && chart.duties.full() && chart.files.full()) {
    Blame(diagnosis, Ailment::kNone);
  }
  diagnosis.explains_silence = diagnosis.ailment == Ailment::kSlowLink && diagnosis.capacity == 0;
  const bool on_trial = diagnosis.explains_silence && runtime_.Now() - chart.duties.changed_at() < kLongestTrial;
  double rate = kLinkBytesPerByte * norm.bytes;
  if (!on_trial) rate = Unproven(*patient.node) ? std::min(rate, kMostReturnTrialRate) : 0;
  diagnosis.trial_bytes_per_second = static_cast<uint64_t>(rate);
  diagnosis.news = diagnosis.current() != before;
  if (!diagnosis.news) return;
  const std::string& name = patient.node->info().name;
  if (diagnosis.current() == Ailment::kNone) return runtime_.Log(Severity::kInfo, name + " is well again");
  runtime_.Count(fmt::format("control.ailment.{}", TextOf(diagnosis.ailment).name));
  runtime_.Log(Severity::kWarning, fmt::format("{} loses duties: {}", name, Describe(diagnosis)));
}

std::string Describe(const Diagnosis& diagnosis) {
  const std::string_view cause = TextOf(diagnosis.ailment).cause;
  return diagnosis.evidence.empty() ? std::string(cause) : fmt::format("{} ({})", cause, diagnosis.evidence);
}

}  // namespace tercet::control
