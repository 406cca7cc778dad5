#pragma once

#include <string>

#include "control/status/status_input.h"

namespace tercet::control {

enum class Format : uint8_t {
  kOperatorJson,  // For those who know the secret.
  kPublicJson,    // The same without hot tags, which are parts of keys.
  kMetrics,       // Prometheus text.
  kHealth,        // A line for each thing that is wrong, and so empty if all is well.
};

// The state of the cluster. docs/monitoring.md lists the fields.
std::string RenderStatus(const StatusInput& status_input, Format format);

}  // namespace tercet::control
