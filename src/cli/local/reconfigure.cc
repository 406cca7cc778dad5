#include "cli/local/reconfigure.h"

#include <fmt/core.h>

#include "cli/admin/session.h"
#include "cli/flags/settings_table.h"
#include "cli/local/launch.h"
#include "control/admin/settings_messages.h"

namespace tercet::cli {

Result<> Reconfigure(const Layout& layout, const std::vector<std::string>& given, Duration patience) {
  if (layout.is_new) return {};
  for (const std::string& assignment : given) {
    const Result<SettingValue> change = ParseSetting(assignment);
    if (!change || !FindSetting(change->name)->shared) continue;
    auto session = layout.Access().and_then(AdminSession::Open);
    if (!session) return Fail(session.error());
    const Result<> changed = Retry(patience, [&] {
      return session->Insist(control::ChangeSetting{change->name, change->value}).map([](const std::string& outcome) {
        fmt::print("{}\n", outcome);
      });
    });
    // A cluster that has not been upgraded refuses, and goes by the flags.
    if (!changed && changed.error().code != Code::kInvalid) return changed;
  }
  return {};
}

}  // namespace tercet::cli
