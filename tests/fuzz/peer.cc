// Input: a mode, the size of the pieces in which it is sent, and what a dialler sends: from its first byte, or after a
// right handshake.

#include "base/check.h"
#include "fuzz/targets.h"
#include "peer/frame.h"
#include "peer/handshake.h"
#include "sim/world.h"

namespace tercet::fuzz {
namespace {

enum Mode : uint8_t { kKnowsSecret = 1, kBulk = 2, kCalledBack = 4 };

constexpr const char* kSecret = "secret";

struct Echo {
  static constexpr std::string_view kName = "fuzz.echo";
  using Reply = std::string;
  std::string text;
};

Address ServerAddress() { return {"server", 7000}; }
Process ProcessOf(std::string_view name) { return {NodeIdOf(name), Incarnation{1}, MachineIdOf(name)}; }

class Dialler final : public StreamHandler {
 public:
  Dialler(Runtime& runtime, uint8_t mode)
      : local_{runtime, ProcessOf("dialler"), kSecret, 50ms}, stream_(runtime.network().Connect(ServerAddress())) {
    stream_->SetHandler(this);
    if ((mode & kKnowsSecret) == 0) return;
    handshake_.emplace(local_, peer::Handshake::Dial{.lane = (mode & kBulk) != 0 ? Lane::kBulk : Lane::kLive});
    stream_->Write(handshake_->TakeOutput());
  }

  bool ready() const { return !handshake_ || handshake_->finished(); }
  bool closed() const { return closed_; }
  void Send(std::string_view bytes) { stream_->Write(bytes); }

 private:
  size_t OnInput(const Bytes& input) override {
    if (ready()) return input.size();
    std::string_view rest = input.view();
    TERCET_CHECK(handshake_->Advance(rest).has_value());
    stream_->Write(handshake_->TakeOutput());
    return input.size() - rest.size();
  }
  void OnClosed(const Error& /*why*/) override { closed_ = true; }

  peer::Local local_;
  std::unique_ptr<Stream> stream_;
  std::optional<peer::Handshake> handshake_;
  bool closed_ = false;
};

bool Run(std::string_view input) {
  const uint8_t mode = TakeByte(input);
  const size_t piece = 1 + 8 * TakeByte(input);
  sim::World world(1);
  Runtime& runtime = world.AddHost("server").Boot();
  Peers server(runtime, {ProcessOf("server"), kSecret});
  server.SetCluster(1);
  server.Serve<Echo>([mode](const Process& from, const Echo& echo, Responder<Echo> respond) {
    TERCET_CHECK(from == ProcessOf("friend") || (from == ProcessOf("dialler") && (mode & kKnowsSecret) != 0));
    respond(echo.text);
  });
  const auto listener = runtime.network().Listen(
      ServerAddress(), [&server](std::unique_ptr<Stream> stream) { server.Accept(std::move(stream)); });

  Dialler dialler(world.AddHost("dialler").Boot(), mode);
  TERCET_CHECK(world.RunUntil([&] { return dialler.ready(); }, 1s));
  int unanswered = 0;
  if ((mode & kCalledBack) != 0) {
    ++unanswered;
    server.Call(NodeIdOf("dialler"), Echo{}, 1s, [&](const Result<std::string>&) { --unanswered; });
  }
  for (size_t at = 0; at < input.size(); at += piece) {
    dialler.Send(input.substr(at, piece));
    world.RunFor(300us);
  }
  world.RunFor(10ms);
  const bool accepted = !dialler.closed();

  Peers other(world.AddHost("friend").Boot(), {ProcessOf("friend"), kSecret});
  ++unanswered;
  other.Call(other.Alias(ServerAddress()), Echo{"hello"}, 1s, [&](const Result<std::string>& reply) {
    TERCET_CHECK(reply == "hello");
    --unanswered;
  });
  world.RunFor(1500ms);
  TERCET_CHECK(unanswered == 0);
  if ((mode & kKnowsSecret) == 0) TERCET_CHECK(world.RunUntil([&] { return dialler.closed(); }, 15s));
  return accepted;
}

std::string Frame(peer::Kind kind, const std::string& body = {}) {
  constexpr peer::CallId kFirstCall{uint64_t{1} << 32};
  const peer::FrameHeader header{static_cast<uint32_t>(body.size()), kind, TypeOf<Echo>(), kFirstCall};
  return std::string(RawBytes(header)) + body;
}

Seeds MakeSeeds() {
  using enum peer::Kind;
  const std::string start{kKnowsSecret | kCalledBack, 2};
  return {
      std::string(2, '\0').append(RawBytes(peer::Preamble::Of(ThisBuild().versions))).append(100, '\0'),
      start + Frame(kRequest, Encode(Echo{"text"})) + Frame(kReply, Encode(std::string("text"))),
      start + Frame(kFailure, Encode(Error{Code::kStale, "why"})) + Frame(kCluster, Encode(1)),
      start + Frame(kPing) + Frame(kPong) + Frame(kDeaf) + Frame(kHearing) + Frame(kRetire),
  };
}

}  // namespace

Target PeerTarget() { return {"peer", Run, MakeSeeds}; }

}  // namespace tercet::fuzz
