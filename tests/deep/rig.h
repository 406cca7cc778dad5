#pragma once

// One shard's deep levels on simulated machines, with the log, the top and the controller played by the test.

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "deep/common/messages.h"
#include "deep/copy/file_server.h"
#include "deep/holder/holder.h"
#include "deep/owner/manifest_owner.h"
#include "sim/world.h"

namespace tercet::deep {

inline constexpr ShardId kShard = 0;

// A missing value is a deletion.
using Writes = std::map<std::string, std::optional<std::string>>;
using Contents = std::map<std::string, std::string>;

// A running node. A puppet has neither manifest owners nor a holder, and the test sends its messages.
struct Node {
  Runtime* runtime = nullptr;
  std::unique_ptr<Peers> peers;
  std::unique_ptr<Listener> listener;
  std::shared_ptr<FileStore> store;
  std::unique_ptr<ManifestOwners> manifest_owners;
  std::unique_ptr<Holder> holder;
  std::unique_ptr<ManifestOwner> manifest_owner;
};

// Serves the files of a puppet's store.
struct PuppetFiles {
  Node& node;
  CopyRate rate{kGiB};
  Scrubber scrubber{*node.runtime, node.store, [](ShardId) {}};
  FileServer server{*node.runtime, *node.peers, node.store, rate, scrubber};
};

class Rig {
 public:
  // Starts the owner "w1". The first letter of a name is its role: w(rite), m(erge), b(ackup) or p(uppet).
  explicit Rig(uint64_t seed = 1);

  // Also restarts. The machine is named after the node unless it is given.
  Node& Start(const std::string& name, const std::string& machine = "");
  // Starts any node as a puppet.
  Node& StartPuppet(const std::string& name, const std::string& machine = "");
  void Kill(const std::string& name);
  Node& node(const std::string& name) { return *nodes_.at(name).lock(); }
  sim::Host& host(const std::string& name) { return *hosts_.at(name); }
  Holder& holder(const std::string& name) { return *node(name).holder; }
  ManifestOwner& manifest_owner() { return *node(owner_).manifest_owner; }
  Process process(const std::string& name) const { return map.nodes.at(NodeIdOf(name)).process; }

  // Starts the nodes that have never run, and enters the next epoch in the map.
  Placement NextPlacement(const std::vector<std::string>& mergers, const std::vector<std::string>& backups,
                          const std::string& owner = "w1");
  // Ends the present epoch. Its uncommitted installs turn out to be in the log.
  void Seal();
  // Ends the present epoch, losing its uncommitted installs, and serves the next.
  void Place(const std::vector<std::string>& mergers, const std::vector<std::string>& backups,
             const std::string& owner = "w1");

  // Offers the writes as the next run. Requires: the last one is covered.
  void Offer(const Writes& writes);
  // Offers the writes, and waits until they are readable.
  [[nodiscard]] bool HandOff(const Writes& writes);
  [[nodiscard]] bool AwaitHandOff(Duration limit = 60s);
  // Waits until each holder is whole and has just the manifest's files, and other nodes that run have none.
  [[nodiscard]] bool Settle(Duration limit = 60s);
  // While commits are held, installs are appended and go no further.
  void HoldCommits(bool held);

  Result<Answer> Await(const DeepReader& reader, Query query, LogIndex oldest, LogIndex newest);
  // Everything that `reader` gives at `covered`.
  Result<Contents> ReadAll(const DeepReader& reader);
  Result<Contents> ReadAll() { return ReadAll(node(owner_).manifest_owners->Reader(kShard)); }
  ShardReport Describe();

  std::set<FileId> CommittedFiles() const;
  // The finished files on a node's disk, and their paths.
  std::map<FileId, std::string> FilesOnDisk(const std::string& name);
  // The fewest holders' disks that any committed file is on.
  size_t FewestCopies();
  // `count` keys from `first`, with values that do not compress.
  Writes Values(int first, int count, size_t value_bytes = 100);
  static Writes Deletions(int first, int count);
  static std::string Key(int number);

  const Manifest& committed() const { return committed_; }
  // What the next epoch starts from.
  void Inherit(Manifest manifest) { committed_ = std::move(manifest); }
  const std::deque<Manifest>& uncommitted() const { return uncommitted_; }
  const Contents& contents() const { return contents_; }
  bool offering() const { return committed_.covered < written_; }

  Settings settings;
  ClusterMap map;
  sim::World world;

 private:
  void OfferAgain();
  void CommitSoon();

  std::map<std::string, sim::Host*> hosts_;
  std::map<std::string, std::weak_ptr<Node>> nodes_;
  std::string owner_ = "w1";
  uint64_t epochs_ = 0;
  Epoch served_;
  Manifest committed_;
  std::deque<Manifest> uncommitted_;
  bool commits_held_ = false;
  LogIndex written_ = 0;
  Writes offered_;
  std::weak_ptr<const Run> offered_run_;
  Contents contents_;
};

// Writes a run into `store`.
std::shared_ptr<const Run> MakeRun(FileStore& store, const Writes& writes, LogIndex after, LogIndex upto,
                                   ShardId shard = kShard);

}  // namespace tercet::deep
