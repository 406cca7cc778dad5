#include "scan/merge.h"

#include <algorithm>
#include <functional>

namespace tercet::scan {
namespace {

// What the sources of one merge share. As much again goes to those that it waits for, in whole steps.
constexpr uint64_t kSharedBytes = 4 * kMiB;
// Past this, a node's merges read only the least from each source. They are slower then, and still go on.
constexpr uint64_t kNodeBytes = 64 * kMiB;
constexpr uint64_t kLeastBytes = 1 * kKiB;
// A step that finds no rows still ends, after this time or this many answers besides one from each source.
constexpr Duration kLongestStep = 20ms;
constexpr size_t kMostAnswers = 64;
// So many rows don't wait for more. Sources that are paced then make short steps, which keep every loop's turns short.
constexpr size_t kRowsWorthAStep = 1024;

}  // namespace

Merge::Merge(Runtime& runtime, const Query& query, std::vector<Source> sources, size_t width, uint64_t& node_bytes)
    : runtime_(runtime),
      reverse_(query.reverse),
      width_(width),
      node_bytes_(node_bytes),
      needed_(query.limit),
      share_(std::min<uint64_t>(kSharedBytes / std::max<size_t>(sources.size(), 1), kStepBytes)) {
  inputs_.reserve(sources.size());
  for (Source& source : sources) {
    PutBack(
        inputs_.emplace_back(Input{std::move(source.step), std::string(ScanPlace::Of(source.range, reverse_).key)}));
  }
}

void Merge::Step(StepSize size, AnswerCallback done) {
  size_ = size;
  start_ = heap_.empty() ? "" : heap_.front()->place().Bound(reverse_);
  ends_at_ = runtime_.Now() + kLongestStep;
  answers_left_ = inputs_.size() + kMostAnswers;
  step_bytes_ = 0;
  Charge(given_bytes_, 0);
  done_ = std::move(done);
  Continue();
}

void Merge::Continue() {
  if (std::exchange(looping_, true)) return;
  for (bool more = true; more && done_;) more = Advance();
  looping_ = false;
}

bool Merge::Advance() {
  if (error_ || needed_ == 0 || heap_.empty()) {
    EndStep(error_ ? Fail(*error_) : Result<>());
    return false;
  }
  Input& first = *heap_.front();
  const bool at_start = rows_.empty() && first.place().Bound(reverse_) == start_;
  const bool leads = size_.leads && at_start;
  if (first.has_row() && (leads || step_bytes_ + StepBytes(first.rows[first.next]) <= size_.bytes)) {
    TakeRows(first);
  } else if (first.arrived) {
    TakeArrived(first);
  } else if (first.asked && rows_.size() < kRowsWorthAStep) {
    ReadAhead();
    return error_ || !first.asked;
  } else if (first.asked || first.has_row() || (first.stuck && !leads) || answers_left_ == 0 ||
             runtime_.Now() > ends_at_) {
    EndStep({});
  } else {
    Ask(first, bytes_ < 2 * kSharedBytes ? kStepBytes : share_, leads);
  }
  return true;
}

// Takes its next row, and those that follow for as long as it stays first.
void Merge::TakeRows(Input& first) {
  PopFirst();
  do {
    step_bytes_ += StepBytes(first.rows[first.next]);
    rows_.push_back(std::move(first.rows[first.next++]));
  } while (--needed_ > 0 && first.has_row() && step_bytes_ + StepBytes(first.rows[first.next]) <= size_.bytes &&
           (heap_.empty() || Later(heap_.front(), &first)));
  PutBack(first);
}

void Merge::TakeArrived(Input& first) {
  PopFirst();
  first.rows = *std::exchange(first.arrived, std::nullopt);
  first.next = 0;
  const std::optional<std::string> before = std::exchange(first.unread, TakeStop(first.rows));
  first.stuck = !first.led && first.unread == before;
  answers_left_ -= std::min<size_t>(answers_left_, 1);
  PutBack(first);
}

void Merge::PopFirst() {
  std::ranges::pop_heap(heap_, std::bind_front(&Merge::Later, this));
  heap_.pop_back();
}

void Merge::PutBack(Input& input) {
  if (!input.has_row()) {
    input.rows = std::vector<Row>();
    Charge(input.bytes, 0);
    if (!input.unread) return void(input.step = nullptr);
    if (!input.stuck && !std::exchange(input.listed, true)) idle_.push_back(&input);
  }
  heap_.push_back(&input);
  std::ranges::push_heap(heap_, std::bind_front(&Merge::Later, this));
}

void Merge::Ask(Input& input, uint64_t wish, bool leads) {
  const uint64_t room = std::max(runtime_.Fitted(kNodeBytes), node_bytes_) - node_bytes_;
  const uint64_t bytes = runtime_.Chaos("scan.tiny_step") ? kLeastBytes : std::max(std::min(wish, room), kLeastBytes);
  Charge(input.bytes, bytes);
  input.asked = true;
  input.led = leads;
  ++asked_;
  input.step({static_cast<uint32_t>(bytes), leads}, life_.Bind([this, &input](Result<Answer> answer) {
    input.asked = false;
    --asked_;
    if (answer) {
      uint64_t held = 0;
      for (const Row& row : answer->rows) held += StepBytes(row);
      Charge(input.bytes, held);
      input.arrived = std::move(answer->rows);
    } else if (!error_) {
      error_ = std::move(answer.error());
    }
    Continue();
  }));
}

// While the first source is awaited, the others are read too.
void Merge::ReadAhead() {
  while (!idle_.empty() && asked_ < width_ && runtime_.Now() <= ends_at_) {
    Input& input = *idle_.front();
    idle_.pop_front();
    input.listed = false;
    if (input.unread && !input.has_row() && !input.asked && !input.arrived && !input.stuck) Ask(input, share_, false);
  }
}

void Merge::Charge(uint64_t& charged, uint64_t bytes) {
  const uint64_t before = std::exchange(charged, bytes);
  bytes_ = bytes_ - before + bytes;
  node_bytes_ = node_bytes_ - before + bytes;
}

void Merge::EndStep(Result<> outcome) {
  const bool stops = outcome && needed_ > 0 && !heap_.empty();
  Charge(given_bytes_, step_bytes_);
  if (stops) rows_.push_back(StopAt(heap_.front()->place(), reverse_));
  Result<Answer> answer = outcome.map([this] { return Answer{std::exchange(rows_, {})}; });
  Task deliver = life_.Bind(
      [done = std::exchange(done_, nullptr), answer = std::move(answer)]() mutable { done(std::move(answer)); });
  // The next step gets a turn of its own.
  stops ? runtime_.After({}, std::move(deliver)) : runtime_.Post(std::move(deliver));
}

}  // namespace tercet::scan
