#pragma once

// What the tests of restores share: a cluster that archives, and another that is filled from there.

#include "archive/restore/restorer.h"
#include "archive/restore/switch.h"
#include "whole/harness/archive_script.h"

namespace tercet::whole {

// `tercet restore`, `promote` or `demote`, on a host of its own. It is killed with this object.
class Tool {
 public:
  explicit Tool(Cluster& cluster);
  ~Tool() { host_.Kill(); }

  Tool& Restore(restore::Restorer::Order order, std::optional<size_t> most_step_bytes = std::nullopt);
  Tool& Promote(restore::Switch::Promotion promotion = {});
  // With `now`, the operator also says that the other site is switched off.
  Tool& TakeOver(bool now = false) { return Promote({restore::Switch::Aim::kTakeOver, now, now}); }
  Tool& TakeOverSwitchedOff() { return Promote({.aim = restore::Switch::Aim::kTakeOver, .switched_off = true}); }
  // The outcome of these two is the sum of the rounds, in decimal.
  Tool& Demote();
  Tool& Recall();

  Result<restore::States> Survey() {
    return cluster_.Await<restore::States>([this](auto done) { owners_.Survey(std::move(done)); });
  }

  sim::Host& host() { return host_; }
  restore::Owners& owners() { return owners_; }
  const std::string& output() const { return output_; }
  bool ended() const { return outcome_.has_value(); }
  Result<std::string> Await(Duration limit = 2min);
  Result<> AwaitOutput(const std::string& text);

 private:
  Callback<Result<restore::Switch::Logged>> EndWithRounds();

  Cluster& cluster_;
  sim::Host& host_;
  Runtime& runtime_;
  std::string output_;
  std::optional<Result<std::string>> outcome_;
  const restore::Notice notice_ = [this](const std::string& line) { output_ += line + '\n'; };
  restore::Owners owners_;
  restore::Switch switch_{runtime_, owners_, notice_};
  std::optional<restore::Restorer> restorer_;
};

// Each site has a world of its own. The first runs whenever the second does, and its place is copied there.
class TwoSites {
 public:
  using Contents = std::map<std::string, std::string>;

  // With `newest`, the nodes of both speak no later version until their Cluster::edit_flags is changed.
  TwoSites(uint64_t seed, const Shape& first, const Shape& second, std::optional<Version> newest = std::nullopt);

  // Brings the second site's copy of the place up to date, and takes its fences back to the first.
  void CopyPlace();
  // The first world stands still from now on, and so does the copy.
  void LoseSource() { life_.Reset(); }
  sim::Drive& copy() { return reader_.drive(); }

  // Runs a Demote or a Recall of the source, and waits until its archive has that. Gives the latest second then.
  Result<UnixMs> Archived(Tool& tool);

  static Result<Contents> ContentsOf(Cluster& cluster, check::Source from = check::Source::kOwner);
  // Whether the second cluster has exactly these keys, values and versions, on its owners and its backups.
  Result<> TargetHolds(const Result<ArchiveOperator::Rows>& rows);

  Cluster source;
  Cluster target;
  ArchiveOperator archive{source};
  bool carries_fences = true;

 private:
  void KeepPace();

  ArchiveOperator reader_{target};
  Lifetime life_;
};

}  // namespace tercet::whole
