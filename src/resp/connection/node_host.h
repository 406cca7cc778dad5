#pragma once

#include "resp/commands/keyless.h"
#include "resp/connection/context.h"

namespace tercet::resp {

// A write node or a backup, as the commands with no key see it.
class NodeHost final : public Host {
 public:
  explicit NodeHost(Context& context, InfoSections sections = {}) : context_(context), sections_(std::move(sections)) {}

  // Runs one of them, and checks any password in it.
  Reply Run(const Command& command, Args args, Client& client) const;
  Verdict Check(const Credential& credential) const;

  Runtime& runtime() const override { return context_.runtime; }
  bool is_primary() const override { return context_.options.role == Role::kWrite; }
  SharedPermit initial_permit() const override { return context_.permits.For({}); }
  const auth::Users* users() const override { return &context_.permits.users(); }
  Activity& activity() const override { return context_.activity; }
  Figures figures() const override;
  InfoSections own_sections() const override { return sections_; }
  void DescribeCluster(Args args, Reply& reply) const override;

 private:
  Context& context_;
  InfoSections sections_;
};

// Has the node count its keys, if this INFO calls for that. Returns a job if it must also wait for the estimate.
std::shared_ptr<Job> SurveyKeysFor(Args info, Client& client, Context& context);

}  // namespace tercet::resp
