#include "deep/merge/merge_pool.h"

#include <algorithm>
#include <ranges>

#include "runtime/reserve.h"
#include "store/steps.h"

namespace tercet::deep {
namespace {

constexpr uint64_t kStepBytes = 4 * kMiB;
constexpr uint64_t kLeastStepBytes = 4 * kKiB;
constexpr uint64_t kExpansion = 2;  // Roughly, of a table's blocks.
constexpr uint64_t kPacedStepsPerSecond = 20;
constexpr Duration kPacedFor = 500ms;
constexpr Duration kBusyWindow = 3s;

// Steps count expanded bytes, which outlast the estimate. So it only says whether the first step is a short one.
uint64_t CostOf(const MergePool::Job& job, uint64_t step_bytes) {
  return job.begun ? step_bytes : std::clamp(job.bytes_left, kLeastStepBytes, step_bytes);
}

}  // namespace

MergePool::MergePool(Runtime& runtime, const Settings& settings, DiskRoom& room, Callback<ShardId> on_end)
    : runtime_(runtime),
      settings_(settings),
      room_(room),
      threads_(std::max<size_t>(settings.merge_threads, 1)),
      on_end_(std::move(on_end)),
      steps_changed_(runtime.Now()),
      sampled_(steps_changed_),
      schedule_(runtime, [this] { Schedule(); }) {}

void MergePool::Add(std::shared_ptr<Job> job) {
  jobs_.push_back(job);
  ready_.push_back(std::move(job));
}

void MergePool::Tick(double hand_off_bytes_per_second) {
  hand_off_bytes_per_second_ = hand_off_bytes_per_second;
  least_spare_ = spares_.empty() ? UINT64_MAX : std::ranges::min(spares_ | std::views::values);
  ChangeSteps(0);
  const double elapsed = Seconds(steps_changed_ - sampled_);
  if (elapsed <= 0) return;
  const bool at_rate_cap =
      Rate() != 0 && Rate() == settings_.merge_bytes_per_second && limiter_.Backlog(steps_changed_) > 0ns;
  const double share = at_rate_cap ? 1 : Seconds(step_time_) / elapsed / static_cast<double>(threads_);
  busy_ += (share - busy_) * std::min(1.0, elapsed / Seconds(kBusyWindow));
  sampled_ = steps_changed_;
  step_time_ = 0ns;
}

bool MergePool::Writing(ShardId shard) const {
  return std::ranges::any_of(jobs_, [shard](const auto& job) { return job->shard == shard; });
}

void MergePool::Update(ShardId shard, Client& client, const Bulk& bulk, uint64_t spare_bytes) {
  spares_[shard] = spare_bytes;
  bulk_ -= std::exchange(bulks_[shard], bulk);
  bulk_ += bulk;
  if (client.plans().empty()) {
    clients_.erase(shard);
  } else {
    clients_[shard] = &client;
  }
  schedule_.Request();  // Even with no plan here, the bulk may end another shard's wait.
}

void MergePool::Withdraw(ShardId shard) {
  bulk_ -= std::exchange(bulks_[shard], {});
  spares_.erase(shard);
  clients_.erase(shard);
}

uint64_t MergePool::Rate() const {
  const uint64_t cap = settings_.merge_bytes_per_second;
  // The pace spreads merges out in time. A purge has an operator waiting, and goes by the spare disk.
  if (std::ranges::any_of(jobs_, [](const auto& job) { return job->purges; })) return cap;
  const uint64_t pace = kExpansion * MergePace(bulk_, hand_off_bytes_per_second_, least_spare_).value_or(0);
  return cap == 0 || pace == 0 ? std::max(cap, pace) : std::min(cap, pace);
}

void MergePool::Schedule() {
  while (StartMostUrgent()) runtime_.Count("deep.merges_started");
  while (steps_ < threads_ && !ready_.empty()) {
    const Instant now = runtime_.Now();
    const uint64_t rate = Rate();
    if (const Duration wait = limiter_.Backlog(now); rate != 0 && wait > 0ns) {
      paced_until_ = now + wait + kPacedFor;
      resting_.Reset();
      runtime_.After(wait, resting_.Bind([this] { schedule_.Request(); }));
      return;
    }
    const auto job = std::move(ready_.front());
    ready_.pop_front();
    ChangeSteps(1);
    uint64_t bytes = rate == 0 ? kStepBytes : std::clamp(rate / kPacedStepsPerSecond, kLeastStepBytes, kStepBytes);
    if (runtime_.Chaos("deep.small_merge_step")) bytes = kLeastStepBytes;
    if (rate != 0) limiter_.Book(now, CostOf(*job, bytes), rate);
    Step(job, bytes);
  }
}

bool MergePool::StartMostUrgent() {
  const auto with_oldest =
      static_cast<size_t>(std::ranges::count_if(jobs_, [](const auto& job) { return job->includes_oldest; }));
  // At the pace, a second long merge would only hold the first one up, and both outputs would be on the disk meanwhile.
  const bool pace_is_taken = with_oldest > 0 && runtime_.Now() < paced_until_;
  // Merges that might not all fit go one by one, or else each could be what makes the others fail.
  uint64_t disk_left = jobs_.empty() ? UINT64_MAX : room_.free_bytes();
  for (const auto& job : jobs_) disk_left -= std::min(disk_left, job->bytes_left);
  // Nor does a merge that can wait make the disk count as full, while earlier ones are about to give room back.
  uint64_t room_left = jobs_.empty() && runtime_.Now() >= inputs_stay_until_ ? UINT64_MAX : room_.room_for_passing();
  for (const auto& job : jobs_) room_left -= std::min(room_left, job->bytes_left);
  Client* chosen = nullptr;
  const MergePlan* best = nullptr;
  for (const auto& [shard, client] : clients_) {
    const bool may_wait = pace_is_taken || HasRoom(bulk_, spares_.at(shard));
    const auto plan = std::ranges::find_if(client->plans(), [&](const MergePlan& candidate) {
      if (candidate.can_wait && (may_wait || candidate.work_bytes > room_left)) return false;
      if (candidate.work_bytes > disk_left) return false;
      return (candidate.includes_oldest ? with_oldest : jobs_.size() - with_oldest) < threads_;
    });
    if (plan == client->plans().end() || (best != nullptr && plan->urgency <= best->urgency)) continue;
    chosen = client;
    best = &*plan;
  }
  if (chosen != nullptr) chosen->Start(*best);
  return chosen != nullptr;
}

void MergePool::Step(const std::shared_ptr<Job>& job, uint64_t bytes) {
  if (!job->done) {
    End(job);
    return;
  }
  progress_bytes_ += CostOf(*job, bytes);
  job->begun = true;
  room_.MakeRoom(job->bytes_left);
  job->bytes_left -= std::min(job->bytes_left, bytes);
  runtime_.Compute(
      Pool::kMerge,
      [&disk = runtime_.disk(), segment = settings_.log_segment_bytes, merge = job->merge, bytes]() mutable {
        const auto held = std::move(merge);  // So that End drops the last reference.
        return CheckRoom(disk, Claimant::kMergedFile, segment, 0).and_then([&] { return held->Step(bytes); });
      },
      life_.Bind([this, job](Result<std::shared_ptr<const Run>> output) {
        if (output) ChargeOverrun(*job);
        if (output && !*output) {
          ChangeSteps(-1);
          ready_.push_back(job);
          schedule_.Request();
          return;
        }
        if (job->done) std::exchange(job->done, {})(std::move(output));
        End(job);
      }));
}

// The steps that follow wait for it, whichever merge they belong to.
void MergePool::ChargeOverrun(Job& job) {
  const uint64_t bytes = job.merge->overrun();
  progress_bytes_ += bytes;
  job.bytes_left -= std::min(job.bytes_left, bytes);
  if (const uint64_t rate = Rate()) limiter_.Book(runtime_.Now(), bytes, rate);
}

// Destroying a merge may remove files, so a worker does it.
void MergePool::End(const std::shared_ptr<Job>& job) {
  runtime_.Offload(
      Pool::kMerge, [merge = std::move(job->merge)]() mutable { merge = nullptr; }, life_.Bind([this, job] {
        std::erase(jobs_, job);
        if (job->includes_oldest) inputs_stay_until_ = runtime_.Now() + kTimeoutsPerScan * settings_.request_timeout;
        ChangeSteps(-1);
        on_end_(job->shard);
        schedule_.Request();
      }));
}

void MergePool::ChangeSteps(int change) {
  const Instant now = runtime_.Now();
  step_time_ += (now - steps_changed_) * static_cast<int64_t>(steps_);
  steps_changed_ = now;
  steps_ += static_cast<size_t>(change);
}

}  // namespace tercet::deep
