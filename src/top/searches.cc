#include "top/searches.h"

#include "store/room.h"

namespace tercet {
namespace {

// Each counts as a small answer. Whoever asks for a large one has reserved it.
constexpr uint64_t kMostSearches = 64;
constexpr uint64_t kMostWaitingBytes = 64 * kMiB;

Error TooSlow() { return {Code::kOverloaded, "this node's disk can't keep up with reads"}; }

}  // namespace

struct TopSearches::Pending {
  std::shared_ptr<Blocking> search;
  Done done;

  void Finish(Result<Found> found) {
    search = nullptr;
    if (done) std::exchange(done, nullptr)(std::move(found));
  }
};

TopSearches::TopSearches(Runtime& runtime, Duration timeout)
    : runtime_(runtime),
      timeout_(timeout),
      places_(runtime, kMostSearches * kSmallRoom, TooSlow()),
      waiting_values_(runtime, runtime.Fitted(kMostWaitingBytes), TooSlow()) {}

void TopSearches::Offload(std::shared_ptr<Blocking> search, Done done) {
  const Instant deadline = runtime_.Now() + timeout_;
  auto pending = std::make_shared<Pending>(Pending{std::move(search), std::move(done)});
  places_.Reserve(kSmallRoom, deadline, [this, pending, deadline](Result<ByteBudget::Grant> place) {
    place ? Start(pending, deadline, std::move(*place)) : pending->Finish(Fail(place.error()));
  });
}

void TopSearches::Start(const std::shared_ptr<Pending>& pending, Instant deadline, ByteBudget::Grant place) {
  runtime_.After(std::max(deadline - runtime_.Now(), Duration()),
                 BindTo(pending, [weak = std::weak_ptr(pending)] { weak.lock()->Finish(Fail(TooSlow())); }));
  runtime_.Compute(
      Pool::kRead,
      [weak = std::weak_ptr(pending->search)]() -> Result<Found> {
        const auto search = weak.lock();
        return search ? (*search)() : Fail(TooSlow());
      },
      [pending, place = std::move(place)](Result<Found> found) { pending->Finish(std::move(found)); });
}

}  // namespace tercet
