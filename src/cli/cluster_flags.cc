#include "cli/cluster_flags.h"

#include "cli/flags/tls_flags.h"
#include "cli/flags/values.h"
#include "cli/local/layout.h"

namespace tercet::cli {

std::vector<Flag> ClusterFlags::With(std::vector<Flag> more) {
  more.insert(more.begin(),
              {
                  {"--control", EndpointList(controllers), "The cluster's controllers."},
                  {"--secret-file", SecretFile(secret), "The cluster's secret."},
                  {"--dir", Text(dir, "DIR"), "A local cluster's folder, in place of those two.", false, "--control"},
              });
  return WithTlsFlags(std::move(more), tls, "--tls", "toward the cluster");
}

Result<ClusterAccess> ClusterFlags::Resolved() const {
  if (dir.empty()) return *this;
  return Layout::Load(dir).and_then([](const Layout& layout) { return layout.Access(); });
}

}  // namespace tercet::cli
