#include "node/doorstep.h"

#include <fmt/core.h>

#include "cluster/leader_search.h"
#include "cluster/messages.h"
#include "peer/peers.h"

namespace tercet {
namespace {

constexpr Duration kAnswerTimeout = 1s;
constexpr Duration kFirstComplaintAfter = 5s;
constexpr Duration kComplaintInterval = 30s;

class Doorstep final : public Node {
 public:
  Doorstep(Runtime& runtime, NodeOptions options, Identity identity)
      : runtime_(runtime),
        options_(std::move(options)),
        identity_(std::move(identity)),
        peers_(std::make_unique<Peers>(runtime,
                                       Peers::Options{.self = {NodeId{runtime.Random()}, Incarnation{runtime.Random()}},
                                                      .secret = options_.secret,
                                                      .versions = options_.build.versions})),
        search_(runtime, options_.controllers),
        complain_at_(runtime.Now() + kFirstComplaintAfter) {
    runtime_.Log(Severity::kInfo, "the data folder is from an earlier release; waiting for a controller to let it in");
    peers_->OnEarlierRelease(
        [this] { TurnBack(fmt::format("a controller runs a release before 0.5.0: {}", kLeavingAnEarlierRelease)); });
    Ask();
  }

  void Leave(Task done) override {
    if (node_) return node_->Leave(std::move(done));
    life_.Reset();
    runtime_.Post(std::move(done));
  }
  const ClusterMap& map() const override { return node_ ? node_->map() : no_map_; }
  NodeReport Report() override { return node_ ? node_->Report() : NodeReport{}; }

 private:
  void Ask() {
    peers_->Call(peers_->Alias(search_.target()),
                 AskEntry{identity_.cluster_id, options_.build, identity_.shard_count, identity_.version},
                 kAnswerTimeout, life_.Bind([this](const Result<Admittance>& entry) { OnAnswer(entry); }));
  }

  void OnAnswer(const Result<Admittance>& entry) {
    if (!entry && entry.error().code == Code::kInvalid) return TurnBack(entry.error().message);
    if (entry && !entry->redirect)
      return runtime_.Post(life_.Bind([this, version = entry->version] { Enter(version); }));
    const Redirect redirect = entry ? *entry->redirect : Redirect{.why = entry.error().message};
    if (runtime_.Now() >= complain_at_) {
      complain_at_ = runtime_.Now() + kComplaintInterval;
      runtime_.Log(
          Severity::kWarning,
          fmt::format("no leading controller has let this node in; check --control, the secret and etcd. {}: {}",
                      ToString(search_.target()), redirect.why));
    }
    runtime_.After(search_.Missed(redirect.leader), life_.Bind([this] { Ask(); }));
  }

  void TurnBack(const std::string& why) {
    life_.Reset();
    runtime_.Halt(fmt::format("{}. The data folder is unchanged, and the old program can start on it", why));
  }

  void Enter(Version version) {
    peers_.reset();
    identity_.version = version;
    auto node = SaveIdentity(runtime_.disk(), identity_).and_then([this] { return Node::Start(runtime_, options_); });
    if (!node) return runtime_.Halt(node.error().message);
    runtime_.Count("node.left_earlier_release");
    node_ = std::move(*node);
  }

  Runtime& runtime_;
  const NodeOptions options_;
  Identity identity_;
  std::unique_ptr<Peers> peers_;
  LeaderSearch search_;
  Instant complain_at_;
  const ClusterMap no_map_;
  std::unique_ptr<Node> node_;
  Lifetime life_;
};

}  // namespace

std::unique_ptr<Node> WaitOnDoorstep(Runtime& runtime, NodeOptions options, Identity identity) {
  return std::make_unique<Doorstep>(runtime, std::move(options), std::move(identity));
}

}  // namespace tercet
