#pragma once

#include <deque>
#include <map>

#include "auth/keyring.h"
#include "feed/pages.h"
#include "feed/session.h"
#include "runtime/schedule.h"
#include "web/front_door.h"

namespace tercet::feed {

// The change feed: it serves an archive's log to Redis clients as streams. It keeps nothing but a cache, so any
// process can go on where another has stopped.
class Server {
 public:
  struct Options {
    Address listen;
    auth::Keyring::Given passwords;
    auth::Sources sources;
    size_t cache_bytes = 384 * kMiB;
    size_t reply_bytes = 128 * kMiB;  // For those that wait for their clients.
  };

  Server(Runtime& runtime, std::shared_ptr<const archive::Repository> repository, Options options);
  Result<> Start();

 private:
  void ReadTimelines();
  void Accept(std::unique_ptr<Stream> stream);
  void Close(uint64_t id);
  void OnUsersChanged();
  void GiveTurns();
  void StartReadAhead(const Xread& xread);
  void Poll();

  Runtime& runtime_;
  const Options options_;
  Context context_;
  auth::Keyring keyring_;
  Pages pages_{context_, keyring_};
  std::map<uint64_t, Session> sessions_;
  std::deque<uint64_t> queue_;  // Those that want a turn on a worker.
  size_t turns_ = 0;            // Under way.
  size_t read_aheads_ = 0;
  size_t behind_ = 0;  // Readers, at the last poll.
  Deferred give_turns_;
  Ticker poller_;
  Ticker ticker_;
  std::unique_ptr<FrontDoor> door_;
  Lifetime life_;
};

}  // namespace tercet::feed
