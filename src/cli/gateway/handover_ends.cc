#include "cli/gateway/handover_ends.h"

#include "base/codec.h"
#include "cli/gateway/succession.h"

namespace tercet::cli {
namespace {

using posix::Channel;

struct Arrivals {
  std::vector<Lane::Client> clients;
  bool last = false;
  bool lost = false;
};

// Waits for one, and takes those behind it too: a turn of the loop for each would make the last wait long.
Arrivals AwaitArrivals(const Channel& channel) {
  constexpr size_t kMostAtOnce = 256;
  Arrivals arrivals;
  while (arrivals.clients.size() < kMostAtOnce) {
    auto message = arrivals.clients.empty() ? channel.Receive() : channel.Receive(0s);
    if (!message && message.error().code == Code::kTimeout) break;
    auto passenger =
        message.and_then([](Channel::Message& got) { return Decode<Passenger>(Bytes(std::move(got.bytes))); });
    arrivals.last = !passenger || message->descriptors.size() != 1;
    arrivals.lost = arrivals.last && (message || message.error().code != Code::kUnavailable);
    if (arrivals.last) break;
    arrivals.clients.push_back({{std::move(message->descriptors[0]), std::move(passenger->remote),
                                 std::move(passenger->input), std::move(passenger->output)},
                                std::move(passenger->state)});
  }
  return arrivals;
}

}  // namespace

Predecessor::Predecessor(Runtime& runtime, Channel channel, Callback<Lane::Client> take, Task on_loss)
    : runtime_(runtime),
      channel_(std::make_shared<Channel>(std::move(channel))),
      take_(std::move(take)),
      on_loss_(std::move(on_loss)) {
  std::ignore = channel_->Send("");
  Receive();
}

void Predecessor::Receive() {
  runtime_.Compute(
      Pool::kRead, [channel = channel_] { return AwaitArrivals(*channel); }, life_.Bind([this](Arrivals arrivals) {
        if (arrivals.lost) on_loss_();
        runtime_.Count("gateway.client_taken_over", arrivals.clients.size());
        for (Lane::Client& client : arrivals.clients) take_(std::move(client));
        ended_ = arrivals.last;
        ended_ ? HangUp() : Receive();
      }));
}

Successor::Successor(Runtime& runtime, Channel channel, Callback<Lane::Client> keep)
    : runtime_(runtime), channel_(std::make_shared<Channel>(std::move(channel))), keep_(std::move(keep)) {}

void Successor::Await(Callback<bool> done) {
  runtime_.Compute(
      Pool::kRead, [channel = channel_] { return channel->Receive().has_value(); }, life_.Bind(std::move(done)));
}

// The log's pool has one thread, so messages do not mix.
void Successor::Give(Lane::Client client) {
  ++sending_;
  const auto send = [channel = channel_](Lane::Client& leaving) -> std::optional<Lane::Client> {
    const posix::LooseSocket& loose = leaving.socket;
    const Passenger passenger{loose.remote, loose.input, loose.output, leaving.state};
    if (channel->Send(Encode(passenger), {loose.socket.get()})) return std::nullopt;
    return std::move(leaving);
  };
  runtime_.Compute(
      Pool::kLog, [send, client = std::move(client)]() mutable { return send(client); },
      life_.Bind([this](std::optional<Lane::Client> unsent) {
        --sending_;
        open_ = open_ && !unsent;
        if (unsent) keep_(std::move(*unsent));
      }));
}

}  // namespace tercet::cli
