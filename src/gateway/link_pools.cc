#include "gateway/link_pools.h"

#include <openssl/sha.h>

#include <algorithm>

#include "base/codec.h"

namespace tercet::gateway {
namespace {

constexpr size_t kMostChecks = 8;
// Each has links of its own, and a user who needs no password could make any number.
constexpr size_t kMostLoginsOfAUser = 256;
// Among more link pools than this, none is kept unused.
constexpr size_t kCrowd = 256;
constexpr Duration kKeptUnused = 60s;

std::string DigestOf(const std::vector<std::string>& login) {
  const std::string text = Encode(link::Greeting{.login = login});
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

bool NeedsNoCheck(const std::weak_ptr<LinkPool>& link_pool) {
  return link_pool.use_count() <= 1 || link_pool.lock()->standing() != LinkPool::Standing::kUnchecked;
}

}  // namespace

std::shared_ptr<LinkPool> LinkPools::Find(std::vector<std::string> login) {
  std::string digest = DigestOf(login);
  if (const auto found = link_pools_.find(digest); found != link_pools_.end()) return found->second.link_pool;
  auto link_pool = std::make_shared<LinkPool>(context_, std::move(login));
  link_pools_.emplace(std::move(digest), Kept{link_pool, context_.now});
  return link_pool;
}

std::shared_ptr<LinkPool> LinkPools::Resume(std::vector<std::string> login) {
  std::shared_ptr<LinkPool> link_pool = Find(std::move(login));
  link_pool->BeginCheck();
  return link_pool;
}

std::shared_ptr<LinkPool> LinkPools::Apply(std::vector<std::string> login, const std::string& group) {
  std::shared_ptr<LinkPool> link_pool = Find(std::move(login));
  link_pool->Appeal();
  if (link_pool->standing() == LinkPool::Standing::kUnchecked) waiting_[group].push_back(link_pool);
  GiveTurns();
  return link_pool;
}

void LinkPools::GiveTurns() {
  std::erase_if(checking_, NeedsNoCheck);
  while (checking_.size() < kMostChecks && !waiting_.empty()) {
    auto next = waiting_.upper_bound(last_group_);
    if (next == waiting_.end()) next = waiting_.begin();
    auto& [group, queue] = *next;
    if (!NeedsNoCheck(queue.front()) && queue.front().lock()->BeginCheck()) {
      checking_.push_back(queue.front());
      last_group_ = group;
    }
    queue.pop_front();
    if (queue.empty()) waiting_.erase(next);
  }
}

bool LinkPools::IsOneTooMany(const std::shared_ptr<LinkPool>& link_pool) const {
  if (link_pools_.size() <= kMostLoginsOfAUser || link_pool.use_count() > 2) return false;
  const size_t in_use = std::ranges::count_if(link_pools_, [&link_pool](const auto& entry) {
    const std::shared_ptr<LinkPool>& other = entry.second.link_pool;
    return other.use_count() > 1 && other->permit() && other->permit()->user() == link_pool->permit()->user();
  });
  return in_use > kMostLoginsOfAUser;
}

void LinkPools::RefreshSlotTable(bool urgent) {
  std::vector<LinkPool*> accepted;
  ForEach([&accepted](LinkPool& link_pool) {
    if (link_pool.standing() == LinkPool::Standing::kAccepted) accepted.push_back(&link_pool);
  });
  if (!accepted.empty()) accepted[turn_++ % accepted.size()]->RefreshSlotTable(urgent);
}

void LinkPools::Tick() {
  const Kept* latest = nullptr;
  for (auto& [digest, kept] : link_pools_) {
    kept.link_pool->Tick();
    if (kept.link_pool.use_count() > 1) kept.used = context_.now;
    if (kept.link_pool->permit() && (latest == nullptr || kept.used > latest->used)) latest = &kept;
  }
  if (latest != nullptr && context_.shared.crash_undecided) latest->link_pool->SearchForCrash();
  // One login stays, so that a gateway with no client still learns where the nodes are.
  const std::shared_ptr<LinkPool> spared = latest != nullptr ? latest->link_pool : nullptr;
  std::erase_if(link_pools_, [this](const auto& entry) {
    const auto& [link_pool, used] = entry.second;
    const bool accepted = link_pool->standing() == LinkPool::Standing::kAccepted;
    return link_pool.use_count() == 1 &&
           (!accepted || link_pools_.size() > kCrowd || context_.now - used > kKeptUnused);
  });
  for (auto& [group, queue] : waiting_) std::erase_if(queue, NeedsNoCheck);
  std::erase_if(waiting_, [](const auto& entry) { return entry.second.empty(); });
  GiveTurns();
}

}  // namespace tercet::gateway
