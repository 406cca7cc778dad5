#include "cluster/shared_settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

namespace tercet {

bool Merge(SharedSettings& into, const SharedSettings& from) {
  bool changed = false;
  for (const SharedSetting& offered : from) {
    // A name that is not known here may be a later release's, and is kept for it.
    const Setting* setting = FindSetting(offered.name);
    if (setting != nullptr && (offered.value < setting->least || offered.value > setting->most)) continue;
    const auto at = std::ranges::lower_bound(into, offered.name, {}, &SharedSetting::name);
    if (at == into.end() || at->name != offered.name) {
      into.insert(at, offered);
    } else if (std::tie(offered.revision, offered.value) > std::tie(at->revision, at->value)) {
      *at = offered;
    } else {
      continue;
    }
    changed = true;
  }
  return changed;
}

const SharedSetting* Find(const SharedSettings& shared, std::string_view name) {
  const auto found = std::ranges::find(shared, name, &SharedSetting::name);
  return found == shared.end() ? nullptr : &*found;
}

bool TrustsDisks(const SharedSettings& shared) {
  const SharedSetting* decided = Find(shared, "trust_disks");
  return decided != nullptr && decided->value != 0;
}

void Impose(const SharedSettings& shared, Settings& settings) {
  for (const Setting& setting : AllSettings()) {
    if (!setting.shared) continue;
    if (const SharedSetting* decided = Find(shared, setting.name)) {
      setting.Set(settings, decided->value);
    } else if (setting.shared->former_source == Setting::Source::kAlwaysTrue) {
      setting.Set(settings, 1);
    }
  }
}

std::string Overruled(const SharedSettings& shared, const GivenSettings& given) {
  std::vector<std::string> cases;
  for (const SettingValue& own : given) {
    const SharedSetting* decided = Find(shared, own.name);
    if (decided == nullptr || decided->value == own.value) continue;
    const Setting& setting = *FindSetting(own.name);
    cases.push_back(fmt::format("{}={} is ignored, since the cluster has {}", own.name, setting.Show(own.value),
                                setting.Show(decided->value)));
  }
  if (cases.empty()) return "";
  return fmt::format("{}. Only `tercet config set` changes a setting of the cluster", fmt::join(cases, "; "));
}

}  // namespace tercet
