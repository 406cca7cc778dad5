#pragma once

#include "control/admin/time_confirmer.h"
#include "whole/harness/expect.h"

namespace tercet::whole {

inline void ConfirmTime(Cluster& cluster) {
  ASSERT_TRUE(Succeeded(cluster.Await<std::string>([&](auto done) { cluster.admin().Insist(control::ConfirmTime{}, done); })));
}

}  // namespace tercet::whole
