#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "gateway/account.h"

namespace tercet::gateway {

// A thread's accounts. One lasts for a while after its last client has let go of it.
class Accounts {
 public:
  explicit Accounts(Context& context) : context_(context), anonymous_(Resume({})) {}

  // For a login that a client has just given. Each check costs a connection to a node, so only a few run at once, and
  // the groups of clients take turns.
  std::shared_ptr<Account> Apply(std::vector<std::string> login, const std::string& group);
  // For one that a connection has already. It waits for no turn.
  std::shared_ptr<Account> Resume(std::vector<std::string> login);
  // Call it when a check has ended.
  void GiveTurns();
  // Whether this accepted login, which no connection has yet, is one too many of its user's.
  bool IsOneTooMany(const std::shared_ptr<Account>& account) const;
  const std::shared_ptr<Account>& anonymous() const { return anonymous_; }

  template <class Visit>
  void ForEach(Visit visit) const {
    for (const auto& [digest, kept] : accounts_) visit(*kept.account);
  }
  // Has one account fetch the chart.
  void RefreshChart(bool urgent);
  // Call it every kLinkTick.
  void Tick();

 private:
  struct Kept {
    std::shared_ptr<Account> account;
    Instant used;
  };

  std::shared_ptr<Account> Find(std::vector<std::string> login);

  Context& context_;
  // By the digests of their logins, so that the time of a search tells nothing of another client's password.
  std::map<std::string, Kept> accounts_;
  std::shared_ptr<Account> anonymous_;
  size_t turn_ = 0;
  std::map<std::string, std::deque<std::weak_ptr<Account>>> waiting_;  // By group. No queue is empty.
  std::string last_group_;
  std::vector<std::weak_ptr<Account>> checking_;
};

}  // namespace tercet::gateway
