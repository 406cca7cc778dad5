#include "cli/admin/status_wait.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/quantity.h"
#include "base/text.h"

namespace tercet::cli {
namespace {

// Longer than the leader keeps a document, so the second of two answers was worked out after the command began.
constexpr Duration kStatusPollGap = 500ms;

std::string ReasonsIn(const nlohmann::ordered_json& status) {
  std::string text;
  for (const auto& reason : status.value("not_healthy_because", nlohmann::ordered_json::array()))
    text += "\n  " + Printable(reason.is_string() ? reason.get<std::string>() : reason.dump());
  return text;
}

}  // namespace

Result<nlohmann::ordered_json> AwaitHealthy(const std::function<Result<nlohmann::ordered_json>()>& ask,
                                            Duration timeout) {
  const auto began = std::chrono::steady_clock::now();
  for (bool first = true;; first = false) {
    Result<nlohmann::ordered_json> status = ask();
    if (!status && status.error().code != Code::kUnavailable && status.error().code != Code::kTimeout) return status;
    const bool healthy = status && status->value("healthy", false);
    if (healthy && !first) return status;
    if (!healthy && std::chrono::steady_clock::now() - began >= timeout) {
      return Fail(Code::kUnavailable, fmt::format("the cluster is not healthy after {}:{}", FormatDuration(timeout),
                                                  status ? ReasonsIn(*status) : "\n  " + status.error().message));
    }
    std::this_thread::sleep_for(kStatusPollGap);
  }
}

}  // namespace tercet::cli
