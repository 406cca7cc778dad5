#include "control/lease/lessor.h"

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

bool IsForeign(const Keepsake& keepsake, const ClusterMemory& memory) {
  return memory.cluster() && memory.cluster()->cluster_id != keepsake.cluster_id;
}

}  // namespace

Result<Keepsake> LoadKeepsake(Disk& disk) {
  return ReadSmallFile(disk, kControllerFolder, kFile, kVersion).and_then(Decode<Keepsake>);
}

Result<> SaveKeepsake(Disk& disk, const Keepsake& keepsake) {
  return WriteSmallFile(disk, kControllerFolder, kFile, kVersion, Encode(keepsake));
}

Lessor::Lessor(Runtime& runtime, Peers& peers, ClusterMemory& memory)
    : runtime_(runtime), memory_(memory), started_at_(runtime.Now()) {
  peers.Serve<AskLease>(life_.Bind(
      [this](const Process& from, const AskLease& ask, Responder<AskLease> respond) { respond(OnAsk(from, ask)); }));
  peers.Serve<Confer>(life_.Bind([this](const Process&, const Confer& confer, Responder<Confer> respond) {
    OnConfer(confer, std::move(respond));
  }));
}

void Lessor::Open() {
  auto stored = LoadKeepsake(runtime_.disk());
  if (!stored && stored.error().code != Code::kNotFound) {
    runtime_.Log(Severity::kWarning,
                 "this controller renews no lease until a leader has replaced a file: " + stored.error().message);
  }
  if (!stored || IsForeign(*stored, memory_)) return;
  keepsake_ = std::move(*stored);
  Restamp();
  stored_stamp_ = stamp_;
}

Confer Lessor::Greeting() const {
  const std::optional<SharedSettings>& heard = memory_.nodes_settings();
  return {.stamp = stamp_, .heard_no_node = !heard, .nodes_settings = heard.value_or(SharedSettings())};
}

void Lessor::Keep(const Keepsake& news) {
  if (keepsake_.cluster_id != news.cluster_id) keepsake_ = {news.cluster_id};
  keepsake_.marks.Merge(news.marks);
  keepsake_.orders.Merge(news.orders);
  if (!news.nodes.empty()) keepsake_.nodes = news.nodes;
  const uint64_t before = stamp_;
  Restamp();
  if (stamp_ != before) Store([](const Result<>&) {});
}

void Lessor::Restamp() {
  stamp_ = Hash(Encode(keepsake_));
  marks_stamp_ = keepsake_.marks.Stamp();
}

// On the log's thread, which keeps the saves in order.
void Lessor::Store(Callback<Result<>> done) {
  runtime_.Compute(
      Pool::kLog, [&disk = runtime_.disk(), keepsake = keepsake_] { return SaveKeepsake(disk, keepsake); },
      life_.Bind([this, stamp = stamp_, done = std::move(done)](const Result<>& saved) mutable {
        if (!saved) ReportDiskError(runtime_, saved.error());
        stored_stamp_ = saved ? stamp : 0;
        done(saved);
      }));
}

LeaseGrant Lessor::GrantFor(uint64_t marks_seen) const {
  return {marks_stamp_, marks_seen == marks_stamp_ ? SalvageMarks{} : keepsake_.marks};
}

Result<LeaseGrant> Lessor::OnAsk(const Process& from, const AskLease& ask) {
  if (ask.cluster_id == 0 || ask.cluster_id != keepsake_.cluster_id)
    return Fail(Code::kUnavailable, "no leader of that cluster has spoken to this controller");
  votes_[from] = {ask.name, runtime_.Now(), ask.left};
  return GrantFor(ask.marks_seen);
}

void Lessor::OnConfer(const Confer& confer, Responder<Confer> respond) {
  std::optional<Keepsake> had;
  if (confer.stamp != stamp_) {
    if (confer.news && IsForeign(*confer.news, memory_))
      return respond(Fail(Code::kUnavailable, "it serves another cluster"));
    had = keepsake_;
    if (confer.news) Keep(*confer.news);
  }
  if (!confer.heard_no_node) memory_.HearNode(keepsake_.cluster_id, confer.nodes_settings);
  // Votes that follow this moment carry the marks, so they need not be told of.
  Confer::Reply reply = Testify();
  reply.had = std::move(had);
  if (stored_stamp_ == stamp_) return respond(std::move(reply));
  Store([reply = std::move(reply), respond = std::move(respond)](const Result<>& saved) mutable {
    respond(saved.map([&reply] { return std::move(reply); }));
  });
}

Confer::Reply Lessor::Testify() {
  const Instant now = runtime_.Now();
  std::erase_if(votes_, [now](const auto& entry) { return now - entry.second.at > kOwnerLeaseWait; });
  Confer::Reply reply{.stamp = stamp_, .marks_stamp = marks_stamp_, .running_for = now - started_at_};
  for (const auto& [holder, vote] : votes_) reply.votes.push_back({holder, vote.name, now - vote.at});
  return reply;
}

std::string Lessor::Countdown() const {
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
