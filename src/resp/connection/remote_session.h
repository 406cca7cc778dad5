#pragma once

#include "base/buffer.h"
#include "base/ring.h"
#include "resp/connection/dispatcher.h"
#include "resp/connection/link_replies.h"
#include "resp/connection/occupant.h"
#include "resp/connection/pipeline.h"
#include "resp/link/messages.h"

namespace tercet::resp::link {

class Sender;

// One client of a gateway, at a node. Its requests take the same way as those of a client with a connection, and wait
// here for room, so that they hold up no other client of the link. It is made when needed, and goes when it is idle.
class RemoteSession final : public Occupant {
 public:
  RemoteSession(Context& context, SessionId id, Sender& sender, uint32_t number);
  ~RemoteSession() override;

  // With no body, the node had no memory for it. Returns false if the gateway has broken the protocol.
  [[nodiscard]] bool Take(const Header& header, const std::optional<std::string_view>& body);
  // Its link has ended. What has not begun never will, and the next link's requests wait for the rest to end.
  void Orphan();

  Pipeline& pipeline() override { return pipeline_; }
  bool waits_for_backend() const override { return !backlog_.empty(); }
  bool idle() const override { return pipeline_.empty() && backlog_.empty(); }
  bool fragile() const override { return false; }
  bool finished() const override;
  void Step() override;
  void Tick() override;

 private:
  struct Waiting {
    Header header;
    std::optional<Bytes> body;

    std::optional<std::string_view> view() const { return body ? std::optional(body->view()) : std::nullopt; }
  };
  struct Awaited {
    uint64_t command = 0;  // Its last, as the pipeline counts them.
    LinkReplies::Place place;
    uint16_t sequence = 0;
    Slot slot = 0;
    uint8_t room = 0;
    bool logged = false;  // It goes through the log, which a denied or malformed write does not.
    uint8_t flags = 0;    // Of its reply.
  };

  bool CanStart(const Header& header, const std::optional<std::string_view>& body);
  // Waits at the turnstile, if the request has very many keys and must wait for others like it.
  bool WaitsForHeavy(std::string_view body);
  void Start(const Header& header, const std::optional<std::string_view>& body);
  // These three are for a write that is sent kAgain. One waits a moment for its fate, which is quicker than a refusal.
  Fate FateOf(const Header& header, std::string_view body);
  bool WaitsForFate(const Header& header, std::string_view body);
  void AnswerFromLog(const Header& header, const Fate& fate);
  std::optional<Error> Obstacle(const Header& header) const;
  void Answer(Job* job, std::string_view plain, LogIndex position);
  void DropFirstWaiting();

  Context& context_;
  const SessionId id_;
  Sender& sender_;
  const uint32_t number_;
  Client client_;
  Pipeline pipeline_;
  Dispatcher dispatcher_;

  Ring<Waiting> backlog_;
  size_t backlog_size_ = 0;
  Slab slab_;
  Ring<Awaited> awaited_;
  uint64_t last_reply_ = 0;  // As the link counts them.
  bool orphaned_ = false;
  uint32_t unused_ticks_ = 0;
  uint32_t waits_for_fate_ = 0;  // Since the backlog was last empty.
  bool awaits_fate_ = false;
  enum class Turn : uint8_t { kNone, kAwaited, kGranted } heavy_turn_ = Turn::kNone;
  Lifetime life_;
};

}  // namespace tercet::resp::link
