#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <string>

#include "posix/tls_options.h"
#include "posix/worker_pool.h"
#include "runtime/schedule.h"

namespace tercet::posix {

// Certificates and trust, kept current with their files. Files that don't load leave the last good ones in use, and
// so does a certificate until it becomes valid.
class TlsContext {
 public:
  static Result<std::unique_ptr<TlsContext>> Create(Runtime& runtime, WorkerPool& helper, TlsOptions options);

  SSL_CTX* get() const { return context_.get(); }
  // Of the certificate in use, with its chain and its authority, in seconds since 1970.
  std::optional<int64_t> expiry() const { return expiry_; }
  const TlsOptions& options() const { return options_; }

 private:
  TlsContext(Runtime& runtime, WorkerPool& helper, TlsOptions options);

  void LookForChange();

  Runtime& runtime_;
  WorkerPool& helper_;
  const TlsOptions options_;
  std::shared_ptr<SSL_CTX> context_;
  std::optional<int64_t> expiry_;
  uint64_t fingerprint_ = 0;  // Of the files as last tried.
  bool premature_ = false;    // They were not valid yet, and so are tried again.
  bool looking_ = false;
  Ticker ticker_;
  Lifetime life_;
};

// The first cause on this thread's OpenSSL error queue, which it clears.
std::string TakeTlsError();

}  // namespace tercet::posix
