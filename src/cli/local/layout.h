#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cli/admin/session.h"
#include "cli/local/child.h"
#include "runtime/network.h"

namespace tercet::cli {

// Admin commands send from here, so that cutting off 127.0.0.1, the first write node, does not cut them off too.
inline constexpr std::string_view kAdminHost = "127.0.255.254";

inline constexpr std::string_view kEtcd = "etcd";
inline constexpr std::string_view kControl = "control";
inline constexpr std::string_view kGateway = "gateway";
// The name of the certificate that signs the members'.
inline constexpr std::string_view kAuthority = "ca";

// One process of a local cluster. It stands for a machine of its own, of the same name.
struct Member {
  std::string name;
  std::string role;  // write, merge, backup, gateway, control or etcd.
  std::string host;
  uint16_t port = 0;
  uint16_t peer_port = 0;             // etcd only.
  std::vector<std::string> settings;  // Applied after the cluster's.
  Child child;                        // Its latest run.
  std::string zone;                   // Empty: it is a zone by itself.
  std::vector<Child> replaced;        // A gateway's earlier runs, which may still serve TLS connections.

  Address address() const { return {host, port}; }
  bool is_node() const { return role != kEtcd && role != kControl && role != kGateway; }
};

// What a local cluster's folder remembers, in cluster.json. nodes.json is a view of it for other programs.
struct Layout {
  std::string dir;  // Absolute. Not stored, so the folder can be moved.
  uint16_t port = 6380;
  uint32_t shards = 0;
  uint32_t first_nodes = 0;
  bool tls = false;
  std::vector<std::string> settings;
  std::vector<Member> members;
  std::vector<std::string> retired;  // Names of removed members. Neither a name nor an address is used twice.
  std::string etcd_token;            // Drawn anew whenever etcd starts from nothing.
  uint32_t zones = 0;                // How many the members are dealt over, if any.
  bool is_new = false;               // Its cluster has yet to be created.
  bool is_copy = false;              // Of another folder, whose processes these members are.
  std::vector<std::string> backup_flags;
  std::string users_file;
  uint64_t memory = 0;  // Each node's --memory, unless 0.

  // Fails with kNotFound if `dir` holds no cluster.
  static Result<Layout> Load(const std::string& dir);
  Result<> Save() const;

  // Appends a member with the next name and address, and the lowest free ports.
  Result<> Add(std::string_view role);
  // Deals all members over `count` zones anew.
  void Deal(uint32_t count);
  Member* Find(std::string_view name);
  std::vector<Member*> WithRole(std::string_view role);
  std::vector<Address> AddressesOf(std::initializer_list<std::string_view> roles) const;
  std::vector<Address> Controllers() const { return AddressesOf({kControl}); }
  // Reads the secret and the admin key.
  Result<ClusterAccess> Access() const;

  std::string DataPath(const Member& member) const { return dir + "/" + member.name; }
  std::string LogFolder() const { return dir + "/logs"; }
  std::string LogPath(const Member& member) const { return LogFolder() + "/" + member.name + ".log"; }
  std::string AdminsPath() const { return dir + "/admins.pem"; }
  std::string SecretPath() const { return dir + "/secret"; }
  std::string TlsFolder() const { return dir + "/tls"; }
  std::string CertPath(std::string_view name) const { return TlsFolder() + "/" + std::string(name) + ".pem"; }
  std::string KeyPath(std::string_view name) const { return TlsFolder() + "/" + std::string(name) + ".key"; }
  std::string Url(const Address& address) const { return (tls ? "https://" : "http://") + ToString(address); }
};

}  // namespace tercet::cli
