#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "peer/local.h"
#include "peer/peers.h"

namespace tercet::peer {

// The first byte starts no Redis command, HTTP request or TLS record.
inline constexpr std::array<char, 8> kMagic = {'\xf7', 'T', 'E', 'R', 'C', 'E', 'T', '\n'};

// Every release starts a link with these bytes.
struct Preamble {
  std::array<char, kMagic.size()> magic = kMagic;
  Version newest = 0;
  Version older = 0;  // How many of the versions before that it speaks too.

  static Preamble Of(const VersionRange& range) {
    return {.newest = range.newest, .older = static_cast<Version>(range.newest - range.oldest)};
  }
  VersionRange versions() const { return {static_cast<Version>(newest - older), newest}; }
};

// Who one end of a link is, and what the link is for.
struct Identity {
  Process process;
  uint64_t cluster = 0;
  uint64_t lane = 0;
  NodeId wanted{};  // The node that the dialler means to reach. Zero: whoever listens.
};

// Mutual proof of the secret, with no I/O of its own.
//
//   dialler:  greeting           proof
//   acceptor:          greeting        proof or refusal
//
// A proof is an HMAC of both greetings, the sender's side and its identity, so it can't be replayed or reflected. The
// acceptor proves last, so that a stranger who dials gets nothing to guess the secret from. It uses the same secret as
// the dialler, who may know no other.
class Handshake {
 public:
  struct Dial {
    NodeId wanted{};
    Lane lane = Lane::kLive;
  };

  // `dial` is empty on the accepting side.
  Handshake(const Local& local, std::optional<Dial> dial);

  // Consumes whole steps from the front of `input`. Whatever the outcome, send TakeOutput() afterwards.
  Result<> Advance(std::string_view& input);
  std::string TakeOutput() { return std::exchange(output_, {}); }

  bool finished() const { return step_ == Step::kFinished; }
  // These require finished().
  Version version() const { return version_; }  // The newest that both ends speak.
  const Identity& ours() const { return ours_; }
  const Identity& theirs() const { return theirs_; }

  // These do too. They let a link outlive a change of the secret, but only if both ends know the new one.

  // The body of a kProof, if this end has yet to prove the secret that it signs with.
  std::optional<std::string> ProveAgain();
  // One for a secret that this end does not accept changes nothing.
  void TakeNewProof(std::string_view proof);
  // Whether this end still accepts the secret that the other proved last.
  bool Stands() const;

  // The body of a kProof, if this end has dialled and has an admin key.
  std::optional<std::string> ProveAdmin() const;
  // The public half of the admin key that the other end has proved, if any.
  const std::string& admin() const { return admin_; }

 private:
  enum class Step : uint8_t { kGreeting, kProof, kFinished };
  enum class Verdict : uint64_t;
  using Nonce = std::array<uint64_t, 4>;
  using Mac = std::array<unsigned char, 32>;
  struct Proof;

  Result<> TakeGreeting(std::string_view& input);
  Result<> TakeProof(std::string_view& input);
  void Greet();
  void Prove();
  // Notes the secret that the MAC proves, if any.
  bool Verify(const Identity& other, std::string_view mac);
  Verdict Judge(const Proof& proof);
  std::string Transcript(bool by_dialler, const Identity& identity) const;
  Mac Sign(bool by_dialler, const Identity& identity, const std::string& secret) const;

  const Local& local_;
  bool dialler_;
  std::string our_secret_;
  std::string their_secret_;
  std::string admin_;
  Step step_ = Step::kGreeting;
  Version version_ = 0;
  Preamble their_preamble_;
  Nonce our_nonce_{};
  Nonce their_nonce_{};
  Identity ours_;
  Identity theirs_;
  std::string output_;
};

}  // namespace tercet::peer
