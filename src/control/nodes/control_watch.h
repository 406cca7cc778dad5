#pragma once

#include <map>
#include <string>
#include <vector>

#include "auth/keyring.h"
#include "base/version.h"
#include "cluster/cluster_map.h"
#include "control/etcd/registry.h"
#include "peer/peers.h"
#include "runtime/schedule.h"

namespace tercet::control {

// From one controller to another.
struct AskBuild {
  static constexpr std::string_view kName = "control.ask_build";
  using Reply = Build;
};

struct AskSettings {
  static constexpr std::string_view kName = "control.ask_settings";
  struct Reply {
    GivenSettings given;
    auth::KeyringState keyring;
  };
};

// Watches the control plane itself: each member of etcd, and each controller that nodes have in their --control.
// It lets status say that the next failure could not be repaired, before it comes.
class ControlWatch {
 public:
  struct Finding {
    std::string address;
    Error error;  // kNoSpace if etcd is full.
  };

  ControlWatch(Runtime& runtime, Peers& peers, Registry& registry, const Build& build, const GivenSettings& given,
               const auth::Keyring& keyring);

  void NoteControllers(const std::vector<Address>& addresses);

  template <class M>
  void TellControllers(const M& message) const {
    for (const auto& [name, mention] : mentions_) peers_.Send(peers_.Alias(mention.address), message);
  }

  // The program of each controller that answers, by its address.
  const std::map<std::string, Build>& builds() const { return builds_; }
  // What each was started with. One of release 0.3.0 does not say.
  const std::map<std::string, GivenSettings>& settings() const { return settings_; }
  const std::map<std::string, auth::KeyringState>& keyrings() const { return keyrings_; }
  // Those that run this program.
  std::vector<Address> Running(const Build& build) const;
  // Whether nodes have named the controllers, and each of those has been asked.
  bool surveyed() const { return !mentions_.empty() && controllers_.size() >= mentions_.size(); }

  ControlState state() const;
  uint64_t etcd() const { return registry_.identity(); }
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
  std::map<std::string, Build> builds_;
  std::map<std::string, GivenSettings> settings_;
  std::map<std::string, auth::KeyringState> keyrings_;
  Subjects members_;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tercet::control
