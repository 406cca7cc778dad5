#include "gateway/gateway.h"

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "gateway/local_commands.h"
#include "gateway/session.h"
#include "runtime/schedule.h"

namespace tercet::gateway {
namespace {

constexpr Duration kLookAgainAfter = 5ms;
constexpr Duration kSlotTableEvery = 1s;
// While any request waits for the cluster.
constexpr Duration kUrgentSlotTableEvery = 20ms;

}  // namespace

class Gateway::Impl final : Switchboard {
 public:
  Impl(Runtime& runtime, const Options& options, std::shared_ptr<Shared> shared)
      : shared_(std::move(shared)),
        context_{
            .runtime = runtime, .options = options, .shared = *shared_, .switchboard = *this, .now = runtime.Now()},
        local_(MakeLocalCommands(runtime, context_.options, *shared_)),
        late_stepper_(runtime, [this] { StepWoken(); }),
        stepper_(runtime, [this] { late_stepper_.Request(); }),
        link_pools_(context_),
        link_ticker_(runtime, kLinkTick, [this] { TickLinks(); }),
        session_ticker_(runtime, 1s, [this] { TickSessions(); }) {}

  ~Impl() override {
    for (Seat& seat : seats_) seat.session.reset();
  }

  void Adopt(std::unique_ptr<Stream> stream, ConnectionState state, MovedConnection* moved = nullptr) {
    ReleaseIfMovable(Open(std::move(stream), std::move(state), moved));
  }

  Session& Open(std::unique_ptr<Stream> stream, ConnectionState state, MovedConnection* moved) {
    context_.now = context_.runtime.Now();
    if (state.id == 0) {
      state.id = ++shared_->connections_received;
      state.remains.opened_ns = context_.now.time_since_epoch().count();
    }
    if (free_.empty()) {
      free_.push_back(static_cast<SessionId>(seats_.size()));
      seats_.emplace_back();
    }
    const SessionId id = free_.back();
    free_.pop_back();
    seats_[id].session = std::make_unique<Session>(context_, id, link_pools_, *local_, std::move(stream), state, moved);
    return *seats_[id].session;
  }

  void Release(Function<bool(const Stream&)> movable, Session::Heir take) {
    movable_ = std::move(movable);
    heir_ = std::move(take);
    ForEach([this](Session& session) { ReleaseIfMovable(session); });
  }

  void EnableMoves(Mobility mobility) {
    mobility.carry = [this, carry = std::move(mobility.carry)](std::unique_ptr<Stream> stream, ConnectionState state,
                                                               std::unique_ptr<MovedConnection> moved) mutable {
      moved->shared = shared_;
      carry(std::move(stream), std::move(state), std::move(moved));
    };
    context_.mobility = std::move(mobility);
    packer_.emplace(shared_->thread_loads, context_.mobility->thread, SampleLoad());
  }

  template <class Visit>
  void ForEach(Visit visit) const {
    for (const Seat& seat : seats_) {
      if (seat.session) visit(*seat.session);
    }
  }

  void TellPresence() {
    context_.now = context_.runtime.Now();  // A quarantine may have ended since the last tick.
    link_pools_.ForEach([](LinkPool& link_pool) { link_pool.TellPresence(); });
  }
  size_t input_room() const { return context_.InputRoom(); }

  Health health() const {
    Health health{.request_bytes = context_.request_bytes, .reply_bytes = context_.reply_bytes};
    ForEach([&health](Session& session) {
      health.held_requests += session.orders().held();
      health.senders.insert(session.sender());
    });
    bool in_touch = false;
    std::set<std::string> detours;
    std::set<std::string> unreached;
    link_pools_.ForEach([&](const LinkPool& link_pool) {
      in_touch |= link_pool.in_touch();
      for (const auto& [id, way] : link_pool.ways()) {
        const resp::SlotTable::Node* node = context_.routing_table.Find(id);
        health.links += way.open_link() != nullptr ? 1 : 0;
        if (node != nullptr && way.detoured()) detours.insert(node->name);
        if (node != nullptr && node->up && way.failing()) unreached.insert(node->name);
      }
    });
    const std::string& error = link_pools_.anonymous()->error();
    if (!in_touch)
      health.trouble = error.starts_with("NOAUTH") ? "no node answers" : error.substr(error.find_first_of(" \t") + 1);
    health.detours.assign(detours.begin(), detours.end());
    health.unreached.assign(unreached.begin(), unreached.end());
    for (const resp::SlotTable::Node& node : context_.routing_table.slot_table().nodes) {
      if (node.up) health.nodes.push_back(node.address);
    }
    return health;
  }

 private:
  struct Seat {
    std::unique_ptr<Session> session;
    bool woken = false;
    bool due = false;
    bool waits = false;
    bool has_news = false;
  };

  bool OnReply(Link& link, const link::Header& header, std::string_view body, const Bytes& input) override {
    Session* session = header.client < seats_.size() ? seats_[header.client].session.get() : nullptr;
    return session != nullptr && session->orders().OnReply(link, header, body, input);
  }

  size_t OnPlainReplies(Link& link, SessionId client, std::string_view frames) override {
    Session* session = client < seats_.size() ? seats_[client].session.get() : nullptr;
    return session != nullptr ? session->orders().OnPlainReplies(link, frames) : 0;
  }

  void OnLost(Link& link) override {
    context_.now = context_.runtime.Now();
    ForEach([&link](Session& session) { session.orders().OnLost(link); });
  }

  void OnNews() override {
    ++context_.news;
    for (const SessionId id : waiting_) {
      seats_[id].has_news = true;
      Wake(id);
    }
  }

  void Wake(SessionId id) override {
    if (std::exchange(seats_[id].woken, true)) return;
    woken_.push_back(id);
    stepper_.Request();
  }

  void WakeSoon(SessionId id) override {
    if (std::exchange(seats_[id].due, true)) return;
    if (due_.empty()) AtNextRound(context_.runtime, life_.Bind([this] { WakeDue(); }));
    due_.push_back(id);
  }

  void WakeDue() {
    for (const SessionId id : due_) {
      seats_[id].due = false;
      Wake(id);
    }
    due_.clear();
  }

  void WakeLater(SessionId id) override {
    cluster_awaited_ = true;
    LookAgain(id);
  }

  void LookAgain(SessionId id) override {
    if (std::exchange(seats_[id].waits, true)) return;
    if (waiting_.empty()) context_.runtime.After(kLookAgainAfter, life_.Bind([this] { WakeWaiting(); }));
    waiting_.push_back(id);
  }

  void WakeWaiting() {
    context_.now = context_.runtime.Now();
    if (std::exchange(cluster_awaited_, false)) RefreshSlotTable(true);
    for (const SessionId id : std::exchange(waiting_, {})) {
      seats_[id].waits = false;
      Wake(id);
    }
  }

  void RefreshSlotTable(bool urgent) {
    if (context_.now - slot_table_asked_ < (urgent ? kUrgentSlotTableEvery : kSlotTableEvery)) return;
    slot_table_asked_ = context_.now;
    link_pools_.RefreshSlotTable(urgent);
  }

  void StepWoken() {
    context_.now = context_.runtime.Now();
    stepping_.swap(woken_);
    for (const SessionId id : stepping_) {
      seats_[id].woken = false;
      if (!seats_[id].session) continue;
      seats_[id].session->Step(std::exchange(seats_[id].has_news, false));
      if (!seats_[id].session->finished()) continue;
      seats_[id].session.reset();
      free_.push_back(id);
    }
    stepping_.clear();
    Balance();
  }

  ThreadPacker::Sample SampleLoad() {
    return {.now = context_.runtime.Now(),
            .times = context_.mobility->times(),
            .pipelined = context_.pipelined,
            .memory_used = context_.MemoryUsed(),
            .has_guests = context_.guests > 0,
            .wide = context_.wide()};
  }

  void Balance() {
    if (!packer_ || !packer_->wants_sample(context_.now)) return;
    using enum ThreadPacker::Verdict::Kind;
    const ThreadPacker::Verdict verdict = packer_->Observe(SampleLoad());
    if (verdict.kind == kPack) ForEach([&verdict](Session& session) { session.PackInto(verdict.to); });
    if (verdict.kind == kSendGuestsHome) ForEach([](Session& session) { session.GoHome(); });
    if (!context_.runtime.Chaos("gateway.move")) return;
    const size_t next = (context_.mobility->thread + 1) % context_.options.threads;
    ForEach([next](Session& session) { session.MoveTo(next); });
  }

  void ReleaseIfMovable(Session& session) {
    if (movable_ && session.stream() != nullptr && movable_(*session.stream())) session.Release(heir_);
  }

  // The writes since the last tick are left out, so that no shard lags unless it is slow.
  void NoteSettled() {
    const uint64_t below = std::exchange(number_at_tick_, context_.next_number);
    if (below == settled_.all_below) return;
    Settled settled{below, below};
    ForEach([&settled](Session& session) { session.orders().NoteUnsettled(settled); });
    if (settled == settled_) return;
    settled_ = std::move(settled);
    context_.settled = Bytes(Encode(settled_));
    ++context_.settled_version;
  }

  void TickLinks() {
    context_.now = context_.runtime.Now();
    context_.thawed_at = context_.ThawedAt();
    context_.stalls.OnTick(context_.now);
    ForEach([](Session& session) { session.TickOften(); });
    shared_->commands_received += std::exchange(context_.commands, 0);
    context_.runtime.Count("gateway.writes", std::exchange(context_.writes, 0));
    context_.runtime.Count("gateway.reads", std::exchange(context_.reads, 0));
    NoteSettled();
    bool suspects = false;
    context_.far_links = context_.far_links_written = context_.far_links_dear = 0;  // Their ticks count them.
    link_pools_.Tick();
    context_.far_beat = FarBeatFor(context_.far_links_written, context_.far_links_dear);
    if (context_.beat() == kLongFarBeat) context_.runtime.Count("gateway.ticks_at_long_beat");
    link_pools_.ForEach([&suspects](const LinkPool& link_pool) { suspects |= link_pool.suspects_a_node(); });
    RefreshSlotTable(suspects);
    Balance();
  }

  void TickSessions() {
    context_.now = context_.runtime.Now();
    context_.recorder.Tick();
    ForEach([](Session& session) { session.Tick(); });
  }

  std::shared_ptr<Shared> shared_;
  Context context_;
  std::unique_ptr<LocalCommands> local_;
  std::vector<Seat> seats_;  // By SessionId.
  std::vector<SessionId> free_;
  std::vector<SessionId> woken_;
  std::vector<SessionId> stepping_;
  std::vector<SessionId> due_;
  std::vector<SessionId> waiting_;
  // In two stages, so that the links' packets, which have a beat to meet, leave before those of the clients.
  Deferred late_stepper_;
  Deferred stepper_;
  LinkPools link_pools_;
  bool cluster_awaited_ = false;
  Instant slot_table_asked_;
  Settled settled_;
  uint64_t number_at_tick_ = 0;
  Function<bool(const Stream&)> movable_;
  Session::Heir heir_;
  std::optional<ThreadPacker> packer_;
  Ticker link_ticker_;
  Ticker session_ticker_;
  Lifetime life_;
};

Gateway::Gateway(Runtime& runtime, const Options& options, std::shared_ptr<Shared> shared)
    : impl_(std::make_unique<Impl>(runtime, options, std::move(shared))) {}

Gateway::~Gateway() = default;

void Gateway::Accept(std::unique_ptr<Stream> stream, const Address& dialled) {
  impl_->Adopt(std::move(stream), {.dialled = dialled});
}

void Gateway::Adopt(std::unique_ptr<Stream> stream, const ConnectionState& state) {
  impl_->Adopt(std::move(stream), state);
}

void Gateway::Adopt(std::unique_ptr<Stream> stream, const ConnectionState& state, MovedConnection& moved) {
  impl_->Adopt(std::move(stream), state, &moved);
}

void Gateway::Dismiss(std::unique_ptr<Stream> stream, const ConnectionState& state) {
  impl_->Open(std::move(stream), state, nullptr).Dismiss();
}

void Gateway::EnableMoves(Mobility mobility) { impl_->EnableMoves(std::move(mobility)); }

void Gateway::Release(Function<bool(const Stream&)> movable, Callback<std::unique_ptr<Stream>, ConnectionState> take) {
  impl_->Release(std::move(movable), std::move(take));
}

void Gateway::TellPresence() { impl_->TellPresence(); }

size_t Gateway::input_room() const { return impl_->input_room(); }

size_t Gateway::connections() const {
  size_t count = 0;
  impl_->ForEach([&count](const Session& session) { count += session.stream() != nullptr ? 1 : 0; });
  return count;
}

bool Gateway::idle() const {
  bool idle = true;
  impl_->ForEach([&idle](const Session& session) { idle &= session.idle(); });
  return idle;
}

Gateway::Health Gateway::health() const { return impl_->health(); }

}  // namespace tercet::gateway
