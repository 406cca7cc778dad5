#include "deep/owner/manifest_owner.h"

#include <fmt/core.h>

#include "cluster/features.h"
#include "deep/common/install_check.h"
#include "deep/copy/file_server.h"
#include "deep/owner/shard_manifest_owner.h"

namespace tercet {

class ManifestOwners::Impl {
 public:
  Impl(Runtime& runtime, const Settings& settings, Peers& peers, const ClusterMap& map,
       const std::shared_ptr<FileStore>& scratch)
      : reader_(runtime, peers, map, settings.request_timeout),
        parts_{runtime, peers, map, reader_, {}},
        copy_rate_(settings.copy_bytes_per_second),
        // The top sees for itself that one of its files is marked damaged.
        scrubber_(runtime, scratch, [](ShardId) {}),
        file_server_(runtime, peers, scratch, copy_rate_, scrubber_),
        ticker_(runtime, deep::kTick, [this] {
          for (const auto& [shard, manifest_owner] : parts_.manifest_owners) manifest_owner->Tick();
        }) {
    peers.Serve<deep::HolderState>(
        life_.Bind([this](const Process& from, const deep::HolderState& state, Responder<deep::HolderState> respond) {
          deep::ShardManifestOwner* manifest_owner = Find(state.shard);
          const bool current = manifest_owner != nullptr && manifest_owner->epoch() == state.epoch;
          if (current) manifest_owner->OnHolderState(from, state);
          respond(current);
        }));
    peers.Serve<deep::Install>(life_.Bind([this](const Process& from, const deep::Install& install,
                                                 Responder<deep::Install> respond) { respond(Judge(from, install)); }));
    peers.Serve<deep::AskRelease>(
        life_.Bind([this](const Process& from, const deep::AskRelease& ask, Responder<deep::AskRelease> respond) {
          respond(Release(ask.asker.value_or(from), ask));
        }));
  }

  deep::ManifestOwnerParts& parts() { return parts_; }

  deep::ShardManifestOwner* Find(ShardId shard) const {
    const auto found = parts_.manifest_owners.find(shard);
    return found == parts_.manifest_owners.end() ? nullptr : found->second;
  }

 private:
  deep::Verdict Judge(const Process& from, const deep::Install& install) {
    deep::ShardManifestOwner* manifest_owner = Find(install.shard);
    const deep::Verdict verdict =
        manifest_owner != nullptr ? manifest_owner->OnInstall(from, install) : deep::Verdict::kStaleEpoch;
    parts_.runtime.Count(fmt::format("deep.install_{}", NameOf(verdict)));
    if (verdict != deep::Verdict::kAccepted && verdict != deep::Verdict::kDuplicate) {
      parts_.runtime.Count("deep.installs_refused");
    }
    return verdict;
  }

  Result<deep::Release> Release(const Process& from, const deep::AskRelease& ask) {
    deep::ShardManifestOwner* manifest_owner = Find(ask.shard);
    if (manifest_owner == nullptr) return Fail(Code::kMoved, "this node does not own the shard");
    if (!manifest_owner->OnAskRelease(from, ask)) return Fail(Code::kUnavailable, "the shard's files are still needed");
    const Manifest& committed = manifest_owner->committed();
    return deep::Release{manifest_owner->epoch(), committed.salvaged, committed.kept_from, committed.kept_upto,
                         committed.kept_log};
  }

  deep::RemoteReader reader_;
  deep::ManifestOwnerParts parts_;
  deep::CopyRate copy_rate_;
  deep::Scrubber scrubber_;
  deep::FileServer file_server_;
  Ticker ticker_;
  Lifetime life_;
};

ManifestOwners::ManifestOwners(Runtime& runtime, const Settings& settings, Peers& peers, const ClusterMap& map,
                               std::shared_ptr<FileStore> scratch)
    : impl_(std::make_unique<Impl>(runtime, settings, peers, map, std::move(scratch))) {}

ManifestOwners::~ManifestOwners() = default;

std::unique_ptr<ManifestOwner> ManifestOwners::Create(ShardId shard, Placement placement, Epoch follows,
                                                      Manifest committed, Hooks hooks) {
  impl_->parts().reader.SetDescent(shard, committed.descent());
  return std::make_unique<deep::ShardManifestOwner>(impl_->parts(), shard, std::move(placement), follows,
                                                    std::move(committed), std::move(hooks));
}

bool ManifestOwners::FilesFound(ShardId shard) const {
  const deep::ShardManifestOwner* manifest_owner = impl_->Find(shard);
  return manifest_owner != nullptr && manifest_owner->files_found();
}

void ManifestOwners::Read(std::span<deep::KeyAsker* const> askers, Version version) {
  impl_->parts().reader.Read(askers, features::kKeyBatches.In(version));
}

DeepReader ManifestOwners::Reader(ShardId shard) {
  return [&impl = *impl_, shard](Query query, LogIndex oldest, LogIndex newest, AnswerCallback done) {
    deep::RemoteReader& reader = impl.parts().reader;
    reader.Read({shard, std::move(query), oldest, newest, reader.DescentOf(shard)}, std::move(done));
  };
}

}  // namespace tercet
