#include <fmt/core.h>

#include <algorithm>
#include <list>

#include "scan/gathering.h"
#include "scan/scans.h"

namespace tercet {
namespace {

// Past this many that run or wait their turn, scans are refused.
constexpr size_t kMostScans = 1024;
constexpr Duration kAskAgainAfter = 50ms;

}  // namespace

class ScanCoordinator::Impl {
 public:
  Impl(Runtime& runtime, const Settings& settings, Peers& peers, const ClusterMap& map, Role role)
      : shared_{runtime, settings, peers, map, role == Role::kBackup} {
    shared_.peers.Serve<scan::RelayRead>(
        life_.Bind([this](const Process&, const scan::RelayRead& relay, Responder<scan::RelayRead> respond) {
          Call(relay.owner, relay.read,
               [respond = std::move(respond)](Result<Answer> answer) mutable { respond(std::move(answer)); });
        }));
  }

  void Gather(Query query, AnswerCallback done, Task on_moment) {
    if (!query.range) return done(Fail(Code::kInvalid, "a scan needs a range"));
    if (query.limit == 0 || !query.range->Contains(query.range->start)) return done(Answer{});
    if (scans_.size() >= kMostScans || shared_.runtime.Chaos("scan.refuse")) {
      shared_.runtime.Count("scan.refused");
      if (shared_.obstacle) return done(Fail(Code::kUnavailable, "scans are held up: " + *shared_.obstacle));
      return done(Fail(Code::kOverloaded, "too many scans across shards are waiting on this node"));
    }
    const auto place = scans_.emplace(scans_.end());
    place->emplace(shared_, std::move(query), std::move(on_moment),
                   [this, place, done = std::move(done)](Result<Answer> answer) mutable {
                     scans_.erase(place);
                     done(std::move(answer));
                   });
  }

  void ReadThroughOwner(scan::ReadShard read, AnswerCallback done) {
    AskOwner(std::move(read), shared_.runtime.Now() + kTimeoutsPerScan * shared_.settings.request_timeout, std::nullopt,
             std::move(done));
  }

  bool held_up() const {
    return std::ranges::any_of(scans_, [](const auto& scan) { return scan->held_up(); });
  }

 private:
  enum class Way : uint8_t { kDirect, kRelayed };

  template <class Request>
  void Call(NodeId to, const Request& request, AnswerCallback done) {
    shared_.peers.Call(to, request, shared_.settings.request_timeout, life_.Bind(std::move(done)), Lane::kBulk);
  }

  // Any other node that coordinates scans, and is in touch with this one.
  std::optional<NodeId> RelayTo(NodeId owner) const {
    std::vector<NodeId> relays;
    for (const auto& [id, node] : shared_.map.nodes) {
      const bool third = id != owner && id != shared_.peers.self().node;
      if (third && node.up && node.role != Role::kMerge && !shared_.peers.Suspected(id)) relays.push_back(id);
    }
    if (relays.empty()) return std::nullopt;
    return relays[shared_.runtime.Random() % relays.size()];
  }

  // A cluster works on with a broken link between two owners, so after silence the next try takes the other way.
  void AskOwner(scan::ReadShard read, Instant deadline, std::optional<Way> way, AnswerCallback done) {
    const std::optional<Placement>& active = shared_.map.shards.at(read.shard).active;
    if (!way) way = active && shared_.peers.Suspected(active->owner().node) ? Way::kRelayed : Way::kDirect;
    auto on_reply = [this, read, deadline, way, done = std::move(done)](Result<Answer> answer) mutable {
      if (answer || IsFinal(answer.error().code)) return done(std::move(answer));
      if (shared_.runtime.Now() >= deadline) {
        return done(Fail(answer.error().code == Code::kOverloaded ? Code::kOverloaded : Code::kUnavailable,
                         fmt::format("the owner of shard {} did not answer: {}", read.shard, answer.error().message)));
      }
      if (answer.error().code == Code::kTimeout) way = way == Way::kDirect ? Way::kRelayed : Way::kDirect;
      shared_.runtime.After(kAskAgainAfter, life_.Bind([this, read, deadline, way, done = std::move(done)]() mutable {
        AskOwner(std::move(read), deadline, way, std::move(done));
      }));
    };
    if (!active) return on_reply(Fail(Code::kUnavailable, "it has none"));
    shared_.runtime.Count("scan.read_through_owner");
    const NodeId owner = active->owner().node;
    const std::optional<NodeId> relay = way == Way::kRelayed ? RelayTo(owner) : std::nullopt;
    relay ? Call(*relay, scan::RelayRead{owner, read}, std::move(on_reply)) : Call(owner, read, std::move(on_reply));
  }

  scan::Coordination shared_;
  std::list<std::optional<scan::Gathering>> scans_;  // In order of arrival.
  Lifetime life_;
};

ScanCoordinator::ScanCoordinator(Runtime& runtime, const Settings& settings, Peers& peers, const ClusterMap& map,
                                 Role role)
    : impl_(std::make_unique<Impl>(runtime, settings, peers, map, role)) {}

ScanCoordinator::~ScanCoordinator() = default;

void ScanCoordinator::Gather(Query query, AnswerCallback done, Task on_moment) {
  impl_->Gather(std::move(query), std::move(done), std::move(on_moment));
}

void ScanCoordinator::ReadThroughOwner(ShardId shard, Query query, AnswerCallback done) {
  impl_->ReadThroughOwner({shard, std::move(query)}, std::move(done));
}

bool ScanCoordinator::held_up() const { return impl_->held_up(); }

}  // namespace tercet
