#include "peer/lobby.h"

#include <fmt/core.h>

#include "runtime/descriptor_shares.h"

namespace tercet::peer {
namespace {

// So that strangers can't fill the log.
constexpr Duration kLogEvery = 5s;

}  // namespace

Lobby::~Lobby() {
  for (const auto& link : links_) link->Abandon();
}

void Lobby::Enter(std::unique_ptr<Stream> stream) {
  if (!links_.empty() && links_.size() == DescriptorShares(local_.runtime).handshakes) {
    local_.runtime.Count("peer.lobby_full");
    links_.front()->Close({Code::kOverloaded, "too many handshakes are under way"});
  }
  const Address address = stream->remote();
  links_.push_back(std::make_shared<Link>(local_, *this, std::move(stream), address, std::nullopt));
}

void Lobby::Tick() {
  for (const auto& link : std::vector(links_)) link->Tick(false, false);
}

void Lobby::OnReady(Link& link) {
  const auto kept = link.shared_from_this();
  Remove(link);
  admit_(kept);
}

void Lobby::OnLost(Link& link, const Error& why) {
  Remove(link);
  if (why.code != Code::kInvalid && why.code != Code::kCorrupt) return;
  const Instant now = local_.runtime.Now();
  if (logged_at_ && now - *logged_at_ < kLogEvery) return;
  logged_at_ = now;
  local_.runtime.Log(Severity::kWarning, fmt::format("refused a peer from {}: {}", link.address().host, why.message));
}

void Lobby::Remove(const Link& link) {
  std::erase_if(links_, [&link](const auto& other) { return other.get() == &link; });
}

}  // namespace tercet::peer
