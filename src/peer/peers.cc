#include "peer/peers.h"

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <map>

#include "peer/contact.h"
#include "peer/lobby.h"
#include "runtime/schedule.h"

namespace tercet {

using peer::CallId;
using peer::Contact;
using peer::Kind;

class Peers::Impl {
 public:
  Impl(Runtime& runtime, Options options)
      : runtime_(runtime),
        board_{.local = {runtime, options.self, std::move(options.secret),
                         std::max<Duration>(options.suspect_after / peer::kTicksToSuspect, 1ms), 0, options.versions},
               .locate = [this](NodeId node) { return Locate(node); }},
        lobby_(board_.local, [this](const auto& link) { Admit(link); }),
        hears_twins_(options.hears_twins),
        ticked_at_(runtime.Now()),
        ticker_(runtime, board_.local.tick, [this] { Tick(); }) {}

 private:
  friend class Peers;

  static constexpr size_t kFewPeers = 32;

  std::optional<peer::Destination> Locate(NodeId node) {
    if (const auto alias = aliases_.find(node); alias != aliases_.end()) return peer::Destination{alias->second, {}};
    auto address = directory_ ? directory_(node) : std::nullopt;
    if (!address) return std::nullopt;
    return peer::Destination{std::move(*address), node};
  }

  Contact& ContactOf(NodeId node) {
    if (const auto found = contacts_.find(node); found != contacts_.end()) return found->second;
    return contacts_.try_emplace(node, board_, node, [this, node](bool suspected) { Announce(node, suspected); })
        .first->second;
  }

  // A twin that is heard gets a contact of its own, so what is sent to its node still goes to the other.
  void Admit(const std::shared_ptr<peer::Link>& link) {
    const Process& remote = link->remote();
    const bool apart = hears_twins_ && ContactOf(remote.node).TurnsAway(remote);
    ContactOf(apart ? NodeId{Hash(Encode(remote))} : remote.node).Admit(link);
  }

  void Send(NodeId to, Lane lane, Kind kind, MessageType type, CallId call, std::span<const Bytes> body) {
    if (const size_t size = peer::TotalBytes(body); size > peer::kMaxBodyBytes) {
      runtime_.Count("peer.message_too_large");
      const Error why{Code::kInvalid, fmt::format("a message of {} bytes is too large for a peer link", size)};
      runtime_.Log(Severity::kError, why.message);
      board_.calls.Fail(call, why);
    } else if (to == board_.local.self.node) {
      board_.inbox.Loop(peer::HeaderFor(kind, type, call, body), body);
    } else {
      ContactOf(to).Send(lane, peer::HeaderFor(kind, type, call, body), body);
    }
  }

  void Announce(NodeId node, bool suspected) {
    if (suspected) runtime_.Count("peer.suspected");
    for (auto& listener : listeners_) {
      runtime_.Post(life_.Bind([&listener, node, suspected] { listener(node, suspected); }));
    }
  }

  void Tick() {
    const Instant now = runtime_.Now();
    const bool late = now - std::exchange(ticked_at_, now) > board_.local.tick * 3 / 2;
    board_.local.crowded = contacts_.size() > kFewPeers;
    lobby_.Tick();
    for (auto entry = contacts_.begin(); entry != contacts_.end();) {
      Contact& contact = entry->second;
      contact.Tick(late);
      if (contact.obsolete() && contact.suspected()) Announce(entry->first, false);
      entry = contact.obsolete() ? contacts_.erase(entry) : std::next(entry);
    }
  }

  Runtime& runtime_;
  peer::Switchboard board_;
  peer::Lobby lobby_;
  const bool hears_twins_;
  Function<std::optional<Address>(NodeId)> directory_;
  std::map<NodeId, Address> aliases_;
  std::map<NodeId, Contact> contacts_;
  std::deque<Callback<NodeId, bool>> listeners_;
  Instant ticked_at_;
  Ticker ticker_;
  Lifetime life_;
};

Peers::Peers(Runtime& runtime, Options options) : impl_(std::make_unique<Impl>(runtime, std::move(options))) {}
Peers::~Peers() = default;

const Process& Peers::self() const { return impl_->board_.local.self; }

void Peers::SetPlace(MachineId machine, ZoneId zone) {
  impl_->board_.local.self.zone = zone;
  impl_->board_.local.self.machine = machine;
  for (const auto& [node, contact] : impl_->contacts_) HangUp(node);
}

void Peers::HangUp(NodeId node) {
  const auto found = impl_->contacts_.find(node);
  if (found == impl_->contacts_.end()) return;
  for (const Lane lane : {Lane::kLive, Lane::kBulk}) found->second.route(lane).HangUp();
}

bool Peers::IsPeerGreeting(char first_byte) { return first_byte == peer::kMagic.front(); }

void Peers::Accept(std::unique_ptr<Stream> stream) { impl_->lobby_.Enter(std::move(stream)); }

void Peers::SetSecret(std::string secret) {
  if (impl_->board_.local.secret == secret) return;
  impl_->board_.local.secret = std::move(secret);
  for (auto& [node, contact] : impl_->contacts_) {
    for (const Lane lane : {Lane::kLive, Lane::kBulk}) contact.route(lane).CheckSecret();
  }
}

void Peers::SetAdminKey(std::string key, Desk desk) {
  impl_->board_.local.admin_key = std::move(key);
  impl_->board_.local.desk = static_cast<char>(desk);
}

void Peers::SetAdmins(std::vector<std::string> admins, Desk desk) {
  impl_->board_.local.admins = std::move(admins);
  impl_->board_.local.desk = static_cast<char>(desk);
}

void Peers::SetClustersAdmins(std::optional<std::vector<std::string>> admins) {
  impl_->board_.local.clusters_admins = std::move(admins);
}

Result<> Peers::CheckAdmin() const {
  const auto& own = impl_->board_.local.admins;
  const auto& clusters = impl_->board_.local.clusters_admins;
  const peer::Link* link = impl_->board_.inbox.sender();
  const std::string proved = link != nullptr ? link->admin() : "";
  const bool listed_here = own.empty() || std::ranges::count(own, proved) > 0;
  if (listed_here && (!clusters || std::ranges::count(*clusters, proved) > 0)) return {};
  impl_->runtime_.Count("auth.order_refused");
  if (proved.empty()) {
    return Fail(Code::kInvalid,
                "this command needs an admin key, and not only the secret: give --admin-key-file, or run it as a user "
                "who can read admin.key beside the secret file");
  }
  return Fail(Code::kInvalid, listed_here
                                  ? "this admin key is not in the --admins-file of most controllers and write nodes"
                                  : "this admin key is not in the cluster's --admins-file");
}

void Peers::SetCluster(uint64_t cluster_id) {
  if (std::exchange(impl_->board_.local.cluster, cluster_id) == cluster_id) return;
  for (auto& [node, contact] : impl_->contacts_) {
    for (const Lane lane : {Lane::kLive, Lane::kBulk}) contact.route(lane).CheckCluster();
  }
}

void Peers::SetDirectory(Function<std::optional<Address>(NodeId)> lookup) { impl_->directory_ = std::move(lookup); }

NodeId Peers::Alias(const Address& address, uint8_t line) {
  // The seed keeps it apart from the id of a node that is named after its address.
  const NodeId alias{Hash(ToString(address), 1 + line)};
  impl_->aliases_.try_emplace(alias, address);
  return alias;
}

void Peers::SendParts(NodeId to, Lane lane, MessageType type, std::vector<Bytes> parts) {
  impl_->Send(to, lane, Kind::kMessage, type, {}, parts);
}

void Peers::SendBytes(NodeId to, Lane lane, MessageType type, Bytes body) {
  impl_->Send(to, lane, Kind::kMessage, type, {}, {&body, 1});
}

void Peers::CallBytes(NodeId to, Lane lane, MessageType type, Bytes body, Duration timeout, RawReply done) {
  const CallId call = impl_->board_.calls.Start(timeout, std::move(done));
  if (call != CallId{}) impl_->Send(to, lane, Kind::kRequest, type, call, {&body, 1});
}

void Peers::Handle(MessageType type, RawHandler handler) { impl_->board_.inbox.Handle(type, std::move(handler)); }

size_t Peers::Backlog(NodeId to, Lane lane) const {
  const auto found = impl_->contacts_.find(to);
  return found == impl_->contacts_.end() ? 0 : found->second.route(lane).backlog();
}

Duration Peers::LeastRoundTrip(NodeId to) const {
  const auto found = impl_->contacts_.find(to);
  return found == impl_->contacts_.end() ? Duration() : found->second.route(Lane::kLive).least_round_trip();
}

bool Peers::ShakingHands(NodeId node) const {
  const auto found = impl_->contacts_.find(node);
  return found != impl_->contacts_.end() && found->second.route(Lane::kLive).holdup() != Stream::Holdup::kUnknown;
}

bool Peers::AwaitsFirstLink(NodeId node) const {
  const auto found = impl_->contacts_.find(node);
  return found != impl_->contacts_.end() && found->second.AwaitsFirstLink();
}

bool Peers::LongReplyArriving(NodeId from) const {
  const auto found = impl_->contacts_.find(from);
  return found != impl_->contacts_.end() && found->second.route(Lane::kLive).long_reply_arriving();
}

void Peers::Watch(std::vector<NodeId> nodes) {
  std::erase(nodes, self().node);
  std::ranges::sort(nodes);
  for (const NodeId node : nodes) impl_->ContactOf(node);
  for (auto& [node, contact] : impl_->contacts_) contact.SetWatched(std::ranges::binary_search(nodes, node));
}

bool Peers::Suspected(NodeId node) const {
  const auto found = impl_->contacts_.find(node);
  return found != impl_->contacts_.end() && found->second.suspected();
}

Duration Peers::SuspectedFor(NodeId node) const {
  const auto found = impl_->contacts_.find(node);
  return found != impl_->contacts_.end() ? found->second.SuspectedFor() : Duration();
}

bool Peers::InTouchSince(NodeId node, Instant since) const {
  const auto found = impl_->contacts_.find(node);
  return found != impl_->contacts_.end() && found->second.InTouchSince(since);
}

void Peers::OnSuspicion(Callback<NodeId, bool> listener) { impl_->listeners_.push_back(std::move(listener)); }

void Peers::OnEarlierRelease(Task listener) {
  impl_->board_.local.on_earlier_release = [impl = impl_.get(),
                                            listener = std::make_shared<Task>(std::move(listener))] {
    impl->runtime_.Post(impl->life_.Bind([listener] { (*listener)(); }));
  };
}

}  // namespace tercet
