# Handing runs over, and fencing installs

Area: storage. Kind: decision. State: current.

**Problem.** A run made on a write node must end up on a merge node and its backups, and merge output must replace its
inputs, with no shared storage. Any party can pause for half a minute and wake believing that it is still in charge. Other
systems have lost data at just these points:

- A server that had lost its region finished a merge and removed files that the new owner used (apache/hbase,
  `TestIOFencing.java`).
- An uploaded table looked old enough to collect, and was published afterwards (slatedb/slatedb,
  `rfcs/0029-gc-safe-sst-ulid-timestamps.md`).
- A replica that was still filling dropped a tombstone before the older value arrived (scylladb/scylladb#20788).
- Value clean-up wrote back a deleted value (dgraph-io/badger#2310).
- Two merges took the same inputs (facebook/rocksdb#6799), and runs were ordered by a number that a merge can lower
  (facebook/rocksdb#10922).

## Who commits

Only the last option was built. The others were read about and reasoned about.

| Option | Source | Why not |
|---|---|---|
| The owner picks inputs, and a stateless worker merges them | facebook/rocksdb `db/compaction/compaction_service_job.cc` | Needs shared storage, or the owner keeps every deep file, and then adding a write node moves data |
| Workers claim jobs, and one coordinator edits the manifest under an epoch of its own | slatedb/slatedb `rfcs/0025-distributed-compaction.md`, `rfcs/0002-compaction.md` | A second fence to keep right; slatedb/slatedb#608 found no code that checked it |
| A central service keeps tasks and versions | risingwavelabs/risingwave `src/meta/src/hummock/manager/compaction/mod.rs` | Merges would stop with the control plane, which would see every merge of 4,096 shards |
| Generations in file names, checked with the control plane before each deletion | neondatabase/neon `docs/rfcs/025-generation-numbers.md` | The same dependence, for deletion |
| The merger proposes, and the owner appends the manifest to the shard's log | | Chosen: the fence of the writes is the fence of the installs |

From them we kept immutable files that are durable before they are named, one authority that checks that the inputs are
still listed, and harmless repeats. With no shared storage, "synced on two machines" is one more condition. We did not keep
grace periods (RisingWave spares files for 6 hours, `manager/context.rs`): a pause can outlast any.

## Per-epoch staging, not tenures

The first design gave each assignment of a merge process a *tenure* that outlived epochs, so that a failover of the owner
would waste no merge. A holder could delete a staged file only after applying a log record that ended the tenure or
abandoned the file. That needs two more kinds of record, a second identity for a seal to carry, and holders that follow the
log, which merge nodes do not. Yet the two copies had to be on holders of the *current* epoch, so an epoch change forced
staging again in any case.

So staging belongs to an epoch. An epoch's first manifest has every install that any earlier epoch will ever commit, and its
`Publish` settles all older staging. A merger that stays keeps its outputs and stages them again. Holders keep old staged
files for 2 s, so that usually costs messages and no copy. Tenures were never built; this is reasoning, not measurement.

## What changed while building it

- **No refusal un-stages a file.** The plan was to un-stage after a refusal that a duplicate could not overturn. But a proposal
  can be accepted, lose its reply, and have its repeat refused by a sealed owner, and the install still commits. Rather than
  sort refusals, the merger waits for a committed manifest that settles the edit.
- **Hand-offs do not cross epochs.** After a salvage, log positions are used again, so an old owner's run could claim records
  that it never saw.
- **A restarted node's release waits for a commit.** It has forgotten the epochs that it saw, so an owner that has been replaced
  could release files that a later epoch counted. Syncing the epoch before each first `Staged` would also work, but puts a
  write on the path of a hand-off.
- **A later epoch's manifest wins even with a lower version.** Keeping the highest version would leave a shard stuck after a
  salvage that lost the end of the log.

The tests found two stalls, both wrong guesses. A puller gave up a transfer when its source refused one chunk as too busy,
which threw away the chunks already accepted; against a source with a lower cap it never finished. And a read asked each
holder only once until it answered, so one lost message for each holder failed it (seed 28).

## Do the tests have teeth?

Each fence was taken out in turn. Three removals went unnoticed at first, marked *; the tests named were then added or
tightened. "Storm" marks those that the 30 default seeds of the random test also caught.

| Fence removed | Caught by |
|---|---|
| Epoch of an install | `Race.AMergerPausedBeforeItsProposalIsRefused` |
| Sender, inputs present, inputs adjacent, two copies, files listed, tombstones | One `InstallCheck` test each |
| A hand-off spans `covered` | `InstallCheck.AHandOffMustSpanTheCoveredPosition`, Storm |
| Installs build on uncommitted ones | `Race.AnInstallIsJudgedAgainstThoseNotYetCommitted`, Storm |
| A refusal un-stages nothing | `Race.ARefusalDoesNotUnstageAnInstallThatMayStillCommit` |
| A copy from before an un-staging does not count * | `MergerFence.ACopyFromBeforeTheFileWasUnstagedDoesNotCount` |
| Hand-offs end with their epoch * | `MergerFence.AnEarlierEpochsHandOffIsNotProposedInTheNext` |
| Order of stages | `HolderFence.ALateStageUnstagesNothing`, Storm |
| An un-staged file waits for its manifest | `HolderFence.AnUnstagedFileWaitsForTheManifestThatMayListIt`, Storm |
| Order of manifests | `HolderFence.ALatePublishRemovesNothing`, Storm |
| Order of epochs | `HolderFence.ALatePublishDoesNotUndoARelease` |
| Duties need this very process; a restart deletes nothing | `HolderFence.ARestartedHolderDeletesNothingOnItsPredecessorsMessages` |
| The last whole tree is kept * | `HolderFence.TheLastWholeTreeStaysUntilANewerOneIsWhole` |
| A running merge's output is spared | `Race.ADamagedOutputIsMergedAgain`, by its count of withdrawn edits |
| Former holders wait for whole ones | `Mirroring.FormerHoldersServeUntilAllNewOnesAreWhole`, Storm |
| ... on two machines | `Mirroring.AFormerHolderStaysWhileThePresentOnesShareAMachine` |
| Epoch of a release | `HolderFence.AReleaseFromBeforeAnEpochThatItHasSeenIsIgnored` |
| A commit before a restarted node's release | `Race.AStewardThatCannotCommitDoesNotReleaseARestartedNode` |

With all fences in, 3,000 seeds of the random test passed. It has one shard and a fake log.

## What the merge policy costs

From a model, not from real files (`MergePolicy.OverwritesCostFewRewritesAndBoundedSpaceAndRuns`): 5,000 hand-offs of
16 MiB of small values that overwrite keys evenly, with merges that take no time.

| Shard | Bytes merged for each byte handed off | Most bytes kept, against live | Most runs |
|---|---|---|---|
| 64 MiB | 2.0 | 1.25 | 2 |
| 1 GiB | 2.7 | 1.50 | 10 |
| 8 GiB | 4.1 | 1.50 | 16 |

The policy assumes that every new entry replaces an old one, so a shard that only grows gets full merges that free nothing.
No other policy has been tried.
