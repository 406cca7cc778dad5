#include "node/known_nodes.h"

#include <utility>

#include "runtime/small_file.h"

namespace tercet {
namespace {

constexpr const char* kKnownNodesFolder = "node";
constexpr const char* kKnownNodesFile = "known";
constexpr uint32_t kKnownNodesFormat = 1;
// A leader keeps only the last thousand erasures, so nodes can't wait for a purge to hear of them.
constexpr Duration kAskErasedEvery = 30s;
constexpr Duration kKnownNodesRetryDelay = 10s;

}  // namespace

KnownNodes::KnownNodes(Runtime& runtime, Peers& peers, const ClusterMap& map)
    : runtime_(runtime), peers_(peers), map_(map) {
  const auto file =
      ReadSmallFile(runtime.disk(), kKnownNodesFolder, kKnownNodesFile, kKnownNodesFormat).and_then(Decode<File>);
  if (!file || file->cluster_id != map.cluster_id) return;
  for (const KnownNode& node : file->nodes) nodes_[node.node] = node;
}

void KnownNodes::OnMapChanged() {
  auto known = nodes_.begin();
  for (const auto& [id, info] : map_.nodes) {
    if (info.address.port == 0) continue;  // The leader has only heard of it.
    while (known != nodes_.end() && known->first < id) ++known;
    if (known != nodes_.end() && known->first == id && known->second.run == info.process.incarnation) continue;
    const auto now = static_cast<UnixMs>(runtime_.WallClock() / 1ms);
    known = nodes_.insert_or_assign(known, id, KnownNode{id, info.process.incarnation, info.name, now});
    unsaved_ = true;
  }
  Save();
  if (nodes_.size() > map_.nodes.size()) AskLater();
}

std::vector<KnownNode> KnownNodes::Besides(uint64_t listed) const {
  return listed == DigestOfIds(map_.nodes) ? Departed() : All();
}

std::vector<KnownNode> KnownNodes::Departed() const {
  std::vector<KnownNode> departed = All();
  std::erase_if(departed, [this](const KnownNode& each) { return map_.Find(each.node) != nullptr; });
  return departed;
}

std::vector<KnownNode> KnownNodes::All() const {
  std::vector<KnownNode> all;
  all.reserve(nodes_.size());
  for (const auto& [id, node] : nodes_) all.push_back(node);
  return all;
}

void KnownNodes::AskLater() {
  if (std::exchange(asking_, true)) return;
  const auto take = [this](const Result<AskErased::Reply>& reply) {
    asking_ = false;
    if (reply) Forget(reply->erased);
    if (!Departed().empty()) AskLater();
  };
  runtime_.After(kAskErasedEvery, life_.Bind([this, take] {
    peers_.Call(map_.leader, AskErased{Departed()}, kAskErasedEvery, life_.Bind(take));
  }));
}

// One may have joined again since the question.
void KnownNodes::Forget(const std::vector<KnownNode>& erased) {
  for (const KnownNode& node : erased) {
    const auto found = nodes_.find(node.node);
    if (found == nodes_.end() || found->second.run != node.run) continue;
    nodes_.erase(found);
    unsaved_ = true;
  }
  Save();
}

// Not on the log's thread, since every node saves whenever any restarts. A disk that fails or is full shows elsewhere.
void KnownNodes::Save() {
  if (saving_ || !std::exchange(unsaved_, false)) return;
  saving_ = true;
  runtime_.Compute(
      Pool::kCopy,
      [&disk = runtime_.disk(), file = File{map_.cluster_id, All()}] {
        return WriteSmallFile(disk, kKnownNodesFolder, kKnownNodesFile, kKnownNodesFormat, Encode(file));
      },
      life_.Bind([this](const Result<>& written) {
        unsaved_ |= !written;
        runtime_.After(written ? 0s : kKnownNodesRetryDelay, life_.Bind([this] {
          saving_ = false;
          Save();
        }));
      }));
}

}  // namespace tercet
