#include "gateway/accounts.h"

#include <openssl/sha.h>

#include <algorithm>

#include "base/codec.h"

namespace tercet::gateway {
namespace {

constexpr size_t kMostChecks = 8;
// Each has links of its own, and a user who needs no password could make any number.
constexpr size_t kMostLoginsOfAUser = 256;
// Among more accounts than this, none is kept unused.
constexpr size_t kCrowd = 256;
constexpr Duration kKeptUnused = 60s;

std::string DigestOf(const std::vector<std::string>& login) {
  const std::string text = Encode(link::Greeting{.login = login});
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

bool NeedsNoCheck(const std::weak_ptr<Account>& account) {
  return account.use_count() <= 1 || account.lock()->standing() != Account::Standing::kUnchecked;
}

}  // namespace

std::shared_ptr<Account> Accounts::Find(std::vector<std::string> login) {
  std::string digest = DigestOf(login);
  if (const auto found = accounts_.find(digest); found != accounts_.end()) return found->second.account;
  auto account = std::make_shared<Account>(context_, std::move(login));
  accounts_.emplace(std::move(digest), Kept{account, context_.now});
  return account;
}

std::shared_ptr<Account> Accounts::Resume(std::vector<std::string> login) {
  std::shared_ptr<Account> account = Find(std::move(login));
  account->BeginCheck();
  return account;
}

std::shared_ptr<Account> Accounts::Apply(std::vector<std::string> login, const std::string& group) {
  std::shared_ptr<Account> account = Find(std::move(login));
  account->Appeal();
  if (account->standing() == Account::Standing::kUnchecked) waiting_[group].push_back(account);
  GiveTurns();
  return account;
}

void Accounts::GiveTurns() {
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

bool Accounts::IsOneTooMany(const std::shared_ptr<Account>& account) const {
  if (accounts_.size() <= kMostLoginsOfAUser || account.use_count() > 2) return false;
  const size_t in_use = std::ranges::count_if(accounts_, [&account](const auto& entry) {
    const std::shared_ptr<Account>& other = entry.second.account;
    return other.use_count() > 1 && other->permit() && other->permit()->user() == account->permit()->user();
  });
  return in_use > kMostLoginsOfAUser;
}

void Accounts::RefreshChart(bool urgent) {
  std::vector<Account*> accepted;
  ForEach([&accepted](Account& account) {
    if (account.standing() == Account::Standing::kAccepted) accepted.push_back(&account);
  });
  if (!accepted.empty()) accepted[turn_++ % accepted.size()]->RefreshChart(urgent);
}

void Accounts::Tick() {
  const Kept* latest = nullptr;
  for (auto& [digest, kept] : accounts_) {
    kept.account->Tick();
    if (kept.account.use_count() > 1) kept.used = context_.now;
    if (kept.account->permit() && (latest == nullptr || kept.used > latest->used)) latest = &kept;
  }
  if (latest != nullptr && context_.shared.crash_undecided) latest->account->SearchForCrash();
  // One login stays, so that a gateway with no client still learns where the nodes are.
  const std::shared_ptr<Account> spared = latest != nullptr ? latest->account : nullptr;
  std::erase_if(accounts_, [this](const auto& entry) {
    const auto& [account, used] = entry.second;
    const bool accepted = account->standing() == Account::Standing::kAccepted;
    return account.use_count() == 1 && (!accepted || accounts_.size() > kCrowd || context_.now - used > kKeptUnused);
  });
  for (auto& [group, queue] : waiting_) std::erase_if(queue, NeedsNoCheck);
  std::erase_if(waiting_, [](const auto& entry) { return entry.second.empty(); });
  GiveTurns();
}

}  // namespace tercet::gateway
