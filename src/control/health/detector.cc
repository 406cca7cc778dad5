#include "control/health/detector.h"

#include <algorithm>
#include <tuple>

#include "cluster/messages.h"
#include "cluster/trial.h"

namespace tercet::control {
namespace {

constexpr Duration kSilentAfter = 2 * kReportInterval + 200ms;
// With no neighbour's word either way.
constexpr Duration kLostAfter = 2s;
constexpr Duration kAccusationLife = kReportInterval + 200ms;
constexpr Duration kProbeGap = 80ms;
// The first sign of a flooded link. It need last only until the node's vitals show the same.
constexpr Duration kTardyAfter = 50ms;
constexpr Duration kTardyFor = 5s;
// When thousands are out of touch, the leader is new or overloaded, and dialling them all would keep it from hearing
// any.
constexpr size_t kUnaccusedProbedPerTick = 32;
constexpr size_t kInquiriesPerTick = 8;
// One round of late pings may be the witnesses' own pause.
constexpr unsigned kLateRoundsToChoke = 2;
// How long a suspicion must outlast proof that the accused is alive, for the link to be at fault.
constexpr Duration kBrokenAfter = 150ms;
// A node that has just come back has yet to be redialled.
constexpr Duration kRedialTime = 1500ms;
// A link that comes and goes stays broken.
constexpr Duration kMendedAfter = 3s;
// A node is down once it has been silent for this many times as long as its stalls.
constexpr int kSilencePerStall = 4;
constexpr Duration kMostLeeway = 5s;
// A machine turns away every dial to a dead process. One probe may also end early because its silent link is given up.
constexpr unsigned kRebuffsOfTheDead = 2;
constexpr Duration kLateTick = 400ms;
constexpr Duration kFallsForgottenAfter = 60s;
constexpr Duration kLongestProbation = 8s;
// A link that can't carry its node's share is flooded again within this time of the node's return.
constexpr Duration kRelapseWithin = 20s;
// Links mend one by one, so at the end of a single outage a node may be found up and down by turns.
constexpr Duration kOutageEndsAfter = 1500ms;

}  // namespace

Detector::Detector(Runtime& runtime, Peers& peers, Duration suspect_after, Callback<NodeId> changed)
    : runtime_(runtime),
      peers_(peers),
      suspect_after_(suspect_after),
      probe_timeout_(suspect_after / 2),
      changed_(std::move(changed)),
      grew_at_(runtime.Now()),
      ticked_at_(runtime.Now()) {}

void Detector::Track(const Process& process) {
  Subject& subject = subjects_[process.node];
  if (subject.process == process) return;
  if (subject.finding.seen && subject.finding.health != Health::kDown) NoteFall(subject);
  subject.process = process;
  subject.stalls = {};
  subject.inquiry.late_rounds = subject.inquiry.late = 0;
  subject.tracked_at = subject.finding.since = runtime_.Now();
  DropStaleAccusations(subject, true);
  subject.finding.outages = 0;
  subject.finding.in_question_until = {};
}

void Detector::Forget(NodeId node) {
  Subject* subject = Find(node);
  if (subject == nullptr) return;
  DropStaleAccusations(*subject, true);
  subjects_.erase(node);
}

Detector::Subject* Detector::Find(NodeId node) {
  const auto found = subjects_.find(node);
  return found == subjects_.end() ? nullptr : &found->second;
}

void Detector::OnReport(NodeId node, const std::vector<NodeId>& hears, const std::vector<NodeId>& suspects) {
  const Instant now = runtime_.Now();
  Subject& subject = subjects_.at(node);
  // When most were out of touch and some return, the fault may have been the leader's, and the rest may follow.
  if (subject.finding.health != Health::kUp && !subject.cut_off && 2 * reporting_ < subjects_.size()) {
    hold_until_ = now + kLostAfter;
  }
  const bool timely = Reports(subject) && !subject.lost;
  subject.reported_at = subject.heard_at = now;
  subject.failed = subject.lost = false;
  const std::vector<NodeId> heard = std::exchange(subject.hears, hears);
  Locate(subject);
  for (const NodeId id : hears) {
    Subject* other = Find(id);
    if (other == nullptr) continue;
    other->vouched_at = now;
    if (other->witnesses[0] != node) other->witnesses = {node, other->witnesses[0]};
  }
  for (const NodeId id : suspects) {
    if (Subject* other = Find(id); other != nullptr && id != node)
      Accuse(subject, *other, timely && Contains(heard, id));
  }
  DropStaleAccusations(subject);
  Judge(subject);
}

void Detector::Locate(const std::vector<NodeId>& heard) {
  for (const NodeId id : heard) {
    if (Subject* subject = Find(id)) Locate(*subject);
  }
}

void Detector::Locate(Subject& subject) {
  if (!std::exchange(subject.finding.located, true)) changed_(subject.process.node);
}

void Detector::Accuse(Subject& accuser, Subject& accused, bool witnessed) {
  if (accused.lost) return;
  const Instant now = runtime_.Now();
  Accusation& accusation =
      accuser.accusations.try_emplace(accused.process.node, Accusation{.since = now, .witnessed = witnessed})
          .first->second;
  accusation.repeated_at = now;
  if (accusation.broken) return;

  if (!accusation.contradicted_at && accused.heard_at > accusation.since) {
    accusation.contradicted_at = accused.heard_at;
    SendProbe(accuser);  // The fault may be at either end.
  }
  const bool settled_in = now - std::max(accuser.finding.since, accused.finding.since) > kRedialTime;
  const Duration broken_after = kBrokenAfter + std::max(Leeway(accuser), Leeway(accused));
  if (settled_in && accusation.contradicted_at && accused.heard_at - *accusation.contradicted_at >= broken_after) {
    runtime_.Count("control.link_broken");
    accusation.broken = true;
    SetBroken(accuser, accused.process.node, true);
    return;
  }
  accused.accused_at = now;
  if (accusation.witnessed && !accusation.contradicted_at) accused.witnessed_at = now;
  SendProbe(accused);
  Judge(accused);
}

void Detector::DropStaleAccusations(Subject& accuser, bool all) {
  const Instant now = runtime_.Now();
  for (auto at = accuser.accusations.begin(); at != accuser.accusations.end();) {
    const auto [accused, accusation] = *at;
    const bool stale =
        accusation.broken ? now - accusation.repeated_at > kMendedAfter : accusation.repeated_at < accuser.reported_at;
    at = stale || all ? accuser.accusations.erase(at) : std::next(at);
    if ((stale || all) && accusation.broken) SetBroken(accuser, accused, false);
  }
}

void Detector::SetBroken(Subject& one, NodeId other, bool broken) {
  const auto set = [broken](Subject* subject, NodeId end) {
    if (subject == nullptr) return;
    if (broken) {
      subject->broken.insert(end);
    } else {
      subject->broken.extract(end);
    }
  };
  Subject* second = Find(other);
  set(&one, other);
  set(second, one.process.node);
  Judge(one);
  if (second != nullptr) Judge(*second);
}

void Detector::OnLinkBroken(NodeId node) {
  if (Subject* subject = Find(node)) ProbeUnaccused(*subject);
}

bool Detector::OutlivedZone(const Process& process) const {
  const auto fell = zone_fell_at_.find(process.zone);
  const auto found = subjects_.find(process.node);
  if (fell == zone_fell_at_.end() || found == subjects_.end()) return true;
  const Subject& subject = found->second;
  return subject.alive_at >= fell->second ||
         std::max(subject.heard_at, subject.vouched_at) > fell->second + kSilentAfter;
}

void Detector::Sound(NodeId node) {
  if (Subject* subject = Find(node)) SendProbe(*subject);
}

void Detector::ProbeUnaccused(Subject& subject) {
  if (unaccused_probed_++ < kUnaccusedProbedPerTick) SendProbe(subject);
}

Duration Detector::Leeway(const Subject& subject) const {
  const Duration stall = std::max<Duration>(std::chrono::microseconds(subject.stalls.second_us), common_stall_);
  return std::clamp(kSilencePerStall * stall - suspect_after_ - probe_timeout_, Duration(), kMostLeeway);
}

void Detector::NoteCommonStall() {
  std::vector<uint64_t> stalls_us;
  for (const auto& [id, subject] : subjects_) {
    if (runtime_.Now() - subject.reported_at < kMostLeeway) stalls_us.push_back(subject.stalls.longest_us);
  }
  if (stalls_us.empty()) return;
  const auto middle = stalls_us.begin() + (std::ssize(stalls_us) - 1) / 2;
  std::ranges::nth_element(stalls_us, middle);
  common_stall_ = std::chrono::microseconds(*middle);
}

void Detector::SendProbe(Subject& subject) {
  const Instant now = runtime_.Now();
  if (subject.probing || subject.lost || now - subject.probed_at < kProbeGap) return;
  runtime_.Count("control.probed");
  subject.probing = true;
  subject.probed_at = now;
  peers_.Call(subject.process.node, Probe{}, probe_timeout_,
              life_.Bind([this, process = subject.process, sent = now](const Result<Process>& answer) {
                Subject* probed = Find(process.node);
                if (probed == nullptr) return;
                TimeProbe(*probed);
                probed->probing = false;
                if (answer && *answer == probed->process) {
                  if (!OutlivedZone(process)) changed_(process.node);
                  probed->alive_at = sent;
                  probed->heard_at = runtime_.Now();
                  probed->failed = false;
                } else if (probed->heard_at <= sent && runtime_.Now() - sent < probe_timeout_ + kLateTick) {
                  OnProbeFailed(*probed, sent);
                }
                Judge(*probed);
              }));
}

void Detector::OnProbeFailed(Subject& subject, Instant sent) {
  const Instant now = runtime_.Now();
  if (subject.unanswered_since < subject.heard_at) {
    subject.unanswered_since = sent;
    subject.rebuffs = 0;
  }
  subject.rebuffs = now - sent < probe_timeout_ ? subject.rebuffs + 1 : 0;
  const bool hearsay = Accused(subject) && now - subject.witnessed_at >= kAccusationLife;
  const Duration leeway = Leeway(subject) + (hearsay ? suspect_after_ : Duration());
  if (sent - subject.unanswered_since >= leeway || subject.rebuffs >= kRebuffsOfTheDead) {
    subject.failed = true;
    return;
  }
  runtime_.Count("control.waited_for_late_node");
  subject.probed_at = kNever;
  SendProbe(subject);
}

void Detector::TimeProbe(Subject& subject) {
  const Instant now = runtime_.Now();
  if (subject.probing && now - subject.probed_at > kTardyAfter) subject.finding.tardy_until = now + kTardyFor;
}

void Detector::Tick() {
  const Instant now = runtime_.Now();
  const bool was_paused = now - std::exchange(ticked_at_, now) > kLateTick;
  reporting_ = std::ranges::count_if(subjects_, [this](const auto& entry) { return Reports(entry.second); });
  if (reporting_ > most_reporting_) {
    most_reporting_ = reporting_;
    grew_at_ = now;
  }
  NoteCommonStall();
  if (was_paused || reporting_ == 0) hold_until_ = now + kLostAfter;
  std::vector<std::pair<Instant, NodeId>> quiet;
  for (auto& [id, subject] : subjects_) {
    const Instant since = std::max({subject.heard_at, subject.tracked_at, subject.probed_at});
    if (now - since > kSilentAfter && !subject.lost && !was_paused) quiet.emplace_back(since, id);
    if (!subject.accusations.empty()) DropStaleAccusations(subject, subject.lost);
    Judge(subject);
  }
  std::ranges::sort(quiet);
  for (const auto& [since, id] : quiet) ProbeUnaccused(subjects_.at(id));
  unaccused_probed_ = 0;
  Inquire();
}

// A flooded link lets an old report through now and then, so only a prompt ping ends an inquiry.
void Detector::Inquire() {
  const Instant now = runtime_.Now();
  std::vector<std::tuple<bool, Instant, NodeId>> due;
  for (auto& [id, subject] : subjects_) {
    Inquiry& inquiry = subject.inquiry;
    if (subject.finding.health == Health::kDown || now - inquiry.late_at > kSilentAfter) inquiry.late_rounds = 0;
    const bool fresh = inquiry.late_rounds == 0;
    const bool wanted = !fresh || (subject.finding.health == Health::kSilent && Vouched(subject));
    if (wanted && inquiry.open == 0 && now - inquiry.asked_at >= kReportInterval) {
      due.emplace_back(fresh, inquiry.asked_at, id);
    }
  }
  std::ranges::sort(due);
  due.resize(std::min(due.size(), kInquiriesPerTick));
  for (const auto& [fresh, asked_at, id] : due) AskWitnesses(subjects_.at(id));
}

// Neighbours have a link to it already. Where too few of them are up, any node on another machine will do.
std::vector<NodeId> Detector::WitnessesFor(const Subject& subject) const {
  std::vector<NodeId> chosen;
  for (const std::optional<NodeId>& witness : subject.witnesses) {
    const auto found = witness ? subjects_.find(*witness) : subjects_.end();
    if (found != subjects_.end() && found->second.finding.health == Health::kUp) chosen.push_back(found->first);
  }
  for (const auto& [id, other] : subjects_) {
    if (chosen.size() == subject.witnesses.size()) break;
    const bool fit = other.finding.health == Health::kUp && other.process.machine != subject.process.machine;
    if (fit && !Contains(chosen, id)) chosen.push_back(id);
  }
  return chosen;
}

void Detector::AskWitnesses(Subject& subject) {
  subject.inquiry.asked_at = runtime_.Now();
  const std::vector<NodeId> witnesses = WitnessesFor(subject);
  if (witnesses.size() < subject.witnesses.size()) return;
  runtime_.Count("control.witnesses_asked");
  subject.inquiry.late = 0;
  const auto done = [this, process = subject.process](const Result<bool>& prompt) {
    Subject* pinged = Find(process.node);
    if (pinged == nullptr || pinged->inquiry.open == 0) return;
    Inquiry& inquiry = pinged->inquiry;
    if (prompt && !*prompt && pinged->process == process) ++inquiry.late;
    if (--inquiry.open > 0) return;
    inquiry.late_rounds = inquiry.late == pinged->witnesses.size() ? inquiry.late_rounds + 1 : 0;
    if (inquiry.late_rounds > 0) inquiry.late_at = runtime_.Now();
  };
  for (const NodeId witness : witnesses) {
    ++subject.inquiry.open;
    peers_.Call(witness, PingFor{subject.process.node}, 2 * kReportInterval, life_.Bind(done));
  }
}

void Detector::Judge(Subject& subject) {
  const Instant now = runtime_.Now();
  TimeProbe(subject);
  const bool forsaken =
      now - std::max(subject.heard_at, subject.tracked_at) > kLostAfter && now >= hold_until_ && !Vouched(subject);
  subject.lost = subject.lost || (subject.failed && (Accused(subject) || forsaken));

  // Of a node with no working link and its neighbours, the node is the broken one.
  const auto works = [&](NodeId other) { return !subject.broken.contains(other); };
  subject.cut_off = !subject.broken.empty() && *subject.broken.begin() != *subject.broken.rbegin() &&
                    std::ranges::none_of(subject.hears, works);
  std::vector<NodeId> unreachable;
  for (const NodeId id : subject.broken) {
    const Subject* other = Find(id);
    const bool counts = other != nullptr && other->finding.health != Health::kDown;
    if (counts && !Contains(unreachable, id)) unreachable.push_back(id);
  }

  Health health = subject.failed || !Reports(subject) ? Health::kSilent : Health::kUp;
  if (subject.lost || subject.cut_off) health = Health::kDown;
  Finding& finding = subject.finding;
  if (health == Health::kDown || unreachable.size() > 1) finding.in_question_until = now + kFallsForgottenAfter;
  if (health == finding.health && unreachable == finding.unreachable) return;
  if (health == Health::kDown && finding.health != Health::kDown) {
    runtime_.Count(subject.lost ? "control.node_down" : "control.node_cut_off");
    NoteFall(subject);
    if (subject.process.zone != ZoneId{}) zone_fell_at_[subject.process.zone] = now;
    const Duration up_for = now - finding.since;
    if (up_for >= kRelapseWithin) finding.outages = 0;
    if (up_for >= kOutageEndsAfter || finding.outages == 0) ++finding.outages;
  }
  if ((health == Health::kDown) != (finding.health == Health::kDown)) finding.since = now;
  if (health != Health::kDown && finding.health == Health::kDown && subject.falls > 1) {
    finding.shaky_until = now + std::min<Duration>(1s * (subject.falls - 1), kLongestProbation);
  }
  finding.seen = finding.seen || health == Health::kUp;
  finding.health = health;
  finding.unreachable = std::move(unreachable);
  changed_(subject.process.node);
}

void Detector::NoteFall(Subject& subject) {
  const Instant now = runtime_.Now();
  subject.falls = now - std::exchange(subject.fell_at, now) > kFallsForgottenAfter ? 1 : subject.falls + 1;
}

bool Detector::Reports(const Subject& subject) const { return runtime_.Now() - subject.reported_at <= kSilentAfter; }

bool Detector::Accused(const Subject& subject) const { return runtime_.Now() - subject.accused_at < kAccusationLife; }

bool Detector::Choked(const Subject& subject) const {
  return subject.finding.health != Health::kDown && subject.inquiry.late_rounds >= kLateRoundsToChoke;
}

bool Detector::Vouched(const Subject& subject) const { return runtime_.Now() - subject.vouched_at < kSilentAfter; }

bool Detector::SeemsDown(NodeId node) const {
  const Subject& subject = subjects_.at(node);
  return subject.finding.health == Health::kDown || (subject.failed && !Vouched(subject));
}

bool Detector::InDoubt(NodeId node) const {
  const Subject& subject = subjects_.at(node);
  return subject.finding.health != Health::kDown && (subject.finding.health == Health::kSilent || Accused(subject));
}

}  // namespace tercet::control
