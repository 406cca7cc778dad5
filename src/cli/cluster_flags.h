#pragma once

#include "cli/admin/session.h"
#include "cli/flags/command.h"

namespace tercet::cli {

// How a command finds its cluster.
struct ClusterFlags : ClusterAccess {
  std::string dir;  // If set, it wins over the others.
  std::string secret_file;

  Result<ClusterAccess> Resolved() const;
  Result<AdminSession> Open() const { return Resolved().and_then(AdminSession::Open); }
  // Carries out a long operation, and prints its progress and its outcome.
  template <class Request>
  Result<> Follow(const Request& request) const {
    return Open().and_then([&](AdminSession session) { return session.Follow(request); }).map(PrintLine);
  }
  // These flags, around `more`.
  std::vector<Flag> With(std::vector<Flag> more);
};

// How a load reaches the data.
struct WayIn {
  enum class Through : uint8_t { kEither, kGateway, kNodes };

  std::vector<Address> connect;
  Through through = Through::kEither;

  Flag ThroughFlag();
  // Settles `through`, and adds the addresses from a local cluster's folder, if `dir` names one.
  Result<WayIn> Resolved(const std::string& dir) const;
  bool gateway() const { return through == Through::kGateway; }
};

}  // namespace tercet::cli
