#include "node/roles/merge_node.h"

#include "deep/holder/holder.h"
#include "shard/common/recall.h"

namespace tercet {
namespace {

class MergeNode final : public RoleService, LogListener {
 public:
  MergeNode(NodeContext& node, std::shared_ptr<FileStore> durable)
      : holder_(node.runtime, node.settings, node.peers, node.map(), std::move(durable), [](ShardId) {}),
        logs_(node.runtime, node.settings, node.peers, node.map(), node.identity, *this) {
    ServeRecalls(node.peers, holder_, logs_);
  }

  Logs& logs() override { return logs_; }
  Holder* holder() override { return &holder_; }

  void Describe(NodeReport& report) override {
    report.deep = holder_.load();
    report.shards_kept = static_cast<uint32_t>(holder_.ShardsKept().size());
  }

 private:
  void OnNews() override {}

  Holder holder_;
  Logs logs_;  // Hold no record: the node is only a witness of seals.
};

}  // namespace

Result<std::unique_ptr<RoleService>> MakeMergeNode(NodeContext& node) {
  auto durable = node.OpenStore(kDeepFolder, FileStore::Kind::kDurable);
  if (!durable) return Fail(durable.error());
  return std::make_unique<MergeNode>(node, std::move(*durable));
}

}  // namespace tercet
