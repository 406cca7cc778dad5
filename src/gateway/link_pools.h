#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "gateway/link_pool.h"

namespace tercet::gateway {

// A thread's link pools. One lasts for a while after its last client has let go of it.
class LinkPools {
 public:
  explicit LinkPools(Context& context) : context_(context), anonymous_(Resume({})) {}

  // For a login that a client has just given. Each check costs a connection to a node, so only a few run at once, and
  // the groups of clients take turns.
  std::shared_ptr<LinkPool> Apply(std::vector<std::string> login, const std::string& group);
  // For one that a connection has already. It waits for no turn.
  std::shared_ptr<LinkPool> Resume(std::vector<std::string> login);
  // Call it when a check has ended.
  void GiveTurns();
  // Whether this accepted login, which no connection has yet, is one too many of its user's.
  bool IsOneTooMany(const std::shared_ptr<LinkPool>& link_pool) const;
  const std::shared_ptr<LinkPool>& anonymous() const { return anonymous_; }

  template <class Visit>
  void ForEach(Visit visit) const {
    for (const auto& [digest, kept] : link_pools_) visit(*kept.link_pool);
  }
  // Has one link pool fetch the slot table.
  void RefreshSlotTable(bool urgent);
  // Call it every kLinkTick.
  void Tick();

 private:
  struct Kept {
    std::shared_ptr<LinkPool> link_pool;
    Instant used;
  };

  std::shared_ptr<LinkPool> Find(std::vector<std::string> login);

  Context& context_;
  // By the digests of their logins, so that the time of a search tells nothing of another client's password.
  std::map<std::string, Kept> link_pools_;
  std::shared_ptr<LinkPool> anonymous_;
  size_t turn_ = 0;
  std::map<std::string, std::deque<std::weak_ptr<LinkPool>>> waiting_;  // By group. No queue is empty.
  std::string last_group_;
  std::vector<std::weak_ptr<LinkPool>> checking_;
};

}  // namespace tercet::gateway
