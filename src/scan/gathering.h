#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/settings.h"
#include "cluster/cluster_map.h"
#include "peer/peers.h"
#include "scan/fan_out.h"
#include "scan/merge.h"
#include "scan/party.h"
#include "scan/reach.h"
#include "scan/turns.h"

namespace tercet::scan {

// What one node's scans share.
struct Coordination {
  Runtime& runtime;
  const Settings settings;
  Peers& peers;
  const ClusterMap& map;
  const bool reads_on_backups;
  Turns turns{runtime};
  // The longest that an owner took to answer the last cut, lost messages aside. If no hold could last so long, the next
  // cut only watches.
  Duration slowest_cut{};
  // What a scan last found out of reach, unless one has succeeded since.
  std::optional<std::string> obstacle{};
  // The owners of all shards, as of one version of the map.
  std::vector<Party> owners{};
  std::optional<uint64_t> owners_version{};
  // While no epoch changes and no attempt fails, scans take two short cuts: owners cut as they locate, and name
  // witnesses in place of confirming. In trouble either would mostly be wasted.
  uint64_t sum_of_epochs = 0;
  Instant calm_from{};
  Duration round{};       // How long it last took to hear from all owners.
  bool few_tags = false;  // The last scan's range had so few that it needed no narrowing.
  // As in the last full page, or its first step. Zero if its keys had no tags.
  std::optional<double> rows_per_tag{};
  uint64_t merge_bytes = 0;
  uint64_t page_bytes = 0;  // Of the replies that are being gathered.
  // The next steps of long scans, by their arrival. Each turn of the loop begins one, so the oldest scans end first.
  std::multimap<Instant, Task> long_steps{};
  bool steps_soon = false;
  Lifetime life{};
};

// One scan across shards: locate, narrow a wide range to the page, cut, check and fetch, again and again until it
// succeeds or its deadline passes. models/cut.pml is its model.
//
// Every cut and pin comes before the moment at which the checks are sent, and every check after it. So if no shard
// committed a write to the range in between, the snapshots are all the state at that moment. An owner whose epoch is
// confirmed knows that by itself. For an epoch that has ended, the owner of the next one must vouch too.
//
// An epoch is confirmed by its owner and one other member, each found unsealed after that moment. Who asks the member
// does not matter, so the coordinator may do it beside the checks, and not the owner after them.
class Gathering {
 public:
  // The deadline runs from now. `done` may destroy this.
  Gathering(Coordination& shared, Query query, Task on_moment, AnswerCallback done);

  // Whether changes of epoch have failed an attempt, and the scan has waited long. It then asks for a lull in them.
  bool held_up() const;

 private:
  using Step = void (Gathering::*)();
  enum class Sizing : uint8_t { kNone, kByTags, kSampled, kSurveyed };

  Result<> FindOwners();
  // Where to read the shard: on a backup if the scan reads there, and else on its owner.
  Result<NodeId> SourceOf(ShardId shard);
  std::optional<NodeId> BackupOf(ShardId shard) const;
  // Whether the controllers have given it up, and this node has no reason to wait for it either.
  bool IsDown(NodeId node) const;
  // Fails the attempt once it waits for such a node.
  void WatchParties();
  // Repeats the request, at intervals that double from `patience`, until any copy is answered or fails.
  template <class M>
  void Ask(NodeId node, M request, Lane lane, Duration patience, Responder<M> done);
  template <class M>
  void Repeat(NodeId node, M request, Lane lane, Duration patience, std::shared_ptr<Responder<M>> done);
  // Sends `make(party)` to each party and gives each reply to `take`. Then runs `next`, or retries on any error.
  template <class Make, class Take>
  void AskAll(std::vector<Party>& parties, Lane lane, Make make, Take take, Step next);

  void AwaitTurn();
  void Begin();
  // How many tags the page probably takes, or zero if that is not worth a guess.
  size_t TagsInPage() const;
  bool samples() const { return shared_.rows_per_tag && !must_survey_; }
  bool spares_replays() const;
  void OnLocated();
  void AskSurvey();
  void OnSurveyed();
  void CutInTurn();
  bool calm() const { return shared_.runtime.Now() >= shared_.calm_from; }
  Cut BeginCut();
  void TakeCut(Party& owner, Cut::Reply reply);
  void AskCut();
  void ReleaseCuts();
  void OnAllCut();
  void AskPin();
  void AskCheckAndFetch();
  void AskWitnesses();
  void OnWitnessFailed();
  void AskVouch();
  void OnVouched();
  void FetchStep();
  void OnFetched(Result<Answer> step);
  void OnCheckedOrFetched();

  Query NarrowedQuery() const;
  void SurveyNextTime();
  void EndAttempt();
  void Retry(Error why);
  void Finish(Result<Answer> answer);

  Coordination& shared_;
  const Query query_;
  Task on_moment_;
  AnswerCallback done_;
  const Instant arrived_at_;
  bool on_backups_;
  Error last_error_{Code::kOverloaded, "it waited behind other scans"};
  std::optional<std::string> setback_;  // What last undid an attempt that had fetched some of its steps.
  uint32_t failures_ = 0;
  uint32_t conflicts_ = 0;
  uint32_t failures_on_backups_ = 0;

  std::vector<ShardId> located_;
  bool few_tags_ = true;
  std::optional<std::vector<std::string>> first_tags_;
  bool must_survey_ = false;
  bool survey_stopped_ = false;
  bool must_narrow_ = false;  // A piece was too large, so no survey may give up.
  uint64_t spare_rows_ = 0;
  std::optional<Reach> reach_;
  Sizing sizing_ = Sizing::kNone;
  std::optional<KeyRange> narrowed_;

  std::vector<Party> owners_;
  std::vector<Party> sources_;
  std::vector<Party> backups_;  // They are to pin pieces.
  std::vector<Party> heirs_;
  std::vector<ShardEpoch> ended_;  // Those that nobody has vouched for yet.
  std::map<NodeId, uint64_t> vouches_since_;
  std::set<EpochWitness> witnesses_;  // Those that have yet to answer.
  size_t owners_cut_ = 0;
  std::map<NodeId, size_t> awaited_;  // How many requests each node has yet to answer.
  std::optional<uint64_t> attempt_;   // While nodes may have cuts or pins.
  Instant began_at_;
  Duration round_{};  // How long it took to hear from all owners.
  Instant cut_after_;
  Instant cut_at_;
  Instant checked_at_;
  Duration slowest_reply_{};
  Turns::Turn turn_;
  bool written_ = false;
  bool met_a_move_ = false;
  bool written_at_a_move_ = false;
  UnixMs stamped_ = 0;         // The highest time of day that any shard logged during the cut.
  bool holds_stamps_ = false;  // One has expired a key of the page, so from now on they count as writes.
  int steps_left_ = 0;
  std::optional<Merge> merge_;  // Of `sources_`.
  std::optional<Collector> page_;
  Lifetime attempt_life_;
  Lifetime life_;
};

}  // namespace tercet::scan
