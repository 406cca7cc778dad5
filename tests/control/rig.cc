#include "control/rig.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "control/placement/cluster_model.h"

namespace tercet::test {
namespace {

constexpr uint16_t kPort = 7000;

template <class T>
T* Give(sim::Host& host, std::shared_ptr<T> object) {
  host.Own(object);
  return object.get();
}

struct Download : StreamHandler {
  size_t OnInput(const Bytes& input) override {
    text.append(input.view());
    return input.size();
  }
  void OnClosed(const Error&) override { closed = true; }

  std::string text;
  bool closed = false;
};

}  // namespace

Rig::Rig(Shape shape) : shape_(shape), world(shape.seed), etcd(world) {
  for (unsigned i = 0; i < shape.controllers; ++i) AddController();
  sim::Host& admin_server = world.AddHost("operator");
  operator_ = &admin_server.Boot();
  admin_ = Give(admin_server, std::make_shared<AdminClient>(*operator_, addresses_, kSecret));
  creator_ = Give(admin_server, std::make_shared<AdminClient>(*operator_, addresses_, kSecret));
  for (const auto& [role, count] :
       {std::pair("write", shape.write), {"merge", shape.merge}, {"backup", shape.backup}}) {
    const unsigned per_machine = std::string_view(role) == "write" ? shape.write_per_machine : 1;
    for (unsigned i = 1; i <= count; ++i)
      Add(fmt::format("{}-{}", role, i), fmt::format("{}-{}", role, (i - 1) / per_machine + 1));
  }
  if (!seats_.empty()) OrderCreation(seats_.size());
}

void Rig::OrderCreation(uint32_t nodes) {
  creator_->Create(nodes, [this, nodes](const Result<std::string>& outcome) {
    if (!outcome) operator_->After(100ms, [this, nodes] { OrderCreation(nodes); });
  });
}

unsigned Rig::AddController() {
  const auto index = static_cast<unsigned>(controllers_.size());
  addresses_.push_back({fmt::format("control-{}", index), kPort});
  controllers_.push_back({&world.AddHost(addresses_.back().host)});
  StartController(index);
  return index;
}

void Rig::StartController(unsigned index) {
  sim::Host& host = *controllers_[index].host;
  Runtime& runtime = host.Boot();
  ControllerOptions options{.listen = addresses_[index], .secret = kSecret, .shards = shape_.shards};
  options.settings.backup_copies = shape_.backup_copies;
  controllers_[index].controller =
      Give<Controller>(host, Controller::Start(runtime, etcd.Connect(runtime, host.name()), options).value());
}

void Rig::StopController(unsigned index) {
  bool left = false;
  controllers_[index].controller->Leave([&left] { left = true; });
  TERCET_CHECK(world.RunUntil([&left] { return left; }, 2s));
  controllers_[index].host->Kill();
}

std::optional<unsigned> Rig::Leader() const {
  for (unsigned i = 0; i < controllers_.size(); ++i) {
    const ControllerSeat& seat = controllers_[i];
    if (seat.host->running() && !seat.host->paused() && seat.controller->leading()) return i;
  }
  return std::nullopt;
}

Rig::Seat& Rig::Add(const std::string& name, const std::string& machine, const std::string& as) {
  Seat& seat = seats_[name];
  seat.host = &world.AddHost(name);
  seat.info = {.name = as.empty() ? name : as, .machine = machine.empty() ? name : machine, .address = {name, kPort}};
  if (!name.starts_with("write")) seat.info.role = name.starts_with("merge") ? Role::kMerge : Role::kBackup;
  if (shape_.zones > 0)
    seat.info.zone = fmt::format("zone-{}", std::stoul(name.substr(name.find('-') + 1)) % shape_.zones);
  Start(name);
  return seat;
}

void Rig::Start(const std::string& name) {
  Seat& seat = seats_.at(name);
  Runtime& runtime = seat.host->Boot();
  seat.info.process = {NodeIdOf(seat.info.name), Incarnation{runtime.Random()}, MachineIdOf(seat.info.machine),
                       ZoneIdOf(seat.info.zone)};
  stage.dead.erase(seat.info.process.node);
  seat.node = Give(*seat.host, std::make_shared<FakeNode>(world, stage, seat.disk, seat.info.process));
  seat.linked = Give(*seat.host, std::make_shared<LinkedNode>(runtime, *seat.node, seat.disk, seat.info, addresses_));
}

void Rig::Kill(const std::string& name) {
  seats_.at(name).host->Kill();
  stage.dead.insert(NodeIdOf(name));
}

template <class T, class Ask>
T Rig::Wait(Ask ask) {
  std::optional<T> answer;
  ask([&answer](T result) { answer = std::move(result); });
  TERCET_CHECK(world.RunUntil([&answer] { return answer.has_value(); }, 20s));
  return std::move(*answer);
}

nlohmann::json Rig::Status() {
  const auto text = Wait<Result<std::string>>([this](auto done) { admin_->Status(done); });
  return text ? nlohmann::json::parse(*text) : nlohmann::json{{"healthy", false}, {"error", text.error().message}};
}

nlohmann::json Rig::StatusOf(const std::string& name) {
  nlohmann::json status = Status();
  for (const auto& node : status["nodes"]) {
    if (node["name"] == name) return node;
  }
  return {};
}

Result<AdminClient::Removal> Rig::Remove(const std::string& name) {
  return Wait<Result<AdminClient::Removal>>([&](auto done) { admin_->Remove(name, done); });
}

Result<std::string> Rig::Salvage(control::SalvageOptions options) {
  options.switched_off = options.accept_loss;  // These nodes take no lease.
  return Wait<Result<AdminClient::Salvaged>>([&](auto done) { admin_->Salvage(options, done); })
      .map([](const auto& salvaged) { return salvaged.report; });
}

std::string Rig::Get(unsigned controller, const std::string& path) {
  Download download;
  const auto stream = operator_->network().Connect(addresses_[controller]);
  stream->SetHandler(&download);
  stream->Write(fmt::format("GET {} HTTP/1.1\r\nHost: tercet\r\n\r\n", path));
  world.RunUntil([&download] { return download.closed; }, 5s);
  return download.text;
}

bool Rig::AwaitHealthy(Duration limit) {
  for (const Instant end = world.Now() + limit; world.Now() < end; world.RunFor(50ms)) {
    if (Status()["healthy"] == true) return true;
  }
  return false;
}

bool Rig::Await(const std::function<bool()>& done, Duration limit) {
  for (const Instant end = world.Now() + limit; world.Now() < end && !done();) world.RunFor(1ms);
  return done();
}

size_t Rig::Count(const std::function<bool(const Placement&)>& test) const {
  return std::ranges::count_if(stage.served, [&](const auto& entry) { return test(entry.second); });
}

size_t Rig::Owned(const std::string& name) const {
  return Count([id = NodeIdOf(name)](const Placement& placement) { return placement.owner().node == id; });
}

size_t Rig::Naming(const std::string& name) const {
  return Count(
      [id = NodeIdOf(name)](const Placement& placement) { return tercet::Names(control::Everyone(placement), id); });
}

}  // namespace tercet::test
