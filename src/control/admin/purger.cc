#include "control/admin/purger.h"

#include <fmt/format.h>

namespace tercet::control {
namespace {

constexpr Duration kBetweenRounds = 200ms;
constexpr Duration kAnswerTimeout = 2s;
// Merges that manifests have asked for go on after this, and nothing else does.
constexpr Duration kGoesOnUnaskedFor = 1min;
constexpr size_t kMostNames = 8;
constexpr uint64_t kNotableLagMs = 10 * kSecondMs;

std::string_view WhatIsLeft(PurgeStep step) {
  switch (step) {
    case PurgeStep::kManifests:
      return "to replace or give up old copies of shards";
    case PurgeStep::kRecords:
      return "to drop old log records";
    case PurgeStep::kTops:
      return "to drop old tops";
    case PurgeStep::kSegments:
      return "to replace the log's files";
    case PurgeStep::kFiles:
      return "to remove old files, which a read, a merge, a copy or the archive may be using";
    case PurgeStep::kUnknown:
    case PurgeStep::kOtherNodes:
    case PurgeStep::kDone:
      break;
  }
  return "";
}

constexpr const char* kAwaitsWalFolder =
    "to erase the copies that an unfinished move to --wal-dir has left. The file log.moving* in its data folder names "
    "that folder: mount it, or erase it yourself and remove the file";

std::string Listed(std::vector<std::string> names) {
  std::ranges::sort(names);
  if (names.size() <= kMostNames) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(std::span(names).first(kMostNames), ", "), names.size() - kMostNames);
}

}  // namespace

Result<AdminReply> Purger::Handle(const Purge& request) {
  if (request.id == 0) return Fail(Code::kInvalid, "a purge needs an id");
  if (finished_.contains(request.id)) return outcome_;
  // After etcd is lost, only the nodes can tell which nodes there are, and which version they have reached.
  const ClusterRecord& cluster = context_.cluster;
  const Version version = context_.upgrader.Settled();
  if (!heard_nodes_ || cluster.cluster_id == 0 || !cluster.knows_all_nodes || version != cluster.version)
    return AdminReply{.text = Run().progress};
  if (cluster.lacks_lists) {
    const std::vector<std::string> unheard = context_.leases.UnheardControllers();
    if (unheard.empty()) return AdminReply{.text = Run().progress};
    return AdminReply{.text = fmt::format("etcd was rebuilt, and the controllers at {} may know of other nodes. Start "
                                          "them, or run `tercet confirm-nodes` if every node with data is up.",
                                          Listed(unheard))};
  }
  if (!run_ || !run_->commands.contains(request.id)) {
    // Commands share one run. It needs an id of its own, since an earlier leader may have cut shards for either of them
    // before the other began.
    std::set<uint64_t> commands = run_ ? std::move(run_->commands) : std::set<uint64_t>();
    commands.insert(request.id);
    run_ = std::make_unique<Run>();
    run_->id = commands.size() == 1 ? request.id : context_.runtime.Random() | 1;
    run_->commands = std::move(commands);
  }
  run_->wanted_at = context_.runtime.Now();
  return AdminReply{.text = run_->progress};
}

void Purger::Tick() {
  heard_nodes_ = true;
  const Instant now = context_.runtime.Now();
  if (run_ && now - run_->wanted_at > kGoesOnUnaskedFor) run_.reset();
  if (!run_ || run_->unanswered > 0 || now < run_->next_round) return;
  run_->answers.clear();
  const uint64_t listed = DigestOfIds(context_.members.roster().nodes());
  for (const auto& [id, node] : context_.members.roster().nodes()) Ask(id, listed);
}

void Purger::Ask(NodeId node, uint64_t listed) {
  PurgeNode ask{.id = run_->id, .sweep = run_->sweep, .listed = listed};
  if (run_->goals.size() == context_.cluster.shard_count) {
    for (const ShardId shard : run_->kept[node]) {
      if (run_->goals.contains(shard)) ask.goals.push_back(run_->goals.at(shard));
    }
  }
  ++run_->unanswered;
  context_.peers.Call(node, ask, kAnswerTimeout, run_->life.Bind([this, node](Result<PurgeProgress> answer) {
    if (answer) {
      for (const KnownNode& other : std::exchange(answer->others, {})) context_.members.RecallFolder(other);
      run_->kept[node] = std::move(answer->kept);
      run_->answers[node] = std::move(*answer);
    }
    if (--run_->unanswered == 0) EndRound();
  }));
}

size_t Purger::TakeGoals() {
  std::map<ShardId, PurgeGoal> heard;
  for (const auto& [node, answer] : run_->answers) {
    for (const PurgeGoal& goal : answer.merged) {
      if (goal.shard < context_.cluster.shard_count && goal.version > heard[goal.shard].version)
        heard[goal.shard] = goal;
    }
  }
  bool changed = false;
  for (const auto& [shard, goal] : heard) changed |= std::exchange(run_->goals[shard], goal) != goal;
  if (changed) {
    run_->sweep = 0;
    for (auto& [node, answer] : run_->answers) answer.step = PurgeStep::kUnknown;
  }
  return heard.size();
}

void Purger::EndRound() {
  const size_t merged = TakeGoals();
  PurgeStep least = merged == context_.cluster.shard_count ? PurgeStep::kDone : PurgeStep::kUnknown;
  for (const auto& [id, node] : context_.members.roster().nodes())
    least = std::min(least, run_->answers.contains(id) ? run_->answers.at(id).step : PurgeStep::kUnknown);
  if (least == PurgeStep::kDone && !context_.leases.SharesOrders()) {
    outcome_ = Outcome();
    finished_ = std::move(run_->commands);
    context_.runtime.Log(Severity::kInfo, "a purge has finished");
    return run_.reset();
  }
  if (least == PurgeStep::kOtherNodes && run_->sweep == 0) run_->sweep = context_.runtime.Random() | 1;
  run_->progress = Describe(merged);
  run_->next_round = context_.runtime.Now() + kBetweenRounds;
}

std::string Purger::Describe(size_t merged) const {
  const size_t shards = context_.cluster.shard_count;
  std::map<std::string_view, std::vector<std::string>> awaited;
  for (const auto& [id, node] : context_.members.roster().nodes()) {
    const auto answer = run_->answers.find(id);
    const std::string_view what =
        answer == run_->answers.end()
            ? "to answer. Start a node that is down, or run `tercet remove` and erase its disk"
        : answer->second.awaits_wal_folder              ? kAwaitsWalFolder
        : merged < shards && node.report.load.disk_full ? "to have room on the disk for merges"
                                                        : WhatIsLeft(answer->second.step);
    if (!what.empty()) awaited[what].push_back(node.info().name);
  }
  std::string text = fmt::format("{} of {} shards are merged.", merged, shards);
  for (const auto& [what, names] : awaited) text += fmt::format(" Waiting for {} {}.", Listed(names), what);
  const std::optional<ArchiveView> archive =
      awaited.contains(WhatIsLeft(PurgeStep::kSegments)) ? context_.look().archive : std::nullopt;
  if (archive && archive->lag_ms > kNotableLagMs)
    text += " The archive lags, and needs that log: mend it, or run `tercet archive stop`.";
  return text;
}

std::string Purger::Unreached() const {
  const Roster& roster = context_.members.roster();
  std::vector<std::string> setting_aside;
  for (const auto& [id, answer] : run_->answers) {
    if (answer.set_aside_files > 0) setting_aside.push_back(roster.NameOf(id));
  }
  std::set<std::string> removed;
  for (const OrderBook::Entry& folder : roster.Unerased())
    removed.insert(folder.name + (roster.Find(folder.node) != nullptr ? " (an earlier one)" : ""));
  std::string text;
  if (!setting_aside.empty())
    text += fmt::format(" The files in set-aside/ on {} may still hold the data. Delete them.", Listed(setting_aside));
  if (!removed.empty()) {
    text += fmt::format(
        " The data may still be in the folders of these removed nodes: {}. Erase those, and run `tercet confirm-erased "
        "NAME` for each. If etcd has only forgotten one, you can start it instead.",
        fmt::join(removed, ", "));
  }
  return text;
}

Result<AdminReply> Purger::Outcome() const {
  if (const std::string rest = Unreached(); !rest.empty())
    return Fail(Code::kInvalid, "the purge has erased all that it can reach, which is not enough." + rest);
  const StatusInput status_input = context_.look();
  std::string archive = status_input.archive
                            ? fmt::format(
                                  "The archive in {} still holds it, until its --keep-for has passed and its older "
                                  "bases have gone.",
                                  status_input.archive->order.place)
                            : "The archive is off. Whatever it wrote earlier is unchanged.";
  if (status_input.archive && status_input.archive->keeps_old_versions)
    archive += fmt::format("\n{}", kOldVersionsWarning);
  const std::string text = fmt::format(
      "Purged. What was deleted, overwritten or expired before this command has left the logs, tops and deep files of "
      "all {} nodes.\nNo node has files in set-aside/.\n{}\nEarlier snapshots hold it until you delete them.\n"
      "A deleted or expired key whose version is still remembered keeps its key, but no value.\n"
      "No node is known to have been removed with data in its files."
      "\nA disk that was replaced holds it until you erase it.",
      run_->answers.size(), archive);
  return AdminReply{.finished = true, .text = text};
}

}  // namespace tercet::control
