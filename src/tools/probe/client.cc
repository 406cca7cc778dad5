#include "tools/probe/client.h"

#include <utility>

#include "base/check.h"
#include "base/slot.h"

namespace tercet::probe {
namespace {

constexpr int kMaxRedirects = 5;
constexpr Duration kSilence = 4s;  // Longer than a node takes to refuse a request.
constexpr int kServersAskedAfterSilence = 8;
constexpr Duration kRetryPause = 100ms;

// Every request ends, as a silent connection is given up.
template <class T, class Start>
T Await(Stage& stage, Start start) {
  std::optional<T> result;
  start([&result](T value) { result = std::move(value); });
  TERCET_CHECK(stage.RunUntil([&result] { return result.has_value(); }, 1h));
  return std::move(*result);
}

}  // namespace

Client::Client(Stage& stage, Runtime& runtime, check::Source reads, uint64_t number)
    : stage_(stage), reads_(reads), number_(number), runtime_(runtime), slots_(stage) {}

Client::~Client() {
  if (watcher_.busy()) Record(watcher_.Abandon());
  for (auto& [sequence, flight] : flights_) {
    Interpret({Reply::Type::kError, "ABANDONED"}, flight.request);
    flight.request.operation.end_ns = now_ns();
    Record(flight.request.operation);
  }
}

void Client::Submit(Request request, Callback<check::Operation> done, const std::string& node) {
  const std::string target = node.empty() ? Route(request) : node;
  if (request.watches && watcher_.busy()) request = Multi(request.operation.keys, request.operation.values);
  if (request.watches) {
    return watcher_.Submit(std::move(request), target,
                           [this, done = std::move(done)](check::Operation operation) mutable {
                             Record(operation);
                             if (!operation.watched_ns) RefreshSlots();
                             done(std::move(operation));
                           });
  }
  Launch({std::move(request), std::move(done), node.empty() ? kMaxRedirects : 0}, target);
}

check::Operation Client::Run(Request request, const std::string& node) {
  if (slots_.empty() && node.empty()) Lookup(request.routing_key());
  return Await<check::Operation>(stage_, [&](auto done) { Submit(std::move(request), done, node); });
}

check::Operation Client::Insist(const Request& request, Duration limit, const std::string& node) {
  for (const Duration deadline = stage_.Now() + limit;; stage_.RunFor(kRetryPause)) {
    const Duration began = stage_.Now();
    check::Operation outcome = Run(request, node);
    if (outcome.outcome == check::Outcome::kOk || stage_.Now() > deadline) return outcome;
    // Few tries fit the limit if each meets a silent node, and the one server that each asks may be silent too.
    if (!node.empty() || stage_.Now() - began < kSilence) continue;
    for (int i = 0; i < kServersAskedAfterSilence; ++i) AskForSlots(stage_.AnyServer());
  }
}

Reply Client::Call(const std::string& node, const Command& command) {
  return Await<Reply>(stage_, [&](auto done) { LinkTo(node).connection->SendFollowingAsk(command, done); });
}

std::vector<std::string> Client::Lookup(std::string_view key) {
  slots_.Clear();
  slots_.Take(Call(stage_.AnyServer(), {"CLUSTER", "SLOTS"}));
  return slots_.NodesOf(SlotOf(key));
}

Client::Link& Client::LinkTo(const std::string& node) {
  Link& link = links_[node];
  if (link.fenced && link.connection->open() && link.connection->idle()) {
    if (link.refused_key && !(link.watch && link.watch->open())) {
      link.watch.emplace(stage_, std::move(link.connection), *link.refused_key);
    } else {
      link.connection->Close();
    }
  }
  if (!link.connection) link.connection = std::make_unique<Connection>(stage_, runtime_, node, reads_);
  if (!link.connection->open()) {
    link.fenced = false;
    link.refused_key.reset();
    link.number = stage_.NextNumber();
    link.opened_ns = now_ns();
  }
  return link;
}

std::string Client::Route(const Request& request) {
  const std::vector<std::string> nodes = slots_.NodesOf(SlotOf(request.routing_key()));
  if (nodes.empty()) {
    RefreshSlots();
    return stage_.AnyServer();
  }
  if (reads_ == check::Source::kOwner || !request.is_read()) return nodes.front();
  if (nodes.size() == 1) {
    RefreshSlots();
    return nodes.front();
  }
  // Local reads stay with one backup, where they must not go backward. Others roam, as stock clients do.
  return nodes[1 + (reads_ == check::Source::kLocal ? number_ : runtime_.Random()) % (nodes.size() - 1)];
}

void Client::Launch(Flight flight, const std::string& node) {
  Link& link = LinkTo(node);
  const uint64_t sequence = stage_.NextNumber();
  check::Operation& operation = flight.request.operation;
  operation.source = flight.request.is_read() ? reads_ : check::Source::kOwner;
  operation.connection = link.number;
  operation.sequence = sequence;
  operation.start_ns = now_ns();
  operation.local_since_ns = link.opened_ns;
  flight.first_error.reset();
  flight.node = node;
  const std::vector<Command>& commands = flight.request.commands;
  if (flight.asks > 0) link.connection->SendAsking(flight.asks);
  for (size_t i = 0; i + 1 < commands.size(); ++i) {
    link.connection->Send(commands[i], [this, sequence](Reply reply) {
      std::optional<Reply>& first_error = flights_.at(sequence).first_error;
      if (reply.type == Reply::Type::kError && !first_error) first_error = std::move(reply);
    });
  }
  link.connection->Send(commands.back(), [this, sequence](const Reply& reply) { Land(sequence, reply); });
  flights_.emplace(sequence, std::move(flight));
}

void Client::Land(uint64_t sequence, const Reply& last_reply) {
  Flight flight = std::move(flights_.extract(sequence).mapped());
  const Reply reply = flight.first_error.value_or(last_reply);
  if (reply.error_code() == "ASK") {
    runtime_.Count("client.ASK");
    ++flight.asks;
    const std::string node = flight.node;
    return Launch(std::move(flight), node);
  }
  flight.asks = 0;
  Link& link = links_.at(flight.node);
  const bool down = reply.error_code() == "CLUSTERDOWN";
  link.fenced |= down;
  if (!flight.request.is_read()) {
    if (down) link.refused_key = flight.request.routing_key();
    if (link.watch) link.watch->OnWrite(flight.request.routing_key(), reply.type != Reply::Type::kError);
  }
  const std::optional<Address> moved_to = MovedTo(reply);
  const bool redirect = moved_to && flight.redirects_left-- > 0;
  Request answered = redirect ? flight.request : std::move(flight.request);
  // A transaction with a refused command must be refused whole.
  if (!Interpret(reply, answered) || (flight.first_error && last_reply.type != Reply::Type::kError)) {
    stage_.Misfit(answered.commands.front().front() + " got the reply " + last_reply.ToString());
  }
  answered.operation.end_ns = link.connection->heard_at().count();
  Record(answered.operation);
  if (reply.type == Reply::Type::kError) {
    runtime_.Count("client." + reply.error_code());
    runtime_.Log(Severity::kDebug, reply.text);
    // A gateway's map never changes, and a fence for the lost reply to this would have no cause in the history.
    if (!stage_.ThroughGateway() || !link.connection->open()) RefreshSlots();
  }
  if (redirect) {
    Launch(std::move(flight), stage_.NodeAt(*moved_to));
  } else {
    flight.done(std::move(answered.operation));
  }
}

void Client::Record(check::Operation operation) {
  for (auto* values : {&operation.values, &operation.found}) {
    for (check::Value& value : *values) {
      if (value) value = check::Abbreviate(*value);
    }
  }
  operation.through_gateway = stage_.ThroughGateway();
  operation.expected = check::Abbreviate(operation.expected);
  stage_.Record(std::move(operation));
}

void Client::RefreshSlots() {
  if (stage_.Now() < next_refresh_) return;
  next_refresh_ = stage_.Now() + kRetryPause;
  std::string node = stage_.AnyServer();
  // One whose connection has failed is likely to be silent again.
  if (links_.contains(node) && !links_.at(node).connection->open()) node = stage_.AnyServer();
  AskForSlots(node);
}

void Client::AskForSlots(const std::string& node) {
  LinkTo(node).connection->Send({"CLUSTER", "SLOTS"}, [this](const Reply& reply) { slots_.Take(reply); });
}

}  // namespace tercet::probe
