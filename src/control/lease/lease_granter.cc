#include "control/lease/lease_granter.h"

#include <fmt/core.h>

#include <utility>

#include "base/quantity.h"
#include "base/text.h"
#include "runtime/damage.h"
#include "runtime/small_file.h"

namespace tercet::control {
namespace {

constexpr const char* kFile = "keepsake";
constexpr uint32_t kVersion = 3;
// A node that lacks a leader asks more often than this, even while a majority renews it.
constexpr Duration kAskersRememberedFor = 15s;
constexpr Duration kRenewedWithin = 30s;

bool IsForeign(const ControllerState& controller_state, const ClusterMemory& memory) {
  return memory.cluster() && memory.cluster()->cluster_id != controller_state.cluster_id;
}

}  // namespace

Result<ControllerState> LoadControllerState(Disk& disk) {
  return ReadSmallFile(disk, kControllerFolder, kFile, kVersion).and_then(Decode<ControllerState>);
}

Result<> SaveControllerState(Disk& disk, const ControllerState& controller_state) {
  return WriteSmallFile(disk, kControllerFolder, kFile, kVersion, Encode(controller_state));
}

LeaseGranter::LeaseGranter(Runtime& runtime, Peers& peers, ClusterMemory& memory)
    : runtime_(runtime), memory_(memory), started_at_(runtime.Now()) {
  peers.Serve<AskLease>(life_.Bind(
      [this](const Process& from, const AskLease& ask, Responder<AskLease> respond) { respond(OnAsk(from, ask)); }));
  peers.Serve<Confer>(life_.Bind([this](const Process&, const Confer& confer, Responder<Confer> respond) {
    OnConfer(confer, std::move(respond));
  }));
}

void LeaseGranter::Open() {
  auto stored = LoadControllerState(runtime_.disk());
  if (!stored && stored.error().code != Code::kNotFound) {
    runtime_.Log(Severity::kWarning,
                 "this controller renews no lease until a leader has replaced a file: " + stored.error().message);
  }
  if (!stored || IsForeign(*stored, memory_)) return;
  controller_state_ = std::move(*stored);
  Restamp();
  stored_stamp_ = stamp_;
}

Confer LeaseGranter::Greeting() const {
  const std::optional<SharedSettings>& heard = memory_.nodes_settings();
  return {.stamp = stamp_, .heard_no_node = !heard, .nodes_settings = heard.value_or(SharedSettings())};
}

void LeaseGranter::Keep(const ControllerState& news) {
  if (controller_state_.cluster_id != news.cluster_id) controller_state_ = {news.cluster_id};
  controller_state_.marks.Merge(news.marks);
  controller_state_.orders.Merge(news.orders);
  if (!news.nodes.empty()) controller_state_.nodes = news.nodes;
  const uint64_t before = stamp_;
  Restamp();
  if (stamp_ != before) Store([](const Result<>&) {});
}

void LeaseGranter::Restamp() {
  stamp_ = Hash(Encode(controller_state_));
  marks_stamp_ = controller_state_.marks.Stamp();
}

// On the log's thread, which keeps the saves in order.
void LeaseGranter::Store(Callback<Result<>> done) {
  runtime_.Compute(
      Pool::kLog,
      [&disk = runtime_.disk(), controller_state = controller_state_] {
        return SaveControllerState(disk, controller_state);
      },
      life_.Bind([this, stamp = stamp_, done = std::move(done)](const Result<>& saved) mutable {
        if (!saved) ReportDiskError(runtime_, saved.error());
        stored_stamp_ = saved ? stamp : 0;
        done(saved);
      }));
}

LeaseGrant LeaseGranter::GrantFor(uint64_t marks_seen) const {
  return {marks_stamp_, marks_seen == marks_stamp_ ? EpochFloors{} : controller_state_.marks};
}

Result<LeaseGrant> LeaseGranter::OnAsk(const Process& from, const AskLease& ask) {
  if (ask.cluster_id == 0 || ask.cluster_id != controller_state_.cluster_id)
    return Fail(Code::kUnavailable, "no leader of that cluster has spoken to this controller");
  votes_[from] = {ask.name, runtime_.Now(), ask.left};
  return GrantFor(ask.marks_seen);
}

void LeaseGranter::OnConfer(const Confer& confer, Responder<Confer> respond) {
  std::optional<ControllerState> had;
  if (confer.stamp != stamp_) {
    if (confer.news && IsForeign(*confer.news, memory_))
      return respond(Fail(Code::kUnavailable, "it serves another cluster"));
    had = controller_state_;
    if (confer.news) Keep(*confer.news);
  }
  if (!confer.heard_no_node) memory_.HearNode(controller_state_.cluster_id, confer.nodes_settings);
  // Votes that follow this moment carry the marks, so they need not be told of.
  Confer::Reply reply = Testify();
  reply.had = std::move(had);
  if (stored_stamp_ == stamp_) return respond(std::move(reply));
  Store([reply = std::move(reply), respond = std::move(respond)](const Result<>& saved) mutable {
    respond(saved.map([&reply] { return std::move(reply); }));
  });
}

Confer::Reply LeaseGranter::Testify() {
  const Instant now = runtime_.Now();
  std::erase_if(votes_, [now](const auto& entry) { return now - entry.second.at > kOwnerLeaseWait; });
  Confer::Reply reply{.stamp = stamp_, .marks_stamp = marks_stamp_, .running_for = now - started_at_};
  for (const auto& [holder, vote] : votes_) reply.votes.push_back({holder, vote.name, now - vote.at});
  return reply;
}

std::string LeaseGranter::Countdown() const {
  const Instant now = runtime_.Now();
  const Vote* first = nullptr;
  for (const auto& [holder, vote] : votes_) {
    if (now - vote.at < kAskersRememberedFor && (first == nullptr || vote.left < first->left)) first = &vote;
  }
  if (first == nullptr) return "";
  if (first->left > kOwnerLease - kRenewedWithin) return "The write nodes still have their leases, and serve.";
  const char* cure = "Start etcd, or a majority of the controllers.";
  if (first->left == 0s)
    return fmt::format("{} does not serve, as its lease has run out. {}", Printable(first->name), cure);
  return fmt::format("{} stops serving in {}, when its lease runs out. {}", Printable(first->name),
                     FormatDuration(first->left), cure);
}

}  // namespace tercet::control
