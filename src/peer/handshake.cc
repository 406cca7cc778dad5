#include "peer/handshake.h"

#include <fmt/core.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include "base/admin_key.h"
#include "base/codec.h"
#include "base/hmac.h"
#include "base/secrets.h"
#include "base/spelling.h"

namespace tercet::peer {

enum class Handshake::Verdict : uint64_t { kWelcome, kWrongSecret, kWrongCluster, kWrongNode, kMalformed };

struct Handshake::Proof {
  Verdict verdict = Verdict::kWelcome;  // In a refusal the rest is zero.
  Identity identity;
  Mac mac{};
};

Handshake::Handshake(const Local& local, std::optional<Dial> dial)
    : local_(local), dialler_(dial.has_value()), our_secret_(SecretsIn(local.secret).front()) {
  for (uint64_t& word : our_nonce_) word = local.runtime.Random();
  if (!dial) return;
  ours_.lane = static_cast<uint64_t>(dial->lane);
  ours_.wanted = dial->wanted;
  Greet();
}

Result<> Handshake::Advance(std::string_view& input) {
  if (step_ == Step::kGreeting) {
    if (auto taken = TakeGreeting(input); !taken) return taken;
  }
  return step_ == Step::kProof ? TakeProof(input) : Result<>();
}

Result<> Handshake::TakeGreeting(std::string_view& input) {
  if (!RawBytes(kMagic).starts_with(input.substr(0, kMagic.size()))) {
    return Fail(Code::kCorrupt,
                "it does not speak Tercet's peer protocol; check the port, and that TLS is on at both "
                "ends or at neither");
  }
  if (input.size() < sizeof(Preamble)) return {};
  their_preamble_ = LoadRaw<Preamble>(input.data());
  const VersionRange theirs = their_preamble_.versions();
  const std::optional<Version> shared = local_.versions.NewestSharedWith(theirs);
  if (!shared) {
    if (!dialler_) Greet();
    const bool older = theirs.newest < local_.versions.oldest;
    if (older) local_.on_earlier_release();
    return Fail(Code::kInvalid,
                fmt::format("it speaks {} of the peer protocol, and this program {}; {}", ToString(theirs),
                            ToString(local_.versions),
                            older ? kLeavingAnEarlierRelease : "upgrade the older one, a release at a time"));
  }
  version_ = *shared;
  if (input.size() < sizeof(Preamble) + sizeof(Nonce)) return {};
  their_nonce_ = LoadRaw<Nonce>(input.data() + sizeof(Preamble));
  input.remove_prefix(sizeof(Preamble) + sizeof(Nonce));
  if (dialler_) {
    Prove();
  } else {
    Greet();
  }
  step_ = Step::kProof;
  return {};
}

Result<> Handshake::TakeProof(std::string_view& input) {
  static_assert(std::has_unique_object_representations_v<Proof>);
  if (input.size() < sizeof(Proof)) return {};
  const auto proof = LoadRaw<Proof>(input.data());
  input.remove_prefix(sizeof(Proof));
  const Verdict verdict = proof.verdict == Verdict::kWelcome ? Judge(proof) : proof.verdict;
  if (verdict == Verdict::kWelcome) {
    theirs_ = proof.identity;
    if (!dialler_) {
      ours_.lane = theirs_.lane;
      our_secret_ = their_secret_;
      Prove();
    }
    step_ = Step::kFinished;
    return {};
  }
  if (!dialler_) output_ += RawBytes(Proof{.verdict = verdict});
  switch (verdict) {
    case Verdict::kWrongSecret:
      return Fail(Code::kInvalid, "the secrets differ; give every process of the cluster the same --secret-file");
    case Verdict::kWrongCluster:
      return Fail(Code::kInvalid, "the two belong to different clusters; check --control and the data folder");
    case Verdict::kWrongNode:
      return Fail(Code::kInvalid, "another node than the one dialled now has that address");
    default:
      return Fail(Code::kCorrupt, "malformed handshake");
  }
}

void Handshake::Greet() {
  output_ += RawBytes(Preamble::Of(local_.versions));
  output_ += RawBytes(our_nonce_);
}

void Handshake::Prove() {
  ours_.process = local_.self;
  ours_.cluster = local_.cluster;
  output_ += RawBytes(Proof{.identity = ours_, .mac = Sign(dialler_, ours_, our_secret_)});
}

std::optional<std::string> Handshake::ProveAgain() {
  const std::string secret = SecretsIn(local_.secret).front();
  if (std::exchange(our_secret_, secret) == secret) return std::nullopt;
  return std::string(RawBytes(Sign(dialler_, ours_, secret)));
}

std::optional<std::string> Handshake::ProveAdmin() const {
  if (!dialler_ || local_.admin_key.empty()) return std::nullopt;
  return SignAsAdmin(local_.admin_key, local_.desk + Transcript(dialler_, ours_));
}

void Handshake::TakeNewProof(std::string_view proof) {
  if (!Verify(theirs_, proof) && admin_.empty()) admin_ = SignerOf(proof, local_.desk + Transcript(!dialler_, theirs_));
}

bool Handshake::Stands() const {
  return std::ranges::any_of(SecretsIn(local_.secret),
                             [this](const std::string& secret) { return Tidy(secret) == Tidy(their_secret_); });
}

bool Handshake::Verify(const Identity& other, std::string_view mac) {
  const std::vector<std::string> secrets = SecretsIn(local_.secret);
  const auto proved = std::ranges::find_if(secrets, [&](const std::string& secret) {
    return mac.size() == sizeof(Mac) &&
           CRYPTO_memcmp(Sign(!dialler_, other, secret).data(), mac.data(), mac.size()) == 0;
  });
  if (proved != secrets.end()) their_secret_ = *proved;
  return proved != secrets.end();
}

Handshake::Verdict Handshake::Judge(const Proof& proof) {
  const Identity& other = proof.identity;
  if (!Verify(other, RawBytes(proof.mac))) return Verdict::kWrongSecret;
  if (other.lane > static_cast<uint64_t>(Lane::kBulk)) return Verdict::kMalformed;
  if (!local_.SameCluster(other.cluster)) return Verdict::kWrongCluster;
  const NodeId wanted = dialler_ ? ours_.wanted : other.wanted;
  const NodeId reached = dialler_ ? other.process.node : local_.self.node;
  return wanted == NodeId{} || wanted == reached ? Verdict::kWelcome : Verdict::kWrongNode;
}

std::string Handshake::Transcript(bool by_dialler, const Identity& identity) const {
  const Preamble our_preamble = Preamble::Of(local_.versions);
  std::string text(RawBytes(dialler_ ? our_preamble : their_preamble_));
  text += RawBytes(dialler_ ? their_preamble_ : our_preamble);
  text += by_dialler ? 'D' : 'A';
  text += RawBytes(dialler_ ? our_nonce_ : their_nonce_);
  text += RawBytes(dialler_ ? their_nonce_ : our_nonce_);
  text += RawBytes(identity);
  return text;
}

Handshake::Mac Handshake::Sign(bool by_dialler, const Identity& identity, const std::string& secret) const {
  const std::string text = Transcript(by_dialler, identity);
  Mac mac{};
  std::ranges::copy(Hmac(Tidy(secret), text), mac.begin());
  return mac;
}

}  // namespace tercet::peer
