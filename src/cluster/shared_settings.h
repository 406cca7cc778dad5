#pragma once

#include <string>
#include <vector>

#include "base/settings_table.h"

namespace tercet {

// The cluster's value of one setting.
struct SharedSetting {
  std::string name;
  uint64_t value = 0;
  uint64_t revision = 0;  // A later value has a higher one.

  friend bool operator==(const SharedSetting&, const SharedSetting&) = default;
};

// Sorted by name, and empty in a cluster from before 0.4.0 until `tercet upgrade`. etcd has a copy, and so has every
// node. Copies are merged whenever they meet, so none that is lost or old undoes a change.
using SharedSettings = std::vector<SharedSetting>;

// Takes the later value of each setting, if it is within the setting's range. Returns whether `into` has changed.
bool Merge(SharedSettings& into, const SharedSettings& from);
const SharedSetting* Find(const SharedSettings& shared, std::string_view name);

// Only the cluster's own value counts, and never a process's flag.
bool TrustsDisks(const SharedSettings& shared);

// Puts the cluster's values in place of a process's own. One that the cluster lacks stays as release 0.3.0 had it.
void Impose(const SharedSettings& shared, Settings& settings);
// A warning about the values of `given` that the cluster overrules. Empty if there are none.
std::string Overruled(const SharedSettings& shared, const GivenSettings& given);

}  // namespace tercet
