#include "cli/gateway/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <csignal>
#include <mutex>
#include <ranges>
#include <set>

#include "base/quantity.h"
#include "base/version.h"
#include "cli/flags/exposure.h"
#include "cli/gateway/crash_watch.h"
#include "cli/gateway/figures.h"
#include "cli/gateway/first_process.h"
#include "cli/gateway/handover_ends.h"
#include "cli/gateway/inheritance.h"
#include "cli/gateway/kernel_inspector.h"
#include "cli/gateway/note_sender.h"
#include "cli/gateway/siblings.h"
#include "posix/endpoint.h"
#include "posix/host.h"
#include "posix/huge_pages.h"
#include "posix/tcp_network.h"
#include "posix/terminate_signal.h"

namespace tercet::cli {
namespace {

constexpr Duration kRefuseAfterCrash = gateway::SenderQuarantine::kLength;
// A start waits this long for the cluster before it gives up a take-over.
constexpr Duration kTakeOverWait = 5s;
constexpr Duration kSweepEvery = 200ms;
constexpr Duration kSweepEveryInAChange = 5ms;
constexpr Duration kSweepEveryInASearch = 50ms;
constexpr Duration kLogTroubleEvery = 2s;
constexpr Duration kStuckAfter = 5s;
// In a stop, a client that never pauses is served for the first, and the process is gone by the second.
constexpr Duration kHurryAfter = 1s;
constexpr Duration kLongestStop = 4500ms;
// Leaves room for the clients that the old process takes during a hand-over.
constexpr uint64_t kIdGap = 1'000'000;

// One spelling for each address, and the same for both of those to which "localhost" may lead.
std::string CanonicalHost(const Address& listen) {
  const auto endpoints = posix::Resolve(listen);
  const std::string host = endpoints ? posix::ToAddress(endpoints->front()).host : listen.host;
  return host == "::1" ? "127.0.0.1" : host;
}

resp::link::Reach ReachOf(const GatewayProcessOptions& options) {
  const Address listen = options.listen.value_or(Address());
  return {.kernel = posix::KernelId().value_or(0),
          .network = posix::NetworkId(),
          .host = options.listen ? CanonicalHost(listen) : "",
          .port = listen.port,
          .open = options.listen && !IsLoopback(listen.host),
          .has_socket = !options.socket_path.empty()};
}

// The main thread: it accepts connections and deals them to the lanes, and handles the start and the end.
class Process {
 public:
  Process(const GatewayProcessOptions& options, PosixRuntime& runtime, Home home, CrashWatch crash_watch,
          Inheritance inheritance, Task serving)
      : options_(options),
        runtime_(runtime),
        home_(std::move(home)),
        crash_watch_(std::move(crash_watch)),
        inheritance_(std::move(inheritance)),
        on_serving_(std::move(serving)),
        shared_(std::make_shared<gateway::Shared>(runtime.Random(), inheritance_.positions.As<gateway::Positions>())),
        note_sender_(runtime, *shared_,
                     {[this] { return Note(); }, [this] { return Nodes(); }, [this] { OnAnswer(); }}) {
    if (inheritance_.predecessor) shared_->connections_received = inheritance_.offered.last_client_id + kIdGap;
    shared_->cluster_id = inheritance_.offered.cluster_id;
    shared_->usage = Usage;
    shared_->presence = {
        .gateway = home_.run(), .reach = ReachOf(options), .folder = home_.id(), .follows = home_.follows()};
    shared_->crash_undecided = home_.unproven();
    shared_->sibling_crashed = [this](Instant now) { return crash_watch_.Mourns(now); };
  }

  Result<> Run() {
    const auto fences = home_.OpenFences();
    const auto socket_inspector = MakeKernelInspector(board_);
    if (!fences || !socket_inspector) return Fail(fences ? socket_inspector.error() : fences.error());
    shared_->fences = *fences;
    shared_->socket_inspector = *socket_inspector;
    for (size_t i = 0; i < options_.gateway.threads; ++i) {
      if (auto added = AddLane(); !added) return added;
    }
    posix::KeepHeapInHugePages();
    runtime_.OnTerminate([this] { OnTerminate(); });
    home_.LookAround();
    note_sender_.Send();
    Sweep();
    Result<> ended = runtime_.Run();
    if (!ended && phase_ != Phase::kStarting) crash_watch_.Mourn(runtime_.Now());
    crash_watch_.Leave();
    return ended;
  }

 private:
  enum class Phase : uint8_t { kStarting, kServing, kReplaced, kStopped };

  struct Seat {
    std::unique_ptr<Lane> lane;
    Lane::Census census;
    std::optional<Instant> asked;   // For a census that has yet to come.
    std::optional<uint64_t> as_of;  // The count of moves when the last one was asked for.
    Instant awake;                  // When that was.
  };

  Result<> AddLane() {
    Lane::Hooks hooks{.dialled = [this](const Stream& stream) { return Dialled(stream); },
                      .page = [this](std::string_view path) { return figures().Page(path, shared_->activity.stats); },
                      .pass_on =
                          [this](Lane::Client client) {
                            runtime_.Submit([this, client = std::move(client)]() mutable { Place(std::move(client)); });
                          },
                      .undecided = undecided_,
                      .most_clients = options_.most_clients};
    return PosixRuntime::Create(options_.runtime).and_then([&](std::unique_ptr<PosixRuntime> runtime) {
      seats_.push_back(
          {std::make_unique<Lane>(seats_.size(), std::move(runtime), options_.gateway, shared_, std::move(hooks))});
      return seats_.back().lane->Start();
    });
  }

  // On any thread.
  Address Dialled(const Stream& stream) const {
    if (options_.advertise) return *options_.advertise;
    const Address local = stream.local();
    return local.port != 0 ? local : options_.listen.value_or(Address{"127.0.0.1", 0});
  }
  Figures figures() {
    const std::lock_guard lock(mutex_);
    return figures_;
  }

  void TryToServe() {
    const bool must_reach = inheritance_.predecessor.has_value();
    const Duration patience = must_reach ? kTakeOverWait : Duration();
    const std::string trouble =
        answered_ || !figures_.health.trouble.empty() ? figures_.health.trouble : note_sender_.problem();
    if (!trouble.empty() && runtime_.Now() - began_ < patience) return;
    if (!trouble.empty() && must_reach) {
      return runtime_.Halt(fmt::format("the running gateway stays, since this one can't use the cluster: {}", trouble));
    }
    if (auto serving = Serve(); !serving) return runtime_.Halt(serving.error().message);
    on_serving_();
  }

  Result<> Serve() {
    has_reached_ = inheritance_.predecessor.has_value();
    shared_->fences->KeepTime(runtime_.Now(), has_reached_);
    for (const auto& [name, door] : inheritance_.doors) {
      const bool tls = options_.gateway.tls && name != options_.socket_path;
      auto accepting = AcceptFrom(door, [this, tls](posix::Fd socket, Address remote) {
        Place({.socket = {std::move(socket), std::move(remote)}, .tls = tls});
      });
      if (!accepting) return accepting;
    }
    auto settled = AcceptFrom(inheritance_.successors, [this](posix::Fd socket, const Address&) {
                     OnSuitor(std::move(socket));
                   }).and_then([this] {
                       return crash_watch_.Join();
                     }).and_then([this] { return home_.Settle(); });
    if (!settled) return settled;
    phase_ = Phase::kServing;
    for (Seat& seat : seats_) seat.awake = runtime_.Now();  // None has had a client to judge.
    TellSiblings(false);
    LookForCrash();
    runtime_.Log(Severity::kInfo, fmt::format("the gateway {} {} at {}, on {} threads", options_.gateway.name,
                                              inheritance_.predecessor ? "takes over" : "serves",
                                              fmt::join(std::views::keys(inheritance_.doors), " and "), seats_.size()));
    if (options_.listen && !options_.gateway.tls && !IsLoopback(options_.listen->host)) {
      runtime_.Log(Severity::kWarning,
                   "other machines can reach its port, which has no TLS, so their passwords travel in the clear");
    }
    if (const size_t room = options_.gateway.room(); room <= kMaxValueBytes) {
      runtime_.Log(Severity::kWarning,
                   fmt::format("it will refuse requests and replies over {}: give it more --memory, or fewer --threads",
                               FormatSize(static_cast<double>(room))));
    }
    if (inheritance_.predecessor)
      predecessor_.emplace(runtime_, std::move(*inheritance_.predecessor), Placer(), [this] { OnClientsLost(); });
    return {};
  }

  Result<> AcceptFrom(const posix::Fd& listening, Callback<posix::Fd, Address> accept) {
    return runtime_.sockets()
        .AcceptFrom(posix::Fd(fcntl(listening.get(), F_DUPFD_CLOEXEC, 0)), std::move(accept))
        .map([this](std::unique_ptr<Listener> listener) { listeners_.push_back(std::move(listener)); });
  }

  void CloseDoors() {
    listeners_.clear();
    inheritance_.doors.clear();
    inheritance_.successors = posix::Fd();
    suitor_.reset();
  }

  // A client that comes from the predecessor may have to go straight on to the successor.
  void Place(Lane::Client client) {
    ++moves_;
    if (successor_ && successor_->open() && !client.socket.tls) {
      client.moved.reset();
      return successor_->Give(std::move(client));
    }
    if (!client.moved) siblings_.OnArrival();
    Lane& lane = *seats_[client.moved ? client.moved->to : next_seat_++ % seats_.size()].lane;
    lane.Admit(std::move(client));
  }

  Callback<Lane::Client> Placer() {
    return [this](Lane::Client client) { Place(std::move(client)); };
  }

  void LookForCrash() {
    if (home_.TakeCrash()) FenceCrash("an earlier process of this gateway did not stop in order", false);
  }

  void ConcludeSearch() {
    using enum gateway::CrashSearch::Verdict;
    const gateway::CrashSearch::Verdict verdict = shared_->crash_search.Judge(runtime_.Now());
    if (verdict == kPending) return;
    const bool unknown = verdict == kUnknown && home_.follows() == 0;
    if (verdict == kCrash)
      FenceCrash("its folder does not tell how a gateway ended that may have had its clients", true);
    if (unknown) FenceCrash("its folder is new, and the nodes are too old to rule out a crash", true);
    home_.Prove(verdict == kCrash || unknown);
    shared_->crash_undecided = false;
  }

  // If it is `forgotten`, the crashed process's folder is lost.
  void FenceCrash(std::string_view why, bool forgotten) {
    crash_found_at_ = runtime_.WallClock();
    runtime_.Log(Severity::kWarning,
                 fmt::format("{}, so writes get -UNCERTAIN for {}: clients may send again what that had passed on", why,
                             FormatDuration(kRefuseAfterCrash)));
    shared_->fences->refuse_writes_until = runtime_.Now() + kRefuseAfterCrash;
    shared_->fences->OnCrash(runtime_.Now(), forgotten);
    Tally();
  }

  void OnClientsLost() {
    runtime_.Log(
        Severity::kWarning,
        fmt::format(
            "connections were lost in the hand-over, so writes get -UNCERTAIN for {}; check the limit on open files",
            FormatDuration(kRefuseAfterCrash)));
    shared_->fences->refuse_writes_until = runtime_.Now() + kRefuseAfterCrash;
  }

  void TellSiblings(bool leaves) {
    siblings_told_ = runtime_.Now();
    std::set<gateway::Sender> senders;
    Instant awake = siblings_told_;
    bool partial = successor_ && !successor_->idle();  // No lane lists a connection that is being sent.
    for (const Seat& seat : seats_) {
      partial |= seat.as_of != moves_ || seat.census.unlisted > 0;
      senders.insert(seat.census.health.senders.begin(), seat.census.health.senders.end());
      awake = std::min(awake, seat.awake);
    }
    // A lane has admitted all that it was given before it answers the next census.
    if (predecessor_ && predecessor_->ended()) last_arrival_ = std::min(last_arrival_, siblings_told_);
    siblings_.Exchange({.awake_ns = awake.time_since_epoch().count(),
                        .senders = {senders.begin(), senders.end()},
                        .partial = partial,
                        .gives = suitor_ || successor_},
                       {.leaves = leaves, .receives = predecessor_ && awake <= last_arrival_}, siblings_told_);
  }

  // One that comes while another's fate is open is hung up on, and asks again.
  void OnSuitor(posix::Fd socket) {
    auto channel = posix::Channel::Over(std::move(socket));
    if (!channel) return runtime_.Log(Severity::kWarning, "refused a hand-over: " + channel.error().message);
    TellSiblings(true);
    const Offer offer{
        .last_client_id = shared_->connections_received, .cluster_id = shared_->cluster_id, .run = home_.run()};
    if (suitor_ || !inheritance_.SendOffer(*channel, offer)) return;
    suitor_ = std::make_unique<Successor>(runtime_, std::move(*channel), Placer());
    suitor_->Await([this](bool serves) { serves ? Retire() : CarryOn(); });
  }

  void Retire() {
    runtime_.Log(Severity::kInfo, "another process takes over");
    phase_ = Phase::kReplaced;
    successor_ = std::move(suitor_);
    ++moves_;
    CloseDoors();
    note_sender_.Hush();
    Sweep();
  }

  void CarryOn() {
    runtime_.Log(Severity::kWarning, "another process began to take over and failed, so this one goes on");
    suitor_.reset();
    std::ignore = home_.WritePid();
    home_.LookAround();
  }

  // A second signal ends the delay.
  void OnTerminate() {
    PassSignalOn(options_.home);
    if (phase_ == Phase::kStarting || options_.stop_delay == Duration() || std::exchange(delays_stop_, true))
      return Stop();
    runtime_.Log(Severity::kInfo, fmt::format("it stops in {}", FormatDuration(options_.stop_delay)));
    runtime_.After(options_.stop_delay, life_.Bind([this] { Stop(); }));
  }

  void Stop() {
    if (phase_ == Phase::kStarting) return runtime_.Stop();
    if (stop_began_) return;
    stop_began_ = runtime_.Now();
    if (phase_ == Phase::kServing) {
      phase_ = Phase::kStopped;
      shared_->stopping = true;
      ForgetFencedCrashes();  // Their quarantine may have ended since the last sweep.
      TellSiblings(true);
      if (!options_.socket_path.empty() && !suitor_) unlink(options_.socket_path.c_str());
      CloseDoors();
      if (predecessor_) predecessor_->HangUp();
      note_sender_.Hush();
      note_sender_.Send();
    }
    Sweep();
  }

  void Sweep() {
    const Instant now = runtime_.Now();
    const Lane::Orders orders{.pass_on = successor_ && successor_->open(),
                              .close = stop_began_.has_value(),
                              .hurry = stop_began_ && now - *stop_began_ > kHurryAfter,
                              .say_stopped = shared_->stopped_cleanly};
    for (size_t i = 0; i < seats_.size(); ++i) {
      if (seats_[i].asked) continue;
      seats_[i].asked = now;
      seats_[i].lane->Sweep(orders, [this, i, now, as_of = moves_](Lane::Census census) {
        runtime_.Submit([this, i, now, as_of, census = std::move(census)] {
          seats_[i].census = census;
          seats_[i].asked.reset();
          seats_[i].as_of = as_of;
          seats_[i].awake = std::max(seats_[i].awake, now);
        });
      });
    }
    if (phase_ != Phase::kStarting && shared_->crash_undecided) ConcludeSearch();
    Tally();
    board_.AcceptInvitations();
    if (now - siblings_told_ >= kSweepEvery / 2) TellSiblings(suitor_ || phase_ > Phase::kServing);
    next_sweep_.Reset();
    const bool changing = phase_ == Phase::kStarting || orders.pass_on || orders.close;
    const Duration gap = changing                   ? kSweepEveryInAChange
                         : shared_->crash_undecided ? kSweepEveryInASearch
                                                    : kSweepEvery;
    runtime_.After(gap, next_sweep_.Bind([this] { Sweep(); }));
    if (phase_ == Phase::kStarting) return TryToServe();
    if (phase_ != Phase::kServing) return TryToEnd();
    LookForCrash();
    if (figures_.Trouble() != noted_.Trouble()) note_sender_.Send();
    // Until the cluster answers, no library can log in and send again.
    has_reached_ |= figures_.health.trouble.empty();
    shared_->fences->KeepTime(now, has_reached_);
    if (home_.has_crashes() && !figures_.health.trouble.empty())
      shared_->fences->refuse_writes_until = now + kRefuseAfterCrash;
    ForgetFencedCrashes();
  }

  void ForgetFencedCrashes() {
    if (runtime_.Now() >= shared_->fences->refuse_writes_until.load()) home_.ForgetCrashes();
  }

  void Tally() {
    Figures sum{.at = runtime_.Now(), .counters = runtime_.counters(), .clients = shared_->connections};
    sum.refusing_writes = shared_->RefusesWrites(sum.at);
    sum.crash_found_at = crash_found_at_;
    sum.fenced = shared_->fences->Standing(sum.at);
    sum.certificates = runtime_.network().CertificateExpiries();
    for (const Seat& seat : seats_) {
      if (!seat.as_of && phase_ == Phase::kStarting) sum.health.trouble = "it is starting";
      if (seat.asked && sum.at - *seat.asked > kStuckAfter) sum.health.trouble = "one of its threads is stuck";
      sum.Add(seat.census);
    }
    const std::lock_guard lock(mutex_);
    figures_ = std::move(sum);
  }

  void TryToEnd() {
    const auto none = [this](size_t Lane::Census::*count) {
      return (!predecessor_ || predecessor_->ended()) && (!successor_ || successor_->idle()) &&
             std::ranges::all_of(seats_,
                                 [&](const Seat& seat) { return seat.as_of == moves_ && seat.census.*count == 0; });
    };
    if (successor_ && none(&Lane::Census::to_pass_on)) successor_.reset();
    const Duration stopping = stop_began_ ? runtime_.Now() - *stop_began_ : Duration();
    const bool told = phase_ != Phase::kStopped || told_of_stop_ || stopping > kHurryAfter;
    if (none(&Lane::Census::connections) && told) {
      // The next census shows that the lanes have told the nodes.
      if (LeavesNothing() && !shared_->stopped_cleanly.exchange(true)) {
        ++moves_;
        return;
      }
      phase_ == Phase::kStopped && !shared_->fences->Standing(runtime_.Now()).empty() ? home_.MarkAsFenced()
                                                                                      : home_.RemoveMarker();
      runtime_.Log(Severity::kInfo, "every request has been answered, and the process ends");
      runtime_.Stop();
    } else if (stopping > kLongestStop) {
      runtime_.Halt("stopped with requests unanswered or replies unsent, which the next start takes for a crash");
    }
  }

  // Whether a gateway that knows nothing of this one may follow it. Requires: no connection is left.
  bool LeavesNothing() {
    const Instant now = runtime_.Now();
    return phase_ == Phase::kStopped && home_.has_only_own_marker() && !shared_->RefusesWrites(now) &&
           shared_->fences->Standing(now).empty();
  }

  void LogTrouble() {
    const std::string trouble = figures_.Trouble();
    if (phase_ != Phase::kServing || std::exchange(logged_trouble_, trouble) == trouble) return;
    runtime_.Log(trouble.empty() ? Severity::kInfo : Severity::kWarning,
                 trouble.empty() ? "all is well again" : trouble);
  }

  void OnAnswer() {
    answered_ = true;
    told_of_stop_ = phase_ == Phase::kStopped;
  }

  std::vector<Address> Nodes() const {
    std::vector<Address> nodes = figures_.health.nodes;
    nodes.insert(nodes.end(), options_.gateway.cluster.begin(), options_.gateway.cluster.end());
    return nodes;
  }

  GatewayNote Note() {
    const Figures before = std::exchange(noted_, figures_);
    const auto rate = [&](uint64_t count) {
      return count * 1000 / std::max<uint64_t>(1, (noted_.at - before.at) / 1ms);
    };
    return {.name = options_.gateway.name,
            .release = ThisBuild().release,
            .trouble = phase_ == Phase::kStarting ? "" : noted_.Trouble(),
            .stopped = phase_ == Phase::kStopped,
            .clients = noted_.clients,
            .writes_per_second = rate(noted_.Count(kWritesEvent) - before.Count(kWritesEvent)),
            .reads_per_second = rate(noted_.Count(kReadsEvent) - before.Count(kReadsEvent)),
            .errors_per_second = rate(noted_.Errors() - before.Errors())};
  }

  const GatewayProcessOptions& options_;
  PosixRuntime& runtime_;
  const Instant began_ = runtime_.Now();
  Home home_;
  CrashWatch crash_watch_;
  Inheritance inheritance_;
  Task on_serving_;
  std::shared_ptr<gateway::Shared> shared_;
  const std::shared_ptr<std::atomic<size_t>> undecided_ = std::make_shared<std::atomic<size_t>>();
  HangUpBoard board_{inheritance_.hang_ups, inheritance_.hang_ups_are_new, home_.ShortPath(), shared_->id};
  Phase phase_ = Phase::kStarting;
  bool delays_stop_ = false;
  std::optional<Instant> stop_began_;
  Instant last_arrival_ = Instant::max();  // The predecessor had handed over all its connections by then.
  Duration crash_found_at_{};
  Siblings siblings_{home_, *shared_};
  Instant siblings_told_;

  NoteSender note_sender_;
  Figures noted_;
  bool answered_ = false;
  bool has_reached_ = false;  // The cluster.
  bool told_of_stop_ = false;
  std::string logged_trouble_;
  Ticker trouble_logger_{runtime_, kLogTroubleEvery, [this] { LogTrouble(); }};

  std::mutex mutex_;
  Figures figures_;  // Only the main thread writes it, under the mutex.
  std::vector<Seat> seats_;
  size_t next_seat_ = 0;
  uint64_t moves_ =
      0;  // Of clients to and from lanes. A census is whole only if there has been none since it was asked for.
  Lifetime next_sweep_;

  std::vector<std::unique_ptr<Listener>> listeners_;
  std::optional<Predecessor> predecessor_;
  std::unique_ptr<Successor> suitor_;  // It has the offer, and does not serve yet.
  std::unique_ptr<Successor> successor_;
  Lifetime life_;
};

}  // namespace

Result<> RunGatewayProcess(const GatewayProcessOptions& options, Task serving) {
  const auto runtime = PosixRuntime::Create(options.runtime);
  if (!runtime) return Fail(runtime.error());
  std::signal(SIGHUP, SIG_IGN);
  auto home = Home::Open(options.home, (*runtime)->Random());
  if (!home) return Fail(home.error());
  auto inheritance = Inheritance::Gather(*home, options.listen, options.socket_path);
  if (!inheritance) return Fail(inheritance.error());
  const uint64_t stamp = (*runtime)->WallClock() / 1ns + (*runtime)->Random() % 1'000'000;
  const auto inherited = inheritance->predecessor ? std::optional(inheritance->offered.run) : std::nullopt;
  if (auto begun = home->BeginRun(inherited, stamp); !begun) return begun;
  if (options.socket_mode && chmod(options.socket_path.c_str(), *options.socket_mode) != 0)
    return posix::SystemFailure("can't set the mode of", options.socket_path);
  auto crash_watch = CrashWatch::Open(home->path() + "/vigil", kRefuseAfterCrash);
  if (!crash_watch) return Fail(crash_watch.error());
  posix::LimitLifeAfterSignal(options.stop_delay + kLongestStop + 500ms);
  const Result<> ran = Process(options, **runtime, std::move(*home), std::move(*crash_watch), std::move(*inheritance),
                               std::move(serving))
                           .Run();
  const Result<> outlasted = OutlastSuccessors(options.home);
  return ran ? outlasted : ran;
}

}  // namespace tercet::cli
