#include "cli/gateway/lane.h"

#include "base/check.h"
#include "posix/connection.h"
#include "posix/heap.h"
#include "posix/log_sink.h"
#include "posix/tcp_network.h"
#include "posix/threads.h"

namespace tercet::cli {
namespace {

using posix::Connection;

constexpr size_t kScantRoom = 16 * kKiB;
constexpr Duration kTrimEvery = 20ms;

// Accepted addresses are numeric, and only a Unix socket's has no port.
bool IsFromThisMachine(const Address& remote) {
  return remote.port == 0 || remote.host.starts_with("127.") || remote.host == "::1";
}

}  // namespace

Lane::Lane(size_t number, std::unique_ptr<PosixRuntime> runtime, const gateway::Options& options,
           std::shared_ptr<gateway::Shared> shared, Hooks hooks)
    : runtime_(std::move(runtime)),
      hooks_(std::move(hooks)),
      most_free_bytes_(options.memory_bytes / 16),
      gateway_(*runtime_, options, shared),
      http_(*runtime_, std::move(hooks_.page)),
      door_(FrontDoor::Make(*runtime_, {.http = [this](auto stream) { http_.Accept(std::move(stream)); },
                                        .client = [this](auto stream) { Welcome(std::move(stream)); },
                                        .open_clients = [shared] { return shared->connections.load(); },
                                        .most_clients = hooks_.most_clients,
                                        .undecided = hooks_.undecided})) {
  runtime_->sockets().LimitReads([this] { return InputRoom(); });
  if (options.threads == 1) return;
  auto carry = [this](auto stream, gateway::ConnectionState state, std::unique_ptr<gateway::MovedConnection> moved) {
    std::optional<posix::LooseSocket> socket = Connection::Loosen(std::move(stream));
    TERCET_CHECK(socket.has_value());
    hooks_.pass_on({.socket = std::move(*socket), .state = std::move(state), .moved = std::move(moved)});
  };
  auto times = [this] {
    return gateway::ThreadPacker::Times{runtime_->sockets().LoopBusyTime(), runtime_->LoopCpuTime()};
  };
  gateway_.EnableMoves({.thread = number, .times = times, .movable = Connection::CanLoosen, .carry = carry});
}

Result<> Lane::Start() {
  const auto run = [this] {
    if (const Result<> ran = runtime_->Run(); !ran) {
      runtime_->Log(Severity::kError, ran.error().message);
      posix::DrainStderr();
      _exit(EXIT_FAILURE);
    }
  };
  return posix::StartThread("tercet-gateway", run).map([this](std::thread thread) { thread_ = std::move(thread); });
}

Lane::~Lane() {
  runtime_->Stop();
  if (thread_.joinable()) thread_.join();
}

void Lane::Admit(Client client) {
  runtime_->Submit([this, client = std::move(client)]() mutable { Enter(std::move(client)); });
}

void Lane::Sweep(Orders orders, Callback<Census> done) {
  runtime_->Submit([this, orders, done = std::move(done)]() mutable {
    orders_ = orders;
    done(Obey());
  });
}

// The pages that requests have freed would come on top of a full budget.
size_t Lane::InputRoom() {
  const size_t room = gateway_.input_room();
  if (room < kScantRoom && runtime_->Now() >= trim_at_) {
    posix::TrimHeap(most_free_bytes_);
    trim_at_ = runtime_->Now() + kTrimEvery;
  }
  return room;
}

void Lane::Enter(Client client) {
  std::unique_ptr<Stream> stream = runtime_->sockets().Adopt(std::move(client.socket), client.tls);
  if (client.moved) return gateway_.Adopt(std::move(stream), *client.state, *client.moved);
  client.state ? gateway_.Adopt(std::move(stream), *client.state) : door_->Enter(std::move(stream));
}

void Lane::Welcome(std::unique_ptr<Stream> stream) {
  const Address dialled = hooks_.dialled(*stream);
  const bool from_afar = !IsFromThisMachine(stream->remote());
  gateway_.Adopt(std::move(stream), {.dialled = dialled, .from_afar = from_afar});
}

bool Lane::PassesOn(const Stream& stream) const { return orders_.pass_on && Connection::IsPlain(stream); }

Lane::Census Lane::Obey() {
  to_pass_on_ = 0;
  if (orders_.pass_on || orders_.close) {
    const auto goes = [this](const Stream& stream) {
      if (!to_pass_on_) return false;
      *to_pass_on_ += PassesOn(stream) ? 1 : 0;
      return PassesOn(stream) || orders_.close;
    };
    for (auto& stream : door_->Release(goes)) Dismiss(std::move(stream), std::nullopt);
    gateway_.Release(goes, [this](auto stream, auto state) { Dismiss(std::move(stream), std::move(state)); });
  }
  if (orders_.say_stopped) gateway_.TellPresence();
  const size_t unlisted = door_->undecided();
  return {.health = gateway_.health(),
          .counters = runtime_->counters(),
          .connections = gateway_.connections() + unlisted,
          .unlisted = unlisted,
          .to_pass_on = *std::exchange(to_pass_on_, std::nullopt)};
}

void Lane::Dismiss(std::unique_ptr<Stream> stream, std::optional<gateway::ConnectionState> state) {
  if (PassesOn(*stream)) {
    if (auto socket = Connection::Loosen(std::move(stream))) hooks_.pass_on({std::move(*socket), std::move(state)});
    return;
  }
  if (!state) return;  // Nothing that it has sent has been run.
  const bool stays = !orders_.close || (!orders_.hurry && Connection::HasInput(*stream));
  stays ? gateway_.Adopt(std::move(stream), *state) : gateway_.Dismiss(std::move(stream), *state);
}

}  // namespace tercet::cli
