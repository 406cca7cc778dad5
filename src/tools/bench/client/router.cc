#include "tools/bench/client/router.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/slot.h"

namespace tercet::bench {
namespace {

// A failover looks longer by up to the first of these.
constexpr Duration kAskInTroubleEvery = 10ms;
constexpr Duration kAskEvery = 2s;
// A range is about 220 bytes. Asking for a large map without pause would slow the nodes, which looks like more trouble.
constexpr Duration kAskGapPerRange = 50us;
constexpr Duration kScoutPatience = 2s;
constexpr size_t kMaxScouts = 8;
// A silent node may be frozen, and then it will send no -MOVED.
constexpr Duration kTroubleSilence = 100ms;
// A node that has lost its slots is given up if it leaves a PING unanswered for this long. One that gave them up
// answers that at once, though its replies to writes may wait for slow disks.
constexpr Duration kPingPatience = 250ms;
constexpr Duration kNudgeEvery = 10ms;

}  // namespace

Router::Router(Runtime& runtime, const Options& options, Speaker& speaker, Owner& owner, size_t connections,
               bool nudges)
    : runtime_(runtime),
      options_(options),
      speaker_(speaker),
      owner_(owner),
      connections_(connections),
      routes_(kSlotCount),
      informants_(options.seeds),
      flush_(runtime, [this] {
        for (Server* server : sendable_) server->Flush(scratch_);
        sendable_.clear();
      }) {
  for (size_t op = 0; op < kOpNames.size(); ++op) {
    if (options.shares[op] == 0) continue;
    used_[UseOf(static_cast<Op>(op))] = true;
    if (!IsWrite(static_cast<Op>(op)) && options.backup_share > 0) used_[kBackup] = true;
  }
  if (nudges) nudging_.emplace(runtime, kNudgeEvery, [this] { NudgeOwners(); });
}

Router::Use Router::UseOf(Op op) const {
  if (!IsWrite(op) && !options_.reads_among_writes) return kReads;
  return options_.sets_apart && (op == Op::kSet || op == Op::kMset) ? kSets : kWrites;
}

bool Router::Connected() const {
  return has_map() && std::ranges::all_of(servers_, [&](const auto& entry) {
           return !Wanted(entry.first.second, *entry.second) || entry.second->AllReady();
         });
}

bool Router::Submit(Request& request) {
  const auto& [owner, backups] = routes_[request.slot];
  if (request.needs_backup && backups->size() < std::max<size_t>(1, options_.expected_backups)) return false;
  const bool to_backup = request.wants_backup && !backups->empty();
  (to_backup ? (*backups)[request.backup_choice % backups->size()] : owner[UseOf(request.op)])->Enqueue(request);
  return true;
}

void Router::Redirect(Slot slot, std::string_view error) {
  Doubt();
  const auto address = wire::ParseMoved(error);
  if (!address) return;
  routes_[slot] = RouteTo(*address, routes_[slot].backups);
  map_patched_ = true;
}

void Router::OnSendable(Server& server) {
  sendable_.push_back(&server);
  flush_.Request();
}

void Router::OnBroken(Server& server, const Error& why) {
  Doubt();
  Note(server.address(), why);
}

void Router::Note(const Address& address, const Error& why) {
  last_problem_ = fmt::format("{}: {}", ToString(address), why.message);
  if (why.code == Code::kInvalid) owner_.OnFatal({why.code, last_problem_});
}

Server& Router::ServerAt(const Address& address, Use use) {
  auto& server = servers_[{address, use}];
  Server::Owner& self = *this;
  if (!server) server = std::make_unique<Server>(runtime_, options_, speaker_, self, address, use == kBackup);
  return *server;
}

Router::Route Router::RouteTo(const Address& owner, const std::vector<Server*>* backups) {
  Route route{.backups = backups};
  for (const Use use : {kWrites, kSets, kReads}) listed_[use].insert(route.owner[use] = &ServerAt(owner, use));
  return route;
}

void Router::Maintain(Instant now, Instant expiry, std::vector<Request*>& expired) {
  for (const auto& [place, server] : servers_) {
    const Use use = place.second;
    const bool listed = listed_[use].contains(server.get());
    if (server->BreakSilent(now, options_.timeout) > kTroubleSilence) {
      // A gateway's map does not change. To ask it anyway, each time on a new connection, would prolong the silence.
      if (!options_.through_gateway) Doubt();
      if (!listed && server->Ping(now) > kPingPatience) server->BreakSilent(now, kTroubleSilence);
    }
    auto& queue = server->queue();
    for (; !queue.empty() && queue.front()->due < expiry; queue.pop_front()) expired.push_back(queue.front());
    if (!Wanted(use, *server) && queue.empty()) continue;
    const size_t among = std::max<size_t>(1, listed_[use].size());
    server->Connect((connections_ + among - 1) / among, now);
  }
  std::erase_if(scouts_, [&](const auto& entry) { return now - entry.second.since > kScoutPatience; });
  const Duration in_trouble_every = std::max(kAskInTroubleEvery, kAskGapPerRange * std::ssize(map_));
  if (now - asked_at_ >= (in_trouble_ || !has_map() ? in_trouble_every : kAskEvery)) AskForMap(now);
}

// Nodes are asked in turn, and one that has not answered is passed over, so a frozen node delays nothing.
void Router::AskForMap(Instant now) {
  const Address address = informants_[next_informant_++ % informants_.size()];
  if (scouts_.contains(address) || scouts_.size() >= kMaxScouts) return;
  asked_at_ = now;
  in_trouble_ = false;
  std::string command;
  wire::AppendCommand(command, {"CLUSTER", "SLOTS"});
  Scout& scout = scouts_[address] = {std::make_unique<Exchange>(runtime_, options_, address), now};
  scout.exchange->Ask(command, 1, [this, address](const Result<wire::Reply>& reply) {
    auto map = reply.and_then(ParseSlotMap);
    scouts_.erase(address);
    if (map) return Adopt(std::move(*map));
    Doubt();
    Note(address, map.error());
  });
}

void Router::Adopt(SlotMap map) {
  map_time_ = runtime_.Now();
  if (options_.through_gateway) map.front().backups = {map.front().owner};
  if (map == map_ && !map_patched_) return;
  map_ = std::move(map);
  map_patched_ = false;
  listed_ = {};
  nudge_keys_.clear();
  backup_lists_.assign(map_.size(), {});
  const DataShape& data = options_.data;
  // One seed, in case every listed node goes. All parts have the same seeds, and must not all ask each.
  std::set<Address> informants{options_.seeds[data.part % options_.seeds.size()]};
  for (size_t i = 0; i < map_.size(); ++i) {
    const SlotRange& range = map_[i];
    if (data.parts_by_slot &&
        (PartOfSlot(range.last, data.parts) < data.part || PartOfSlot(range.first, data.parts) > data.part))
      continue;
    const Route route = RouteTo(range.owner, &backup_lists_[i]);
    informants.insert(range.owner);
    for (const Address& backup : range.backups) {
      listed_[kBackup].insert(backup_lists_[i].emplace_back(&ServerAt(backup, kBackup)));
      informants.insert(backup);
    }
    for (size_t slot = range.first; slot <= range.last; ++slot) routes_[slot] = route;
  }
  informants_.assign(informants.begin(), informants.end());
  next_informant_ = runtime_.Random() % informants_.size();

  for (const auto& [_, server] : servers_) {
    for (Request* request : std::exchange(server->queue(), {})) {
      if (!Submit(*request)) server->Enqueue(*request);
    }
  }
}

void Router::NudgeOwners() {
  for (const SlotRange& range : map_) {
    Server* owner = routes_[range.first].owner[kWrites];
    if (owner == nullptr) continue;
    std::string& key = nudge_keys_[owner];
    for (uint64_t i = 0; key.empty(); ++i) {
      std::string candidate = fmt::format("nudge:{}", i);
      if (routes_[SlotOf(candidate)].owner[kWrites] == owner) key = std::move(candidate);
    }
  }
  for (const auto& [server, key] : nudge_keys_) server->Nudge(key);
}

}  // namespace tercet::bench
