#pragma once

#include "archive/repository.h"
#include "archive/restore/messages.h"
#include "cluster/owner_lease.h"
#include "runtime/schedule.h"

namespace tercet::archive {

// Looks for fences in the place each second, for the write nodes, which can't reach it.
class FenceWatch {
 public:
  FenceWatch(Runtime& runtime, std::shared_ptr<const Repository> place);

  restore::AskFences::Reply Answer() const;

 private:
  void Look();

  Runtime& runtime_;
  const std::shared_ptr<const Repository> place_;
  std::vector<std::string> fences_;
  std::optional<AskedAt> looked_at_;
  int ticks_of_look_ = 0;  // Zero if none is under way. Unlike the time, it does not grow while the process is paused.
  bool failed_ = false;
  Ticker ticker_;
  Lifetime life_;
};

}  // namespace tercet::archive
