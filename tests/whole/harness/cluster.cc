#include "whole/harness/cluster.h"

#include <fmt/format.h>

#include <array>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/slot.h"
#include "control/admin/node_confirmer.h"
#include "control/controller.h"

namespace tercet::whole {
namespace {

constexpr Duration kPollInterval = 250ms;
// A status may be this old.
constexpr Duration kStatusAge = 1s;

}  // namespace

Settings TinySettings() {
  return {.memtable_bytes = 256 * kKiB,
          .cache_bytes = 256 * kKiB,
          .top_bytes = 256 * kKiB,
          .debt_limit_bytes = 16 * kMiB,
          .large_value_bytes = 256,
          .log_segment_bytes = 256 * kKiB,
          .hand_off_after = 1s,
          .direct_clients = true};
}

Shape Shape::Random(sim::Random& random) {
  Shape shape{.shards = random.OneOf<uint32_t>({1, 2, 4, 4, 8}),
              .writes = random.OneOf<uint32_t>({1, 2, 2, 3}),
              .merges = random.OneOf<uint32_t>({1, 2, 2}),
              .backups = random.OneOf<uint32_t>({0, 1, 1, 2, 2, 2, 3}),
              .controllers = random.OneOf<uint32_t>({1, 1, 2})};
  if (shape.backups == 0) {
    // The log and the files each need two machines.
    ++shape.writes;
    shape.merges = 2;
  } else if (random.OneIn(4)) {
    shape.nodes_per_machine = 2;
  }
  shape.zones = random.OneOf<uint32_t>({0, 0, 0, 2, 3, 3});
  if (shape.zones == 3 && shape.nodes_per_machine == 1 && random.OneIn(2)) shape.writes = shape.backups = 3;
  Settings& settings = shape.settings;
  settings.memtable_bytes = random.OneOf<uint64_t>({32, 64, 256}) * kKiB;
  settings.cache_bytes = random.OneOf<uint64_t>({32, 256, 4096}) * kKiB;
  settings.top_bytes = random.OneOf<uint64_t>({32, 256, 1024}) * kKiB;
  settings.debt_limit_bytes = random.OneOf<uint64_t>({256 * kKiB, 2 * kMiB, 16 * kMiB, 16 * kMiB});
  settings.large_value_bytes = random.OneOf<uint64_t>({64, 256, 1024});
  settings.log_segment_bytes = random.OneOf<uint64_t>({64, 256}) * kKiB;
  settings.backup_copies = random.OneOf<uint64_t>({1, 2, 2});
  settings.hand_off_after = random.OneOf<Duration>({200ms, 1s, 30s});
  settings.copy_bytes_per_second = random.OneOf<uint64_t>({64 * kKiB, kGiB, kGiB, kGiB});
  settings.merge_bytes_per_second = random.OneOf<uint64_t>({64 * kKiB, 0, 0, 0});
  settings.scrub_every = random.OneOf<Duration>({5s, 24h});
  settings.keep_versions_for = random.OneOf<Duration>({0s, 300ms, 3s, 3s, 7 * 24h});
  return shape;
}

std::string Shape::ToString() const {
  return fmt::format(
      "{} shards, {} write, {} merge, {} backup ({} copies), {} control, {} on a machine, {} zones; KiB: memtable {}, "
      "cache {}, "
      "top {}, debt {}, "
      "segment {}, copies {}/s, merges {}/s; large values from {}, hand-off after {} s",
      shards, writes, merges, backups, settings.backup_copies, controllers, nodes_per_machine, zones,
      settings.memtable_bytes / kKiB, settings.cache_bytes / kKiB, settings.top_bytes / kKiB,
      settings.debt_limit_bytes / kKiB, settings.log_segment_bytes / kKiB, settings.copy_bytes_per_second / kKiB,
      settings.merge_bytes_per_second / kKiB, settings.large_value_bytes, Seconds(settings.hand_off_after));
}

Cluster::Cluster(uint64_t seed, const Shape& shape) : shape_(shape), world_(seed), etcd_(world_) {
  world_.WatchCommits([this](std::string_view record) { commits_.OnCommit(record); });
  for (uint32_t i = 0; i < shape.controllers; ++i) controllers_.push_back(Enroll(std::nullopt));
  for (const std::string& name : controllers_) TERCET_CHECK(Start(name));
  for (uint32_t i = 0; i < shape.writes; ++i) Add(Role::kWrite);
  for (uint32_t i = 0; i < shape.merges; ++i) Add(Role::kMerge);
  for (uint32_t i = 0; i < shape.backups; ++i) Add(Role::kBackup);
  Runtime& desk = world_.AddHost("operator").Boot();
  admin_ = std::make_unique<AdminClient>(desk, ControllerAddresses(), kSecret);
  creator_ = std::make_unique<AdminClient>(desk, ControllerAddresses(), kSecret);
  OrderCreation();
}

void Cluster::OrderCreation() {
  creator_->Create(shape_.writes + shape_.merges + shape_.backups, [this](const Result<std::string>& outcome) {
    if (!outcome) world_.After(kPollInterval, [this] { OrderCreation(); });
  });
}

Node* Cluster::node(const std::string& name) {
  return host(name).running() ? members_.at(name).node.lock().get() : nullptr;
}

// Backups begin two zones on, so that a small cluster has a member of the log in each of three.
std::string Cluster::ZoneOf(const std::string& name) const {
  if (shape_.zones == 0) return "";
  const std::string& machine = MachineOf(name);
  const uint64_t turn = (std::stoul(machine.substr(machine.find('-') + 1)) - 1) / shape_.nodes_per_machine;
  return fmt::format("zone-{}", 1 + (turn + (members_.at(name).role == Role::kBackup ? 2 : 0)) % shape_.zones);
}

std::vector<std::string> Cluster::InZone(const std::string& zone) const {
  std::vector<std::string> names = Nodes();
  names.insert(names.end(), controllers_.begin(), controllers_.end());
  std::erase_if(names, [&](const std::string& name) { return ZoneOf(name) != zone; });
  return names;
}

// A slot map can name no host at all, for a node that only a placement remembers.
Address Cluster::AddressOf(const std::string& name) const {
  const auto member = members_.find(name);
  return {name, member != members_.end() ? member->second.port : uint16_t{0}};
}

std::vector<std::string> Cluster::Nodes(std::optional<Role> role) const {
  std::vector<std::string> names;
  for (const auto& [name, member] : members_) {
    if (member.role && !member.retired && (!role || role == member.role)) names.push_back(name);
  }
  return names;
}

std::string Cluster::Add(Role role) {
  std::string name = Enroll(role);
  TERCET_CHECK(Start(name));
  return name;
}

Result<> Cluster::Start(const std::string& name) {
  Member& member = members_.at(name);
  Runtime& runtime = member.host->Boot();
  member.runtime = &runtime;
  const auto own = [&member](auto process) { member.host->Own(std::move(process)); };
  Result<> started;
  if (member.role) {
    member.places.push_back(shape_.zones == 0 ? member.machine : ZoneOf(name));
    NodeOptions options = OptionsOf(name, AddressOf(name));
    WatchSyncs(*member.host, options);
    options.start_again = [this, name] {
      node(name)->Leave([this, name, leaving = members_.at(name).node] {
        world_.After(0s, [this, name, leaving] { std::ignore = leaving.expired() ? Result<>() : Start(name); });
      });
    };
    started = programs[name].start_node(runtime, std::move(options)).map([&](std::shared_ptr<Node> node) {
      member.node = node;
      own(std::move(node));
    });
  } else {
    started =
        programs[name]
            .start_controller(
                runtime, etcd_.Connect(runtime, name),
                {.listen = AddressOf(name), .secret = kSecret, .shards = shape_.shards, .settings = shape_.settings})
            .map(own);
  }
  if (!started) runtime.Halt("can't start: " + started.error().message);
  return started;
}

void Cluster::Relocate(const std::string& name) {
  host(name).Kill();
  ++members_.at(name).port;
}

sim::Host& Cluster::StartTwin(const std::string& name, const sim::DiskImage& image) {
  const std::string host_name = fmt::format("twin-{}", ++enrolled_["twin"]);
  sim::Host& twin = *(members_[host_name] = {.host = &world_.AddHost(host_name), .retired = true}).host;
  twin.drive().Restore(image);
  NodeOptions options = OptionsOf(name, AddressOf(host_name));
  WatchSyncs(twin, options);
  if (auto node = Node::Start(twin.Boot(), std::move(options))) twin.Own(std::move(*node));
  return twin;
}

void Cluster::Stop(const std::string& name) {
  if (Node* running = node(name)) {
    running->Leave([this, name, leaving = members_.at(name).node] {
      world_.After(0s, [this, name, leaving] {
        if (!leaving.expired()) host(name).Kill();
      });
    });
  }
}

void Cluster::Retire(const std::string& name) {
  members_.at(name).retired = true;
  host(name).CutPower();
}

Result<> Cluster::Remove(const std::string& name, Duration limit) {
  for (const Instant deadline = world_.Now() + limit;; world_.RunFor(kPollInterval)) {
    const auto removal = Await<AdminClient::Removal>([&](auto done) { admin_->Remove(name, done); });
    if (removal && removal->finished) break;
    if (!removal && (removal.error().code == Code::kInvalid || world_.Now() > deadline)) return Fail(removal.error());
    if (world_.Now() > deadline) return Fail(Code::kTimeout, name + " is not drained: " + removal->progress);
  }
  Retire(name);
  return {};
}

Result<std::string> Cluster::ConfirmNodes() {
  world_.RunFor(5s);
  return Await<std::string>([&](auto done) { admin_->Insist(control::ConfirmNodes{}, done); });
}

Result<std::string> Cluster::Salvage(control::SalvageOptions options) {
  options.switched_off = options.accept_loss;
  return Await<AdminClient::Salvaged>([&](auto done) { admin_->Salvage(options, done); }).map([](const auto& salvaged) {
    return salvaged.report;
  });
}

Result<nlohmann::json> Cluster::Status() {
  const auto text = Await<std::string>([this](auto done) { admin_->Status(done); });
  if (!text) return Fail(text.error());
  return Result<nlohmann::json>(tl::in_place, nlohmann::json::parse(*text));
}

Result<> Cluster::AwaitHealthy(Duration limit) {
  const Instant deadline = world_.Now() + limit;
  for (world_.RunFor(kStatusAge);; world_.RunFor(kPollInterval)) {
    const auto status = Status();
    if (status && status->at("healthy").get<bool>()) return {};
    if (world_.Now() > deadline) return Fail(Code::kTimeout, status ? status->dump() : status.error().message);
  }
}

Placement Cluster::PlacementOf(std::string_view key) {
  std::optional<Placement> newest;
  for (const std::string& name : Nodes()) {
    if (node(name) == nullptr || node(name)->map().shards.empty()) continue;
    const auto& active = node(name)->map().shards.at(ShardOf(SlotOf(key), shape_.shards)).active;
    if (active && (!newest || active->epoch > newest->epoch)) newest = active;
  }
  TERCET_CHECK(newest.has_value());
  return *newest;
}

std::string Cluster::NameOf(const Process& process) const {
  const auto found = std::ranges::find(members_, process.node, [](const auto& named) { return NodeIdOf(named.first); });
  TERCET_CHECK(found != members_.end());
  return found->first;
}

check::Verdict Cluster::Check(Duration gateway_deadline) const {
  return check::Check(history_, {.versions_kept = shape_.settings.keep_versions_for,
                                 .gateway_deadline = gateway_deadline,
                                 .remote_clients = true});
}

std::string Cluster::TagIn(ShardId shard) const {
  TERCET_CHECK(shard < shape_.shards);
  for (uint64_t number = 0;; ++number) {
    std::string tag = fmt::format("{{t{}}}", number);
    if (ShardOf(SlotOf(tag), shape_.shards) == shard) return tag;
  }
}

std::string Cluster::Enroll(std::optional<Role> role) {
  constexpr std::array<const char*, 3> kRoleNames = {"write", "merge", "backup"};
  const std::string kind = role ? kRoleNames.at(static_cast<size_t>(*role)) : "control";
  const uint32_t earlier = enrolled_[kind]++;
  std::string name = fmt::format("{}-{}", kind, earlier + 1);
  members_[name] = {&world_.AddHost(name), role,
                    fmt::format("{}-{}", kind, earlier - earlier % shape_.nodes_per_machine + 1)};
  return name;
}

NodeOptions Cluster::OptionsOf(const std::string& name, const Address& address) const {
  NodeOptions options{.role = members_.at(name).role.value(),
                      .name = name,
                      .machine = MachineOf(name),
                      .zone = ZoneOf(name),
                      .listen = address,
                      .advertise = address,
                      .controllers = ControllerAddresses(),
                      .secret = kSecret,
                      .settings = shape_.settings};
  edit_flags(options);
  return options;
}

void Cluster::WatchSyncs(sim::Host& host, const NodeOptions& options) {
  CommitChecker::Site site{options.machine.empty() ? host.name() : options.machine, options.zone};
  // A machine is in the zone that most of its nodes were given, as the controller last heard of them.
  auto& given = zones_given_[site.machine];
  given.emplace(host.name(), site.zone);
  const auto differs = [&](const auto& each) { return each.first != host.name() && each.second != site.zone; };
  if (std::ranges::any_of(given, differs)) site.zone = "either zone of " + site.machine;
  host.drive().WatchSyncs(
      [this, site](uint64_t offset, std::string_view bytes) { commits_.OnDurable(site, offset, bytes); });
}

std::vector<Address> Cluster::ControllerAddresses() const {
  std::vector<Address> addresses;
  addresses.reserve(controllers_.size());
  for (const std::string& name : controllers_) addresses.push_back(AddressOf(name));
  return addresses;
}

}  // namespace tercet::whole
