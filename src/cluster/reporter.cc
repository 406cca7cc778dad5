#include "cluster/reporter.h"

#include <fmt/core.h>

#include <utility>

namespace tercet {
namespace {

constexpr Duration kAnswerTimeout = 1s;
constexpr Duration kHurriedInterval = 100ms;
constexpr Duration kHurryFor = 2s;
// Longer than an election, so that an ordinary change of leader does not count.
constexpr Duration kLeaderlessAfter = 4s;
constexpr Duration kComplaintInterval = 30s;

}  // namespace

Reporter::Reporter(Runtime& runtime, Peers& peers, std::vector<Address> controllers, Hooks hooks)
    : runtime_(runtime),
      peers_(peers),
      hooks_(std::move(hooks)),
      search_(runtime, std::move(controllers)),
      rivals_(kLeaderlessAfter),
      answered_at_(runtime.Now()),
      soon_(runtime, [this] { Send(); }) {
  peers_.Serve<Probe>([&peers](const Process&, Probe, Responder<Probe> respond) { respond(peers.self()); });
  peers_.On<Refusal>(life_.Bind([this](const Process&, const Refusal& refusal) {
    if (refusal.process != peers_.self() || std::exchange(dismissed_, true)) return;
    hooks_.dismissed({.verdict = CheckInReply::Verdict::kRefused, .why = refusal.why});
  }));
  peers_.Serve<AskAllegiance>(life_.Bind([this](const Process&, AskAllegiance, Responder<AskAllegiance> respond) {
    respond(dismissed_ || removed_ ? Allegiance{} : Allegiance{peers_.self().node, !missed_, term()});
  }));
  // A leader that names another process works from an etcd that has never met this one, such as a copy's.
  peers_.On<Introduction>(life_.Bind([this](const Process& from, const Introduction& introduction) {
    if (introduction.process == peers_.self()) OnIntroduction(from.node, introduction);
  }));
  ReportSoon();
}

// The caller may lead a copy of the running cluster, so the node's own controllers come first. Until they have had time
// for an election, and whenever one may be back, it only hastens the search among them.
void Reporter::OnIntroduction(NodeId leader, const Introduction& introduction) {
  using enum RivalLeaders::Verdict;
  if (const auto verdict = rivals_.NoteCall(leader, introduction.term, runtime_.Now()); verdict != kMayLead)
    return verdict == kRival ? WarnOfRival("") : void();
  if (introduced_ == leader || (!missed_ && !introduced_)) return;
  if (!Leaderless()) return OnMiss({});
  if (etcd_ != 0 && introduction.etcd.value_or(etcd_) != etcd_)
    return WarnOfRival(". If it is this cluster's own, run `tercet confirm-nodes`");
  runtime_.Count("link.introduced");
  introduced_ = leader;
  settled_ = sequence_;
  ReportSoon();
}

void Reporter::WarnOfRival(std::string_view advice) {
  if (runtime_.Now() < warn_of_rival_at_) return;
  warn_of_rival_at_ = runtime_.Now() + kComplaintInterval;
  runtime_.Log(Severity::kWarning,
               fmt::format("a second controller leads this cluster from another etcd, and is ignored. If that is a "
                           "copy, stop it, and run `tercet prepare-image --copy` on its folders{}",
                           advice));
}

void Reporter::Hurry() {
  hurry_until_ = runtime_.Now() + kHurryFor;
  ReportSoon();
}

void Reporter::Send() {
  if (dismissed_) return;
  const Instant now = runtime_.Now();
  const bool in_step = std::exchange(leader_is_in_step_, true) && !missed_ && !Leaderless();
  scope_ = !in_step ? Scope::kAll : now >= round_at_ ? Scope::kRound : Scope::kNews;
  if (scope_ != Scope::kNews) round_at_ = now + kReportInterval;
  CheckIn check_in = hooks_.compose(last_reply_);
  last_reply_.wants_epochs = last_reply_.wants_map = false;
  check_in.sequence = ++sequence_;
  const bool newly_leased = std::exchange(leased_, check_in.leased) != check_in.leased;
  if (check_in.epochs || newly_leased || sequence_ % kControllersListedEvery == 0)
    check_in.controllers = search_.controllers();
  check_in.leaderless = Leaderless();
  check_in.removed = removed_;
  check_in.lost_leader = missed_ && term() != 0;
  peers_.Call(introduced_.value_or(peers_.Alias(search_.target())), check_in, kAnswerTimeout,
              life_.Bind([this, sequence = sequence_, asked = AskedAt::Now(runtime_)](auto reply) {
                OnAnswer(sequence, asked, std::move(reply));
              }));
  SendAfter(std::min(round_at_ - now, now < hurry_until_ ? kHurriedInterval : kReportInterval));
}

void Reporter::SendAfter(Duration delay) {
  timer_.Reset();
  runtime_.After(delay, timer_.Bind([this] { Send(); }));
}

void Reporter::OnAnswer(uint64_t sequence, AskedAt asked, Result<CheckInReply> reply) {
  using Verdict = CheckInReply::Verdict;
  leader_is_in_step_ &=
      reply && reply->verdict == Verdict::kAccepted && reply->term == term() && !reply->wants_epochs && !Leaderless();
  if (sequence <= settled_ || dismissed_) return;
  if (!reply || reply->redirect) {
    OnMiss(reply ? *reply->redirect : Redirect{.why = reply.error().message});
    return;
  }
  settled_ = sequence;
  missed_ = false;
  search_.Found();
  if (reply->term != term()) {
    runtime_.Log(Severity::kInfo, fmt::format("{} leads", Target()));
  }
  if (Leaderless() || reply->wants_epochs || reply->wants_map) ReportSoon();
  answered_at_ = runtime_.Now();
  if (reply->term != 0) rivals_.NoteAnswer(reply->term, answered_at_ - kAnswerTimeout);
  if (reply->etcd != 0) etcd_ = reply->etcd;
  last_reply_ = std::move(*reply);
  if (last_reply_.lease) hooks_.leased(asked, *last_reply_.lease);
  if (last_reply_.archive) hooks_.archive(*last_reply_.archive);
  // A leader of an earlier release has no verdict, and gives shards whatever the last one said.
  if (last_reply_.keyring || last_reply_.verdict == Verdict::kAccepted)
    hooks_.keyring(last_reply_.keyring.value_or(auth::KeyringVerdict()));
  if (last_reply_.verdict == Verdict::kAskAgain) SendAfter(kHurriedInterval);
  dismissed_ = last_reply_.verdict == Verdict::kRefused;
  // A removed process goes on reporting, to remind a leader whose etcd has forgotten.
  const bool removed = last_reply_.verdict == Verdict::kRemoved;
  const bool was_removed = removed_;
  if (last_reply_.verdict != Verdict::kAskAgain) removed_ = removed;
  if (dismissed_ || (removed && !was_removed)) hooks_.dismissed(last_reply_);
}

void Reporter::OnMiss(const Redirect& redirect) {
  settled_ = sequence_;
  missed_ = true;
  if (Leaderless() && runtime_.Now() >= complain_at_) {
    complain_at_ = runtime_.Now() + kComplaintInterval;
    runtime_.Log(Severity::kWarning,
                 fmt::format("no leading controller answers, so nothing can fail over; check --control, the secret "
                             "and etcd. {}: {}",
                             Target(), redirect.why));
  }
  introduced_.reset();
  SendAfter(search_.Missed(redirect.leader));
}

std::string Reporter::Target() const {
  return introduced_ ? "a controller that called this node" : "the controller at " + ToString(search_.target());
}

bool Reporter::Leaderless() { return runtime_.Now() - answered_at_ > kLeaderlessAfter; }

}  // namespace tercet
