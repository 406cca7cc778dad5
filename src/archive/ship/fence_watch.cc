#include "archive/ship/fence_watch.h"

namespace tercet::archive {
namespace {

constexpr Duration kLookEvery = 1s;
constexpr int kHungAfterTicks = 5;

}  // namespace

FenceWatch::FenceWatch(Runtime& runtime, std::shared_ptr<const Repository> place)
    : runtime_(runtime), place_(std::move(place)), ticker_(runtime, kLookEvery, [this] { Look(); }) {
  Look();
}

restore::AskFences::Reply FenceWatch::Answer() const {
  restore::AskFences::Reply reply{.fences = fences_, .blind = failed_ || ticks_of_look_ > kHungAfterTicks};
  if (looked_at_) reply.looked_ms_ago = looked_at_->Age(runtime_) / 1ms + 1;
  return reply;
}

void FenceWatch::Look() {
  if (ticks_of_look_++ > 0) return;
  runtime_.Compute(
      Pool::kArchive, [place = place_] { return place->ListFences(); },
      life_.Bind([this, began = AskedAt::Now(runtime_)](Result<std::vector<std::string>> fences) {
        ticks_of_look_ = 0;
        failed_ = !fences;
        if (!fences) return;
        fences_ = std::move(*fences);
        looked_at_ = began;
      }));
}

}  // namespace tercet::archive
