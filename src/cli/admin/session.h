#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>

#include "auth/keyring.h"
#include "control/admin/admin_client.h"
#include "posix/posix_runtime.h"

namespace tercet::cli {

struct ClusterAccess {
  std::vector<Address> controllers;
  std::string secret;
  std::string admin_key;  // Empty if the operator has none.
  auth::Sources sources;  // For a command that outlasts a change of the secret.
  std::optional<TlsOptions> tls;
  std::string source_host;  // Empty: the kernel chooses.
};

Result<std::unique_ptr<PosixRuntime>> RuntimeFor(const ClusterAccess& cluster);

// Prints a controller's words at once, with nothing that a terminal would act on.
void PrintLine(const std::string& text);
void PrintLines(const std::string& text);

// AdminClient's requests, as blocking calls.
class AdminSession {
 public:
  static Result<AdminSession> Open(const ClusterAccess& cluster);

  // For a request whose repeats must be told from a second one. Never zero.
  uint64_t NewId() { return runtime_->Random() | 1; }
  Result<nlohmann::ordered_json> Status(bool as_order = false);
  Result<AdminClient::Salvaged> Salvage(control::SalvageOptions options, Callback<const std::string&> waiting);
  Result<std::string> Create(uint32_t nodes);
  Result<Build> BuildOf(const Address& controller);
  Result<VerifyProgress> Verify(const Address& node, uint64_t id);
  template <class Request>
  Result<std::string> Insist(const Request& request) {
    return Await<std::string>([&](auto done) { client_->Insist(request, done); });
  }
  // Prints the progress of a long operation until it has finished, and returns the last reply's text.
  template <class Request>
  Result<std::string> Follow(const Request& request) {
    return Await<std::string>([&](auto done) { client_->Follow(request, PrintLine, done); });
  }

 private:
  AdminSession() = default;

  template <class T, class Ask>
  Result<T> Await(Ask ask);

  std::unique_ptr<PosixRuntime> runtime_;
  std::unique_ptr<AdminClient> client_;
};

template <class T, class Ask>
Result<T> AdminSession::Await(Ask ask) {
  std::optional<Result<T>> answer;
  runtime_->Post([&] {
    ask([&](Result<T> result) {
      answer = std::move(result);
      runtime_->Stop();
    });
  });
  return runtime_->Run().and_then([&] { return std::move(*answer); });
}

}  // namespace tercet::cli
