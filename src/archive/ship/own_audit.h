#pragma once

#include <set>

#include "archive/ship/audit.h"

namespace tercet::archive {

// One backup's audits of the chains that it ships. It follows each chain back by Section::previous to where the last
// audit ended, so it reads each of their objects once, and none of other chains. It also looks again at some of what it
// found before. Only if something is amiss does it ask AuditChains, since a reader may get by with a stand-in's
// objects.
//
// Calls block, and only one may be under way.
class OwnAudit {
 public:
  // How much it looks at again.
  enum class Depth : uint8_t {
    kSample,  // A few bases and one minute's names, in turn. That takes as many requests however long the chains are.
    kNames,   // All bases, and the names of all log objects.
    kHeads,   // All bases, and the heads of all log objects.
  };

  Result<Flaws> Run(const Repository& place, const std::vector<Claim>& claims, Depth depth);
  size_t objects() const { return objects_.size(); }

 private:
  struct Traced {
    uint64_t chain = 0;
    LogIndex index = 0;
  };

  // These fail with an error of an object if something is amiss.
  Result<> CheckBases(const Repository& place, const std::vector<Claim>& claims, Depth depth);
  Result<> CheckNames(const Repository& place, Depth depth);
  Result<> CheckHeads(const Repository& place) const;
  Result<> TraceNewLog(const Repository& place, const std::vector<Claim>& claims);

  std::map<ShardId, Traced> traced_;
  std::set<LogName> objects_;  // Those that the traced chains need.
  size_t base_turn_ = 0;
  LogName name_turn_;
  size_t listed_ahead_ = 0;  // The names that samples have listed beyond their due.
};

}  // namespace tercet::archive
