#pragma once

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "posix/fixture.h"

namespace tercet::posix {

// A certificate authority made for one test.
class Authority {
 public:
  explicit Authority(Duration valid_for = 1h)
      : certificate_(Sign(key_.get(), "authority", NID_basic_constraints, "critical,CA:TRUE", valid_for)) {
    PEM_write_bio_X509(Output(folder_ / "ca.pem").get(), certificate_.get());
  }

  TlsOptions Trust() const { return {.ca_file = folder_ / "ca.pem"}; }

  // `hosts` is a list such as "IP:127.0.0.1,DNS:localhost".
  TlsOptions Issue(const std::string& hosts = "IP:127.0.0.1,DNS:localhost", Duration valid_for = 1h,
                   Duration valid_in = -24h) {
    const std::string name = "leaf" + std::to_string(serial_);
    TlsOptions files{folder_ / (name + ".pem"), folder_ / (name + ".key"), Trust().ca_file};
    const Key key = NewKey();
    PEM_write_bio_X509(Output(files.cert_file).get(),
                       Sign(key.get(), name, NID_subject_alt_name, hosts, valid_for, valid_in).get());
    PEM_write_bio_PrivateKey(Output(files.key_file).get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
    return files;
  }

 private:
  using Key = std::shared_ptr<EVP_PKEY>;
  using Certificate = std::shared_ptr<X509>;

  static Key NewKey() { return {EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free}; }
  static std::shared_ptr<BIO> Output(const std::string& path) { return {BIO_new_file(path.c_str(), "w"), BIO_free}; }

  static void SetName(X509_NAME* name, const std::string& text) {
    X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const uint8_t*>(text.c_str()), -1, -1, 0);
  }

  Certificate Sign(EVP_PKEY* key, const std::string& name, int extension_id, const std::string& value, Duration valid,
                   Duration valid_in = -24h) {
    Certificate certificate(X509_new(), X509_free);
    X509* raw = certificate.get();
    X509_set_version(raw, X509_VERSION_3);
    ASN1_INTEGER_set(X509_get_serialNumber(raw), ++serial_);
    X509_gmtime_adj(X509_getm_notBefore(raw), valid_in / 1s);
    X509_gmtime_adj(X509_getm_notAfter(raw), valid / 1s);
    SetName(X509_get_subject_name(raw), name);
    SetName(X509_get_issuer_name(raw), "authority");
    X509_set_pubkey(raw, key);
    X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, nullptr, extension_id, value.c_str());
    X509_add_ext(raw, extension, -1);
    X509_EXTENSION_free(extension);
    EXPECT_GT(X509_sign(raw, key_.get(), EVP_sha256()), 0);
    return certificate;
  }

  TempFolder folder_;
  int serial_ = 0;
  Key key_ = NewKey();
  Certificate certificate_;
};

}  // namespace tercet::posix
