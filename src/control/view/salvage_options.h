#pragma once

namespace tercet::control {

struct SalvageOptions {
  bool accept_loss = false;  // Frees the shards that may lose writes by it, too.
  bool dry_run = false;
};

}  // namespace tercet::control
