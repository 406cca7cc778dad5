#include "cli/local/layout.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>

#include "base/spelling.h"
#include "cli/flags/keyring_flags.h"
#include "cli/flags/values.h"
#include "posix/whole_file.h"

namespace tercet::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Child, pid, birth)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Member, name, role, host, port, peer_port, settings, child, zone,
                                                replaced)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Layout, port, shards, first_nodes, tls, settings, members, retired, etcd_token)

namespace {

constexpr int kFormatVersion = 1;
constexpr size_t kHostsPerSubnet = 250;

// The same after a rename, and different in a copy.
std::string FolderId(const std::string& dir) {
  struct stat folder {};
  stat(dir.c_str(), &folder);
  return fmt::format("{}/{}", folder.st_dev, folder.st_ino);
}

// The zone with the fewest members of the role, and then with the fewest of all.
std::string NextZone(const Layout& layout, std::string_view role) {
  std::vector<std::string> names;
  for (uint32_t number = 1; number <= layout.zones; ++number) names.push_back(fmt::format("zone-{}", number));
  if (names.empty()) return "";
  return std::ranges::min(names, {}, [&](const std::string& zone) {
    const auto peer = [&](const Member& member) { return member.zone == zone && member.role == role; };
    return std::pair(std::ranges::count_if(layout.members, peer),
                     std::ranges::count(layout.members, zone, &Member::zone));
  });
}

}  // namespace

Result<Layout> Layout::Load(const std::string& dir) {
  const std::string path = dir + "/cluster.json";
  const auto text = ReadWholeFile(path);
  if (!text && text.error().code == Code::kNotFound) {
    return Fail(Code::kNotFound,
                fmt::format("{0} holds no local cluster; start one with 'tercet local up --dir {0}'", dir));
  }
  if (!text) return Fail(text.error());
  try {
    const auto json = nlohmann::json::parse(*text);
    if (json.at("version") != kFormatVersion) {
      return Fail(Code::kInvalid, fmt::format("{} was made by another version of tercet", path));
    }
    auto layout = json.get<Layout>();
    layout.zones = json.value("zones", 0U);
    layout.backup_flags = json.value("backup_flags", layout.backup_flags);
    layout.users_file = json.value("users_file", "");
    layout.memory = json.value("memory", layout.memory);
    layout.is_new = json.value("is_new", false);
    layout.dir = std::filesystem::canonical(dir);
    layout.is_copy = json.value("folder", FolderId(dir)) != FolderId(dir);
    for (Member& member : layout.members) {
      if (!layout.is_copy) continue;
      member.child.birth.clear();
      member.replaced.clear();
    }
    return layout;
  } catch (const std::exception& error) {
    return Fail(Code::kCorrupt, fmt::format("{} is damaged: {}", path, error.what()));
  }
}

Result<> Layout::Save() const {
  nlohmann::json stored = *this;
  stored["version"] = kFormatVersion;
  stored["zones"] = zones;
  stored["backup_flags"] = backup_flags;
  stored["users_file"] = users_file;
  stored["memory"] = memory;
  stored["is_new"] = is_new;
  stored["folder"] = FolderId(dir);
  auto listed = nlohmann::ordered_json::array();
  for (const Member& member : members) {
    if (member.child.pid == 0) continue;  // Never started. A script that signalled pid 0 would hit itself.
    listed.push_back({{"name", member.name},
                      {"role", member.role},
                      {"pid", member.child.pid},
                      {"host", member.host},
                      {"port", member.port},
                      {"zone", member.zone.empty() ? member.name : member.zone},
                      {"data_dir", DataPath(member)},
                      {"log", LogPath(member)}});
  }
  return ReplaceFile(dir + "/cluster.json", stored.dump(2) + "\n").and_then([&] {
    return ReplaceFile(dir + "/nodes.json",
                       listed.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
  });
}

Result<> Layout::Add(std::string_view role) {
  const size_t index = members.size() + retired.size();
  const std::string prefix = fmt::format("{}-", role);
  const size_t number = 1 + WithRole(role).size() + std::ranges::count_if(retired, [&](const std::string& name) {
                          return name.starts_with(prefix);
                        });

  std::set<unsigned> used;
  for (const Member& member : members) used.insert({member.port, member.peer_port});
  unsigned next = index == 0 ? port - 1 : port;  // The cluster's own port is for the first gateway or write node alone.
  const auto take_port = [&] {
    while (used.contains(++next)) {
    }
    return static_cast<uint16_t>(next);
  };
  Member member{.name = prefix + std::to_string(number),
                .role = std::string(role),
                .host = fmt::format("127.0.{}.{}", index / kHostsPerSubnet, index % kHostsPerSubnet + 1),
                .port = take_port(),
                .zone = NextZone(*this, role)};
  if (role == kEtcd) member.peer_port = take_port();
  if (next > UINT16_MAX) return Fail(Code::kUsage, "the cluster's ports would pass 65535; give a lower --port");
  members.push_back(std::move(member));
  return {};
}

void Layout::Deal(uint32_t count) {
  zones = count;
  for (Member& member : members) member.zone.clear();
  for (Member& member : members) member.zone = NextZone(*this, member.role);
}

Member* Layout::Find(std::string_view name) {
  const auto found = std::ranges::find(members, Likeness(name), &Member::name);
  return found == members.end() ? nullptr : &*found;
}

std::vector<Member*> Layout::WithRole(std::string_view role) {
  std::vector<Member*> found;
  for (Member& member : members) {
    if (member.role == role) found.push_back(&member);
  }
  return found;
}

Result<ClusterAccess> Layout::Access() const {
  if (is_copy) {
    return Fail(Code::kInvalid, fmt::format("{0} is a copy that has never run, and its addresses are the original's; "
                                            "start it with 'tercet local up --dir {0}' once that is stopped",
                                            dir));
  }
  ClusterAccess access{.controllers = Controllers(), .source_host = std::string(kAdminHost)};
  if (tls) access.tls = TlsOptions{.ca_file = CertPath(kAuthority)};
  return ClusterSecretFile(access.secret, access.sources)
      .take(SecretPath())
      .and_then([&] { return FindAdminKey(SecretPath(), access.admin_key); })
      .map([&] { return access; });
}

std::vector<Address> Layout::AddressesOf(std::initializer_list<std::string_view> roles) const {
  std::vector<Address> found;
  for (const Member& member : members) {
    if (std::ranges::count(roles, member.role) > 0) found.push_back(member.address());
  }
  return found;
}

}  // namespace tercet::cli
