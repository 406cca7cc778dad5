#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "auth/rights.h"
#include "resp/commands/command.h"
#include "store/query.h"

namespace tercet::resp {

// Why a user may not do something.
struct Denial {
  enum class Reason : uint8_t { kCommand, kKey, kAuth };

  Reason reason{};
  std::string object;  // The command's name, or the key.
  std::string error;
};

// A user's rights, ready to judge commands. It never changes, and the user's connections share it.
class Permit {
 public:
  explicit Permit(auth::Rights rights);

  const std::string& user() const { return rights_.user; }
  const auth::Rights& rights() const { return rights_; }
  // If so, Check would deny nothing.
  bool unrestricted() const { return unrestricted_; }
  // Requires: the arity is right. Adds the steps of matching keys to `steps`, and denies a command that takes them too
  // far.
  std::optional<Denial> Check(const Command& command, Args args, bool in_transaction, uint64_t& steps) const;
  Denial Lacking(const auth::Privilege& privilege) const;
  // Whatever shows other clients' keys to this user must ask first.
  bool MayRead(std::string_view key) const {
    uint64_t steps = 0;
    return Covers(key, {.read = true}, steps);
  }
  bool MayReadAll() const { return Covers(KeyRange(), {.read = true}); }
  bool MayReadKeysOf(const Command& command, Args args) const;
  // If so, it allows all that `other` does.
  bool Includes(const Permit& other) const;

 private:
  struct Use {
    bool read = false;
    bool write = false;

    bool Includes(Use other) const { return (read || !other.read) && (write || !other.write); }
  };
  struct Pattern {
    Use use;
    std::string glob;
    std::optional<KeyRange> range;  // If it is a literal prefix and a star.
  };

  bool Covers(std::string_view key, Use use, uint64_t& steps) const;
  bool Covers(const KeyRange& range, Use use) const;

  bool unrestricted_ = false;
  auth::Rights rights_;
  std::vector<bool> allowed_;  // By place in AllPrivileges.
  std::vector<Pattern> patterns_;
};

// Null: there is no login, or it was refused.
using SharedPermit = std::shared_ptr<const Permit>;

}  // namespace tercet::resp
