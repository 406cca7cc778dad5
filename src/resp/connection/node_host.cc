#include "resp/connection/node_host.h"

#include <fmt/core.h>

#include "resp/commands/job.h"

namespace tercet::resp {
namespace {

class InfoJob final : public Job {
 public:
  InfoJob(Args args, Client& client, Context& context) : Job(client.protocol), client_(client), context_(context) {
    kind = Kind::kBarrier;
    words_.Append(args);
  }

  std::optional<ShardId> shard() const override { return 0; }  // It needs this node's shards, and no others.
  size_t request_bytes() const override { return sizeof(InfoJob) + words_.bytes(); }

  bool Await(AnswerCallback& done) override {
    context_.key_survey.Refresh();
    context_.key_survey.Await([done = std::move(done)]() mutable { done(Answer()); });
    return true;
  }

  Outcome Run(std::span<const Row> /*rows*/, std::vector<Mutation>& /*changes*/) override {
    std::vector<std::string_view> args;
    for (const std::string_view word : words_) args.push_back(word);
    reply = NodeHost(context_, context_.key_survey.Estimate().Sections()).Run(*FindCommand(args[0]), args, client_);
    return Outcome::kDone;
  }

 private:
  Strings words_;
  Client& client_;
  Context& context_;
};

}  // namespace

std::shared_ptr<Job> SurveyKeysFor(Args info, Client& client, Context& context) {
  if (!context.topology.RequireMap()) return nullptr;
  if (NamesSection(info, "recount")) context.key_survey.Refresh();
  const bool waits = WantsEverySection(info) || NamesSection(info, "keycount") || NamesSection(info, "keyspace");
  return waits ? std::make_shared<InfoJob>(info, client, context) : nullptr;
}

Reply NodeHost::Run(const Command& command, Args args, Client& client) const {
  const std::optional<Credential> login = LoginIn(command, args);
  return RunKeyless(command, args, client, *this, login ? Check(*login) : Verdict());
}

Verdict NodeHost::Check(const Credential& credential) const {
  return context_.permits.Judge(credential, context_.runtime);
}

Figures NodeHost::figures() const {
  return {context_.started, context_.connections, context_.connections_received, context_.commands_received,
          fmt::format("request_bytes:{}\r\nreply_bytes:{}\r\n", context_.request_bytes, context_.reply_bytes)};
}

void NodeHost::DescribeCluster(Args args, Reply& reply) const { context_.topology.Describe(args, reply); }

}  // namespace tercet::resp
