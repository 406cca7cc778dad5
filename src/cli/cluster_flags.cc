#include "cli/cluster_flags.h"

#include <algorithm>

#include "cli/flags/keyring_flags.h"
#include "cli/flags/tls_flags.h"
#include "cli/flags/values.h"
#include "cli/local/layout.h"

namespace tercet::cli {

std::vector<Flag> ClusterFlags::With(std::vector<Flag> more) {
  Value secrets = ClusterSecretFile(secret, sources);
  secrets.take = [this, read = secrets.take](std::string_view path) { return read(secret_file = path); };
  more.insert(more.begin(),
              {
                  {"--control", EndpointList(controllers), "The cluster's controllers."},
                  {"--secret-file", secrets, "The cluster's secret."},
                  {"--admin-key-file", AdminKeyFile(admin_key),
                   "The key that allows orders. Default: admin.key beside the secret file."},
                  {"--dir", Text(dir, "DIR"), "A local cluster's folder, in place of those three.", false, "--control"},
              });
  return WithTlsFlags(std::move(more), tls, "--tls", "toward the cluster");
}

Result<ClusterAccess> ClusterFlags::Resolved() const {
  if (ClusterAccess access = *this; dir.empty()) {
    if (!admin_key.empty() || secret_file.empty()) return access;
    return FindAdminKey(secret_file, access.admin_key).map([&access] { return access; });
  }
  return Layout::Load(dir).and_then([](const Layout& layout) { return layout.Access(); });
}

Flag WayIn::ThroughFlag() {
  return {"--through", Choice(through, {{"gateway", Through::kGateway}, {"nodes", Through::kNodes}}, false),
          "With 'gateway', reads from backups go to the gateway too. Default: a local cluster's first gateway, if it "
          "has one."};
}

Result<WayIn> WayIn::Resolved(const std::string& dir) const {
  const auto layout = dir.empty() ? Layout() : Layout::Load(dir);
  if (!layout) return Fail(layout.error());
  WayIn way = *this;
  const std::vector<Address> gateways = layout->AddressesOf({kGateway});
  if (through == Through::kEither)
    way.through = gateways.empty() || !connect.empty() ? Through::kNodes : Through::kGateway;
  if (!way.gateway()) {
    std::ranges::copy(layout->AddressesOf({"write", "backup"}), std::back_inserter(way.connect));
  } else if (connect.empty() && !gateways.empty()) {
    way.connect = {gateways.front()};
  }
  if (way.connect.empty() && dir.empty()) {
    return Fail(Code::kUsage, "say which cluster: --connect HOST:PORT, or --dir DIR for a local one");
  }
  if (way.gateway() && way.connect.size() != 1) {
    return Fail(
        Code::kUsage,
        "--through gateway needs one gateway: name it with --connect, or start one with 'tercet local add gateway'");
  }
  return way;
}

}  // namespace tercet::cli
