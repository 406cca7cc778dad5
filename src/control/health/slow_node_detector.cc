#include "control/health/slow_node_detector.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "control/health/ability.h"
#include "control/health/file_share.h"
#include "control/health/weak_machine.h"

namespace tercet::control {
namespace {

constexpr Duration kReportLife = 2 * kReportInterval;

// A ping waits for a few turns of the loop that answers it. So where a whole role is busy, a round trip of this many
// times its loop's delay says nothing of the link.
constexpr int kRoundTripPerLoopDelay = 4;
// A commit that takes this many times a member's delay waits for something else.
constexpr int kVotesPerCommit = 3;
// A link on trial fails above this, since its pings carry the traffic of less time.
constexpr Duration kLateRoundTrip = 10ms;
// An overload stops the loops of this part of the owners, and never of just one.
constexpr size_t kOwnersForEachSwamped = 4;
// Figures swing, and a stalling node serves in bursts, so a spell of slowness, harm or traffic outlasts such a gap.
constexpr Duration kSpellGap = 1500ms;
// A name lasts twice as long each time that it comes back within this time, and at most this long.
constexpr Duration kLongestName = 30s;
// Nodes measure and report at different moments, so one is always the first to tell of a spell that they all have.
constexpr Duration kStandsOutFor = 2 * kReportInterval + 200ms;
constexpr Duration kProbesLag = 4 * kReportInterval;
// Roles differ in their work, so only a severe delay that lasts counts against those of other roles.
constexpr Duration kLoneStandsOutFor = 15s;
// No probe shows whether a node without votes would still trail, unless one has found the cause.
constexpr Duration kTrailingProbation = 45s;
// Loads far below these slow nobody, however unequal.
constexpr double kTriflingRequests = 2000;
constexpr double kTriflingBytes = 4.0 * kMiB;
// At its peers' load, a node has worked this off in 20 s.
constexpr double kMostExcessLoad = 20 * (kFairLoad - 1);
// What a write node sends, against the bytes of its writes: the log twice, and hand-offs.
constexpr double kLinkBytesPerByte = 3;
// A node that was of no use, or failed at the share that it was called back to, is left alone for this long. One
// that keeps failing waits as long as it would to climb back.
constexpr Duration kRecallRest = 1min;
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

// The sum that a ReliefTrial goes by. It leaves out the owners of other machines whose waits the relief can't have
// caused: they were slow before it, they are prompt and wait only as long as the vote of such a one takes, or their
// time is stolen.
Duration Harm(const std::vector<Patient>& owners, MachineId machine, Instant relieved_at) {
  const auto slow_before = [&](const Patient& owner) {
    return owner.machine() != machine && owner.chart->slow_since && owner.chart->usual_at < relieved_at;
  };
  Duration slowest_vote{};
  for (const Patient& owner : owners) {
    if (slow_before(owner) && owner.chart->duties.share() > 0)
      slowest_vote = std::max({slowest_vote, owner.delays.loop, owner.delays.link, owner.delays.disk});
  }
  Duration harm{};
  for (const Patient& owner : owners) {
    const bool awaits_vote = !FindSlowness(owner.delays, {}) && owner.wait < kVotesPerCommit * slowest_vote;
    const bool unrelated = owner.starved || slow_before(owner) || awaits_vote;
    if (Harms(owner.wait) && (owner.machine() == machine || !unrelated)) harm += owner.wait;
  }
  return harm;
}

}  // namespace

SlowNodeDetector::SlowNodeDetector(Runtime& runtime, const Roster& roster, const Detector& detector,
                                   const ClusterModel& model)
    : runtime_(runtime), roster_(roster), detector_(detector), model_(model), ticked_at_(runtime.Now()) {
  for (Norm& norm : norms_) norm.files_tight_at = ticked_at_;
  for (const auto& [id, node] : roster.nodes()) {
    trials_.Of(node.info().role).Resume(node.info().process, node.record.ration.trial, ticked_at_);
    // The last leader may have just given it shards.
    Chart& chart = ChartOf(node);
    chart.gaining_since = ticked_at_;
    chart.gaining_until = ticked_at_ + kWorkingIn;
  }
}

Ration SlowNodeDetector::RationOf(NodeId node) const {
  const Chart& chart = charts_.at(node);
  const bool full = chart.duties.full() && chart.files.full();
  const ReliefTrial& trial = trials_.Of(roster_.Find(node)->info().role);
  return {full ? HealthFault::kNone : chart.diagnosis.health_fault, chart.duties.Keep(), chart.files.Keep(),
          trial.node() == node ? trial.Keep() : KeptTrial()};
}

const Diagnosis& SlowNodeDetector::Of(NodeId node) const {
  static const Diagnosis kSound;
  const auto found = charts_.find(node);
  return found == charts_.end() ? kSound : found->second.diagnosis;
}

// A restart is how an operator applies most cures, so it wipes the chart.
Chart& SlowNodeDetector::ChartOf(const Node& node) {
  const Process& process = node.info().process;
  Chart& chart = charts_[node.id()];
  if (chart.process != process) {
    chart = {};
    chart.process = process;
    chart.usual_at = chart.fed_at = runtime_.Now();
    const Ration& ration = node.record.ration;
    chart.relieved = !Disables(ration.health_fault) && ration.duties.steps_down > 0;
    chart.duties.Resume(ration.duties, runtime_.Now());
    chart.files.Resume(ration.files, runtime_.Now());
    chart.diagnosis = {
        .health_fault = ration.health_fault, .capacity = chart.duties.share(), .file_capacity = chart.files.share()};
  }
  return chart;
}

bool SlowNodeDetector::InOutage(NodeId node) const {
  const Detector::Finding& finding = detector_.Of(node);
  return finding.health == Detector::Health::kDown ||
         (finding.outages > 0 && runtime_.Now() - finding.since < kOutageEcho);
}

bool SlowNodeDetector::NewlyBack(NodeId node) const { return runtime_.Now() - detector_.Of(node).since < kFileGrace; }

// One outage proves little against a backup, whose votes harm no client.
bool SlowNodeDetector::Returning(const Node& node) const {
  const Detector::Finding& finding = detector_.Of(node.id());
  if (finding.outages > 1) return NewlyBack(node.id());
  return finding.outages == 1 && node.info().role == Role::kWrite && runtime_.Now() - finding.since < kReturnTrial;
}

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
  return detector_.Of(node.id()).outages > 1 || chart.diagnosis.health_fault == HealthFault::kSlowLink
             ? chart.outage_link_delay_us
             : 0;
}

// A request crosses the link, waits to be read, and waits for its commit. Only then does the node time it.
Patient SlowNodeDetector::Admit(const Node& node) {
  const Instant now = runtime_.Now();
  Chart& chart = ChartOf(node);
  Vitals vitals = node.report.load.vitals;
  vitals.link_delay_us = LinkDelayOf(node, chart);
  Patient patient{&node, &chart, chart.diagnosis.current(), DelaysOf(vitals)};
  const Role role = node.info().role;
  // What a holder answers to owners is not counted, since they go around one that is named.
  const bool asked = RequestsOf(node) > 0 || node.refused_writes.rate() > 0 || detector_.Choked(node.id());
  if (asked && role != Role::kMerge) chart.clients_until = now + 2 * kSpellGap;
  if (now < chart.clients_until && chart.shards > 0)
    patient.wait = patient.delays.link + patient.delays.loop + FromMicroseconds(node.report.load.commit_p99_us);
  return patient;
}

// A loop that work stops for long passes for a crash, so a busy owner that is found down counts too. If it has really
// died, its heirs now have its work.
void SlowNodeDetector::NoteOverload() {
  const Instant now = runtime_.Now();
  size_t owners = 0;
  size_t swamped = 0;
  for (const auto& [id, node] : roster_.nodes()) {
    if (node.info().role != Role::kWrite) continue;
    Chart& chart = ChartOf(node);
    const Vitals& vitals = node.report.load.vitals;
    const Detector::Finding& finding = detector_.Of(id);
    const bool down = finding.health == Detector::Health::kDown;
    const bool stopped = down || FromMicroseconds(vitals.stalls.longest_us) >= kReportInterval;
    if (stopped && BusyShare(vitals) > kBusyLoop) chart.swamped_until = (down ? finding.since : now) + kWorkingIn;
    swamped += now < chart.swamped_until ? 1 : 0;
    owners += !down || now < chart.swamped_until ? 1 : 0;
  }
  overload_ = swamped > 1 && swamped * kOwnersForEachSwamped >= owners;
}

void SlowNodeDetector::NoteGains(const Node& node, Chart& chart) {
  const Instant now = runtime_.Now();
  const Worker& worker = model_.Of(node.id());
  const size_t shards =
      worker.shards(Duty::kOwner).size() + worker.shards(Duty::kMerger).size() + worker.shards(Duty::kBackup).size();
  if (std::exchange(chart.shards, shards) >= shards || !laid_out_) return;
  if (now >= chart.gaining_until) chart.gaining_since = now;
  chart.gaining_until = now + kWorkingIn;
}

void SlowNodeDetector::OnReport(NodeId node, const NodeReport& report) {
  const Instant now = runtime_.Now();
  Chart& chart = ChartOf(*roster_.Find(node));
  if (now < chart.gaining_until && std::ranges::any_of(report.shards, &ShardReport::replaying))
    chart.gaining_until = now + kWorkingIn;
  const bool in_outage = InOutage(node);
  chart.outage_link_delay_us = in_outage ? std::max(chart.outage_link_delay_us, report.load.vitals.link_delay_us) : 0;
  // The word of an owner that is slow, or was cut off, says little of others. A loop that is late with work is not
  // named, but it too is late to feed its members and to hear them.
  const bool late = Harms(DelaysOf(report.load.vitals).loop);
  if (late && roster_.Find(node)->info().role == Role::kWrite) late_owner_until_ = now + kOutageEcho;
  if (chart.slow_since || in_outage || late) return;
  for (const ShardReport& shard : report.shards) {
    if (shard.lagging.empty()) continue;
    // A new member may be waiting to copy the log from a former owner.
    if (!shard.log_copied && now < late_owner_until_) continue;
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
  std::vector<Duration> disk_waits;
  bool laid_out = false;
  bool owner_unheard = false;  // Its clients may be the worst off.
  withholders_ = 0;
  for (const auto& [id, node] : roster_.nodes()) {
    if (MayWithholdFiles(node)) ++withholders_;
    NoteGains(node, ChartOf(node));
    laid_out = laid_out || ChartOf(node).shards > 0;
    const bool reports = node.reported() && detector_.Of(id).health == Detector::Health::kUp;
    // One that has said that it is leaving stops answering pings too, and its link is not why.
    if (!reports && (!detector_.Choked(id) || node.report.leaving)) {
      Chart& chart = ChartOf(node);
      owner_unheard = owner_unheard || (node.info().role == Role::kWrite && chart.shards > 0);
      chart.diagnosis.news = false;
      chart.duties.Hold(ticked_at_);
      chart.files.Hold(ticked_at_);
      chart.fed_at = ticked_at_;
      if (ticked_at_ - chart.examined_at > kLongestFlood) chart.diagnosis.explains_silence = false;
      continue;
    }
    by_role[static_cast<size_t>(node.info().role)].push_back(all.emplace_back(Admit(node)));
    const Vitals& vitals = node.report.load.vitals;
    disk_waits.push_back(FromMicroseconds(std::max(vitals.disk_wait_us, vitals.disk_delay_us)));
  }
  laid_out_ = laid_out;
  NoteOverload();
  UpdateUsual(usual_disk_wait_, std::move(disk_waits), elapsed);

  Survey(all, elapsed, ticked_at_, norm_of_all_);
  surge_ = {};
  for (size_t role = 0; role < by_role.size(); ++role) {
    Survey(by_role[role], elapsed, ticked_at_, norms_[role]);
    if (norms_[role].nodes > 1) surge_ = std::max(surge_, norms_[role].delays.loop);
    for (Patient& patient : by_role[role]) patient.starved = Starved(patient, PeersOf(patient));
  }
  const std::vector<Patient>& owners = by_role[static_cast<size_t>(Role::kWrite)];
  headroom_.Note(owners, norms_[static_cast<size_t>(Role::kWrite)], ticked_at_);
  for (const Role role : {Role::kWrite, Role::kBackup}) NoteTrial(role, owners, owner_unheard, elapsed);
  for (size_t role = 0; role < by_role.size(); ++role) {
    BenchWeakMachine(by_role[role], norms_[role], owners);
    for (const Patient& patient : by_role[role]) Examine(patient, norms_[role], owners, elapsed);
  }
}

void SlowNodeDetector::Examine(const Patient& patient, Norm& norm, const std::vector<Patient>& owners,
                               Duration elapsed) {
  const NodeId id = patient.node->id();
  Diagnosis& diagnosis = patient.chart->diagnosis;
  diagnosis.symptoms.Note(patient.node->report, elapsed);
  diagnosis.recovering = patient.chart->duties.changed_at() < ticked_at_;
  diagnosis.relief = Relief::kSound;
  CheckAbility(patient, usual_disk_wait_, detector_.Choked(id), ticked_at_);
  if (!diagnosis.disabled()) RationDuties(patient, norm, owners, elapsed);
  if (patient.role() != Role::kWrite) {
    const Detector::Finding& finding = detector_.Of(id);
    RationFiles(patient, norm,
                {.newly_back = NewlyBack(id),
                 .cut_off = InOutage(id) || !finding.unreachable.empty(),
                 .outages = finding.outages,
                 .withholders = withholders_,
                 .overload = overload_,
                 .restraint = trials_.RestraintOn(patient.role())},
                ticked_at_);
  }
  Conclude(patient, norm);
  patient.chart->examined_at = ticked_at_;
}

const Norm& SlowNodeDetector::PeersOf(const Patient& patient) const {
  const Norm& norm = norms_[static_cast<size_t>(patient.role())];
  return norm.nodes <= 1 && !patient.node->record.draining ? norm_of_all_ : norm;
}

void SlowNodeDetector::NoteTrial(Role role, const std::vector<Patient>& owners, bool owner_unheard, Duration elapsed) {
  ReliefTrial& trial = trials_.Of(role);
  const Duration harm = owner_unheard ? Duration::max() : Harm(owners, trial.machine(), trial.began());
  if (!trial.Note(harm, elapsed, ticked_at_)) return;
  runtime_.Count("control.relief_futile");
  runtime_.Log(Severity::kWarning,
               fmt::format("relieving {} did not help clients, so slow {} keep their duties for a while",
                           roster_.NameOf(trial.node()), role == Role::kWrite ? "nodes" : "backups"));
}

void SlowNodeDetector::BeginTrial(const Patient& patient, Duration its_part, const std::vector<Patient>& owners) {
  if (trials_.RestraintOn(patient.role()) != Restraint::kNone) return;
  trials_.Of(patient.role())
      .Begin(patient.node->info().process, Harm(owners, patient.machine(), ticked_at_), its_part, ticked_at_);
}

// A trial is of a machine, so it holds back no node there that was slow before it began.
Restraint SlowNodeDetector::RestraintOn(const Patient& patient) const {
  const ReliefTrial& trial = trials_.Of(patient.role());
  const Chart& chart = *patient.chart;
  if (trial.restraint() == Restraint::kOnTrial && trial.machine() == patient.machine()) {
    const bool half_failed =
        ticked_at_ - chart.duties.changed_at() >= kDutyPace.step || patient.delays.loop >= kHopelessDelay;
    const bool free =
        trial.node() == patient.node->id() ? half_failed : patient.starved || chart.usual_at < trial.began();
    if (free) return Restraint::kNone;
  }
  return trials_.RestraintOn(patient.role());
}

void SlowNodeDetector::BenchWeakMachine(const std::vector<Patient>& patients, const Norm& norm,
                                        const std::vector<Patient>& owners) {
  if (overload_ || norms_[static_cast<size_t>(Role::kWrite)].requests == 0) return;
  const auto [weak, loses_all] = FindWeakMachine(
      patients, norm, headroom_, [this](const Patient& patient) { return RestraintOn(patient); }, ticked_at_);
  // Stolen time shows without load, so it needs neither a trial nor a blind wait to find out whether it is still there.
  const bool stolen =
      std::ranges::any_of(weak, [&norm](const Patient* each) { return StolenTimeExplains(*each, norm); });
  Duration wait{};
  for (const Patient* patient : weak) {
    Chart& chart = *patient->chart;
    stolen || !loses_all ? chart.duties.Cut(ticked_at_, loses_all) : chart.duties.Bench(ticked_at_);
    chart.weakness.NoteRelief();
    chart.relieved = true;
    BlameWeakness(*patient, norm);
    runtime_.Count("control.relieved");
    wait += patient->wait;
  }
  if (!weak.empty() && !stolen) BeginTrial(*weak.front(), wait, owners);
}

// A commit waits for the faster of two members, so one that is slow mostly delays nobody.
Duration SlowNodeDetector::WaitForVotes(const Node& node, Duration delay) const {
  Duration commit{};
  for (const ShardId shard : model_.Of(node.id()).shards(Duty::kMember)) {
    const Node* owner = roster_.Find(model_.placement(shard)->owner().node);
    if (owner == nullptr || InOutage(owner->id()) || charts_.at(owner->id()).slow_since) continue;
    const Duration p99 = FromMicroseconds(owner->report.load.commit_p99_us);
    if (p99 < kVotesPerCommit * delay) commit = std::max(commit, p99);
  }
  return std::min(commit, delay);
}

Slowness SlowNodeDetector::SlownessOf(const Patient& patient) {
  const Instant now = runtime_.Now();
  const Node& node = *patient.node;
  Chart& chart = *patient.chart;
  const bool lone = &PeersOf(patient) == &norm_of_all_;
  const Delays& usual = PeersOf(patient).delays;
  Delays own = patient.delays;
  // The only backup may be far away by design.
  if (own.link < kRoundTripPerLoopDelay * surge_ || (lone && node.info().role == Role::kBackup)) own.link = {};
  chart.diagnosis.link_stands_out = StandsOut(own.link, usual.link, kLateRoundTrip);
  Slowness slowness = FindSlowness(own, usual);
  const bool on_trial = chart.diagnosis.trial_bytes_per_second > 0;
  if (!slowness && on_trial && chart.diagnosis.link_stands_out)
    slowness = {HealthFault::kSlowLink, own.link, usual.link, own.link};
  if (!slowness) chart.usual_at = now;
  // Rounds of late pings have taken their time already, and a node that floods on is soon taken for dead.
  const bool choked = slowness.cause == HealthFault::kSlowLink && detector_.Choked(node.id());
  // So has a loop that was late enough to pass for dead. Without its shards it is prompt again before long.
  const bool swamped = slowness.cause == HealthFault::kSlowCpu && Returning(node) && patient.role() == Role::kWrite;
  const Duration needed = lone ? kLoneStandsOutFor : chart.slow_since || choked || swamped ? 0s : kStandsOutFor;
  return now - chart.usual_at > needed ? slowness : Slowness();
}

ReliefFacts SlowNodeDetector::FactsOf(const Patient& patient, const Norm& norm, Duration elapsed) {
  const Instant now = runtime_.Now();
  const Node& node = *patient.node;
  Chart& chart = *patient.chart;
  ReliefFacts facts{.slowness = SlownessOf(patient),
                    .wait = node.info().role == Role::kWrite ? patient.wait : Duration(),
                    .usual_wait = norm.wait,
                    .peers_busy = norm.busy,
                    .overload = overload_,
                    .relieved = !chart.duties.full(),
                    .returning = Returning(node),
                    .starved = patient.starved,
                    .restraint = RestraintOn(patient)};
  if (facts.slowness) facts.room = headroom_.RoomFor(std::array{&patient});
  // Peers whose clients wait for no longer than it stalls may be waiting for its votes, and are then no measure.
  if (Harms(facts.slowness.idle) && facts.usual_wait < facts.slowness.idle) facts.usual_wait = {};
  if (facts.slowness && !Harms(facts.wait, facts.usual_wait)) {
    if (const Duration wait = WaitForVotes(node, facts.slowness.delay); Harms(wait)) {
      facts.wait = wait;
      facts.usual_wait = {};
    }
  }
  if (Harms(facts.wait, facts.usual_wait)) {
    // A commit is reported only when it ends, and its client was harmed for all that time.
    chart.harmed_for = std::max(chart.harmed_for + elapsed, FromMicroseconds(node.report.load.commit_p99_us));
    // A link's part of the wait shows only once it has lasted for that long.
    if (chart.diagnosis.link_stands_out && facts.slowness.cause == HealthFault::kSlowLink)
      chart.harmed_for = std::max(chart.harmed_for, kProbesLag + kStandsOutFor);
    chart.harmed_at = now;
  } else if (now - chart.harmed_at > kSpellGap && !(facts.slowness && Harms(facts.wait))) {
    // A spell has not ended just because the peers wait too, perhaps for this node's votes.
    chart.harmed_for = {};
  }
  facts.harmed_for = detector_.Choked(node.id()) ? Duration::max() : chart.harmed_for;

  const auto ratio = [](double own, double usual, double trifle) { return (own + trifle) / (usual + trifle); };
  facts.load = std::max({1.0, ratio(BytesOf(node), norm.bytes, kTriflingBytes),
                         ratio(node.client_bytes.rate(), norm.client_bytes, kTriflingBytes)});
  if (!facts.slowness || facts.slowness.cause == HealthFault::kSlowCpu)
    facts.load = std::max(facts.load, ratio(RequestsOf(node), norm.requests, kTriflingRequests));
  // A swamped loop serves next to nothing in some reports, and its work outlasts the requests and even the shard.
  chart.excess_load = std::clamp(chart.excess_load + (facts.load - kFairLoad) * Seconds(elapsed), 0.0, kMostExcessLoad);
  if (patient.role() == Role::kWrite && chart.excess_load > kMostExcessLoad / 2) hot_shard_until_ = now + kWorkingIn;
  // The shards that a relieved node gets back are its test, and no excuse.
  const bool relapse = chart.relieved && now - chart.duties.changed_at() < 2 * kWorkingIn;
  const Instant turned_slow = chart.slow_since.value_or(chart.usual_at);
  facts.gained = now < chart.gaining_until && chart.gaining_since <= turned_slow && !relapse;
  // The heir of a hot shard has its long log to replay before it serves anything.
  const bool overworked = chart.excess_load > 0 || (facts.gained && now < hot_shard_until_);
  facts.catching_up = overworked && BusyShare(patient.vitals()) > kBusyLoop;

  facts.spared =
      norm.sound - std::min<size_t>(norm.sound, patient.sound(now) ? 1 : 0) >= std::max<size_t>(norm.nodes / 2, 1);
  return facts;
}

// Other nodes go around one that is named, so the name of a noisy machine must not come and go with each reading.
void SlowNodeDetector::Name(Chart& chart, HealthFault cause, std::string evidence) {
  const Instant now = runtime_.Now();
  if (!chart.slow_since) {
    const bool again = chart.name_lasts > Duration() && now - chart.named_until < kLongestName;
    chart.name_lasts = again ? std::min(2 * chart.name_lasts, kLongestName) : kSpellGap;
    chart.slow_since = chart.usual_at;
  }
  chart.named_until = now + chart.name_lasts;
  chart.probation_until = now;
  if (cause == HealthFault::kSlowCpu) chart.late_loop_until = chart.named_until;
  if (cause == HealthFault::kSlowLink && now < chart.late_loop_until &&
      chart.diagnosis.health_fault == HealthFault::kSlowCpu) {
    chart.diagnosis.recovering = false;
  } else {
    Blame(chart.diagnosis, cause, std::move(evidence));
  }
}

// Its logs are one failure away from a stop, and its votes cost nothing to move. Those of a write node go with its
// shards, and one that trails is more likely busy with those.
bool SlowNodeDetector::TakeVotesOfTrailer(const Patient& patient, Norm& norm, bool spared) {
  const Instant now = runtime_.Now();
  Chart& chart = *patient.chart;
  if (patient.node->info().role != Role::kBackup || now >= chart.trailing_until || !spared) return false;
  if (chart.duties.full() && (norm.trailing > 0 || overload_ || trials_.RestraintOn(Role::kBackup) != Restraint::kNone))
    return false;
  ++norm.trailing;
  chart.duties.Cut(now, true);
  return true;
}

void SlowNodeDetector::RationDuties(const Patient& patient, Norm& norm, const std::vector<Patient>& owners,
                                    Duration elapsed) {
  const Instant now = runtime_.Now();
  Chart& chart = *patient.chart;
  Diagnosis& diagnosis = chart.diagnosis;
  const ReliefFacts facts = FactsOf(patient, norm, elapsed);
  // Stolen time delays every probe.
  const HealthFault cause = patient.starved ? HealthFault::kSlowCpu : facts.slowness.cause;
  diagnosis.relief = JudgeRelief(facts);
  diagnosis.wait = facts.wait;

  const double share = chart.duties.share();
  if (!overload_) NoteWeakness(patient, norm, facts.load, elapsed, now);
  if (diagnosis.relief == Relief::kNoReturn) {
    chart.duties.Cut(now, true);
  } else if (diagnosis.relief >= Relief::kHalf) {
    const bool halved = !chart.duties.full() && chart.slow_since && *chart.slow_since <= chart.duties.changed_at();
    if (diagnosis.relief == Relief::kHalf && facts.room != Room::kForAll) {
      chart.duties.Cut(now, false);
    } else if (chart.duties.benched(now)) {
      chart.duties.Bench(now);
      chart.weakness.NoteRelief();
    } else {
      chart.duties.Cut(now, diagnosis.relief == Relief::kAll || halved);
    }
    if (chart.duties.share() < share) {
      runtime_.Count("control.relieved");
      BeginTrial(patient, facts.wait, owners);
    }
  }
  if (chart.duties.share() < share) chart.relieved = true;
  if ((facts.slowness || patient.starved || chart.duties.benched(now)) && chart.duties.share() == 0)
    diagnosis.relief = Relief::kAll;
  const bool trails = TakeVotesOfTrailer(patient, norm, facts.spared);

  // A loop that is late with work is no health fault.
  const bool slow =
      facts.slowness && ((cause != HealthFault::kSlowCpu && !overload_) || diagnosis.relief != Relief::kBusy);
  if (slow || (patient.starved && (chart.weakness.proven() || !chart.duties.full()))) {
    if (!chart.slow_since && norm.sound > 0) --norm.sound;
    Name(chart, cause, patient.starved ? DescribeStolenTime(patient, PeersOf(patient)) : Describe(facts.slowness));
  } else if (trails) {
    chart.probation_until = now + kTrailingProbation;
    Blame(diagnosis, HealthFault::kTrailingLog);
  } else if (now < chart.named_until) {
    diagnosis.recovering = false;
  }
  if (now >= chart.named_until) chart.slow_since.reset();
  // Nothing else holds a share back, so it returns under any load.
  if (chart.usual_at < now || trails || now < chart.probation_until) {
    chart.duties.Hold(now);
  } else if (now >= chart.lagging_until) {
    chart.duties.Climb(now);
  }
  RecallIfNeeded(patient, facts.slowness);
}

void SlowNodeDetector::RecallIfNeeded(const Patient& patient, const Slowness& slowness) {
  const Instant now = runtime_.Now();
  Chart& chart = *patient.chart;
  const bool floods = chart.diagnosis.trial_bytes_per_second > 0 && chart.diagnosis.link_stands_out;
  const bool relapsed = chart.duties.share() < chart.diagnosis.capacity && now < chart.recalled_until;
  if (StandsStill(slowness) || floods || relapsed) {
    const Duration rest = relapsed ? std::max(kRecallRest, chart.duties.patience()) : kRecallRest;
    chart.useless_until = std::max(chart.useless_until, now + rest);
  }
  if (now < chart.useless_until || InOutage(patient.node->id())) return;
  if (!headroom_.Needs(patient) || !chart.duties.Recall(now, headroom_.HelpfulShare())) return;
  chart.recalled_until = now + kRecallRest;
  headroom_.NoteRecall();
  runtime_.Count("control.recalled");
  runtime_.Log(Severity::kWarning, fmt::format("{} gets duties back, since the other write nodes are overloaded",
                                               patient.node->info().name));
}

// Files that a merge node lacks may be lost.
bool SlowNodeDetector::MayWithholdFiles(const Node& node) const {
  if (node.info().role == Role::kWrite) return false;
  const bool lacks = node.info().role == Role::kMerge ? node.report.deep.missing_bytes > 0 : LacksMostFiles(node);
  return lacks || InOutage(node.id()) || Of(node.id()).health_fault != HealthFault::kNone;
}

void SlowNodeDetector::Conclude(const Patient& patient, const Norm& norm) {
  const Chart& chart = *patient.chart;
  Diagnosis& diagnosis = patient.chart->diagnosis;
  const double capacity = std::exchange(diagnosis.capacity, chart.duties.share());
  const double file_capacity = std::exchange(diagnosis.file_capacity, chart.files.share());
  const std::string& name = patient.node->info().name;
  if (diagnosis.capacity < capacity || diagnosis.file_capacity < file_capacity) {
    runtime_.Count("control.share_cut");
    runtime_.Log(Severity::kWarning, fmt::format("{} loses duties: {}", name, Describe(diagnosis)));
  }
  if (diagnosis.recovering && !diagnosis.stalled && chart.duties.full() && chart.files.full()) {
    Blame(diagnosis, HealthFault::kNone);
  }
  diagnosis.explains_silence = diagnosis.health_fault == HealthFault::kSlowLink && diagnosis.capacity == 0;
  const bool on_trial = diagnosis.explains_silence && runtime_.Now() - chart.duties.changed_at() < kLongestTrial;
  double rate = kLinkBytesPerByte * norm.bytes;
  if (!on_trial) rate = Unproven(*patient.node) ? std::min(rate, kMostReturnTrialRate) : 0;
  diagnosis.trial_bytes_per_second = static_cast<uint64_t>(rate);
  diagnosis.news = diagnosis.current() != patient.before;
  if (!diagnosis.news) return;
  if (diagnosis.current() == HealthFault::kNone) return runtime_.Log(Severity::kInfo, name + " is well again");
  runtime_.Count(fmt::format("control.ailment.{}", TextOf(diagnosis.health_fault).name));
  runtime_.Log(Severity::kWarning, fmt::format("{} is unwell: {}", name, Describe(diagnosis)));
}

}  // namespace tercet::control
