#pragma once

// Assertions for scripted tests, which say why they failed.

#include <gtest/gtest.h>

#include "whole/harness/workload.h"

namespace tercet::whole {

template <class T>
testing::AssertionResult Succeeded(const Result<T>& result) {
  return result ? testing::AssertionSuccess() : testing::AssertionFailure() << result.error().message;
}

inline testing::AssertionResult EveryAnswerRight(const Cluster& cluster) {
  const check::Verdict verdict = cluster.Check();
  return testing::AssertionResult(verdict.ok()) << Describe(verdict);
}

// How most scripts end: the load stops, the cluster becomes healthy, everything is read back, and the history holds.
inline testing::AssertionResult RecoversWithEveryAnswerRight(Cluster& cluster, Workload& workload) {
  workload.Drain();
  if (workload.acknowledged_writes() == 0) return testing::AssertionFailure() << "no write was acknowledged";
  const Result<> recovered =
      cluster.AwaitHealthy().and_then([&] { return ReadBack(cluster, workload.requests().tags()); });
  const testing::AssertionResult right = EveryAnswerRight(cluster);
  return right ? Succeeded(recovered) : right;
}

}  // namespace tercet::whole
