#pragma once

#include <list>
#include <map>
#include <memory>
#include <vector>

#include "resp/commands/keyless.h"
#include "resp/connection/context.h"
#include "resp/connection/known_gateways.h"
#include "resp/connection/link_sender.h"
#include "resp/connection/occupant.h"
#include "resp/connection/slot_table_source.h"
#include "resp/link/tunnel.h"

namespace tercet::resp::link {

// The links that gateways have opened to a node. Each has the rights of a client with the same login, and no more.
class Links {
 public:
  // Makes an occupant for a free seat of the server.
  using Seater = Callback<Function<std::unique_ptr<Occupant>(SessionId)>>;

  Links(Context& context, const ClusterMap& map, Seater seater)
      : context_(context), map_(map), seater_(std::move(seater)), tenures_(map, context.options.self) {}

  void Open(std::unique_ptr<Stream> stream, std::string_view encoded_greeting);
  bool empty() const { return senders_.empty(); }
  bool AnyFrom(std::string_view host) const;
  // Call it once a second.
  void Tick();
  void OnUsersChanged();

  // For the senders.
  void Greet(Stream& stream, const Verdict& verdict) const;
  RemoteSession& Seat(Sender& sender, uint32_t number);
  Tenures& tenures() { return tenures_; }
  KnownGateways& gateways() { return gateways_; }
  SlotTableSource& slot_table() { return slot_table_; }
  // As in Moment, at the last tick.
  uint32_t time() const { return time_; }

 private:
  Verdict Check(const std::vector<std::string>& login) const;
  void Relay(std::unique_ptr<Stream> stream, Greeting greeting);
  void TickSenders();

  Context& context_;
  const ClusterMap& map_;
  Seater seater_;
  Tenures tenures_;
  KnownGateways gateways_{context_.runtime};
  std::map<std::pair<uint64_t, std::vector<std::string>>, Sender> senders_;  // By their ids and logins.
  std::list<Tunnel> tunnels_;
  SlotTableSource slot_table_{map_, context_.options.self};
  uint32_t time_ = 0;
  std::optional<Ticker> ticker_;  // One for all senders, so that they share a wake-up.
};

}  // namespace tercet::resp::link
