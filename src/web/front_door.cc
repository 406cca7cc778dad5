#include "web/front_door.h"

#include <fmt/core.h>

#include <algorithm>
#include <list>

#include "runtime/descriptor_shares.h"
#include "runtime/schedule.h"

namespace tercet {
namespace {

constexpr size_t kMaxUndecided = 16384;
constexpr std::string_view kTooManyClients = "-ERR max number of clients reached\r\n";
constexpr Duration kComplaintInterval = 30s;
constexpr size_t kLongestFirstLine = 4 * kKiB;
constexpr Duration kPatience = 10s;
// Connection pools open Redis connections long before they use them.
constexpr Duration kPatienceWithSilentClient = 1h;
constexpr Duration kSweepEvery = 2s;
constexpr char kTlsHandshake = 0x16;

enum class Protocol : uint8_t { kUndecided, kHttp, kRedis };

// A web page can make a browser send a request to any port, with Redis commands as its body. So whatever may be HTTP
// counts as HTTP, with any method and however long its first line.
Protocol Classify(std::string_view input) {
  if (input.starts_with('*')) return Protocol::kRedis;
  const bool full = input.size() >= kLongestFirstLine;
  input = input.substr(0, kLongestFirstLine);
  input.remove_prefix(std::min(input.find_first_not_of("\r\n"), input.size()));
  const size_t end = input.find('\n');
  const bool whole = end != std::string_view::npos;
  if (!whole && !full) return Protocol::kUndecided;

  const std::string_view line = input.substr(0, end);
  const size_t space = line.find(' ');
  if (space == std::string_view::npos) return whole ? Protocol::kRedis : Protocol::kHttp;
  const std::string_view rest = line.substr(space + 1);
  const std::string_view target = rest.substr(0, rest.find(' '));
  const bool web_target = target.starts_with('/') || target == "*" || target.find("://") != std::string_view::npos ||
                          line.starts_with("CONNECT ");
  const bool web_version = line.substr(line.rfind(' ')).starts_with(" HTTP/");
  return web_target && (web_version || !whole) ? Protocol::kHttp : Protocol::kRedis;
}

class Door final : public FrontDoor {
 public:
  Door(Runtime& runtime, Routes routes)
      : runtime_(runtime),
        shares_(runtime),
        routes_(std::move(routes)),
        sweeper_(runtime, kSweepEvery, [this] { Sweep(); }) {}

  Result<> Listen(const Address& address) {
    return runtime_.network()
        .Listen(address, [this](std::unique_ptr<Stream> stream) { Enter(std::move(stream)); })
        .map([this](std::unique_ptr<Listener> listener) { listener_ = std::move(listener); });
  }

  void Enter(std::unique_ptr<Stream> stream) override {
    // The newcomer may be a peer, so it is the oldest that makes room.
    const size_t spare = std::min(shares_.undecided, routes_.most_clients / 8);
    const bool full = *routes_.undecided + routes_.open_clients() >= most_clients() + spare;
    if (visitors_.size() == kMaxUndecided || (full && !visitors_.empty())) {
      runtime_.Count("door.full");
      RefuseSurplus(visitors_.front());
    }
    const auto place = visitors_.emplace(visitors_.end(), *this);
    place->place = place;
    place->stream = std::move(stream);
    place->deadline = runtime_.Now() + (routes_.client ? kPatienceWithSilentClient : kPatience);
    place->stream->SetHandler(&*place);
    Lend();
  }

  std::vector<std::unique_ptr<Stream>> Release(Function<bool(const Stream&)> which) override {
    std::vector<std::unique_ptr<Stream>> released;
    visitors_.remove_if([&](Visitor& visitor) {
      if (!which(*visitor.stream)) return false;
      released.emplace_back(std::move(visitor.stream))->SetHandler(nullptr);
      return true;
    });
    return released;
  }

  size_t undecided() const override { return visitors_.size(); }

 private:
  struct Visitor final : StreamHandler {
    explicit Visitor(Door& at) : door(&at) { ++*door->routes_.undecided; }
    ~Visitor() override { --*door->routes_.undecided; }

    size_t OnInput(const Bytes& input) override {
      door->Examine(*this, input.view());
      return 0;
    }
    void OnClosed(const Error& /*why*/) override { door->visitors_.erase(place); }

    Door* door;
    std::list<Visitor>::iterator place;
    std::unique_ptr<Stream> stream;
    Instant deadline;
  };

  size_t most_clients() const { return std::min(shares_.clients, routes_.most_clients); }

  void Examine(Visitor& visitor, std::string_view input) {
    if (input.empty()) return;
    if (routes_.is_peer && routes_.is_peer(input.front())) {
      Pass(visitor, routes_.peer, "");
    } else if (input.front() == kTlsHandshake) {
      runtime_.Count("door.tls_on_plain_port");
      Refuse(visitor, "-ERR this port does not use TLS\r\n");
    } else if (const size_t end = input.substr(0, kLongestFirstLine).find('\n');
               routes_.note && input.starts_with(routes_.note_prefix) && end != std::string_view::npos) {
      Refuse(visitor, routes_.note(visitor.stream->remote(), input.substr(0, end).substr(routes_.note_prefix.size())));
    } else if (const Protocol protocol = Classify(input); protocol == Protocol::kHttp) {
      Pass(visitor, routes_.http, "HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\nConnection: close\r\n\r\n");
    } else if (protocol == Protocol::kRedis && routes_.open_clients() >= most_clients()) {
      runtime_.Count("door.client_refused");
      RefuseSurplus(visitor);
    } else if (protocol == Protocol::kRedis) {
      Pass(visitor, routes_.client,
           "-ERR this process serves no Redis clients; connect to a write node, which `tercet status` lists\r\n");
    } else {
      visitor.deadline = std::min(visitor.deadline, runtime_.Now() + kPatience);
    }
  }

  void Pass(Visitor& visitor, Callback<std::unique_ptr<Stream>>& route, std::string_view if_no_route) {
    if (!route) {
      runtime_.Count("door.no_route");
      Refuse(visitor, if_no_route);
      return;
    }
    std::unique_ptr<Stream> stream = std::move(visitor.stream);
    stream->SetHandler(nullptr);
    visitors_.erase(visitor.place);
    route(std::move(stream));
  }

  void Refuse(Visitor& visitor, std::string_view reply) {
    visitor.stream->Write(reply);
    visitors_.erase(visitor.place);
  }

  void RefuseSurplus(Visitor& visitor) {
    Refuse(visitor, kTooManyClients);
    if (runtime_.Now() < complain_at_) return;
    complain_at_ = runtime_.Now() + kComplaintInterval;
    std::string_view remedy;
    if (routes_.most_clients < shares_.clients) {
      remedy = ", or give it more --memory";
    } else if (shares_.clients < DescriptorShares::kMostClients) {
      remedy = ", or raise the limit on open files (ulimit -n, or LimitNOFILE in systemd)";
    }
    runtime_.Log(Severity::kWarning,
                 fmt::format("refusing connections beyond {}: close idle ones{}", most_clients(), remedy));
  }

  void Lend() { routes_.lend(shares_.FilesToLend(visitors_.size() + routes_.open_clients())); }

  void Sweep() {
    const Instant now = runtime_.Now();
    const size_t late = visitors_.remove_if([now](const Visitor& visitor) { return visitor.deadline <= now; });
    if (late > 0) runtime_.Count("door.timeout", late);
    Lend();
  }

  Runtime& runtime_;
  const DescriptorShares shares_;
  Routes routes_;
  Instant complain_at_;
  std::list<Visitor> visitors_;  // Oldest first.
  std::unique_ptr<Listener> listener_;
  Ticker sweeper_;
};

}  // namespace

Result<std::unique_ptr<FrontDoor>> FrontDoor::Open(Runtime& runtime, const Address& address, Routes routes) {
  auto door = std::make_unique<Door>(runtime, std::move(routes));
  if (auto listening = door->Listen(address); !listening) return Fail(listening.error());
  return door;
}

std::unique_ptr<FrontDoor> FrontDoor::Make(Runtime& runtime, Routes routes) {
  return std::make_unique<Door>(runtime, std::move(routes));
}

}  // namespace tercet
