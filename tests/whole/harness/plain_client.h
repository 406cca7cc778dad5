#pragma once

#include <deque>
#include <memory>
#include <string>

#include "tools/probe/reply.h"
#include "whole/harness/gateway_host.h"

namespace tercet::whole {

// One connection to a gateway or a node, as a client makes that knows nothing of clusters. It has no timeout, and
// records nothing.
class PlainClient final : StreamHandler {
 public:
  PlainClient(Cluster& cluster, GatewayHost& gateway) : PlainClient(cluster, gateway.runtime(), gateway.address()) {}
  PlainClient(Cluster& cluster, Runtime& from, const Address& to)
      : world_(cluster.world()), stream_(from.network().Connect(to)) {
    stream_->SetHandler(this);
  }

  Stream& stream() { return *stream_; }
  bool closed() const { return stream_ == nullptr; }
  void Close() { stream_.reset(); }
  size_t replies_waiting() const { return replies_.size(); }

  void Send(const probe::Command& command) { stream_->Write(probe::EncodeCommand(command)); }
  // Waits for the next reply, and gives it as Reply::ToString does.
  std::string Next(Duration limit = 60s) {
    if (!world_.RunUntil([this] { return !replies_.empty() || closed(); }, limit)) return "(no reply)";
    if (replies_.empty()) return "(closed)";
    std::string reply = std::move(replies_.front());
    replies_.pop_front();
    return reply;
  }
  std::string Call(const probe::Command& command) {
    Send(command);
    return Next();
  }

 private:
  size_t OnInput(const Bytes& input) override {
    std::string_view rest = input.view();
    while (const Result<probe::Reply> reply = probe::ParseReply(rest)) replies_.push_back(reply->ToString());
    return input.size() - rest.size();
  }
  void OnClosed(const Error& /*why*/) override { Close(); }

  sim::World& world_;
  std::unique_ptr<Stream> stream_;
  std::deque<std::string> replies_;
};

}  // namespace tercet::whole
