#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "resp/connection/server.h"
#include "resp/memory_backend.h"
#include "sim/world.h"

namespace tercet::resp {

using Lines = std::vector<std::string>;

std::string EncodeCommand(const Lines& words);

// A reply in short: "+OK", "-ERR text", ":1", "nil", a string as it is, and "[a b]" for any aggregate.
struct Received {
  std::string text;
  std::string raw;
  std::vector<Received> items;
};

class TestClient final : public StreamHandler {
 public:
  TestClient(sim::World& world, std::unique_ptr<Stream> stream);

  void SendRaw(std::string_view bytes) { stream_->Write(bytes); }
  // Words are separated by spaces.
  void Send(std::string_view line);
  // Waits for the next reply. Its text is "closed" or "silent" if none comes.
  Received Next();
  Lines Next(size_t count);

  Received Ask(std::string_view line);
  std::string Call(std::string_view line) { return Ask(line).text; }
  std::string CallWords(const Lines& words);
  // Sends all, and then waits for all.
  Lines Pipeline(const Lines& lines);

  void StopReading(bool stopped) { stream_->PauseInput(stopped); }
  void Close() { stream_.reset(); }
  bool sent_all() const { return stream_->queued_bytes() == 0; }
  size_t replies_waiting() const { return replies_.size(); }

 private:
  size_t OnInput(const Bytes& input) override;
  void OnClosed(const Error& /*why*/) override { closed_ = true; }

  sim::World& world_;
  std::unique_ptr<Stream> stream_;
  std::deque<Received> replies_;
  bool closed_ = false;
};

// A server on write-1 or backup-1, in a map of four shards. write-1 owns them all, and both backups read them all.
struct Harness {
  explicit Harness(RespServer::Options options = {}, uint64_t seed = 1);

  TestClient& Connect();
  void SetOwner(ShardId shard, const std::string& name);
  void SetReaders(ShardId shard, const Lines& names);

  sim::World world;
  sim::Host& server_host = world.AddHost("server");
  Runtime& runtime;
  Runtime& client_runtime;
  ClusterMap map;
  MemoryBackend backend{runtime, map};
  std::unique_ptr<RespServer> server;
  std::unique_ptr<Listener> listener;
  std::deque<TestClient> clients;
};

}  // namespace tercet::resp
