#include "resp/connection/server.h"

#include <algorithm>
#include <deque>
#include <utility>
#include <vector>

#include "cluster/hot_tags.h"
#include "resp/connection/context.h"
#include "resp/connection/links.h"
#include "resp/connection/session.h"
#include "runtime/schedule.h"

namespace tercet {

using resp::Occupant;
using resp::Session;
using resp::SessionId;

class RespServer::Impl final : public WriteListener, ReadListener {
 public:
  Impl(Runtime& runtime, const ClusterMap& map, Backend& backend, const Options& options)
      : context_{.runtime = runtime,
                 .backend = backend,
                 .read_listener = *this,
                 .watches = watches(),
                 .senders = senders(),
                 .options = options,
                 .topology = {map, options.self, options.tls},
                 .cursors = resp::CursorTable(runtime.Random()),
                 .started = runtime.Now(),
                 .open_link = [this](auto stream, auto greeting) { links_.Open(std::move(stream), greeting); },
                 .wake = [this](SessionId id) { Wake(id); }},
        links_(context_, map, [this](auto make) { Fill(std::move(make)); }),
        stepper_(runtime, [this] { StepWoken(); }),
        ticker_(runtime, 1s, [this] { Tick(); }) {
    watches().Tick(runtime.Now());
    backend.SetListener(this);
    context_.recorder.on_read = [this](std::string_view key, uint64_t reads) { hot_reads_.Sample(key, reads); };
  }

  void Accept(std::unique_ptr<Stream> stream) {
    Fill([&](SessionId id) { return std::make_unique<Session>(context_, id, std::move(stream)); });
  }

  void SetUsers(std::shared_ptr<const auth::Users> users) {
    context_.permits = resp::Permits(std::move(users));
    for (auto& [name, pace] : context_.paces) {
      if (const auth::User* user = context_.permits.users().Find(name)) pace.set_rate(user->rights.scan_rate);
    }
    links_.OnUsersChanged();
    for (const Seat& seat : seats_) {
      if (seat.occupant) seat.occupant->OnUsersChanged();
    }
  }

  size_t connections() const { return context_.connections; }
  bool HasLinkFrom(std::string_view host) const { return links_.AnyFrom(host); }
  uint64_t commands() const { return context_.commands_received; }
  uint64_t refused() const { return context_.writes_refused; }
  bool refusing() const { return context_.door.refusing(); }
  uint64_t bytes() const { return context_.bytes_passed; }
  const resp::Activity& activity() const { return context_.activity; }
  const HotTags& hot_reads() const { return hot_reads_; }

  bool Any(bool (*test)(const Occupant&)) const {
    return std::ranges::any_of(seats_, [test](const Seat& seat) { return seat.occupant && test(*seat.occupant); });
  }

 private:
  struct Seat {
    std::unique_ptr<Occupant> occupant;
    resp::Pipeline* pipeline = nullptr;
    bool woken = false;
  };

  void Fill(Function<std::unique_ptr<Occupant>(SessionId)> make) {
    if (free_.empty()) {
      free_.push_back(static_cast<SessionId>(seats_.size()));
      seats_.emplace_back();
    }
    const SessionId id = free_.back();
    free_.pop_back();
    seats_[id].occupant = make(id);
    seats_[id].pipeline = &seats_[id].occupant->pipeline();
  }

  resp::Pipeline& PipelineOf(Ticket ticket) { return *seats_[ConnectionOf(ticket)].pipeline; }

  // Their places in the pipelines have left the cache since they came.
  template <class Visit>
  void ForEachWrite(std::span<const Ticket> tickets, const Visit& visit) {
    constexpr size_t kAhead = 16;
    for (const Ticket ticket : tickets.first(std::min(kAhead, tickets.size())))
      PipelineOf(ticket).PrefetchEntry(ticket);
    for (size_t i = 0; i < tickets.size(); ++i) {
      if (const size_t far = i + 2 * kAhead; far < tickets.size()) PipelineOf(tickets[far]).PrefetchRing();
      if (const size_t near = i + kAhead; near < tickets.size()) PipelineOf(tickets[near]).PrefetchEntry(tickets[near]);
      visit(PipelineOf(tickets[i]), tickets[i]);
    }
  }

  void OnWritten(std::span<const Ticket> tickets, const Error* error) override {
    ForEachWrite(tickets, [&](resp::Pipeline& pipeline, Ticket ticket) {
      pipeline.OnWritten(ticket, error);
      Wake(ConnectionOf(ticket));
    });
  }

  bool OnFoundEarly(Ticket ticket, std::optional<std::string_view> value, LogIndex position) override {
    return PipelineOf(ticket).OnFoundEarly(ticket, value, position);
  }
  void OnConfirmed(Ticket ticket) override {
    PipelineOf(ticket).OnConfirmed(ticket);
    Wake(ConnectionOf(ticket));
  }

  bool HasRoomFor(Ticket ticket, size_t bytes) override { return PipelineOf(ticket).GatewayHasRoom(ticket, bytes); }

  void OnRead(std::span<const Ticket> tickets, const Result<Answer>& answer) override {
    for (size_t i = 0; answer && i < tickets.size(); ++i) {
      const Bytes& value = answer->rows[i].value;
      if (!value.empty()) PrefetchBytes(value.data(), std::min(value.size(), 8 * kCacheLineBytes));
      PipelineOf(tickets[i]).PrefetchRead(tickets[i]);
    }
    for (size_t i = 0; i < tickets.size(); ++i) {
      PipelineOf(tickets[i]).OnRead(tickets[i], answer, i);
      Wake(ConnectionOf(tickets[i]));
    }
  }

  void OnTooOld(Ticket ticket) override { PipelineOf(ticket).OnTooOld(ticket); }
  void OnRefusing(Slot slot, Ticket ticket) override { PipelineOf(ticket).OnRefusing(slot); }
  bool Bars(Slot slot, Ticket ticket) override { return PipelineOf(ticket).Bars(slot); }

  void OnGivingUp(Ticket ticket) override { PipelineOf(ticket).OnGivingUp(ticket); }

  std::string_view ReceiptsOf(std::span<const Ticket> tickets, size_t room) override {
    if (links_.empty()) return {};
    receipts_.Begin(senders(), Moment::TimeOf(context_.runtime.Now()), room);
    ForEachWrite(tickets, [this](resp::Pipeline& pipeline, Ticket ticket) { pipeline.AddReceipt(ticket, receipts_); });
    return receipts_.Finish();
  }

  void OnAcknowledging(ShardId shard, LogIndex position) override {
    if (shard >= context_.acknowledged.size()) context_.acknowledged.resize(shard + 1);
    context_.acknowledged[shard] = std::max(context_.acknowledged[shard], position);
  }

  void OnAccepting() override {
    // The first to resume may use up the room, so who is first varies.
    const uint64_t first = context_.runtime.Random() >> 1;
    for (size_t i = 0; i < seats_.size(); ++i) {
      const auto id = static_cast<SessionId>((first + i) % seats_.size());
      if (seats_[id].occupant && seats_[id].occupant->waits_for_backend()) Wake(id);
    }
  }

  void Wake(SessionId id) {
    if (std::exchange(seats_[id].woken, true)) return;
    woken_.push_back(id);
    if (!put_off_) stepper_.Request();
  }

  // Those that the turn has no time for stay first in line.
  void StepWoken() {
    for (size_t left = woken_.size(); left > 0 && !put_off_; --left) {
      if (share_.spent()) return PutOffSteps();
      const SessionId id = woken_.front();
      woken_.pop_front();
      Seat& seat = seats_[id];
      seat.woken = false;
      if (!seat.occupant) continue;
      seat.occupant->Step();
      if (!seat.occupant->finished()) continue;
      seat.occupant.reset();
      free_.push_back(id);
    }
  }

  void PutOffSteps() {
    put_off_ = true;
    context_.runtime.After({}, life_.Bind([this] {
      put_off_ = false;
      stepper_.Request();
    }));
  }

  void Tick() {
    context_.recorder.Tick();
    hot_reads_.EndPeriod(1s);
    links_.Tick();
    senders().Tick();
    watches().Tick(context_.runtime.Now());
    for (const Seat& seat : seats_) {
      if (seat.occupant) seat.occupant->Tick();
    }
  }

  resp::Context context_;
  resp::link::Links links_;
  HotTags hot_reads_{&HotTag::reads_per_second};
  ReceiptWriter receipts_;
  std::vector<Seat> seats_;  // By SessionId.
  std::vector<SessionId> free_;
  std::deque<SessionId> woken_;
  TurnShare share_{context_.runtime};
  bool put_off_ = false;
  Deferred stepper_;
  Ticker ticker_;
  Lifetime life_;
};

RespServer::RespServer(Runtime& runtime, const ClusterMap& map, Backend& backend, const Options& options)
    : impl_(std::make_unique<Impl>(runtime, map, backend, options)) {}

RespServer::~RespServer() = default;

void RespServer::Accept(std::unique_ptr<Stream> stream) { impl_->Accept(std::move(stream)); }

void RespServer::SetUsers(std::shared_ptr<const auth::Users> users) { impl_->SetUsers(std::move(users)); }

bool RespServer::HasLinkFrom(std::string_view host) const { return impl_->HasLinkFrom(host); }

size_t RespServer::connections() const { return impl_->connections(); }

uint64_t RespServer::commands() const { return impl_->commands(); }

uint64_t RespServer::refused() const { return impl_->refused(); }

bool RespServer::refusing() const { return impl_->refusing(); }

uint64_t RespServer::bytes() const { return impl_->bytes(); }

std::vector<CommandFigures> RespServer::command_figures() const { return impl_->activity().stats.Read(); }

const std::vector<HotTag>& RespServer::hot_read_tags() const { return impl_->hot_reads().hottest(); }

bool RespServer::idle() const {
  return !impl_->Any([](const Occupant& client) { return !client.idle() || !client.delivered(); });
}

bool RespServer::has_fragile_client() const {
  return impl_->Any([](const Occupant& client) { return client.fragile(); });
}

}  // namespace tercet
