// The two ends of a gateway's link. Input: the size of the pieces in which it is sent, and the other end's frames.

#include "base/check.h"
#include "base/codec.h"
#include "fuzz/targets.h"
#include "gateway/gateway.h"
#include "resp/harness.h"
#include "resp/link/messages.h"
#include "resp/link/slot_table.h"

namespace tercet::fuzz {
namespace {

namespace link = resp::link;
using enum link::Kind;

// Reads and drops all that comes.
struct Sink final : StreamHandler {
  size_t OnInput(const Bytes& input) override { return input.size(); }
  void OnClosed(const Error& /*why*/) override {}
};

void SendInPieces(sim::World& world, Stream& stream, std::string_view input) {
  const size_t piece = 1 + 8 * TakeByte(input);
  for (size_t at = 0; at < input.size(); at += piece) {
    stream.Write(input.substr(at, piece));
    world.RunFor(1ms);
  }
}

std::string FrameOf(link::Header header, const std::string& body = "") {
  header.size = static_cast<uint32_t>(body.size());
  return std::string(RawBytes(header)) + body;
}

bool RunNode(std::string_view input) {
  resp::Harness harness;
  harness.SetOwner(0, "write-2");
  Sink sink;
  std::unique_ptr<Stream> stream = harness.client_runtime.network().Connect({"server", 6380});
  stream->SetHandler(&sink);
  stream->Write(link::GreetingText({.sender = 1, .generation = 1}));
  SendInPieces(harness.world, *stream, input);
  TERCET_CHECK(harness.world.counter("resp.link.opened") == 1 || input.size() < 2);
  TERCET_CHECK(harness.world.RunUntil([&] { return harness.server->idle(); }, 1min));
  stream.reset();
  harness.world.RunFor(3s);
  TERCET_CHECK(harness.server->connections() == 0);
  TERCET_CHECK(harness.Connect().Call("PING") == "+PONG");
  return harness.world.counter("resp.link.protocol_error") == 0;
}

Seeds NodeSeeds() {
  const auto request = [](uint32_t client, uint8_t flags, uint8_t room, const std::vector<resp::Lines>& commands) {
    std::string body;
    for (const resp::Lines& words : commands) body += resp::EncodeCommand(words);
    return FrameOf({.kind = kRequest, .flags = flags, .room = room, .client = client, .slot = 15495, .mark = 9}, body);
  };
  return {"\x04" + FrameOf({.kind = kHail}, Encode(link::Hail{1, 0})) + request(1, link::kLeads, 9, {}),
          "\x04" + request(1, link::kWrites, 0, {{"SET", "a", "1"}}) + request(1, link::kWrites, 0, {{"INCR", "a"}}) +
              request(2, link::kResp3, 1, {{"GET", "a"}}) + request(1, link::kWrites | link::kLeads, 9, {{"DEL", "a"}}),
          "\x04" + request(1, link::kWrites, 9, {{"MULTI"}, {"INCR", "a"}, {"EXEC"}}) +
              request(1, 0, 9, {{"RANGE", "a", "z"}}) +
              request(1, link::kFromBackup | link::kLocal, 9, {{"GET", "b"}})};
}

constexpr NodeId kNode{7};

// The first connection is a scout's, and is answered rightly. The input comes on the second.
bool RunGateway(std::string_view input) {
  sim::World world(1);
  Runtime& runtime = world.AddHost("host").Boot();
  const Address node{"host", 1};
  const Address door{"host", 2};
  const std::string welcome = FrameOf({.kind = kWelcome}, Encode(link::Welcome{kNode, 1, auth::AllRights()}));
  const resp::SlotTable slot_table{1, {{kNode, "node", Role::kWrite, node, true}}, {{{1, 1}, kNode}}};
  std::vector<std::unique_ptr<Stream>> links;
  auto node_listener = runtime.network().Listen(node, [&](std::unique_ptr<Stream> stream) {
    stream->Write(welcome + (links.empty() ? FrameOf({.kind = kSlotTable, .mark = 1}, Encode(slot_table)) : ""));
    links.push_back(std::move(stream));
  });
  gateway::Gateway gateway(runtime, {.cluster = {node}, .deadline = 1s}, std::make_shared<gateway::Shared>(1));
  const auto listener = runtime.network().Listen(door, [&](auto stream) { gateway.Accept(std::move(stream), door); });
  Sink sink;
  const std::unique_ptr<Stream> client = runtime.network().Connect(door);
  client->SetHandler(&sink);
  client->Write("SET a 1\r\nINCR a\r\nGET a\r\nGET b\r\nRANGE a z\r\n");
  world.RunFor(10ms);
  TERCET_CHECK(links.size() == 2 && !gateway.idle());

  SendInPieces(world, *links[1], input);
  node_listener->reset();
  links.clear();
  TERCET_CHECK(world.RunUntil([&] { return gateway.idle(); }, 1min));
  TERCET_CHECK(gateway.connections() == 1 && gateway.health().request_bytes == 0);
  return world.counter("gateway.protocol_error") == 0;
}

Seeds GatewaySeeds() {
  const auto answer = [](link::Kind kind, uint16_t sequence, const std::string& body, Code code = {}) {
    return FrameOf({.kind = kind, .code = code, .sequence = sequence, .mark = 300}, body);
  };
  const resp::SlotTable moved{
      1, {{NodeId{8}, "other", Role::kWrite, {"host", 3}, true}}, {{{2, 1}, NodeId{8}, {kNode}}}};
  return {"\x04" + answer(kReply, 0, "") + answer(kReply, 1, ":2\r\n") + answer(kReply, 2, "$1\r\n2\r\n") +
              answer(kNeedsRoom, 3, "") + FrameOf({.kind = kBeat}),
          "\x04" + answer(kRefusal, 0, "-CLUSTERDOWN\tmoved\r\n", Code::kMoved) + answer(kRefusal, 1, "-ERR\r\n") +
              FrameOf({.kind = kSlotTable, .mark = 2}, Encode(moved)),
          "\x04" + answer(kReply, 0, "-UNCERTAIN\r\n", Code::kUncertain) + answer(kNeedsRoom, 1, "")};
}

}  // namespace

Target LinkTarget() { return {"link", RunNode, NodeSeeds}; }
Target GatewayTarget() { return {"gateway", RunGateway, GatewaySeeds}; }

}  // namespace tercet::fuzz
