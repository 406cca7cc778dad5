#include "control/state/inherited_epochs.h"

#include <algorithm>
#include <utility>

namespace tercet::control {
namespace {

// A member that has never stopped may still be catching up, or its old connection busy with another request.
constexpr unsigned kTries = 20;
constexpr Duration kInheritedEpochsRetryDelay = 300ms;

bool Recorded(const OwnEpoch& own, const std::vector<ShardRecord>& records) {
  const auto record = std::ranges::find(records, own.shard, &ShardRecord::shard);
  return record != records.end() && record->active && record->active->epoch == own.active &&
         own.proposal <= (record->proposal ? record->proposal->next.epoch : Epoch{});
}

}  // namespace

void InheritedEpochs::Leave(std::vector<OwnEpoch> epochs, Instant renewed_at) {
  proof_.Reset();
  epochs_ = std::move(epochs);
  renewed_at_ = renewed_at;
}

void InheritedEpochs::Claim(const Registry::Expect& election_key, const Records& records,
                            Callback<std::vector<OwnEpoch>> granted) {
  proof_.Reset();
  std::erase_if(epochs_, [&records](const OwnEpoch& own) { return !Recorded(own, records.shards); });
  if (!epochs_.empty()) Prove(election_key, kTries, std::move(granted));
}

void InheritedEpochs::Prove(const Registry::Expect& election_key, unsigned tries,
                            Callback<std::vector<OwnEpoch>> granted) {
  auto done = [this, election_key, tries, granted = std::move(granted)](const Result<>& attested) mutable {
    if (attested) {
      runtime_.Count("control.term_resumed");
      runtime_.Log(Severity::kInfo, "nobody else has led while etcd was silent");
      return granted(epochs_);
    }
    if (tries == 1) {
      return runtime_.Log(Severity::kWarning, "another may have led meanwhile: " + attested.error().message);
    }
    runtime_.After(kInheritedEpochsRetryDelay,
                   proof_.Bind([this, election_key, tries, granted = std::move(granted)]() mutable {
                     Prove(election_key, tries - 1, std::move(granted));
                   }));
  };
  registry_.Attest(election_key, renewed_at_, proof_.Bind(std::move(done)));
}

}  // namespace tercet::control
