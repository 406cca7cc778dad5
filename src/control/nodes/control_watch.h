#pragma once

#include <map>
#include <string>
#include <vector>

#include "control/etcd/registry.h"
#include "peer/peers.h"
#include "runtime/schedule.h"

namespace tercet::control {

// Watches the control plane itself: each member of etcd, and each controller that nodes have in their --control.
// Nothing is decided from it. It lets status say that the next failure could not be repaired, before it comes.
class ControlWatch {
 public:
  struct Finding {
    std::string address;
    Error error;  // kNoSpace if etcd is full.
  };

  ControlWatch(Runtime& runtime, Peers& peers, Registry& registry);

  void NoteControllers(const std::vector<Address>& addresses);

  // Those that have failed several times in a row.
  std::vector<Finding> FailingControllers() const { return Failing(controllers_); }
  std::vector<Finding> FailingEtcdMembers() const { return Failing(members_); }

 private:
  struct Subject {
    unsigned failures = 0;
    Error error;

    void Note(const Result<>& result);
  };
  struct Mention {
    Address address;
    Instant at;
  };
  using Subjects = std::map<std::string, Subject>;

  static std::vector<Finding> Failing(const Subjects& subjects);
  void Round();

  Runtime& runtime_;
  Peers& peers_;
  Registry& registry_;
  std::map<std::string, Mention> mentions_;
  Subjects controllers_;
  Subjects members_;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tercet::control
