#include "node/self_probe.h"

#include <algorithm>
#include <array>
#include <memory>
#include <numeric>
#include <utility>

#include "cluster/messages.h"
#include "log/replication/detours.h"
#include "runtime/damage.h"

namespace tercet {
namespace {

constexpr Duration kBeat = kReportInterval;
constexpr Duration kMeanLoopSampleGap = 25ms;
// The median of five is this node's own delay even when two of the others are slow.
constexpr size_t kPeersPinged = 5;
// A trial's pings carry the traffic of this time. So they are late only on a link that could not carry it.
constexpr Duration kTrialBurst = 8ms;
constexpr uint64_t kMostPaddingBytes = kMiB;
constexpr unsigned kFailuresToReport = 3;
// Errors in this many of the last beats are no passing fault. The disk then counts as failing until it has been calm.
constexpr size_t kBadBeatsToReport = 6;
constexpr size_t kCalmBeats = 10;
constexpr const char* kProbeFile = "node/probe";

// A clock that is slewed back can make a delay negative.
uint64_t Microseconds(Duration duration) { return static_cast<uint64_t>(std::max(duration, Duration()) / 1us); }

Result<> WriteAndSync(Disk& disk) {
  return disk.Open(kProbeFile, OpenMode::kWrite).and_then([](const std::unique_ptr<File>& file) {
    return file->Write(0, "This file is rewritten to see that the disk works.\n").and_then([&] {
      return file->Sync();
    });
  });
}

}  // namespace

Result<> CheckDirectWrites(Disk& disk) {
  alignas(kDiskBlockBytes) static constexpr std::array<char, kDiskBlockBytes> kBlock{};
  const Result<> written = disk.MakeFolder("node")
                               .and_then([&] { return disk.Open(kProbeFile, OpenMode::kDirect); })
                               .and_then([](const auto& file) {
                                 return file->Write(0, {kBlock.data(), kBlock.size()});
                               });
  return written || written.error().code == Code::kNoSpace ? Result<>() : written;
}

uint64_t SelfProbe::Readings::lasting_us() const {
  auto sorted = delays_;
  std::ranges::sort(sorted);
  return Microseconds(sorted[1]);
}

SelfProbe::SelfProbe(Runtime& runtime, Peers& peers, const ClusterMap& map)
    : runtime_(runtime), peers_(peers), map_(map) {
  peers.Serve<Echo>([](const Process&, Echo echo, Responder<Echo> respond) { respond(std::move(echo.padding)); });
  peers.Serve<PingFor>(life_.Bind([this](const Process&, const PingFor& ask, Responder<PingFor> respond) {
    PingForLeader(ask.node, std::move(respond));
  }));
  peers.On<LinkTrial>(life_.Bind([this](const Process&, const LinkTrial& trial) {
    trial_bytes_ = trial.bytes_per_second / (1s / kTrialBurst);
    trial_until_ = runtime_.Now() + 3 * kBeat;
  }));
  AwaitBeat();
  SampleLoop();
}

Vitals SelfProbe::vitals() const {
  auto stalls = stalls_;
  std::ranges::sort(stalls, std::greater());
  return {.loop_delay_us = loop_.lasting_us(),
          .link_delay_us = link_.lasting_us(),
          .disk_delay_us = disk_.lasting_us(),
          .disk_wait_us = Microseconds(std::max(ProbeWait(), work_wait_)),
          .disk_error = DiskError(),
          .stalls = {Microseconds(stalls[0]), Microseconds(stalls[1])},
          .log_syncs = log_disk_failures_.in_a_row == 0 && Microseconds(ProbeWait()) <= kHungAfterUs,
          .stall_wait_us = Microseconds(stall_meter_.Wait(runtime_.Now())),
          .loop_busy_percent = work_.lasting_us() / Microseconds(kBeat / 100),
          .stolen_percent = std::reduce(stolen_percents_.begin(), stolen_percents_.end()) / stolen_percents_.size()};
}

void SelfProbe::Failures::Note(const Result<>& written) {
  const bool failed = !written && written.error().code != Code::kNoSpace;
  in_a_row = failed ? in_a_row + 1 : 0;
  if (failed) last = written.error().message;
}

std::string SelfProbe::ProbeError() const {
  for (const Failures* failures : {&log_disk_failures_, &data_disk_failures_}) {
    if (failures->in_a_row >= kFailuresToReport) return failures->last;
  }
  return "";
}

std::string SelfProbe::DiskError() const {
  if (std::string error = ProbeError(); !error.empty()) return error;
  return failing_work_ ? "reads, writes or syncs of its files keep failing, and its log says how" : "";
}

// Only beats count, since a probe that has ended waits for the loop too.
Duration SelfProbe::ProbeWait() const {
  const Instant now = runtime_.Now();
  return std::min<Duration>(now - disk_probed_at_.value_or(now), kBeat * (beats_ - disk_probed_in_beat_ + 1));
}

bool SelfProbe::Recurred(std::string_view event, uint64_t& seen) const {
  const auto counted = runtime_.counters().find(event);
  return counted != runtime_.counters().end() && std::exchange(seen, counted->second) != counted->second;
}

void SelfProbe::JudgeRealWork() {
  work_wait_ = runtime_.disk_watch()->Look(kBeat);
  bad_beats_ <<= 1;
  // While the probe fails too, the errors say nothing new, and must not keep the disk named once it works again.
  bad_beats_[0] = Recurred(kDiskErrorEvent, work_errors_) && ProbeError().empty();
  if ((bad_beats_ << (bad_beats_.size() - kCalmBeats)).none()) bad_beats_.reset();
  failing_work_ = bad_beats_.count() >= (failing_work_ ? 1 : kBadBeatsToReport);
}

// At random times, as requests come, so that it can't fall in step with a stutter.
void SelfProbe::SampleLoop() {
  const Duration gap(runtime_.Random() % static_cast<uint64_t>(2 * kMeanLoopSampleGap.count()));
  runtime_.After(gap, life_.Bind([this, due = runtime_.Now() + gap, worked = runtime_.LoopCpuTime()] {
    const Duration late = runtime_.Now() - due;
    Duration& worst = stalls_[beats_ % stalls_.size()];
    worst = std::max(worst, late);
    stall_meter_.Note(late - (runtime_.LoopCpuTime() - worked), runtime_.Now());
    lateness_ += late;
    ++loop_samples_;
    SampleLoop();
  }));
}

// A busy loop's beats come late, so the reading is scaled to the length of one.
void SelfProbe::NoteWork() {
  const Duration length = runtime_.Now() - beat_at_;
  beat_at_ += length;
  const Duration before = std::exchange(worked_, runtime_.LoopBusyTime());
  work_.Add(
      std::chrono::duration_cast<Duration>((worked_ - before) * (Seconds(kBeat) / Seconds(std::max(length, kBeat)))));
  const MachineTimes earlier = std::exchange(machine_times_, runtime_.MachineCpuTimes());
  stolen_percents_[beats_ % stolen_percents_.size()] = StolenPercent(earlier, machine_times_, length);
}

// Not at the slow tick, where the probes would always meet every node's chores.
void SelfProbe::AwaitBeat() {
  runtime_.After(kBeat, life_.Bind([this] { Beat(); }));
}

void SelfProbe::Beat() {
  AwaitBeat();
  stalls_[++beats_ % stalls_.size()] = {};
  if (loop_samples_ > 0) loop_.Add(std::exchange(lateness_, {}) / std::exchange(loop_samples_, 0));
  NoteWork();
  PingPeers();
  JudgeRealWork();
  if (!disk_probed_at_) ProbeLogDisk();
  if (runtime_.has_log_disk() && !probing_data_disk_) ProbeDataDisk();
}

// On the log's thread, whose hanging matters most, and where no crowd of reads or merges can be ahead of it.
void SelfProbe::ProbeLogDisk() {
  disk_probed_at_ = runtime_.Now();
  disk_probed_in_beat_ = beats_;
  runtime_.Compute(
      Pool::kLog, [&disk = runtime_.log_disk()] { return WriteAndSync(disk); },
      life_.Bind([this](const Result<>& written) {
        disk_.Add(runtime_.Now() - *std::exchange(disk_probed_at_, std::nullopt));
        log_disk_failures_.Note(written);
      }));
}

// It may queue behind copies, so it is not timed. The runtime's DiskWatch sees it hang.
void SelfProbe::ProbeDataDisk() {
  probing_data_disk_ = true;
  runtime_.Compute(
      Pool::kCopy, [&disk = runtime_.disk()] { return WriteAndSync(disk); },
      life_.Bind([this](const Result<>& written) {
        probing_data_disk_ = false;
        data_disk_failures_.Note(written);
      }));
}

// The pings share the live lane with the log, and so wait in the same queues. One that is not back by the next beat
// counts as that long, even if it has failed: a link that is flooded breaks, and must not pass for a prompt one.
void SelfProbe::PingPeers() {
  std::ranges::sort(round_trips_);
  const Duration median = round_trips_.empty() ? Duration() : round_trips_[(round_trips_.size() - 1) / 2];
  if (Recurred(kDetourEvent, detours_)) bursts_.OnLargeRecord(runtime_.Now());
  if (!bursts_.Excuses(median, kBeat, runtime_.Now())) link_.Add(median);
  pings_.Reset();
  const std::vector<NodeId> chosen = ChoosePeers();
  round_trips_.assign(chosen.size(), kBeat);
  const uint64_t padding = runtime_.Now() < trial_until_ ? trial_bytes_ / std::max<size_t>(chosen.size(), 1) : 0;
  const Echo echo{Bytes(std::string(std::min(padding, kMostPaddingBytes), '\0'))};
  for (size_t i = 0; i < chosen.size(); ++i) {
    peers_.Call(chosen[i], echo, 2 * kBeat, pings_.Bind([this, i, sent = runtime_.Now()](const Result<Bytes>& back) {
      if (back) round_trips_[i] = runtime_.Now() - sent;
    }));
  }
}

// A call waits for as long as bytes trickle in, so this needs a timer of its own.
void SelfProbe::PingForLeader(NodeId node, Responder<PingFor> respond) {
  const auto answer = [waiting = std::make_shared<Responder<PingFor>>(std::move(respond))](bool prompt) {
    if (*waiting) std::exchange(*waiting, nullptr)(prompt);
  };
  runtime_.After(kBeat, life_.Bind([answer] { answer(false); }));
  peers_.Call(node, Echo{}, kBeat, life_.Bind([answer](const Result<Bytes>& back) {
    if (back) answer(true);
  }));
}

std::vector<NodeId> SelfProbe::ChoosePeers() {
  std::vector<NodeId> chosen;
  const Process& self = peers_.self();
  const auto consider = [&](const NodeInfo* node) {
    if (node == nullptr || !node->up || node->health_fault != HealthFault::kNone) return;
    const NodeId id = node->process.node;
    if (node->process.machine != self.machine && !Contains(chosen, id)) chosen.push_back(id);
  };
  for (size_t i = 0; i < neighbours_.size() && chosen.size() < kPeersPinged; ++i) {
    consider(map_.Find(neighbours_[next_neighbour_++ % neighbours_.size()]));
  }
  auto next = map_.nodes.upper_bound(self.node);
  for (size_t i = 0; i < map_.nodes.size() && chosen.size() < kPeersPinged; ++i, ++next) {
    if (next == map_.nodes.end()) next = map_.nodes.begin();
    consider(&next->second);
  }
  return chosen;
}

}  // namespace tercet
