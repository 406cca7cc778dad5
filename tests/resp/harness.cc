#include "resp/harness.h"

#include <fmt/core.h>

#include <sstream>
#include <utility>

namespace tercet::resp {
namespace {

// Consumes one reply, if all of it is there.
std::optional<Received> TakeReply(std::string_view& input) {
  const std::string_view start = input;
  const size_t line_end = input.find("\r\n");
  if (line_end == std::string_view::npos) return std::nullopt;
  const std::string line(input.substr(0, line_end));
  input.remove_prefix(line_end + 2);
  Received reply{line};
  if (line == "$-1" || line == "*-1" || line == "_") {
    reply.text = "nil";
  } else if (line[0] == '$' || line[0] == '=') {
    const size_t size = std::stoul(line.substr(1));
    if (input.size() < size + 2) return std::nullopt;
    reply.text = input.substr(0, size);
    input.remove_prefix(size + 2);
  } else if (line[0] == '*' || line[0] == '%' || line[0] == '~') {
    reply.text = "[";
    for (size_t left = std::stoul(line.substr(1)) * (line[0] == '%' ? 2 : 1); left > 0; --left) {
      std::optional<Received> item = TakeReply(input);
      if (!item) return std::nullopt;
      reply.text += item->text + (left > 1 ? " " : "");
      reply.items.push_back(std::move(*item));
    }
    reply.text += "]";
  }
  reply.raw = start.substr(0, std::min<size_t>(start.size() - input.size(), 4096));
  return reply;
}

}  // namespace

std::string EncodeCommand(const Lines& words) {
  std::string encoded = fmt::format("*{}\r\n", words.size());
  for (const std::string& word : words) encoded.append(fmt::format("${}\r\n", word.size())).append(word).append("\r\n");
  return encoded;
}

TestClient::TestClient(sim::World& world, std::unique_ptr<Stream> stream) : world_(world), stream_(std::move(stream)) {
  stream_->SetHandler(this);
}

void TestClient::Send(std::string_view line) {
  Lines words;
  std::istringstream in{std::string(line)};
  for (std::string word; in >> word;) words.push_back(word == "''" ? "" : word);
  SendRaw(EncodeCommand(words));
}

Received TestClient::Next() {
  world_.RunUntil([this] { return !replies_.empty() || closed_; }, 5s);
  if (replies_.empty()) return {closed_ ? "closed" : "silent"};
  Received reply = std::move(replies_.front());
  replies_.pop_front();
  return reply;
}

Lines TestClient::Next(size_t count) {
  Lines texts;
  while (texts.size() < count) texts.push_back(Next().text);
  return texts;
}

Received TestClient::Ask(std::string_view line) {
  Send(line);
  return Next();
}

std::string TestClient::CallWords(const Lines& words) {
  SendRaw(EncodeCommand(words));
  return Next().text;
}

Lines TestClient::Pipeline(const Lines& lines) {
  for (const std::string& line : lines) Send(line);
  return Next(lines.size());
}

size_t TestClient::OnInput(const Bytes& input) {
  size_t consumed = 0;
  std::string_view rest = input.view();
  while (std::optional<Received> reply = TakeReply(rest)) {
    replies_.push_back(std::move(*reply));
    consumed = input.size() - rest.size();
  }
  return consumed;
}

Harness::Harness(RespServer::Options options, uint64_t seed)
    : world(seed), runtime(server_host.Boot()), client_runtime(world.AddHost("client").Boot()) {
  for (const std::string name : {"write-1", "write-2", "backup-1", "backup-2", "merge-1"}) {
    const Role role = name[0] == 'w' ? Role::kWrite : name[0] == 'b' ? Role::kBackup : Role::kMerge;
    map.nodes[NodeIdOf(name)] = {{NodeIdOf(name)}, name, name, role, {name, 6380}, true};
  }
  map.shards.resize(4);
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    SetOwner(shard, "write-1");
    SetReaders(shard, {"backup-1", "backup-2"});
  }
  options.self = NodeIdOf(options.role == Role::kWrite ? "write-1" : "backup-1");
  server = std::make_unique<RespServer>(runtime, map, backend, options);
  listener =
      runtime.network()
          .Listen({"server", 6380}, [this](std::unique_ptr<Stream> stream) { server->Accept(std::move(stream)); })
          .value();
}

TestClient& Harness::Connect() {
  return clients.emplace_back(world, client_runtime.network().Connect({"server", 6380}));
}

void Harness::SetOwner(ShardId shard, const std::string& name) {
  map.shards[shard].active = Placement{.epoch = {1}, .members = {{NodeIdOf(name)}}};
  ++map.version;
}

void Harness::SetReaders(ShardId shard, const Lines& names) {
  map.shards[shard].readers.clear();
  for (const std::string& name : names) map.shards[shard].readers.push_back(NodeIdOf(name));
  ++map.version;
}

}  // namespace tercet::resp
