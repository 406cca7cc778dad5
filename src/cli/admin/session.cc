#include "cli/admin/session.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "base/text.h"

namespace tercet::cli {

void PrintLine(const std::string& text) {
  fmt::print("{}\n", Printable(text));
  std::ignore = std::fflush(stdout);
}

void PrintLines(const std::string& text) {
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) PrintLine(line);
}

Result<std::unique_ptr<PosixRuntime>> RuntimeFor(const ClusterAccess& cluster) {
  return PosixRuntime::Create({.source_host = cluster.source_host, .log_from = Severity::kError, .tls = cluster.tls});
}

Result<AdminSession> AdminSession::Open(const ClusterAccess& cluster) {
  if (cluster.controllers.empty()) {
    return Fail(Code::kUsage, "say which cluster: --control HOST:PORT, or --dir DIR for a local one");
  }
  return RuntimeFor(cluster).map([&](std::unique_ptr<PosixRuntime> runtime) {
    AdminSession session;
    session.runtime_ = std::move(runtime);
    session.client_ = std::make_unique<AdminClient>(*session.runtime_, cluster.controllers, cluster.secret);
    session.client_->SetAdminKey(cluster.admin_key);
    return session;
  });
}

Result<nlohmann::ordered_json> AdminSession::Status(bool as_order) {
  const auto text = Await<std::string>([&](auto done) { client_->Status(done, as_order); });
  if (!text) return Fail(text.error());
  auto status = nlohmann::ordered_json::parse(*text, nullptr, false);
  if (!status.is_object()) return Fail(Code::kCorrupt, "the controller's status is not a JSON object");
  return status;
}

Result<AdminClient::Salvaged> AdminSession::Salvage(control::SalvageOptions options,
                                                    Callback<const std::string&> waiting) {
  return Await<AdminClient::Salvaged>([&](auto done) { client_->SalvageAndCheck(options, done, std::move(waiting)); });
}

Result<Build> AdminSession::BuildOf(const Address& controller) {
  return Await<Build>([&](auto done) { client_->BuildOf(controller, done); });
}

Result<VerifyProgress> AdminSession::Verify(const Address& node, uint64_t id) {
  return Await<VerifyProgress>([&](auto done) { client_->Verify(node, id, done); });
}

Result<std::string> AdminSession::Create(uint32_t nodes) {
  return Await<std::string>([&](auto done) { client_->Create(nodes, done); });
}

}  // namespace tercet::cli
