#include "control/state/election.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/quantity.h"
#include "control/state/records.h"

namespace tercet::control {
namespace {

constexpr Duration kLease = 2s;  // The shortest that etcd grants.
// A little longer than the lease, which etcd restarts when it changes its own leader.
constexpr Duration kPatience = 2500ms;
constexpr Duration kSlow = 1s;
// A node that has just come back may answer a follower before it reports to the leader.
constexpr Duration kOutbidFor = 1s;
constexpr Duration kTick = 250ms;
constexpr Duration kComplaintInterval = 30s;

std::string LeaderKey() { return fmt::format("{}leader", kElectionPrefix); }
// Set by a follower that may be in touch with more nodes than the leader is.
std::string ChallengeKey() { return fmt::format("{}challenge", kElectionPrefix); }

bool IsWildcard(const Address& address) { return address.host == "0.0.0.0" || address.host == "::"; }

const Registry::Item* FindItem(const std::vector<Registry::Item>& items, const std::string& key) {
  const auto found = std::ranges::find(items, key, &Registry::Item::key);
  return found == items.end() ? nullptr : &*found;
}

Election::Claim ClaimAt(const Registry::Item* item) {
  return item != nullptr ? DecodeRecord<Election::Claim>(*item).value_or(Election::Claim{}) : Election::Claim{};
}

}  // namespace

Election::Election(Runtime& runtime, Registry& registry, Address self, Hooks hooks)
    : runtime_(runtime),
      registry_(registry),
      self_(std::move(self)),
      hooks_(std::move(hooks)),
      id_(runtime.Random()),
      ticker_(runtime, kTick, [this] { Tick(); }) {}

void Election::StepDown(std::string why, Duration pause) {
  if (lease_) GiveUp(std::move(why), runtime_.Now() + pause, [] {});
}

void Election::Resign(Task done) {
  if (lease_) return GiveUp("it was asked to stop", Instant::max(), std::move(done));
  stand_at_ = Instant::max();
  runtime_.Post(std::move(done));
}

void Election::GiveUp(std::string why, Instant stand_at, Task revoked) {
  registry_.RevokeLease(*lease_, [revoked = std::move(revoked)](const Result<>&) mutable { revoked(); });
  EndTerm(std::move(why), stand_at);
}

void Election::EndTerm(std::string why, Instant stand_at) {
  runtime_.Count("control.stepped_down");
  runtime_.Log(Severity::kWarning, fmt::format("no longer leading: {}", why));
  lease_.reset();
  succeeds_ = true;
  round_.Reset();
  redirect_ = {.why = std::move(why)};
  stand_at_ = stand_at;
  hooks_.deposed();
}

void Election::Tick() {
  if (lease_ && runtime_.Now() - renewed_at_ > kPatience + Slack()) {
    // The claim is left in etcd. If it is still there when etcd answers, it shows that nobody else has led.
    line_ = {term_};
    EndTerm("etcd has not renewed its lease", runtime_.Now());
  }
  if (lease_ && hooks_.stalled_for() > kLongestStall + Slack()) MakeWayIfEtcdIsPrompt();
  if (lease_) Renew();
  if (staking_ && staked_lease_) registry_.RenewLease(*staked_lease_, [](const Result<>&) {});
  if (registry_.read_time() > kSlow)
    Complain(fmt::format("etcd is slow: a read took {}", FormatDuration(registry_.read_time())));
  Observe();
}

// A slow etcd stretches every wait. The lease counts whole seconds, so a quick one adds nothing.
Duration Election::Slack() const { return std::chrono::floor<std::chrono::seconds>(3 * registry_.read_time()); }

void Election::Observe() {
  const Instant asked = runtime_.Now();
  registry_.List(std::string(kElectionPrefix), round_.Bind([this, asked](const auto& items) {
    if (items) {
      OnObserved(*items, asked);
    } else {
      OnTrouble(items.error());
    }
  }));
}

void Election::OnObserved(const std::vector<Registry::Item>& items, Instant asked) {
  const Registry::Item* holder = FindItem(items, LeaderKey());
  const Registry::Item* challenge = FindItem(items, ChallengeKey());
  if (!lease_) {
    Follow(holder, challenge);
  } else if (ClaimAt(holder).term != term_) {
    StepDown("etcd no longer has its election key");
  } else if (Outbid(challenge)) {
    runtime_.Count("control.yielded");
    StepDown("another controller is in touch with more nodes", kLease);
  } else {
    renewed_at_ = std::max(renewed_at_, asked);
  }
}

bool Election::Outbid(const Registry::Item* challenge) {
  if (challenge == nullptr || challenge->revision < revision_ || ClaimAt(challenge).audience <= hooks_.audience()) {
    outbid_since_.reset();
    return false;
  }
  outbid_since_ = outbid_since_.value_or(runtime_.Now());
  return runtime_.Now() - *outbid_since_ >= kOutbidFor;
}

void Election::Follow(const Registry::Item* holder, const Registry::Item* challenge) {
  if (const Result<> eligible = hooks_.eligible(); !eligible) {
    following_ = false;
    redirect_ = {.why = eligible.error().message};
    return;
  }
  const Claim claim = ClaimAt(holder);
  // Only one process can listen at an address, so a claim to this one's is its dead predecessor's.
  const bool inherited = std::exchange(first_look_, false) && claim.address == self_ && !IsWildcard(self_);
  // A claim that can't be read is no controller's, and may have no lease to end it.
  const bool another = claim.controller != 0 && claim.controller != id_ && !inherited;
  succeeds_ = succeeds_ || another;
  // Its lease may have seconds left, as etcd restarts every lease when it changes its own leader.
  following_ = another && !hooks_.deserted(claim.term);
  if (following_) {
    redirect_ = {.why = fmt::format("the controller at {} leads", ToString(claim.address))};
    if (IsWildcard(claim.address)) {
      redirect_.why +=
          ", and has no --advertise to say where it is: give it one, or list every controller in --control";
    } else if (claim.address.port != 0) {
      redirect_.leader = claim.address;
    }
    if (hooks_.audience() > ClaimAt(challenge).audience) {
      Stake(ChallengeKey(), challenge, [](int64_t, const Registry::Expect&) {});
    }
    return;
  }
  redirect_.leader.reset();
  // The leader may have made way for that one.
  const bool challenged = holder == nullptr && challenge != nullptr && ClaimAt(challenge).controller != id_ &&
                          ClaimAt(challenge).audience > hooks_.audience();
  if (runtime_.Now() < stand_at_ || challenged) return;
  redirect_.why = "the controllers are electing a leader";
  Stake(LeaderKey(), holder, [this, asked = runtime_.Now()](int64_t lease, const Registry::Expect& claim) {
    round_.Reset();
    lease_ = lease;
    revision_ = claim.revision;
    resumed_ = std::exchange(line_, {}).contains(term_);
    outbid_since_.reset();
    probing_ = false;
    renewed_at_ = asked;
    runtime_.Count("control.elected");
    runtime_.Log(Severity::kInfo, "leading");
    hooks_.elected(claim);
  });
}

void Election::Stake(const std::string& key, const Registry::Item* former,
                     Callback<int64_t, const Registry::Expect&> staked) {
  if (std::exchange(staking_, true)) return;
  staked_lease_.reset();
  const int64_t revision = former != nullptr ? former->revision : 0;
  const bool in_line = line_.contains(ClaimAt(former).term);
  auto granted = [this, key, revision, in_line, staked = std::move(staked)](const Result<int64_t>& lease) mutable {
    if (!lease) {
      staking_ = false;
      OnTrouble(lease.error());
      return;
    }
    staked_lease_ = *lease;
    term_ = runtime_.Random() | 1;
    if (in_line) line_.insert(term_);
    const std::string claim = EncodeRecord(Claim{id_, self_, hooks_.audience(), term_});
    auto done = [this, key, claim, lease = *lease, staked = std::move(staked)](const Result<int64_t>& result) mutable {
      staking_ = false;
      if (result) return staked(lease, {key, *result, claim});
      succeeds_ = true;  // Another may have won.
    };
    registry_.Commit({{key, revision}}, {{key, claim, *lease}}, round_.Bind(std::move(done)));
  };
  registry_.GrantLease(kLease + Slack(), round_.Bind(std::move(granted)));
}

// Small calls may pass where the leader's large ones don't. If a small write is slow too, no successor would do better.
void Election::MakeWayIfEtcdIsPrompt() {
  if (std::exchange(probing_, true)) return;
  const std::string no_key = fmt::format("{}probe", kElectionPrefix);
  auto done = [this, asked = runtime_.Now()](const Result<int64_t>& written) {
    probing_ = false;
    const bool judged = !written && written.error().code == Code::kStale;
    if (judged && runtime_.Now() - asked < kSlow && hooks_.stalled_for() > kLongestStall)
      StepDown("only its small calls to etcd pass; check the link to etcd, and its MTU", 2 * kLease);
  };
  // It goes the way of every write, and then fails its condition.
  registry_.Commit({{no_key, 1}}, {{no_key, "probe"}}, round_.Bind(std::move(done)));
}

void Election::Renew() {
  registry_.RenewLease(*lease_, round_.Bind([this](const Result<>& result) {
    if (!result && result.error().code == Code::kStale) StepDown("its lease in etcd has expired");
  }));
}

void Election::OnTrouble(const Error& error) {
  following_ = false;
  if (!lease_) redirect_.why = error.message;
  Complain(error.message);
}

void Election::Complain(const std::string& text) {
  if (runtime_.Now() < complain_at_) return;
  complain_at_ = runtime_.Now() + kComplaintInterval;
  runtime_.Log(Severity::kWarning, text);
}

}  // namespace tercet::control
