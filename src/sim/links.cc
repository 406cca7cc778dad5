#include "sim/links.h"

#include <algorithm>

namespace tercet::sim {
namespace {

void Add(Slowness& total, const Slowness& part) {
  total.delay += part.delay;
  if (part.bytes_per_second != 0 && (total.bytes_per_second == 0 || part.bytes_per_second < total.bytes_per_second)) {
    total.bytes_per_second = part.bytes_per_second;
  }
}

}  // namespace

HostId Links::AddHost() {
  hosts_.emplace_back();
  return static_cast<HostId>(hosts_.size() - 1);
}

void Links::SetCut(HostId from, HostId to, bool cut) {
  pairs_[{from, to}].cut = cut;
  if (!cut) Retry();
}

void Links::SetIsolated(HostId host, bool isolated) {
  hosts_[host].isolated = isolated;
  if (!isolated) Retry();
}

void Links::SetPowered(HostId host, bool powered) {
  if (!std::exchange(hosts_[host].powered, powered) && powered) Retry();
}

void Links::HealAll() {
  pairs_.clear();
  for (HostState& host : hosts_) host = {.powered = host.powered};
  Retry();
}

bool Links::Passes(HostId from, HostId to) const {
  if (!hosts_[to].powered) return false;
  if (from == to) return true;
  if (hosts_[from].isolated || hosts_[to].isolated) return false;
  const auto pair = pairs_.find({from, to});
  return pair == pairs_.end() || !pair->second.cut;
}

Slowness Links::SlownessOf(HostId from, HostId to) const {
  Slowness total;
  Add(total, hosts_[from].slowness);
  Add(total, hosts_[to].slowness);
  if (const auto pair = pairs_.find({from, to}); pair != pairs_.end()) Add(total, pair->second.slowness);
  return total;
}

Slowness Links::Draw(HostId from, HostId to) {
  Slowness total = SlownessOf(from, to);
  total.delay += scheduler_.random().Between(20us, 250us);
  return total;
}

Duration Links::Depart(HostId from, size_t bytes) {
  HostState& host = hosts_[from];
  if (host.uplink_rate == 0) return {};
  host.uplink_free =
      std::max(host.uplink_free, scheduler_.now()) + Duration(bytes * Duration(1s).count() / host.uplink_rate);
  return host.uplink_free - scheduler_.now();
}

void Links::Retry() {
  for (Task& retry : waiting_) scheduler_.After(scheduler_.random().Between(20us, 5ms), nullptr, std::move(retry));
  waiting_.clear();
}

}  // namespace tercet::sim
