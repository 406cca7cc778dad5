#pragma once

#include "base/base64.h"
#include "whole/harness/gateway_script.h"

namespace tercet::whole {

// Every process reads a secret file and a users file of its own, and no request comes over loopback.
class Keyrings : public GatewayScript {
 protected:
  explicit Keyrings(const Shape& shape = {}) : GatewayScript(shape) {}

  void SetUp() override {
    GatewayScript::SetUp();
    for (const std::string& name : Processes()) {
      users[name] = "user app on >old ~* +@all";
      secrets[name] = kSecret;
      const auth::Sources sources{.secret = [this, name] { return secrets[name]; },
                                  .users = [this, name] { return users[name]; },
                                  .is_local = [](const Address&) { return false; }};
      cluster.programs[name] = {
          [sources](Runtime& runtime, NodeOptions options) {
            options.secret = *sources.secret();
            options.sources = sources;
            return Node::Start(runtime, std::move(options));
          },
          [sources](Runtime& runtime, std::unique_ptr<Registry> registry, ControllerOptions options) {
            options.secret = *sources.secret();
            options.sources = sources;
            return Controller::Start(runtime, std::move(registry), std::move(options));
          }};
      Start(name);
    }
    ASSERT_TRUE(Succeeded(cluster.AwaitHealthy()));
    ASSERT_EQ(app.Call({"AUTH", "app", "old"}), "OK");
  }

  std::vector<std::string> Processes() const {
    std::vector<std::string> names = cluster.Nodes();
    names.insert(names.end(), cluster.controllers().begin(), cluster.controllers().end());
    return names;
  }

  // Replaces one file after the other, and calls `meanwhile` after each.
  void Spread(
      std::map<std::string, std::string>& files, const std::string& text,
      const std::function<void(const std::string&)>& meanwhile = [](auto&) {}) {
    for (auto& [name, file] : files) {
      file = text;
      world.RunFor(1500ms);
      meanwhile(name);
    }
    world.RunFor(2s);
  }

  void ExpectService(PlainClient& from) {
    ++rounds;
    for (ShardId shard = 0; shard < cluster.shape().shards; ++shard)
      EXPECT_EQ(from.Call({"INCR", cluster.TagIn(shard)}), ":" + std::to_string(rounds));
  }

  std::vector<std::string> Troubles() {
    std::vector<std::string> texts;
    const nlohmann::json status = cluster.Status().value();
    for (const auto& trouble : status.at("troubles")) texts.push_back(trouble.at("text"));
    return texts;
  }

  // All that comes back within a second.
  std::string Exchange(const std::string& name, const std::string& request) {
    struct Listener : StreamHandler {
      size_t OnInput(const Bytes& input) override {
        heard += input.view();
        return input.size();
      }
      void OnClosed(const Error& /*why*/) override {}
      std::string heard;
    } listener;
    const auto stream = gateway.runtime().network().Connect(cluster.AddressOf(name));
    stream->SetHandler(&listener);
    stream->Write(request);
    world.RunFor(1s);
    return listener.heard;
  }

  std::string HttpStatus(const std::string& name, const std::string& path, const std::string& login = "") {
    const std::string header = login.empty() ? "" : "Authorization: Basic " + ToBase64(login) + "\r\n";
    return Exchange(name, "GET " + path + " HTTP/1.1\r\n" + header + "\r\n").substr(9, 3);
  }

  std::map<std::string, std::string> users;
  std::map<std::string, std::string> secrets;
  int rounds = 0;
};

}  // namespace tercet::whole
