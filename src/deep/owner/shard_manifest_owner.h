#pragma once

#include <map>
#include <memory>
#include <optional>

#include "deep/owner/manifest_owner.h"
#include "deep/owner/publisher.h"
#include "runtime/schedule.h"

namespace tercet::deep {

class ShardManifestOwner;

// What the manifest owners of one node share.
struct ManifestOwnerParts {
  Runtime& runtime;
  Peers& peers;
  const ClusterMap& map;
  RemoteReader& reader;
  std::map<ShardId, ShardManifestOwner*> manifest_owners;  // Each enters and removes itself.
};

class ShardManifestOwner final : public ManifestOwner {
 public:
  ShardManifestOwner(ManifestOwnerParts& parts, ShardId shard, Placement placement, Epoch follows, Manifest committed,
                     ManifestOwners::Hooks hooks);
  ~ShardManifestOwner() override;

  void OnCommitted(const Manifest& manifest) override;
  void Offer(std::shared_ptr<const Run> run) override;
  void OfferDeletions(std::shared_ptr<const Run> deletions) override { deletions_ = std::move(deletions); }
  void SkipTo(LogIndex upto, const ShardTime& time) override;
  const Manifest& latest() const override { return latest_; }
  void Restate(Manifest next) override { Append(std::move(next)); }
  void Load(RunInfo run, NodeId lender, Restoration then) override;
  bool loading() const override { return loan_ && loan_->run.upto > latest_.covered; }
  LogIndex readable() const override;
  bool offer_lacks_room() const override { return (offer_ || loading()) && publisher_.HandOffLacksRoom(); }
  void Describe(ShardReport& report) const override;

  const Epoch& epoch() const { return placement_.epoch; }
  const Manifest& committed() const { return publisher_.committed(); }
  bool files_found() const { return committed().runs.empty() || !publisher_.WholeHolders().empty(); }
  void Tick() {
    const bool has_former_holders = latest_.sources.size() > placement_.mergers.size() + placement_.backups.size();
    if (offer_ || loading() || !publisher_.settled() || has_former_holders) advance_.Request();
  }
  void OnHolderState(const Process& from, const HolderState& state);
  Verdict OnInstall(const Process& from, const Install& install);
  // Whether `from` may drop all that it keeps of the shard, or if it is outgrown, its last tree.
  bool OnAskRelease(const Process& from, const AskRelease& ask);

 private:
  // A restarted node is released only once the holders have a commit that follows its first request.
  struct Probation {
    Incarnation incarnation{};
    uint64_t version = 0;
  };

  // An outgrown holder waits for the others to verify their copies.
  struct Plea {
    uint64_t version = 0;  // From which they must.
    Instant repeated_at;
  };

  struct Loan {
    RunInfo run;
    NodeId lender{};
    Restoration then;
  };

  bool OnOutgrown(const Process& holder);
  void Advance();
  void SendOffer();
  bool FilesCopied() const;
  bool NamesEveryHolder() const;
  // The holders with a verified copy. None while another that could have one does not.
  std::vector<Process> Successors() const;
  // Whether this manifest owner took it from the sources, on the holders' verification, a moment ago.
  bool JustDropped(NodeId former_holder) const;
  // The one rule by which a last tree goes: whether the copies on `sound` make up for the one on `node`.
  bool CanSpare(NodeId node, std::vector<Process> sound) const;
  std::vector<NodeId> WithHolders(std::vector<NodeId> sources) const;
  void OnKnowledgeChanged();
  // The hook of these may destroy this object.
  void AppendWithSource(NodeId node);
  void Append(Manifest manifest);

  ManifestOwnerParts& parts_;
  ShardId shard_;
  Placement placement_;
  ManifestOwners::Hooks hooks_;
  Manifest latest_;  // The last one appended, committed or not.
  Publisher publisher_;
  uint64_t deep_bytes_;  // Of the committed manifest.
  std::shared_ptr<const Run> offer_;
  std::shared_ptr<const Run> deletions_;
  std::unique_ptr<Loan> loan_;
  Resend offer_resend_;
  std::map<NodeId, Probation> probations_;
  std::map<NodeId, Instant> dropped_at_;
  std::map<NodeId, Plea> pleas_;
  uint64_t verify_from_ = 0;  // The version that last took a former holder back among the sources.
  Deferred advance_;
  Deferred notify_;
};

}  // namespace tercet::deep
