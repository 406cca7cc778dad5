#pragma once

#include "cluster/placement.h"

namespace tercet {

struct ShardEpoch {
  ShardId shard = 0;
  Epoch epoch;
};

}  // namespace tercet
