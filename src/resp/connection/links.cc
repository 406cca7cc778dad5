#include "resp/connection/links.h"

#include <fmt/core.h>

#include "base/codec.h"
#include "base/hash.h"
#include "resp/connection/node_host.h"
#include "resp/connection/remote_session.h"

namespace tercet::resp::link {

Verdict Links::Check(const std::vector<std::string>& login) const {
  const NodeHost host(context_);
  if (login.empty()) return {host.initial_permit(), "NOAUTH Authentication required."};
  return host.Check({login.size() > 1 ? std::optional<std::string_view>(login[0]) : std::nullopt, login.back()});
}

void Links::Greet(Stream& stream, const Verdict& verdict) const {
  Welcome welcome = verdict.permit ? Welcome{context_.options.self, map_.cluster_id, verdict.permit->rights()}
                                   : Welcome{.cluster_id = map_.cluster_id, .denial = verdict.error};
  welcome.knows_gateways = true;
  WriteFrame(stream, {.kind = Kind::kWelcome, .number = Moment::TimeOf(context_.runtime.Now())}, Encode(welcome));
}

// The node at the far end of a tunnel ends that.
void Links::OnUsersChanged() {
  for (auto& [key, sender] : senders_) sender.Renew(Check(key.second).permit);
}

void Links::Open(std::unique_ptr<Stream> stream, std::string_view encoded_greeting) {
  Result<Greeting> greeting = Decode<Greeting>(Bytes::Copy(encoded_greeting));
  if (!greeting) return stream->Write("-ERR the gateway's greeting is malformed\r\n");
  // A gateway tries no other node while it has a link, so one that has no map to give must not keep it.
  if (map_.shards.empty()) return stream->Write("-CLUSTERDOWN this node has not yet heard from a controller\r\n");
  if (map_.Find(context_.options.self) == nullptr)
    return stream->Write("-CLUSTERDOWN this node has been removed from the cluster\r\n");
  // A denial would pass for the cluster's.
  if (context_.permits.users().withheld())
    return stream->Write(fmt::format("-CLUSTERDOWN {}\r\n", auth::kOutdatedUsers));
  const Verdict verdict = Check(greeting->login);
  if (!verdict.permit) return Greet(*stream, verdict);
  stream->Trust();
  if (greeting->relay_to) return Relay(std::move(stream), std::move(*greeting));
  const uint64_t id = greeting->sender != 0 ? greeting->sender : context_.runtime.Random();
  const uint64_t name = Hash(Encode(Greeting{.login = greeting->login}), id);
  Sender& sender = senders_.try_emplace({id, std::move(greeting->login)}, context_, *this, name).first->second;
  if (greeting->generation < sender.generation()) return context_.runtime.Count("resp.link.greeting_overtaken");
  context_.runtime.Count("resp.link.opened");
  if (!ticker_) {
    time_ = Moment::TimeOf(context_.runtime.Now());
    ticker_.emplace(context_.runtime, Sender::kTick, [this] { TickSenders(); });
  }
  sender.Attach(std::move(stream), greeting->generation, verdict.permit);
}

// This node writes the greeting itself, so a tunnel leads only to a node of the map, and only to a link.
void Links::Relay(std::unique_ptr<Stream> stream, Greeting greeting) {
  const NodeInfo* node = map_.Find(*std::exchange(greeting.relay_to, std::nullopt));
  if (node == nullptr || node->address.port == 0) return stream->Write("-ERR this node knows no such node\r\n");
  context_.runtime.Count("resp.link.relayed");
  std::unique_ptr<Stream> onward = context_.runtime.network().Connect(node->address);
  onward->Write(GreetingText(greeting));
  tunnels_.emplace_back(std::move(stream), std::move(onward));
  context_.connections += 2;
}

bool Links::AnyFrom(std::string_view host) const {
  return std::ranges::any_of(senders_, [host](const auto& entry) { return entry.second.address().host == host; });
}

void Links::Tick() {
  gateways_.Tick();
  std::erase_if(senders_, [](const auto& entry) { return entry.second.finished(); });
  for (auto& [key, sender] : senders_) sender.TickCard();
  context_.connections -= 2 * tunnels_.remove_if([](Tunnel& tunnel) { return !tunnel.Tick(); });
}

RemoteSession& Links::Seat(Sender& sender, uint32_t number) {
  RemoteSession* seated = nullptr;
  seater_([&](SessionId id) {
    auto remote_session = std::make_unique<RemoteSession>(context_, id, sender, number);
    seated = remote_session.get();
    return remote_session;
  });
  return *seated;
}

void Links::TickSenders() {
  time_ = Moment::TimeOf(context_.runtime.Now());
  for (auto& [key, sender] : senders_) sender.Tick();
  if (senders_.empty()) ticker_.reset();
}

}  // namespace tercet::resp::link
