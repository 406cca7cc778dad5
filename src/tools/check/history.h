#pragma once

// What clients sent and got back. tests/README.md describes the file format.

#include <cstdint>
#include <fstream>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace tercet::check {

enum class Kind : uint8_t {
  kRead,          // GET or MGET: `keys`, and `found`.
  kScan,          // PREFIX or RANGE: `range`, and the reply's pairs in `keys` and `found`.
  kWrite,         // SET, MSET, DEL or a MULTI of them: `keys` and `values`, and DEL's count in `number`.
  kSetIfAbsent,   // SET NX. Each conditional write has one key and one value, and `applied`.
  kSetIfPresent,  // SET XX.
  kSetIfEqual,    // SET IFEQ `expected`.
  kSetIfNewer,    // SET IFNEWER `version`, or DELIFNEWER if the value is empty.
  kIncrement,     // INCR and its relatives: one key, `amount`, and the reply in `number`.
  kReadVersion,   // GETVERSION: one key, and the reply in `found`.
  kDeleteRange,   // DELPREFIX or DELRANGE with no LIMIT: `range`, and the reply in `number`.
};

enum class Outcome : uint8_t {
  kOk,
  kRefused,    // Any error but -UNCERTAIN, or an EXEC that aborted.
  kUncertain,  // -UNCERTAIN, or no reply.
};

enum class Source : uint8_t {
  kOwner,
  kBackup,  // After READONLY.
  kLocal,   // After READONLY LOCAL.
};

// Empty: the key is absent, or is deleted.
using Value = std::optional<std::string>;

// The keys in [from, to). An empty `to` is no bound. A prefix or an AFTER is recorded as the bounds that it implies.
struct Range {
  std::string from;
  std::string to;
  uint64_t limit = 0;  // 0 is none.
  bool reverse = false;

  // Everything that starts with `prefix`.
  static Range Prefix(std::string prefix);

  friend bool operator==(const Range&, const Range&) = default;
};

// One request, sent once: a request that is sent again, as after -MOVED, is two operations.
struct Operation {
  Kind kind = Kind::kRead;
  Outcome outcome = Outcome::kOk;
  Source source = Source::kOwner;
  bool through_gateway = false;
  // Names one TCP connection within one history file. 0: unknown, so that no order among requests is checked.
  uint64_t connection = 0;
  uint64_t sequence = 0;  // Rises with each request sent on the connection.
  // Nanoseconds on a clock that all the recorders share: read before the request left, and after the reply came.
  int64_t start_ns = 0;
  int64_t end_ns = 0;
  int64_t local_since_ns = 0;         // With Source::kLocal: read before READONLY LOCAL left.
  std::optional<int64_t> watched_ns;  // For a MULTI whose keys were watched: read after the reply to WATCH came.

  std::vector<std::string> keys;
  std::vector<Value> values;
  Range range;
  std::string expected;
  uint64_t version = 0;
  int64_t amount = 0;
  int64_t ttl_ms = 0;  // Unless zero, the value that it writes expires after this long. No other write has that value.

  std::vector<Value> found;  // One for each key. For a write: what SET's GET option returned, if it was given.
  bool applied = false;
  std::optional<int64_t> number;
  std::string error;  // The error's first word, such as MOVED.

  bool is_read() const { return kind == Kind::kRead || kind == Kind::kScan || kind == Kind::kReadVersion; }

  friend bool operator==(const Operation&, const Operation&) = default;
};

// A history starts with all its keys absent, and holds every write to them.
using History = std::vector<Operation>;

// A value of up to 48 bytes as it is, and a longer one as its start and its hash. History files hold values so.
std::string Abbreviate(std::string_view value);

// One line of a history file, without the line end.
std::string FormatOperation(const Operation& operation);
Result<Operation> ParseOperation(std::string_view line);

// Merges the files, and keeps their connections apart.
Result<History> ReadHistory(const std::vector<std::string>& paths);

// Writes a history file. Thread-safe. Operations may be recorded in any order.
class Recorder {
 public:
  // Replaces the file if it exists.
  static Result<std::unique_ptr<Recorder>> Create(const std::string& path);

  void Record(const Operation& operation);
  // Flushes, and says whether everything was written.
  Result<> Finish();

 private:
  explicit Recorder(std::string path);

  const std::string path_;
  std::mutex mutex_;
  std::ofstream file_;
};

}  // namespace tercet::check
