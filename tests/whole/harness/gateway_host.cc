#include "whole/harness/gateway_host.h"

#include <algorithm>

#include "base/codec.h"
#include "gateway/moved_connection.h"
#include "sim/socket.h"

namespace tercet::whole {

namespace {

class SimSocketInspector final : public gateway::SocketInspector {
  size_t Unread(const Stream& stream) override { return sim::Socket::UnreadOutputOf(stream); }
  bool HasInput(const Stream& stream) override { return sim::Socket::InputOf(stream) > 0; }
};

void KeepTime(Runtime& runtime, const std::shared_ptr<gateway::SenderQuarantine>& fences) {
  fences->KeepTime(runtime.Now(), true);
  runtime.After(200ms, [&runtime, fences] { KeepTime(runtime, fences); });
}

}  // namespace

GatewayHost::GatewayHost(Cluster& cluster, gateway::Options options)
    : cluster_(cluster),
      host_(cluster.world().AddHost("gateway-" + std::to_string(cluster.NextNumber()))),
      runtime_(host_.Boot()),
      options_(std::move(options)) {
  StartThreads();
  KeepTime(runtime_, shared_->fences);
  auto accept = [this](std::unique_ptr<Stream> stream) {
    if (stopping_) return;
    thread(turn_++ % threads_.size()).Adopt(std::move(stream), {.dialled = address(), .from_afar = from_afar});
  };
  listener_ = runtime_.network().Listen(address(), accept).value();
}

GatewayHost::~GatewayHost() { host_.Kill(); }

std::vector<Address> GatewayHost::PresentAddresses() const {
  std::vector<Address> addresses;
  for (const Role role : {Role::kWrite, Role::kBackup}) {
    for (const std::string& node : cluster_.Nodes(role)) addresses.push_back(cluster_.AddressOf(node));
  }
  return addresses;
}

bool GatewayHost::IsStranded() const {
  const std::vector<Address> present = PresentAddresses();
  const auto in_vain = [&present](const std::vector<Address>& known) {
    return std::ranges::find_first_of(known, present) == known.end();
  };
  return in_vain(seeds_) &&
         std::ranges::any_of(threads_, [&](const auto& one) { return in_vain(one->health().nodes); });
}

void GatewayHost::StartThreads() {
  gateway::Options options = options_;
  options.name = host_.name();
  if (options.cluster.empty()) options.cluster = PresentAddresses();
  seeds_ = options.cluster;
  const auto before = std::exchange(shared_, std::make_shared<gateway::Shared>(runtime_.Random()));
  shared_->socket_inspector = std::make_shared<SimSocketInspector>();
  if (before) shared_->fences = before->fences;
  for (size_t i = 0; i < options_.threads; ++i) {
    threads_.push_back(std::make_unique<gateway::Gateway>(runtime_, options, shared_));
    if (options_.threads > 1) threads_.back()->EnableMoves(MobilityOf(i));
  }
}

gateway::Mobility GatewayHost::MobilityOf(size_t number) {
  auto times = [this, busy = Duration(), at = runtime_.Now()]() mutable {
    const Duration passed = runtime_.Now() - std::exchange(at, runtime_.Now());
    busy += std::chrono::duration_cast<Duration>(thread_load * passed);
    return gateway::ThreadPacker::Times{busy, busy};
  };
  auto carry = [this](std::unique_ptr<Stream> stream, gateway::ConnectionState state,
                      std::unique_ptr<gateway::MovedConnection> moved) {
    runtime_.After(100us, [this, stream = std::move(stream), state, moved = std::move(moved)]() mutable {
      gateway::Gateway& to = thread(moved->to);
      moved->shared == shared_ ? to.Adopt(std::move(stream), state, *moved) : to.Adopt(std::move(stream), state);
    });
  };
  return {.thread = number, .times = times, .movable = [](const Stream&) { return true; }, .carry = carry};
}

void GatewayHost::StopAndStart() {
  if (std::exchange(stopping_, true)) return;
  for (auto& leaving : threads_) {
    leaving->Release([](const Stream&) { return true; },
                     [&own = *leaving](std::unique_ptr<Stream> stream, const gateway::ConnectionState& state) {
                       own.Dismiss(std::move(stream), state);
                     });
  }
  StartOnceStopped();
}

void GatewayHost::StartOnceStopped() {
  runtime_.After(10ms, [this] {
    if (shared_->connections > 0) return StartOnceStopped();
    stopping_ = false;
    Restart();
  });
}

void GatewayHost::Restart() {
  if (stopping_) return;
  auto old = std::exchange(threads_, {});
  StartThreads();
  for (auto& leaving : old) {
    leaving->Release([](const Stream&) { return true; },
                     [this](std::unique_ptr<Stream> stream, const gateway::ConnectionState& state) {
                       thread(turn_++ % threads_.size())
                           .Adopt(std::move(stream), Decode<gateway::ConnectionState>(Bytes(Encode(state))).value());
                     });
    retired_.push_back(std::move(leaving));
  }
}

uint64_t GatewayHost::counter(std::string_view name) const {
  const auto found = runtime_.counters().find(name);
  return found == runtime_.counters().end() ? 0 : found->second;
}

}  // namespace tercet::whole
