#include "posix/host_names.h"

#include <utility>

namespace tercet::posix {

void HostNames::Find(const Address& address, std::weak_ptr<void> asker, Callback<Found> done) {
  if (const auto endpoint = NumericEndpoint(address)) return done(std::vector{*endpoint});
  Name& name = names_[address];
  if (!name.asking) Ask(address, [] {});
  if (!name.endpoints.empty()) return done(name.endpoints);
  // While the name server is down, dials are given up faster than lookups end.
  std::erase_if(name.waiters, [](const Waiter& waiter) { return waiter.asker.expired(); });
  name.waiters.push_back({std::move(asker), std::move(done)});
}

void HostNames::Anticipate(const Address& address) {
  if (address.host.empty() || names_.contains(address) || NumericEndpoint(address)) return;
  names_.try_emplace(address);
  anticipated_.push_back(address);
  if (anticipated_.size() == 1) AskAnticipated();
}

void HostNames::AskAnticipated() {
  const auto under_way = [this](const Address& address) { return names_.at(address).asking; };
  while (!anticipated_.empty() && under_way(anticipated_.front())) anticipated_.pop_front();
  if (anticipated_.empty()) return;
  Ask(anticipated_.front(), [this] {
    anticipated_.pop_front();
    AskAnticipated();
  });
}

void HostNames::Ask(const Address& address, Task then) {
  names_.at(address).asking = true;
  auto found = std::make_shared<Found>();
  pool_.Run([found, address, resolver = resolver_] { *found = resolver(address); },
            life_.Bind([this, found, address, then = std::move(then)]() mutable {
              Name& name = names_.at(address);
              name.asking = false;
              if (*found) name.endpoints = **found;
              for (Waiter& waiter : std::exchange(name.waiters, {})) {
                if (const auto alive = waiter.asker.lock()) waiter.done(*found);
              }
              then();
            }));
}

}  // namespace tercet::posix
