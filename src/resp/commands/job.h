#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "api/backend.h"
#include "resp/commands/topology.h"
#include "resp/protocol/reply.h"

namespace tercet::resp {

class Pipeline;
class ScanPace;

// A command between its arrival and its reply. It says what to ask of the backend and what to make of the rows; the
// pipeline decides when. This base class is a command whose reply is already known.
class Job {
 public:
  enum class Kind : uint8_t {
    kReply,
    kRead,        // Of one slot. It may be repeated.
    kBlindWrite,  // Of one slot. It is run on no rows.
    kUpdate,      // Of one slot.
    kBarrier,     // A read that is ordered against every other command.
  };

  enum class Outcome : uint8_t { kDone, kReadAgain };

  explicit Job(Protocol protocol) : reply(protocol) {}
  Job(Job&&) = default;
  virtual ~Job() = default;

  virtual Query MakeQuery() const { return {}; }
  // For a barrier: the shard to read, or none for a range across all of them.
  virtual std::optional<ShardId> shard() const { return std::nullopt; }
  // For a barrier that shares its work with others: takes `done`, and answers it with no rows.
  virtual bool Await(AnswerCallback& /*done*/) { return false; }
  // Fills in `reply` and `changes`. Only a barrier may ask to read again, with a new query.
  virtual Outcome Run(std::span<const Row> /*rows*/, std::vector<Mutation>& /*changes*/) { return Outcome::kDone; }
  // Gives up the values that Run has made for its changes. They may be far larger than the request.
  virtual std::vector<Bytes> TakeMadeValues() { return {}; }
  // Takes the place of Run when a barrier's read has failed.
  virtual Outcome Recover(const Error& error, const Topology& topology) {
    Refuse(topology.Refusal(error, slot));
    return Outcome::kDone;
  }
  // The memory that the request holds.
  virtual size_t request_bytes() const { return sizeof(Job); }

  virtual void Refuse(std::string_view error) {
    reply.Clear();
    reply.Error(error);
  }

  // For a reply that is known already: a position of the shard's log that covers it.
  void set_position(LogIndex position) { position_ = position; }

  Kind kind = Kind::kReply;
  bool only_deletes = false;
  bool lacks_time = false;  // See Change.
  bool counts_from_now = false;
  bool blind = false;
  bool gives_values = false;  // Its reply holds every value that it reads.
  NamedDeadlines deadlines;
  bool asking = false;  // It came behind ASKING.
  Slot slot = 0;
  ReadMode read_mode;
  ScanPace* pace = nullptr;  // Of a scan whose user has a rate.
  Reply reply;
  std::optional<Code> failure;  // If the reply is an error of the backend's.
  size_t needed_room = 0;       // It was left undone, since its reply would have been so large.

 private:
  friend class Pipeline;

  enum class State : uint8_t {
    kWaiting,
    kRunning,
    kAnswered,    // Final once the slot's earlier reads are.
    kTurnedBack,  // The same, for a read that the fence has answered.
    kParked,      // Its answer found no room. It is read again when there is some, or its turn comes.
  };

  Pipeline* pipeline_ = nullptr;  // Null once the pipeline has let go of it.
  uint32_t sequence_ = 0;
  State state_ = State::kWaiting;
  bool leads_ = false;  // It was started after all earlier reads of its slot had ended.
  std::optional<LogIndex> position_;
  Job* next_in_lane_ = nullptr;
  uint64_t room_ = 0;  // For the values of its query.
  size_t reply_room_ = SIZE_MAX;
  size_t needed_bytes_ = 0;  // While it is parked.
  size_t reserved_bytes_ = 0;
  size_t charged_request_bytes_ = 0;
  size_t charged_reply_bytes_ = 0;
};

}  // namespace tercet::resp
