#include "cli/gateway/inheritance.h"

#include <fmt/format.h>
#include <sys/epoll.h>

#include <thread>

#include "base/codec.h"
#include "gateway/positions.h"
#include "posix/acceptor.h"
#include "posix/host.h"

namespace tercet::cli {
namespace {

constexpr Duration kOfferPatience = 10s;
constexpr int kMostAsks = 200;
constexpr size_t kFirstDoor = 2;

uint64_t ThisNetwork() { return posix::NamespaceOf("net"); }

struct Legacy {
  std::optional<posix::Channel> channel;
  Offer offer;
  std::vector<posix::Fd> descriptors = std::vector<posix::Fd>(kFirstDoor);
};

// A process that stops, dies or has just been replaced hangs up, which is kUnavailable.
Result<Legacy> Ask(const Home& home) {
  auto channel = posix::Channel::Dial(home.SocketPath());
  if (!channel && channel.error().code == Code::kNotFound) return Legacy();
  auto message = channel.and_then([](const posix::Channel& open) { return open.Receive(kOfferPatience); });
  if (!message) return Fail(message.error());
  auto offer = Decode<Offer>(Bytes(std::move(message->bytes)));
  if (!offer || message->descriptors.size() != kFirstDoor + offer->doors.size()) return codec::Malformed();
  return Legacy{std::move(*channel), std::move(*offer), std::move(message->descriptors)};
}

}  // namespace

Result<Inheritance> Inheritance::Gather(const Home& home, const std::optional<Address>& listen,
                                        const std::string& socket_path) {
  Result<Legacy> legacy = Ask(home);
  for (int asks = 1; asks < kMostAsks && !legacy && legacy.error().code == Code::kUnavailable; ++asks) {
    std::this_thread::sleep_for(kOfferPatience / kMostAsks);
    legacy = Ask(home);
  }
  if (!legacy) {
    return Fail(Code::kIo,
                fmt::format("can't take over from the gateway in {}: {}", home.path(), legacy.error().message));
  }
  std::map<std::string, posix::Fd> doors;
  const std::string port = listen ? ToString(*listen) : "";
  Offer& offer = legacy->offer;
  const bool anew = std::erase(offer.doors, kHangUps) == 0;
  posix::Fd hang_ups = anew ? posix::Fd(epoll_create1(EPOLL_CLOEXEC)) : std::move(legacy->descriptors.back());
  for (size_t i = 0; i < offer.doors.size() && offer.network == ThisNetwork(); ++i) {
    if (offer.doors[i] == port || offer.doors[i] == socket_path) {
      doors[offer.doors[i]] = std::move(legacy->descriptors[kFirstDoor + i]);
    }
  }
  if (legacy->channel && doors.empty()) {
    return Fail(Code::kUsage,
                fmt::format("{} belongs to the gateway at {}{}; stop that one, or give this one another --data",
                            home.path(), fmt::join(offer.doors, " and "),
                            offer.network == ThisNetwork() ? "" : " in another network namespace"));
  }
  for (const std::string& name : {port, socket_path}) {
    if (name.empty() || doors.contains(name)) continue;
    auto door = name == port ? posix::ListenAt(*listen) : posix::ListenAtPath(name);
    if (!door) return Fail(door.error());
    doors[name] = std::move(*door);
  }
  // An earlier process than the last may still serve its TLS connections.
  constexpr size_t kBytes = sizeof(gateway::Positions);
  auto positions = legacy->channel ? posix::SharedMemory::Map(kBytes, std::move(legacy->descriptors[0]))
                                   : posix::SharedMemory::Meet(kBytes, home.path() + "/positions");
  if (!positions) return Fail(positions.error());
  auto successors = legacy->channel ? std::move(legacy->descriptors[1]) : posix::ListenAtPath(home.SocketPath());
  if (!successors) return Fail(successors.error());
  return Inheritance{std::move(*positions),
                     std::move(*successors),
                     std::move(doors),
                     std::move(legacy->channel),
                     offer,
                     std::move(hang_ups),
                     anew};
}

Result<> Inheritance::SendOffer(const posix::Channel& successor, Offer offer) const {
  offer.network = ThisNetwork();
  std::vector<int> descriptors = {positions.descriptor(), successors.get()};
  for (const auto& [name, door] : doors) {
    offer.doors.push_back(name);
    descriptors.push_back(door.get());
  }
  offer.doors.emplace_back(kHangUps);
  descriptors.push_back(hang_ups.get());
  return successor.Send(Encode(offer), descriptors);
}

}  // namespace tercet::cli
