#include "base/admin_key.h"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/pem.h>

#include <memory>

#include "base/check.h"

namespace tercet {
namespace {

constexpr size_t kKeyBytes = 32;
constexpr size_t kSignatureBytes = 64;

struct Free {
  void operator()(BIO* bio) const { BIO_free(bio); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(EVP_MD_CTX* context) const { EVP_MD_CTX_free(context); }
};
using Bio = std::unique_ptr<BIO, Free>;
using Key = std::unique_ptr<EVP_PKEY, Free>;
using Context = std::unique_ptr<EVP_MD_CTX, Free>;

const unsigned char* In(std::string_view bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }
unsigned char* Out(std::string& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

// Empty if the key is null or of another kind.
std::string Half(const Key& key, decltype(EVP_PKEY_get_raw_public_key) get) {
  std::string bytes(kKeyBytes, '\0');
  size_t size = bytes.size();
  return key && EVP_PKEY_id(key.get()) == EVP_PKEY_ED25519 && get(key.get(), Out(bytes), &size) == 1 ? bytes : "";
}

Key ReadPem(std::string_view pem, decltype(PEM_read_bio_PUBKEY) read) {
  const Bio bio(BIO_new_mem_buf(In(pem), static_cast<int>(pem.size())));
  const auto no_passphrase = [](char*, int, int, void*) { return -1; };
  Key key(read(bio.get(), nullptr, no_passphrase, nullptr));
  ERR_clear_error();  // TLS would take what is left in the thread's queue for its own.
  return key;
}

std::string Drain(const Bio& bio) {
  std::string text(BIO_ctrl_pending(bio.get()), '\0');
  TERCET_CHECK(BIO_read(bio.get(), text.data(), static_cast<int>(text.size())) > 0);
  return text;
}

}  // namespace

AdminKeyFiles NewAdminKey() {
  const Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
  const Bio secret(BIO_new(BIO_s_mem()));
  const Bio open(BIO_new(BIO_s_mem()));
  TERCET_CHECK(key && PEM_write_bio_PUBKEY(open.get(), key.get()) == 1);
  TERCET_CHECK(PEM_write_bio_PrivateKey(secret.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) == 1);
  return {Drain(secret), Drain(open)};
}

Result<std::string> ParseAdminKey(std::string_view pem) {
  std::string key = Half(ReadPem(pem, PEM_read_bio_PrivateKey), EVP_PKEY_get_raw_private_key);
  if (!key.empty()) return key;
  return Fail(Code::kInvalid, "it is not a private key from 'openssl genpkey -algorithm ed25519', with no passphrase");
}

Result<std::vector<std::string>> ParseAdmins(std::string_view pem) {
  constexpr std::string_view kBegin = "-----BEGIN ";
  const Error wrong{Code::kInvalid,
                    "it must hold only public Ed25519 keys, as from 'openssl pkey -in admin.key -pubout'"};
  std::vector<std::string> admins;
  for (size_t at = pem.find(kBegin); at != std::string_view::npos;) {
    const size_t next = pem.find(kBegin, at + 1);
    const std::string_view block = pem.substr(at, next - at);
    if (!block.substr(kBegin.size()).starts_with("PUBLIC KEY")) return Fail(wrong);
    admins.push_back(Half(ReadPem(block, PEM_read_bio_PUBKEY), EVP_PKEY_get_raw_public_key));
    if (admins.back().empty()) return Fail(wrong);
    at = next;
  }
  if (admins.empty()) return Fail(wrong);
  return admins;
}

std::string SignAsAdmin(std::string_view key, std::string_view text) {
  const Key pair(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, In(key), key.size()));
  const Context context(EVP_MD_CTX_new());
  std::string signature(kSignatureBytes, '\0');
  size_t size = signature.size();
  TERCET_CHECK(pair && EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, pair.get()) == 1);
  TERCET_CHECK(EVP_DigestSign(context.get(), Out(signature), &size, In(text), text.size()) == 1);
  return Half(pair, EVP_PKEY_get_raw_public_key) + signature;
}

std::string SignerOf(std::string_view proof, std::string_view text) {
  if (proof.size() != kKeyBytes + kSignatureBytes) return "";
  const Key signer(EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, In(proof), kKeyBytes));
  const Context context(EVP_MD_CTX_new());
  const bool sound =
      signer && EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, signer.get()) == 1 &&
      EVP_DigestVerify(context.get(), In(proof) + kKeyBytes, kSignatureBytes, In(text), text.size()) == 1;
  ERR_clear_error();
  return std::string(sound ? proof.substr(0, kKeyBytes) : "");
}

}  // namespace tercet
