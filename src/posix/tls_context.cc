#include "posix/tls_context.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <sstream>

#include "base/hash.h"

namespace tercet::posix {
namespace {

constexpr Duration kLookEvery = 1s;

using Context = std::shared_ptr<SSL_CTX>;

// By content, as tools that renew certificates variously rewrite files, rename them or swap links to their folder.
uint64_t Fingerprint(const TlsOptions& options) {
  uint64_t hash = 0;
  for (const std::string* path : {&options.cert_file, &options.key_file, &options.ca_file}) {
    std::ostringstream content;
    content << std::ifstream(*path).rdbuf();
    hash = Hash(content.view(), hash);
  }
  return hash;
}

auto BadFile(std::string_view what, const std::string& path, std::string_view cure) {
  return Fail(Code::kInvalid, fmt::format("can't use the TLS {} {}: {}; {}", what, path, TakeTlsError(), cure));
}

Result<> LoadIdentity(SSL_CTX* context, const TlsOptions& options) {
  if (options.cert_file.empty() && options.key_file.empty()) return {};
  if (options.cert_file.empty() || options.key_file.empty()) {
    return Fail(Code::kUsage, "a TLS certificate and its key go together; give both files");
  }
  if (SSL_CTX_use_certificate_chain_file(context, options.cert_file.c_str()) != 1) {
    return BadFile("certificate", options.cert_file, "give a PEM file with the certificate first and then its chain");
  }
  if (X509_cmp_current_time(X509_get0_notAfter(SSL_CTX_get0_certificate(context))) < 0) {
    return Fail(Code::kInvalid, fmt::format("the TLS certificate {} has expired; renew it", options.cert_file));
  }
  // Otherwise OpenSSL would ask the terminal for a passphrase.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });
  if (SSL_CTX_use_PrivateKey_file(context, options.key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return BadFile("key", options.key_file, "give the certificate's own key, as PEM with no passphrase");
  }
  return {};
}

Result<Context> Load(const TlsOptions& options) {
  ERR_clear_error();
  Context context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  if (!context) return Fail(Code::kIo, "can't start TLS: " + TakeTlsError());
  SSL_CTX* raw = context.get();
  SSL_CTX_set_min_proto_version(raw, TLS1_2_VERSION);
  // Every protocol above has lengths of its own, so a connection that is cut short passes for nothing else.
  SSL_CTX_set_options(raw, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET | SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_session_cache_mode(raw, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(raw, 0);
  SSL_CTX_set_mode(raw, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(raw, 1);
  if (auto loaded = LoadIdentity(raw, options); !loaded) return Fail(loaded.error());
  if (options.ca_file.empty()) {
    if (options.require_client_cert) {
      return Fail(Code::kUsage, "client certificates need a TLS CA file, or any public certificate would pass");
    }
    SSL_CTX_set_default_verify_paths(raw);
  } else if (SSL_CTX_load_verify_file(raw, options.ca_file.c_str()) != 1) {
    return BadFile("CA file", options.ca_file, "give a PEM file of certificates");
  }
  return context;
}

struct Validity {
  int64_t from = 0;
  std::optional<int64_t> until;  // Empty without a certificate.
};

int64_t UnixSeconds(const ASN1_TIME* time) {
  tm parts{};
  ASN1_TIME_to_tm(time, &parts);
  return timegm(&parts);
}

// When all of the chain is valid, as far as it leads toward a trusted authority.
Validity ValidityOf(SSL_CTX* context) {
  Validity validity;
  X509* certificate = SSL_CTX_get0_certificate(context);
  STACK_OF(X509)* intermediates = nullptr;
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> search(X509_STORE_CTX_new(),
                                                                               X509_STORE_CTX_free);
  if (certificate == nullptr || SSL_CTX_get0_chain_certs(context, &intermediates) != 1 ||
      X509_STORE_CTX_init(search.get(), SSL_CTX_get_cert_store(context), certificate, intermediates) != 1) {
    return validity;
  }
  X509_verify_cert(search.get());
  ERR_clear_error();
  STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(search.get());
  for (int i = 0; i < sk_X509_num(chain); ++i) {
    const X509* link = sk_X509_value(chain, i);
    validity.from = std::max(validity.from, UnixSeconds(X509_get0_notBefore(link)));
    validity.until = std::min(validity.until.value_or(INT64_MAX), UnixSeconds(X509_get0_notAfter(link)));
  }
  return validity;
}

}  // namespace

std::string TakeTlsError() {
  const auto error = ERR_peek_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "unknown error";
}

Result<std::unique_ptr<TlsContext>> TlsContext::Create(Runtime& runtime, WorkerPool& helper, TlsOptions options) {
  std::unique_ptr<TlsContext> tls(new TlsContext(runtime, helper, std::move(options)));
  tls->fingerprint_ = Fingerprint(tls->options_);
  auto context = Load(tls->options_);
  if (!context) return Fail(context.error());
  tls->context_ = std::move(*context);
  tls->expiry_ = ValidityOf(tls->get()).until;
  return tls;
}

TlsContext::TlsContext(Runtime& runtime, WorkerPool& helper, TlsOptions options)
    : runtime_(runtime),
      helper_(helper),
      options_(std::move(options)),
      ticker_(runtime, kLookEvery, [this] { LookForChange(); }) {}

void TlsContext::LookForChange() {
  if (std::exchange(looking_, true)) return;
  struct Look {
    uint64_t fingerprint = 0;
    Result<Context> context;  // Null if nothing changed.
    Validity validity;
    bool premature = false;
  };
  auto look = std::make_shared<Look>();
  helper_.Run(
      [look, options = options_, known = fingerprint_, retry = premature_] {
        look->fingerprint = Fingerprint(options);
        if (look->fingerprint == known && !retry) return;
        look->context = Load(options);
        if (look->context) look->validity = ValidityOf(look->context->get());
        if (look->validity.until && *look->validity.until < std::time(nullptr)) {
          look->context = Fail(Code::kInvalid,
                               fmt::format("an authority of the TLS certificate {} has expired", options.cert_file));
        }
        look->premature = look->validity.from > std::time(nullptr);
        if (look->premature) {
          look->context =
              Fail(Code::kInvalid,
                   fmt::format("the TLS certificate {} is not valid for another {} s, and is used from then on",
                               options.cert_file, look->validity.from - std::time(nullptr)));
        }
      },
      life_.Bind([this, look] {
        looking_ = false;
        const bool changed = std::exchange(fingerprint_, look->fingerprint) != look->fingerprint;
        premature_ = look->premature;
        if (premature_ && !changed) return;
        if (!look->context) {
          runtime_.Count("tls.reload_failed");
          runtime_.Log(Severity::kWarning, "keeping the old TLS files: " + look->context.error().message);
        } else if (*look->context) {
          context_ = *look->context;
          expiry_ = look->validity.until;
          runtime_.Count("tls.reloaded");
          runtime_.Log(Severity::kInfo, "loaded the changed TLS files");
        }
      }));
}

}  // namespace tercet::posix
