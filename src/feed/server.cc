#include "feed/server.h"

#include <algorithm>

namespace tercet::feed {
namespace {

constexpr size_t kMostTurns = 8;
constexpr size_t kMostReadAheads = 2;
constexpr size_t kMostReplyBytes = 1 * kMiB;
// A reply takes at most one part in so many of the room that is free.
constexpr size_t kRepliesInRoom = 128;
// While there is no room, a client that leaves its reply for this long is closed. It loses nothing, as it has its id.
constexpr Duration kLongestStall = 2s;

}  // namespace

Server::Server(Runtime& runtime, std::shared_ptr<const archive::Repository> repository, Options options)
    : runtime_(runtime),
      options_(std::move(options)),
      context_(runtime, std::move(repository), options_.cache_bytes, options_.reply_bytes),
      keyring_(runtime, options_.passwords, options_.sources, [this] { OnUsersChanged(); }),
      give_turns_(runtime, [this] { GiveTurns(); }),
      poller_(runtime, kPollEvery, [this] { Poll(); }),
      ticker_(runtime, 1s, [this] {
        for (auto& [id, session] : sessions_) session.Tick();
      }) {
  context_.counts.started = runtime.Now();
  context_.knows_its_users = [this] { return keyring_.state().complaint.empty(); };
}

Result<> Server::Start() {
  if (Result<> opened = keyring_.Open(); !opened) return opened;
  OnUsersChanged();
  ReadTimelines();
  FrontDoor::Routes routes{.http = [this](std::unique_ptr<Stream> stream) { pages_.Accept(std::move(stream)); },
                           .client = [this](std::unique_ptr<Stream> stream) { Accept(std::move(stream)); },
                           .open_clients = [this] { return sessions_.size(); }};
  return FrontDoor::Open(runtime_, options_.listen, std::move(routes)).map([this](std::unique_ptr<FrontDoor> door) {
    door_ = std::move(door);
  });
}

// This spares the first reader the wait for every shard's bases. It still hears of any error.
void Server::ReadTimelines() {
  const auto read = [source = context_.source()] {
    std::ignore = source.TimelinesOf({0, static_cast<ShardId>(source.shard_count() - 1)}, Source::kAnyAge);
  };
  runtime_.Offload(Pool::kArchive, read, [] {});
}

void Server::Accept(std::unique_ptr<Stream> stream) {
  const uint64_t id = ++context_.counts.connections_received;
  const auto wants_turn = [this, id] {
    queue_.push_back(id);
    give_turns_.Request();
  };
  sessions_.try_emplace(
      id, context_, id, std::move(stream),
      Session::Hooks{wants_turn, [this](const Xread& xread) { StartReadAhead(xread); }, [this, id] { Close(id); }});
  ++context_.counts.connections;
}

void Server::Close(uint64_t id) {
  sessions_.erase(id);
  std::erase(queue_, id);
  --context_.counts.connections;
}

void Server::OnUsersChanged() {
  context_.permits = resp::Permits(keyring_.users());
  for (auto& [id, session] : sessions_) session.OnUsersChanged();
}

void Server::GiveTurns() {
  for (auto next = queue_.begin(); next != queue_.end() && turns_ < kMostTurns;) {
    Session& session = sessions_.at(*next);
    if (!context_.HasRoomFor(session.needed_room())) {
      ++next;
      continue;
    }
    next = queue_.erase(next);
    ++turns_;
    const size_t share = context_.free_reply_bytes() / kRepliesInRoom;
    session.TakeTurn(std::clamp(share, resp::kSmallBytes, kMostReplyBytes), life_.Bind([this] {
      --turns_;
      give_turns_.Request();
    }));
  }
}

void Server::StartReadAhead(const Xread& xread) {
  if (read_aheads_ == kMostReadAheads) return;
  ++read_aheads_;
  const size_t bytes = options_.cache_bytes / 2 / std::max<size_t>(behind_, 1);
  runtime_.Offload(
      Pool::kArchive, [source = context_.source(), xread, bytes] { ReadAhead(source, xread, bytes); },
      life_.Bind([this] { --read_aheads_; }));
}

void Server::Poll() {
  behind_ = std::ranges::count_if(sessions_, [](const auto& each) { return each.second.behind(); });
  for (auto& [id, session] : sessions_) session.Poll();
  const bool crowded = context_.free_reply_bytes() == 0 || std::ranges::any_of(sessions_, [this](const auto& each) {
                         return !context_.HasRoomFor(each.second.needed_room());
                       });
  std::vector<uint64_t> ended;
  for (const auto& [id, session] : sessions_) {
    const bool in_the_way = crowded && session.stalled_for() > kLongestStall;
    if (in_the_way) runtime_.Log(Severity::kWarning, "closing a client that does not read, as memory is short");
    if (in_the_way || session.finished()) ended.push_back(id);
  }
  for (const uint64_t id : ended) Close(id);
  give_turns_.Request();
}

}  // namespace tercet::feed
